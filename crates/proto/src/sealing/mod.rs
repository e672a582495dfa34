//! What goes into a seal. The council then agrees on it.
//!
//! | file | its concern |
//! | --- | --- |
//! | `leader`, `sealer` | on the leader: whether to seal, and the next seal |
//! | `table`, `participation` | how the stations are doing, and how many take part |
//! | `period`, `widths` | the length of a round |
//! | `keeper`, `optimiser` | the optimiser's state and its step, on the coarse stream |

pub(crate) mod keeper;
pub(crate) mod leader;
mod optimiser;
pub(crate) mod participation;
pub(crate) mod period;
pub(crate) mod sealer;
pub(crate) mod table;
mod way_back;
pub(crate) mod widths;
