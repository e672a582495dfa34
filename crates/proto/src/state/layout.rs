//! How the model is cut into fragments, and which round belongs to which.

use std::ops::Range;
use std::sync::Arc;

use relaywood_optim::{Profile, Strip, change_len, deal};
use serde::{Deserialize, Serialize};

use crate::config::{FRAGMENT_TRANSIT_S, MAX_FRAGMENT_LEN, NOMINAL_BITS, WORKED_PER_US};
use crate::{FragmentId, Micros, Round};

/// The model's parameters are one flat list, dealt out to the fragments in strips of whole rows.
/// Every fragment so gets a share of many layers, and one quantisation step and one clip suit them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Recipe", into = "Recipe")]
pub struct Layout {
    /// The model's size.
    pub parameters: usize,
    /// The number of fragments, and so of rounds in a sweep.
    pub fragments: u32,
    shapes: Arc<[[usize; 2]]>,
    strips: Arc<[Vec<Strip>]>,
}

/// What is stored of a layout. The rest follows from it.
#[derive(Serialize, Deserialize)]
struct Recipe {
    shapes: Vec<[usize; 2]>,
    fragments: u32,
}

impl From<Recipe> for Layout {
    fn from(recipe: Recipe) -> Layout {
        Layout::new(&recipe.shapes, recipe.fragments)
    }
}

impl From<Layout> for Recipe {
    fn from(layout: Layout) -> Recipe {
        Recipe { shapes: layout.shapes.to_vec(), fragments: layout.fragments }
    }
}

fn count(shapes: &[[usize; 2]]) -> usize {
    shapes.iter().map(|[rows, columns]| rows * columns).sum()
}

impl Layout {
    /// For a model whose tensors have these `[outputs, inputs]`, in order. A vector is `[len, 1]`.
    /// A model with very few rows gets fewer fragments than asked for.
    pub fn new(shapes: &[[usize; 2]], fragments: u32) -> Layout {
        let mut strips = deal(shapes, fragments as usize);
        strips.truncate(strips.iter().filter(|strips| !strips.is_empty()).count().max(1));
        let (parameters, fragments) = (count(shapes), strips.len() as u32);
        Layout { parameters, fragments, shapes: shapes.into(), strips: strips.into() }
    }

    /// One fragment if the slowest link carries the model quickly. Otherwise several, so that a hop
    /// takes only a small part of a sweep.
    pub fn choose(shapes: &[[usize; 2]], slowest_mbit: f32) -> Layout {
        let parameters = count(shapes);
        let transit_s = parameters as f32 * NOMINAL_BITS / (slowest_mbit * 1e6);
        let for_links = ((transit_s / FRAGMENT_TRANSIT_S) as usize)
            .clamp(1, Profile::MOST_SPLIT)
            .min(parameters.div_ceil(1024));
        Layout::new(shapes, for_links.max(parameters.div_ceil(MAX_FRAGMENT_LEN)) as u32)
    }

    /// The `[outputs, inputs]` of the model's tensors.
    pub fn shapes(&self) -> &[[usize; 2]] {
        &self.shapes
    }

    /// Whether the model is of the [`Profile::Large`] kind.
    pub fn is_large(&self) -> bool {
        Profile::of(self.fragments as usize) == Profile::Large
    }

    /// Whether it is that or [`Profile::Split`].
    pub fn is_split(&self) -> bool {
        Profile::of(self.fragments as usize) >= Profile::Split
    }

    /// How long one round's arithmetic takes on a slow core.
    pub(crate) fn work_time(&self) -> Micros {
        (self.mean_len() / WORKED_PER_US) as Micros
    }

    /// How long one round's arithmetic may keep a healthy station from answering. A large model's
    /// sweep is so long that allowing for this costs nothing, and a missed round costs a sweep.
    pub(crate) fn busy_time(&self) -> Micros {
        if self.is_large() { self.work_time() } else { 0 }
    }

    /// Every fragment.
    pub fn fragment_ids(&self) -> impl Iterator<Item = FragmentId> + use<> {
        (0..self.fragments).map(FragmentId)
    }

    /// The strips that make up a fragment, in order.
    pub fn strips(&self, fragment: FragmentId) -> &[Strip] {
        self.strips.get(fragment.index()).map_or(&[], Vec::as_slice)
    }

    /// The parts of the flat list that make up a fragment, in order.
    pub fn blocks(&self, fragment: FragmentId) -> impl Iterator<Item = Range<usize>> {
        self.strips(fragment).iter().map(Strip::range)
    }

    /// The number of parameters in the longest fragment.
    pub fn longest(&self) -> usize {
        self.fragment_ids().map(|fragment| self.len(fragment)).max().unwrap_or(0)
    }

    /// The number of parameters in a fragment, on average.
    pub fn mean_len(&self) -> usize {
        self.parameters / self.fragments as usize
    }

    /// The number of parameters in a fragment.
    pub fn len(&self, fragment: FragmentId) -> usize {
        self.blocks(fragment).map(|block| block.len()).sum()
    }

    /// The length of a change to a fragment on the coarse stream.
    pub fn change_len(&self, fragment: FragmentId) -> usize {
        change_len(self.len(fragment), self.strips(fragment).len())
    }

    /// Copies a fragment's part of `model` into `out`, replacing what was there.
    pub fn gather(&self, fragment: FragmentId, model: &[f32], out: &mut Vec<f32>) {
        out.clear();
        self.blocks(fragment).for_each(|block| out.extend_from_slice(&model[block]));
    }

    /// Copies a fragment's `values` to their places in `model`.
    pub fn scatter(&self, fragment: FragmentId, values: &[f32], model: &mut [f32]) {
        let write = |start, strip: &[f32]| model[start..][..strip.len()].copy_from_slice(strip);
        self.scatter_with(fragment, values, write);
    }

    /// Hands each strip of a fragment's `values` to `write`, with its place in the flat list.
    pub fn scatter_with(
        &self,
        fragment: FragmentId,
        mut values: &[f32],
        mut write: impl FnMut(usize, &[f32]),
    ) {
        for block in self.blocks(fragment) {
            let (strip, rest) = values.split_at(block.len());
            write(block.start, strip);
            values = rest;
        }
    }

    /// The fragment that a round changes. Round 1 changes fragment 0.
    pub fn fragment_of(&self, round: Round) -> FragmentId {
        FragmentId((round.0.saturating_sub(1) % u64::from(self.fragments)) as u32)
    }

    /// The first round of `fragment` that comes after `round`.
    pub fn next_round(&self, fragment: FragmentId, round: Round) -> Round {
        let fragments = u64::from(self.fragments);
        round + (1 + (u64::from(fragment.0) + fragments - round.0 % fragments) % fragments)
    }

    /// The whole sweeps from `base` to `round`: an update's age.
    pub fn age(&self, base: Round, round: Round) -> u32 {
        u32::try_from(round.since(base) / u64::from(self.fragments)).unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fragments_cover_the_model_once() {
        let layout = Layout::new(&[[100, 100], [7, 1]], 3);
        let model: Vec<f32> = (0..10_007).map(|i| i as f32).collect();
        let (mut rebuilt, mut part) = (vec![-1.0; 10_007], Vec::new());
        for fragment in layout.fragment_ids() {
            layout.gather(fragment, &model, &mut part);
            layout.scatter(fragment, &part, &mut rebuilt);
        }
        assert_eq!(rebuilt, model);
        assert_eq!(layout.fragment_ids().map(|f| layout.len(f)).sum::<usize>(), 10_007);
    }

    #[test]
    fn rounds_take_the_fragments_in_turn() {
        let layout = Layout::new(&[[100, 1]], 3);
        for round in (0..10).map(Round) {
            for fragment in layout.fragment_ids() {
                let next = layout.next_round(fragment, round);
                assert_eq!(layout.fragment_of(next), fragment);
                assert!((1..=3).contains(&next.since(round)));
            }
        }
    }
}
