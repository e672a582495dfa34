"""The patches of `crates/sim/remove_rules.py` still fit the code that they are meant to break."""

import tomllib
from pathlib import Path

CRATES = Path(__file__).parent.parent / "crates"


def test_every_patch_matches_the_protocol_in_exactly_one_place():
    rules = tomllib.loads((CRATES / "sim/rules.toml").read_text())["rule"]
    assert rules
    stale = [
        f"{rule['name']}: {name}"
        for rule in rules
        for name, old, _ in rule["patches"]
        if (CRATES / "proto/src" / name).read_text().count(old) != 1
    ]
    assert not stale
