//! Labelled rows, and the folder of safetensors files that holds them.

use std::fs;
use std::path::{Path, PathBuf};

use safetensors::tensor::TensorView;
use safetensors::{Dtype, SafeTensors};

/// Keeps one stray label from asking for an enormous output layer.
const MAX_CLASSES: i64 = 100_000;

/// A data or model file that could not be read or written.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct DataError {
    path: PathBuf,
    problem: String,
}

impl DataError {
    fn new(path: &Path, problem: impl ToString) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

/// The file of one station's rows in a data folder.
pub fn shard_path(folder: &Path, station: usize) -> PathBuf {
    folder.join(format!("station-{station:04}.safetensors"))
}

/// The file of the test rows in a data folder.
pub fn test_path(folder: &Path) -> PathBuf {
    folder.join("test.safetensors")
}

/// At least one row of finite features, each with a class label.
#[derive(Clone, Debug, PartialEq)]
pub struct Dataset {
    pub(crate) x: Vec<f32>,
    pub(crate) y: Vec<usize>,
}

impl Dataset {
    /// Reads `x` (f32, rows × features) and `y` (i64, rows).
    pub fn load(path: &Path) -> Result<Self, DataError> {
        let bytes = fs::read(path).map_err(|error| {
            let remedy = "a data folder needs test.safetensors and one file for each station";
            DataError::new(path, format!("{error}; {remedy}"))
        })?;
        Self::parse(&bytes).map_err(|problem| DataError::new(path, problem))
    }

    fn parse(bytes: &[u8]) -> Result<Self, String> {
        let file = SafeTensors::deserialize(bytes)
            .map_err(|error| format!("not a safetensors file ({error}); export it again"))?;
        let x = tensor(&file, "x", Dtype::F32, 2)?;
        let y = tensor(&file, "y", Dtype::I64, 1)?;
        if x.shape()[0] != y.shape()[0] || x.shape().contains(&0) {
            let (x, y) = (x.shape(), y.shape());
            return Err(format!("`x` is {x:?} and `y` is {y:?}; give 1+ rows, and a label a row"));
        }
        let x: Vec<f32> = x.data().as_chunks().0.iter().map(|&b| f32::from_le_bytes(b)).collect();
        let y: Vec<i64> = y.data().as_chunks().0.iter().map(|&b| i64::from_le_bytes(b)).collect();
        if let Some(at) = x.iter().position(|value| !value.is_finite()) {
            let row = at / (x.len() / y.len());
            return Err(format!("row {row} of `x` holds {}; fill or drop that row", x[at]));
        }
        if let Some(label) = y.iter().find(|label| !(0..MAX_CLASSES).contains(label)) {
            return Err(format!("`y` holds the label {label}; number the classes from 0"));
        }
        Ok(Self { x, y: y.into_iter().map(|label| label as usize).collect() })
    }

    /// Writes the file that [`Self::load`] reads.
    pub fn save(&self, path: &Path) -> Result<(), DataError> {
        let y = self.y.iter().flat_map(|&label| (label as i64).to_le_bytes()).collect();
        let x = Tensor::f32("x".into(), vec![self.rows(), self.features()], &self.x);
        let y = Tensor { name: "y".into(), dtype: Dtype::I64, shape: vec![self.rows()], bytes: y };
        save_tensors(path, &[x, y])
    }

    /// The rows as bytes, for hashing.
    pub fn to_bytes(&self) -> Vec<u8> {
        let labels = [self.rows()].into_iter().chain(self.y.iter().copied());
        let labels = labels.flat_map(|label| (label as u64).to_le_bytes());
        labels.chain(self.x.iter().flat_map(|value| value.to_le_bytes())).collect()
    }

    /// The number of rows.
    pub fn rows(&self) -> usize {
        self.y.len()
    }

    /// The length of a row.
    pub fn features(&self) -> usize {
        self.x.len() / self.rows()
    }

    /// The largest label, plus one.
    pub fn classes(&self) -> usize {
        self.y.iter().max().map_or(0, |largest| largest + 1)
    }
}

fn tensor<'a>(
    file: &SafeTensors<'a>,
    name: &str,
    dtype: Dtype,
    dimensions: usize,
) -> Result<TensorView<'a>, String> {
    let remedy = format!("save it as {dtype:?} with {dimensions} dimension(s)");
    let view = file.tensor(name).map_err(|_| format!("there is no tensor `{name}`; {remedy}"))?;
    if view.dtype() != dtype || view.shape().len() != dimensions {
        return Err(format!("`{name}` is {:?} {:?}; {remedy}", view.dtype(), view.shape()));
    }
    Ok(view)
}

/// A tensor on its way to a file.
pub(crate) struct Tensor {
    name: String,
    dtype: Dtype,
    shape: Vec<usize>,
    bytes: Vec<u8>,
}

impl Tensor {
    pub(crate) fn f32(name: String, shape: Vec<usize>, values: &[f32]) -> Self {
        let bytes = values.iter().flat_map(|value| value.to_le_bytes()).collect();
        Self { name, dtype: Dtype::F32, shape, bytes }
    }
}

pub(crate) fn save_tensors(path: &Path, tensors: &[Tensor]) -> Result<(), DataError> {
    let views = tensors
        .iter()
        .map(|t| TensorView::new(t.dtype, t.shape.clone(), &t.bytes).map(|view| (&t.name, view)))
        .collect::<Result<Vec<_>, _>>();
    let bytes = views
        .and_then(|views| safetensors::serialize(views, None))
        .map_err(|error| DataError::new(path, error))?;
    fs::write(path, bytes).map_err(|error| DataError::new(path, error))
}

/// Joins a file's f32 tensors, given by name and number of dimensions, into `len` values.
pub(crate) fn load_floats(
    path: &Path,
    names: impl Iterator<Item = (String, usize)>,
    len: usize,
) -> Result<Vec<f32>, DataError> {
    let bytes = fs::read(path).map_err(|error| DataError::new(path, error))?;
    let file = SafeTensors::deserialize(&bytes).map_err(|error| DataError::new(path, error))?;
    let mut values = Vec::with_capacity(len);
    for (name, dimensions) in names {
        let view = tensor(&file, &name, Dtype::F32, dimensions);
        let data = view.map_err(|problem| DataError::new(path, problem))?.data();
        values.extend(data.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes)));
    }
    if values.len() != len {
        return Err(DataError::new(path, format!("it has {} values, not {len}", values.len())));
    }
    Ok(values)
}

/// Every station's rows, and the test set. Every station counts equally, whatever its size.
#[derive(Clone, Debug, PartialEq)]
pub struct Task {
    /// One data set for each station.
    pub shards: Vec<Dataset>,
    /// The rows that accuracy is measured on. They decide the number of classes.
    pub test: Dataset,
}

impl Task {
    /// Reads a data folder, and checks that every shard suits the test set.
    pub fn load(folder: &Path, stations: usize) -> Result<Self, DataError> {
        let test = Dataset::load(&test_path(folder))?;
        let (features, classes) = (test.features(), test.classes());
        let load_shard = |station| {
            let path = shard_path(folder, station);
            let shard = Dataset::load(&path)?;
            let problem = if shard.features() != features {
                format!(
                    "rows have {} features; give it the test set's {features}",
                    shard.features()
                )
            } else if shard.classes() > classes {
                let label = shard.classes() - 1;
                format!("label {label} is above all of the test set's; add test rows for it")
            } else {
                return Ok(shard);
            };
            Err(DataError::new(&path, problem))
        };
        Ok(Self { shards: (0..stations).map(load_shard).collect::<Result<_, _>>()?, test })
    }

    /// Writes a data folder, making it if need be.
    pub fn save(&self, folder: &Path) -> Result<(), DataError> {
        fs::create_dir_all(folder).map_err(|error| DataError::new(folder, error))?;
        for (station, shard) in self.shards.iter().enumerate() {
            shard.save(&shard_path(folder, station))?;
        }
        self.test.save(&test_path(folder))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn task(shard_x: &[f32], shard_label: usize) -> Task {
        let test = Dataset { x: vec![0.5, 1.0, -2.0, 3.0], y: vec![0, 1] };
        Task { shards: vec![Dataset { x: shard_x.to_vec(), y: vec![shard_label] }], test }
    }

    fn reloaded(task: &Task, stations: usize) -> Result<Task, String> {
        let folder = tempfile::tempdir().unwrap();
        task.save(folder.path()).unwrap();
        Task::load(folder.path(), stations).map_err(|error| error.to_string())
    }

    #[test]
    fn a_saved_task_loads_unchanged() {
        let task = task(&[1.0, 2.0], 1);
        assert_eq!(reloaded(&task, 1), Ok(task));
    }

    #[test]
    fn a_bad_folder_is_refused_with_the_file_and_the_cause() {
        for (task, stations, expected) in [
            (task(&[1.0, 2.0], 1), 2, "station-0001.safetensors"),
            (task(&[1.0, f32::NAN], 1), 1, "row 0 of `x` holds NaN"),
            (task(&[1.0], 1), 1, "rows have 1 features"),
            (task(&[1.0, 2.0], 2), 1, "label 2 is above"),
        ] {
            let error = reloaded(&task, stations).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
        assert!(Dataset::parse(b"x,y\n1,2\n").unwrap_err().contains("not a safetensors file"));
    }
}
