"""Real workloads, and tuned rivals to hold Relaywood against. See docs/suite.md."""
