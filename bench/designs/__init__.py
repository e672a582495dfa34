"""Two designs for the optimiser, compared in virtual time. See journal/two-designs.md."""
