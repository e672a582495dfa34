//! A whole Relaywood cluster on one machine: one process for each station, on shaped links, through
//! a scenario's faults, and then audited. `docs/lab.md` is the guide.
//!
//! The lab only launches, injects faults and observes. It takes no part in training.
//!
//! A run is founded (`founding`), conducted (`run`, with `cluster` and `faults`), checked (`audit`)
//! and written up (`report`). Each station's process is a `worker` on the lab's `network`. `experiment` puts
//! those steps together. No module imports, even through others, one that imports it.

mod audit;
mod baselines;
mod clock;
mod cluster;
mod control;
mod experiment;
mod faults;
mod folder;
mod founding;
mod history;
mod network;
mod options;
mod panel;
mod python;
mod race;
mod report;
mod run;
pub mod scenario;
mod stats;
mod worker;
mod workload;

pub use experiment::run;
pub use history::write_history;
pub use options::Options;
pub use race::Series;
pub use report::Report;
pub use worker::run_station;
