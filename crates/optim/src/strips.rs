//! How a model's tensors are shared out between fragments.

use std::ops::Range;

/// Fewer rows than this say too little about a layer's inputs to precondition them.
const FEWEST_ROWS: usize = 16;
/// With many fragments, strips stay this tall so that the preconditioner takes little memory.
const FEWEST_ROWS_IN_LARGE_MODELS: usize = 256;
const MANY_FRAGMENTS: usize = 8;

/// Whole rows of one tensor, next to each other in the model's flat list of parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Strip {
    /// The tensor's number.
    pub tensor: usize,
    /// Where the strip starts in the flat list.
    pub start: usize,
    /// Its `[rows, columns]`.
    pub shape: [usize; 2],
}

impl Strip {
    /// The strip's place in the flat list.
    pub fn range(&self) -> Range<usize> {
        self.start..self.start + self.shape[0] * self.shape[1]
    }
}

/// Each fragment's strips, for a model whose tensors have these `[rows, columns]`.
///
/// Fragments come out about equally long, none empty unless the model is tiny, and each with a
/// share of as many layers as it can, so that one quantisation step and one clip suit them all. A single
/// fragment is the flat list itself.
pub fn deal(shapes: &[[usize; 2]], fragments: usize) -> Vec<Vec<Strip>> {
    let fragments = fragments.max(1);
    let parameters: usize = shapes.iter().map(|[rows, columns]| rows * columns).sum();
    let fewest_rows =
        if fragments > MANY_FRAGMENTS { FEWEST_ROWS_IN_LARGE_MODELS } else { FEWEST_ROWS };
    let mut dealt = vec![(0, Vec::new()); fragments];
    let mut start = 0;
    for (tensor, &[rows, columns]) in shapes.iter().enumerate().filter(|(_, s)| !s.contains(&0)) {
        let most_rows = (parameters / fragments / columns).max(1);
        let height = rows.div_ceil(fragments).max(fewest_rows).min(most_rows);
        for row in (0..rows).step_by(height) {
            let strip = Strip { tensor, start, shape: [height.min(rows - row), columns] };
            start = strip.range().end;
            if let Some((len, strips)) = dealt.iter_mut().min_by_key(|(len, _)| *len) {
                *len += strip.range().len();
                strips.push(strip);
            }
        }
    }
    dealt.into_iter().map(|(_, strips)| strips).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fragments_cover_the_model_once_and_evenly() {
        let small = [[256, 32], [256, 1], [256, 256], [256, 1], [10, 256], [10, 1]];
        let large = [[1024, 1024], [1024, 1], [4096, 1024], [1024, 4096]].repeat(4);
        for (shapes, fragments) in [(&small[..], 1), (&small, 8), (&large, 37), (&[[999, 1]], 3)] {
            let dealt = deal(shapes, fragments);
            let mut ranges: Vec<_> = dealt.iter().flatten().map(Strip::range).collect();
            ranges.sort_by_key(|range| range.start);
            let parameters: usize = shapes.iter().map(|[rows, columns]| rows * columns).sum();
            let end = ranges.iter().try_fold(0, |at, next| (next.start == at).then_some(next.end));
            assert_eq!(end, Some(parameters));
            for strips in dealt {
                let len: usize = strips.iter().map(|strip| strip.range().len()).sum();
                assert!(len > 0 && len < 2 * parameters / fragments, "{len} of {parameters}");
            }
        }
    }
}
