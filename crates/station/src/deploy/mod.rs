//! A real run, from its founding to its export. See `docs/operating.md`.
//!
//! Each station is [enrolled](Folder::enrol) in a [`Folder`], and sends its [`Card`] to the
//! [`Operator`], who founds the run or adds the station to it. The station then
//! [joins](Folder::join) with the operator's invitation. No secret ever travels.

mod architecture;
mod card;
mod folder;
mod invitation;
mod operator;
mod weights;

pub use architecture::{Architecture, Tensor};
pub use card::Card;
pub use folder::{Exported, Folder, Local};
pub use operator::{Founding, Operator, Recovery};

use std::io::Write;
use std::path::Path;

use crate::{Error, Result};

fn read_toml<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    let text = std::fs::read_to_string(path).map_err(Error::disk("read", path))?;
    toml::from_str(&text).map_err(|error| Error::bad_file(path, error))
}

fn write_toml(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    let text = toml::to_string(value).map_err(|error| Error::bad_file(path, error))?;
    crate::disk::replace_file(path, |file| file.write_all(text.as_bytes()))
}
