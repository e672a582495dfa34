//! A station's own updates, from the trainer's work to their verdicts.

pub(crate) mod outbox;
pub(crate) mod view;
pub(crate) mod weighing;
