//! `relaywood._native`: a station for `python/relaywood` to drive. Every call that can take time
//! releases the GIL, and none waits for the network.

#![cfg(feature = "bindings")]

mod founding;
mod station;
mod tensors;

use pyo3::exceptions::PyRuntimeError;
use pyo3::{PyErr, create_exception, pymodule};

create_exception!(relaywood, Error, PyRuntimeError, "A station cannot do what was asked of it.");
create_exception!(relaywood, MismatchError, Error, "The model or its optimizer is not the run's.");
create_exception!(relaywood, UnsupportedError, Error, "The script does what a run cannot honour.");

fn raise(error: relaywood_station::Error) -> PyErr {
    match error {
        relaywood_station::Error::Differs(_) => MismatchError::new_err(error.to_string()),
        _ => Error::new_err(error.to_string()),
    }
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::founding::found_locally;
    #[pymodule_export]
    const MAX_SCALARS: usize = relaywood_proto::MAX_SCALARS;
    #[pymodule_export]
    const MAX_SCALAR_NAME: usize = relaywood_proto::MAX_SCALAR_NAME;
    #[pymodule_export]
    use super::station::{Reading, Station};
    #[pymodule_export]
    use super::{Error, MismatchError, UnsupportedError};
}
