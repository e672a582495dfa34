//! The named tensors behind the flat list of parameters, and their form as safetensors.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use relaywood_proto::{Genesis, Roster, Settings};
use safetensors::{Dtype, SafeTensors};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// One of the model's trained tensors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tensor {
    /// Its name, as in a PyTorch `state_dict`.
    pub name: String,
    /// Its dimensions, outermost first.
    pub shape: Vec<usize>,
    /// Its other names, if it is tied.
    #[serde(default)]
    pub aliases: Vec<String>,
}

impl Tensor {
    /// A tensor with one name.
    pub fn new(name: &str, shape: &[usize]) -> Tensor {
        Tensor { name: name.to_owned(), shape: shape.to_vec(), aliases: Vec::new() }
    }

    /// How many values it has.
    pub fn parameters(&self) -> usize {
        self.shape.iter().product()
    }
}

/// The learning rate that suits synchronous training.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rate {
    /// For SGD with momentum 0.9.
    Sgd(f32),
    /// For Adam or AdamW.
    Adam(f32),
}

/// All that must be the same about the model at every station. The Python package puts it in a
/// safetensors file's metadata, as JSON under the key `relaywood`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Architecture {
    /// The trained tensors, in the order in which they make up the flat list of parameters.
    pub tensors: Vec<Tensor>,
    /// The optimizer's settings, and checksums of the frozen tensors.
    pub notes: BTreeMap<String, String>,
    /// The rate, if the file gave one.
    pub rate: Option<Rate>,
}

impl Architecture {
    /// The architecture that a run was founded with. One that gave none has a single flat tensor.
    pub fn of(genesis: &Genesis) -> Architecture {
        serde_json::from_str(&genesis.settings.model).unwrap_or_else(|_| {
            let flat = Tensor::new("parameters", &[genesis.settings.layout.parameters]);
            Architecture { tensors: vec![flat], ..Architecture::default() }
        })
    }

    /// The default settings of a run that trains this model from `weights`.
    pub fn settings(
        &self,
        weights: &[f32],
        roster: &Roster,
        rate: Rate,
        planned_s: f32,
    ) -> Settings {
        let (sync_rate, adam_rate) = match rate {
            Rate::Sgd(rate) => (rate, None),
            Rate::Adam(rate) => (USUAL_SGD_RATE, Some(rate)),
        };
        let settings = Settings::new(weights, &self.matrices(), roster, sync_rate, planned_s);
        Settings { model: self.describe(), adam_rate, ..settings }
    }

    /// The form that it takes in a run's settings.
    pub fn describe(&self) -> String {
        serde_json::to_string(self).expect("names and numbers are always JSON")
    }

    /// The model's size.
    pub fn parameters(&self) -> usize {
        self.tensors.iter().map(Tensor::parameters).sum()
    }

    /// Each tensor as rows and columns, which is how the optimiser sees it.
    pub fn matrices(&self) -> Vec<[usize; 2]> {
        let matrix = |tensor: &Tensor| match tensor.shape.split_first() {
            Some((rows, rest)) => [*rows, rest.iter().product()],
            None => [1, 1],
        };
        self.tensors.iter().map(matrix).collect()
    }

    /// Checks that a station's model has this run's tensors, in any order, and names all that differ.
    pub fn check(&self, station: &Architecture) -> Result<()> {
        let mut differences = Vec::new();
        for Tensor { name, shape, aliases } in &self.tensors {
            match station.find(name) {
                None => differences.push(format!("{name} {shape:?} is in the run, but not here")),
                Some(Tensor { shape: here, .. }) if here != shape => {
                    differences.push(format!("{name} is {shape:?} in the run, but {here:?} here"));
                }
                Some(Tensor { aliases: here, .. }) if here != aliases => {
                    differences.push(format!(
                        "{name} is tied to {aliases:?} in the run, but to {here:?} here"
                    ));
                }
                Some(_) => {}
            }
        }
        for Tensor { name, shape, .. } in
            station.tensors.iter().filter(|t| self.find(&t.name).is_none())
        {
            differences.push(format!("{name} {shape:?} is here, but not in the run"));
        }
        // A run that was founded from a bare file of weights says nothing of the optimizer.
        let keys = self.notes.keys().chain(station.notes.keys()).filter(|_| !self.notes.is_empty());
        for key in keys.collect::<BTreeSet<_>>() {
            let [run, here] =
                [self, station].map(|a| a.notes.get(key).map_or("absent", String::as_str));
            if run != here {
                differences.push(format!("{key} is {run} in the run, but {here} here"));
            }
        }
        if differences.is_empty() { Ok(()) } else { Err(Error::Differs(differences)) }
    }

    fn find(&self, name: &str) -> Option<&Tensor> {
        self.tensors.iter().find(|tensor| tensor.name == name)
    }

    /// Reads a safetensors file's trained tensors as a flat list. Unless its metadata says which
    /// those are, they are all of its floating-point tensors, in order of name.
    pub fn load(path: &Path) -> Result<(Architecture, Vec<f32>)> {
        let bytes = fs::read(path).map_err(Error::disk("read", path))?;
        let file = parse(path, &bytes)?;
        let header = SafeTensors::read_metadata(&bytes).ok();
        let described =
            header.as_ref().and_then(|(_, header)| header.metadata().as_ref()?.get("relaywood"));
        let architecture = match described {
            Some(json) => {
                serde_json::from_str(json).map_err(|error| Error::bad_file(path, error))?
            }
            None => {
                let floats = file.iter().filter(|(_, view)| FLOATS.contains(&view.dtype()));
                let mut tensors: Vec<_> =
                    floats.map(|(name, view)| Tensor::new(name, view.shape())).collect();
                tensors.sort_by(|a, b| a.name.cmp(&b.name));
                Architecture { tensors, ..Architecture::default() }
            }
        };
        let weights = architecture.flatten(path, &file)?;
        Ok((architecture, weights))
    }

    /// Reads this architecture's tensors from a safetensors file, which may hold others too.
    pub fn read(&self, path: &Path) -> Result<Vec<f32>> {
        let bytes = fs::read(path).map_err(Error::disk("read", path))?;
        self.flatten(path, &parse(path, &bytes)?)
    }

    fn flatten(&self, path: &Path, file: &SafeTensors) -> Result<Vec<f32>> {
        let mut weights = Vec::with_capacity(self.parameters());
        for Tensor { name, shape, .. } in &self.tensors {
            let view = file.tensor(name).ok().filter(|view| view.shape() == shape);
            let Some(view) = view.filter(|view| FLOATS.contains(&view.dtype())) else {
                return Err(Error::bad_file(path, format!("it has no float {name} of {shape:?}")));
            };
            let pairs = view.data().as_chunks().0.iter();
            match view.dtype() {
                Dtype::BF16 => {
                    weights.extend(pairs.map(|b| half::bf16::from_le_bytes(*b).to_f32()))
                }
                Dtype::F16 => weights.extend(pairs.map(|b| half::f16::from_le_bytes(*b).to_f32())),
                Dtype::F64 => weights.extend(
                    view.data().as_chunks().0.iter().map(|b| f64::from_le_bytes(*b) as f32),
                ),
                _ => {
                    weights.extend(view.data().as_chunks().0.iter().map(|b| f32::from_le_bytes(*b)))
                }
            }
        }
        if weights.is_empty() || !weights.iter().all(|weight| weight.is_finite()) {
            return Err(Error::bad_file(path, "it holds no weights, or some that are not finite"));
        }
        Ok(weights)
    }

    /// Writes `weights` as f32 safetensors. So that `load_state_dict` finds every key, any other
    /// tensor in the files of `rest` is copied in, from the first of them that has it.
    pub fn write(&self, weights: &[f32], rest: &[PathBuf], path: &Path) -> Result<()> {
        if weights.len() != self.parameters() {
            return Err(Error::WrongLength { expected: self.parameters(), given: weights.len() });
        }
        let read = |rest: &PathBuf| fs::read(rest).map_err(Error::disk("read", rest));
        let files = rest.iter().map(read).collect::<Result<Vec<_>>>()?;
        let (mut tensors, mut start) = (BTreeMap::new(), 0);
        for tensor in &self.tensors {
            let data = bytemuck::cast_slice(&weights[start..][..tensor.parameters()]);
            for name in tensor.aliases.iter().chain([&tensor.name]) {
                tensors.insert(name.clone(), Stored(Dtype::F32, tensor.shape.clone(), data));
            }
            start += tensor.parameters();
        }
        for (rest, bytes) in rest.iter().zip(&files) {
            for (name, view) in parse(rest, bytes)?.tensors() {
                tensors.entry(name).or_insert(Stored(
                    view.dtype(),
                    view.shape().to_vec(),
                    view.data(),
                ));
            }
        }
        let draft = path.with_extension("new");
        safetensors::serialize_to_file(tensors, None, &draft)
            .map_err(|error| Error::bad_file(path, format!("cannot be written: {error}")))?;
        fs::File::open(&draft)
            .and_then(|file| crate::disk::put_in_place(&file, &draft, path))
            .map_err(Error::disk("write", path))
    }
}

/// What is assumed where a rate for SGD is needed, and only Adam's is known.
const USUAL_SGD_RATE: f32 = 0.1;
const FLOATS: [Dtype; 4] = [Dtype::F64, Dtype::F32, Dtype::BF16, Dtype::F16];

fn parse<'a>(path: &Path, bytes: &'a [u8]) -> Result<SafeTensors<'a>> {
    let parsed = SafeTensors::deserialize(bytes);
    parsed.map_err(|error| Error::bad_file(path, format!("not a safetensors file: {error}")))
}

/// A tensor on its way into a file.
struct Stored<'a>(Dtype, Vec<usize>, &'a [u8]);

impl safetensors::View for Stored<'_> {
    fn dtype(&self) -> Dtype {
        self.0
    }

    fn shape(&self) -> &[usize] {
        &self.1
    }

    fn data(&self) -> Cow<'_, [u8]> {
        self.2.into()
    }

    fn data_len(&self) -> usize {
        self.2.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn architecture(tensors: &[(&str, &[usize])]) -> Architecture {
        let tensors = tensors.iter().map(|(name, shape)| Tensor::new(name, shape)).collect();
        Architecture { tensors, ..Architecture::default() }
    }

    #[test]
    fn every_difference_is_named() {
        let run = architecture(&[("a", &[2, 3]), ("b", &[2]), ("c", &[1])]);
        assert!(run.check(&architecture(&[("c", &[1]), ("b", &[2]), ("a", &[2, 3])])).is_ok());
        let Err(Error::Differs(found)) =
            run.check(&architecture(&[("a", &[3, 2]), ("b", &[2]), ("d", &[4])]))
        else {
            panic!("the models differ")
        };
        let expected = [
            "a is [2, 3] in the run, but [3, 2] here",
            "c [1] is in the run, but not here",
            "d [4] is here, but not in the run",
        ];
        assert_eq!(found, expected);
    }

    #[test]
    fn an_export_has_the_trained_tensors_and_the_rest_as_they_were() {
        let folder = tempfile::tempdir().unwrap();
        let (start, export) = (folder.path().join("start"), folder.path().join("export"));
        let whole = architecture(&[("frozen", &[1]), ("trained", &[1, 2])]);
        whole.write(&[1.0, 2.0, 3.0], &[], &start).unwrap();
        architecture(&[("trained", &[1, 2])]).write(&[4.0, 5.0], &[start], &export).unwrap();
        assert_eq!(Architecture::load(&export).unwrap(), (whole, vec![1.0, 4.0, 5.0]));
    }
}
