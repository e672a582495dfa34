"""Runs one contender once, and adds the result to a file. Without a contender, prints the table."""

import argparse
import json
import shutil
import signal
import tempfile
from pathlib import Path

import torch

from . import course
from .contenders import CONTENDERS
from .heat import Heat

HERE = Path(__file__).parent


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.rivals", description=__doc__)
    parser.add_argument("contender", nargs="?", choices=CONTENDERS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=course.DURATION_S)
    parser.add_argument("--set", default="{}", help="JSON of settings, in place of the tuned ones")
    parser.add_argument("--calm", action="store_true", help="leave out the faults")
    parser.add_argument("--results", type=Path, default=HERE / "results.jsonl")
    parser.add_argument("--keep", action="store_true", help="keep the folder with the logs")
    given = parser.parse_args()
    if not given.contender:
        from .table import table

        print(table([json.loads(line) for line in given.results.read_text().splitlines()]))
        return
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    torch.set_num_threads(1)
    settings = json.loads((HERE / "tuned.json").read_text())[given.contender]
    settings |= json.loads(given.set)
    folder = Path(tempfile.mkdtemp(prefix="race-"))
    contender = CONTENDERS[given.contender](settings, given.seed, given.duration_s, folder)
    result = {key: vars(given)[key] for key in ("contender", "seed", "duration_s", "calm")}
    result |= {"settings": settings} | Heat(contender, [] if given.calm else course.FAULTS).run()
    with open(given.results, "a") as results:
        print(json.dumps(result), file=results)
    print({key: value for key, value in result.items() if key != "curve"})
    if given.keep:
        print(f"The logs are in {folder}")
    else:
        shutil.rmtree(folder)


main()
