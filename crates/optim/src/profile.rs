//! The one way in which a model's size changes how a run behaves.

/// What kind of model a run has. It follows from the number of fragments alone, so a small model that is
/// cut into many takes the same paths through the code as a large one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Profile {
    /// One fragment. The links have room to spare, and delays set the pace.
    Whole,
    /// A few fragments. The links set the pace, and an update that misses its round waits a sweep.
    Split,
    /// Many fragments. Memory, and passes over the whole model, are worth saving too.
    Large,
}

impl Profile {
    /// The most fragments of a model that is not large.
    pub const MOST_SPLIT: usize = 8;

    /// For a model of so many fragments.
    pub fn of(fragments: usize) -> Profile {
        match fragments {
            0..=1 => Profile::Whole,
            2..=Profile::MOST_SPLIT => Profile::Split,
            _ => Profile::Large,
        }
    }
}
