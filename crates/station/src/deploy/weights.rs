//! A model's weights as a safetensors file.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};

use safetensors::{Dtype, SafeTensors};

use super::{Architecture, Tensor};
use crate::{Error, Result};

const FLOATS: [Dtype; 4] = [Dtype::F64, Dtype::F32, Dtype::BF16, Dtype::F16];

impl Architecture {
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

    /// Writes `weights` as f32 safetensors, and `buffers` if they are all there. So that `load_state_dict`
    /// finds every key, any other tensor in the files of `rest` is copied in, from the first that has it.
    pub fn write(
        &self,
        weights: &[f32],
        buffers: &[f32],
        rest: &[PathBuf],
        path: &Path,
    ) -> Result<()> {
        self.write_with(weights, buffers, rest, path, None)
    }

    /// The same, with this description in the file, so that a run can be founded on it.
    pub fn write_start(&self, weights: &[f32], rest: &[PathBuf], path: &Path) -> Result<()> {
        self.write_with(
            weights,
            &[],
            rest,
            path,
            Some([("relaywood".into(), self.describe())].into()),
        )
    }

    fn write_with(
        &self,
        weights: &[f32],
        buffers: &[f32],
        rest: &[PathBuf],
        path: &Path,
        metadata: Option<HashMap<String, String>>,
    ) -> Result<()> {
        if weights.len() != self.parameters() {
            return Err(Error::WrongLength { expected: self.parameters(), given: weights.len() });
        }
        let read = |rest: &PathBuf| fs::read(rest).map_err(Error::disk("read", rest));
        let files = rest.iter().map(read).collect::<Result<Vec<_>>>()?;
        let mut tensors = BTreeMap::new();
        for (list, mut values) in [(&self.tensors, weights), (&self.buffers, buffers)] {
            if values.len() != list.iter().map(Tensor::parameters).sum::<usize>() {
                continue;
            }
            for tensor in list {
                let (own, others) = values.split_at(tensor.parameters());
                for name in tensor.aliases.iter().chain([&tensor.name]) {
                    let data = bytemuck::cast_slice(own);
                    tensors.insert(name.clone(), Stored(Dtype::F32, tensor.shape.clone(), data));
                }
                values = others;
            }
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
        safetensors::serialize_to_file(tensors, metadata, &draft)
            .map_err(|error| Error::bad_file(path, format!("cannot be written: {error}")))?;
        fs::File::open(&draft)
            .and_then(|file| crate::disk::put_in_place(&file, &draft, path))
            .map_err(Error::disk("write", path))
    }
}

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

    #[test]
    fn an_export_has_the_trained_tensors_and_the_rest_as_they_were() {
        let folder = tempfile::tempdir().unwrap();
        let (start, export) = (folder.path().join("start"), folder.path().join("export"));
        let (frozen, trained) = (Tensor::new("frozen", &[1]), Tensor::new("trained", &[1, 2]));
        let architecture = |tensors| Architecture { tensors, ..Architecture::default() };
        let whole = architecture(vec![frozen, trained.clone()]);
        whole.write(&[1.0, 2.0, 3.0], &[], &[], &start).unwrap();
        architecture(vec![trained]).write(&[4.0, 5.0], &[], &[start], &export).unwrap();
        assert_eq!(Architecture::load(&export).unwrap(), (whole, vec![1.0, 4.0, 5.0]));
    }
}
