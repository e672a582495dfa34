"""Makes a run on real stations, through the lab, whose links are as thin as the rivals'."""

import json
import shutil
import sys
from pathlib import Path

import safetensors.torch

from bench.suite import lab
from bench.suite.runs import Draw, Settings

from .rivals import SLOWEST_STEPS_PER_S, SPREAD, STEPS_PER_BIT, ThinRun, narrowed

#: The range from which the lab draws links by default. It is scaled down.
USUAL_MBIT = (20, 500)
#: Each kind of run: its lines in the scenario's `[protocol]` table, and its share of the time.
KINDS = {
    "full": ("stream = 'full'", 1),
    "coarse": ("stream = 'coarse'", 1),
    "coarse-half": ("stream = 'coarse'", 1 / 2),
    "coarse-third": ("stream = 'coarse'", 1 / 3),
    # About what 640 origins on the usual links round to, here for every station alike.
    "coarse-640": ("stream = 'coarse'\nquant_step = 5.1", 1),
    "coarse-640-third": ("stream = 'coarse'\nquant_step = 5.1", 1 / 3),
}


def scenario(run: ThinRun, protocol: str, tuned: Settings, drawn: Draw) -> str:
    workload, script = run.workload, Path(__file__).with_name("station.py")
    parameters = sum(parameter.numel() for parameter in workload.model(run.seed).parameters())
    slowest_mbit = parameters * SLOWEST_STEPS_PER_S / STEPS_PER_BIT / 1e6
    least = SLOWEST_STEPS_PER_S / narrowed(drawn).speeds[0]
    return f"""seed = {run.seed}
duration_s = {run.duration_s}

[stations]
count = {workload.stations}
regions = {workload.regions}
steps_per_s = [{least}, {least * SPREAD}]
speed_follows_region = true
link_mbit = {[mbit * slowest_mbit / drawn.slowest_mbit for mbit in USUAL_MBIT]}
# The clock runs over twenty times as fast as in the field, and so the round trips are short.
rtt_ms = [2, 10]

[protocol]
{protocol}

[script]
command = {json.dumps([str(script), run.workload_name, str(run.seed), json.dumps(tuned)])}
python = {json.dumps(sys.executable)}
"""


def carry_out(command: Path, run: ThinRun, text: str, folder: Path) -> dict:
    """Runs the scenario. Its report stays in `folder`, and the stations' disks do if a check failed."""
    workload, report = run.workload, lab.run_scenario(command, text, folder)
    model = workload.model(run.seed)
    # The audit has checked that every station exported the same weights.
    exported = min((folder / "lab/models").glob("station-*.safetensors"))
    model.load_state_dict(safetensors.torch.load_file(exported))
    broken = [check["name"] for check in report["checks"] if check["held"] is False]
    if not broken:
        for bulky in ("stations", "models"):
            shutil.rmtree(folder / "lab" / bulky)
    return {
        "score": round(workload.score(model, workload.data().test), 2),
        "sweep_steps": round(report["sweep_s"] * SLOWEST_STEPS_PER_S, 1),
        "kept_pace": round(report["step_rate"], 2),
        "broken": broken,
    }
