"""Learning when the links set the pace. See docs/large-models.md."""
