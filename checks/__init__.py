"""An outside check of Relaywood's promises. It shares no code with the product or its audit.

`docs/promises.md` says what is checked, and how to run it.
"""
