//! PyTorch's tensors, borrowed where they lie, as the one flat list that a station works with.

use std::ops::Range;

use half::bf16;
use numpy::{PyReadonlyArray1, PyReadwriteArray1};
use pyo3::prelude::*;

/// So many values are converted at a time. They stay in the processor's nearest cache.
const PIECE_LEN: usize = 2048;

/// A flattened tensor to be read. NumPy has no bf16, so that comes as its bits.
#[derive(FromPyObject)]
pub enum Readable<'py> {
    F32(PyReadonlyArray1<'py, f32>),
    Bf16(PyReadonlyArray1<'py, u16>),
    /// This many zeros: the gradient of a tensor that the loss did not use.
    Zeros(usize),
}

/// A flattened tensor to be written.
#[derive(FromPyObject)]
pub enum Writable<'py> {
    F32(PyReadwriteArray1<'py, f32>),
    Bf16(PyReadwriteArray1<'py, u16>),
}

pub enum Source<'a> {
    F32(&'a [f32]),
    Bf16(&'a [u16]),
    Zeros,
}

pub enum Sink<'a> {
    F32(&'a mut [f32]),
    Bf16(&'a mut [u16]),
}

/// A tensor's index, and the start and the end of a part of it.
pub type Part = (usize, usize, usize);

/// Tensors laid end to end. Unlike the arrays behind it, it may be used without the GIL.
pub struct Flat<T>(Vec<(Range<usize>, T)>);

impl<T> Flat<T> {
    fn new(tensors: impl Iterator<Item = PyResult<(usize, T)>>) -> PyResult<Flat<T>> {
        let mut end = 0;
        let mut place = |(len, tensor)| {
            end += len;
            (end - len..end, tensor)
        };
        tensors.map(|tensor| tensor.map(&mut place)).collect::<PyResult<_>>().map(Flat)
    }

    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |(place, _)| place.end)
    }

    /// The tensor that holds the start of `range`, and the part of that tensor which `range` covers.
    fn locate(&self, range: &Range<usize>) -> (usize, Range<usize>) {
        let index = self.0.partition_point(|(place, _)| place.end <= range.start);
        let place = &self.0[index].0;
        (index, range.start - place.start..range.end.min(place.end) - place.start)
    }
}

impl<'a> Flat<Source<'a>> {
    pub fn of(arrays: &'a [Readable]) -> PyResult<Self> {
        Flat::new(arrays.iter().map(|array| {
            Ok(match array {
                Readable::F32(array) => array.as_slice().map(|s| (s.len(), Source::F32(s)))?,
                Readable::Bf16(array) => array.as_slice().map(|s| (s.len(), Source::Bf16(s)))?,
                Readable::Zeros(len) => (*len, Source::Zeros),
            })
        }))
    }

    /// Shows part of the list to `take`, piece by piece.
    pub fn lend(&self, mut range: Range<usize>, take: &mut dyn FnMut(&[f32])) {
        let mut piece = [0.0; PIECE_LEN];
        while !range.is_empty() {
            let (index, part) = self.locate(&range);
            range.start += part.len();
            match self.0[index].1 {
                Source::F32(values) => take(&values[part]),
                Source::Bf16(bits) => bits[part].chunks(PIECE_LEN).for_each(|bits| {
                    piece.iter_mut().zip(bits).for_each(|(value, bits)| *value = widen(bits));
                    take(&piece[..bits.len()]);
                }),
                Source::Zeros => (0..part.len()).step_by(PIECE_LEN).for_each(|done| {
                    take(&[0.0; PIECE_LEN][..PIECE_LEN.min(part.len() - done)]);
                }),
            }
        }
    }

    pub fn is_finite(&self) -> bool {
        // Without an early exit, the compiler can check many values at once.
        self.0.iter().all(|(_, tensor)| match tensor {
            Source::F32(values) => values.iter().fold(true, |all, v| all & v.is_finite()),
            Source::Bf16(bits) => bits.iter().fold(true, |all, b| all & widen(b).is_finite()),
            Source::Zeros => true,
        })
    }
}

impl<'a> Flat<Sink<'a>> {
    pub fn of_mut(arrays: &'a mut [Writable]) -> PyResult<Self> {
        Flat::new(arrays.iter_mut().map(|array| {
            Ok(match array {
                Writable::F32(array) => array.as_slice_mut().map(|s| (s.len(), Sink::F32(s)))?,
                Writable::Bf16(array) => array.as_slice_mut().map(|s| (s.len(), Sink::Bf16(s)))?,
            })
        }))
    }

    /// Overwrites the list from `start` on, and says which parts those were.
    pub fn write(&mut self, mut start: usize, mut values: &[f32], parts: &mut Vec<Part>) {
        while !values.is_empty() {
            let (index, part) = self.locate(&(start..start + values.len()));
            let (head, rest) = values.split_at(part.len());
            (start, values) = (start + part.len(), rest);
            parts.push((index, part.start, part.end));
            match &mut self.0[index].1 {
                Sink::F32(out) => out[part].copy_from_slice(head),
                Sink::Bf16(out) => {
                    let pairs = out[part].iter_mut().zip(head);
                    pairs.for_each(|(out, value)| *out = bf16::from_f32(*value).to_bits());
                }
            }
        }
    }
}

fn widen(bits: &u16) -> f32 {
    f32::from_bits(u32::from(*bits) << 16)
}
