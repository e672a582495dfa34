"""A station's life inside a training process: receipts, signals, crashes and a silent network."""

import json
import random
import re
import signal
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
from torch import nn

import relaywood


def build():
    model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Linear(4, 1))
    return model, torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)


def step(model, optimizer):
    x = torch.randn(16, 4)
    (model(x) - x[:, :1]).square().mean().backward()
    optimizer.step()
    time.sleep(0.005)


def step_until(stations, done):
    deadline_s = time.monotonic() + 120
    while not done():
        assert time.monotonic() < deadline_s
        for station in stations:
            step(*station)


def test_each_accepted_update_gets_one_verdict(start):
    [(model, optimizer)] = start(build, planned_s=2)
    step_until([(model, optimizer)], lambda: not optimizer.running)
    optimizer.finish(timeout_s=120)
    receipts = optimizer.receipts()
    accepted = [receipt.update for receipt in receipts if receipt.state == "accepted"]
    verdicts = [receipt for receipt in receipts if receipt.state != "accepted"]
    assert accepted and sorted(verdict.update for verdict in verdicts) == sorted(set(accepted))
    assert all(verdict.round for verdict in verdicts)
    assert optimizer.receipts() == []


def test_a_run_that_is_planned_in_steps_ends_by_its_slow_stations_count(tmp_path):
    folders = relaywood.found_locally(*build(), tmp_path, stations=2, planned_steps=60)

    def train(folder, pause_s):
        model, inner = build()
        with relaywood.Optimizer(model, inner, folder) as optimizer:
            while optimizer.running:
                step(model, optimizer)
                time.sleep(pause_s)
            status = optimizer.status()
            optimizer.finish(timeout_s=120)
        return status

    with ThreadPoolExecutor(2) as pool:
        quick, slow = pool.map(train, folders, (0.02, 0.15))
    assert 45 <= slow.steps < quick.steps and quick.progress == slow.progress == 1
    assert slow.steps < 180


def test_a_station_that_starts_after_the_close_has_the_final_model(start, tmp_path):
    stations = start(build, stations=2, planned_s=1)
    step_until(stations, lambda: not any(optimizer.running for _, optimizer in stations))
    for _, optimizer in sorted(stations, key=lambda station: station[1].status().children):
        optimizer.finish(timeout_s=120)
    model, inner = build()
    with relaywood.Optimizer(model, inner, tmp_path / "station-1") as optimizer:
        assert not optimizer.running
        assert torch.equal(model[0].weight, stations[0][0][0].weight)


def test_a_station_that_is_alone_keeps_stepping_and_logging(start):
    ours, *others = stations = start(build, stations=3)
    optimizer = ours[1]
    step_until(stations, lambda: optimizer.status().accepted > 0)
    for _, other in others:
        other.close()
    step_until([ours], lambda: optimizer.status().waiting >= 5)
    with pytest.raises(TimeoutError, match="waiting for the run to close"):
        optimizer.finish(timeout_s=0.1)


def test_a_gradient_that_is_not_finite_is_left_out(start):
    [(model, optimizer)] = start(build)
    (model(torch.randn(2, 4)).sum() * torch.inf).backward()
    with pytest.warns(UserWarning, match="NaN"):
        optimizer.step()
    assert optimizer.status().steps == 0


def test_buffers_that_cannot_be_saved_do_not_stop_training(start, tmp_path, monkeypatch, caplog):
    [(model, optimizer)] = start(build)
    (tmp_path / "station-0/buffers.safetensors.new").mkdir()
    monkeypatch.setattr("relaywood._station.SAVE_S", 0)
    step(model, optimizer)
    assert "cannot save the buffers" in caplog.text


def test_stations_buffers_can_be_averaged(start, tmp_path):
    for mean, (model, optimizer) in zip((1.0, 5.0), start(build, stations=2), strict=True):
        model[1].running_mean.fill_(mean)
        optimizer.close()
    model, _ = build()
    relaywood.average_buffers(model, tmp_path.glob("*/buffers.safetensors"))
    assert model[1].running_mean.tolist() == [3.0] * 4
    assert model[1].running_var.tolist() == [1.0] * 4


def test_a_folder_in_use_or_a_closed_station_is_an_error(start, tmp_path):
    [(model, optimizer)] = start(build)
    with pytest.raises(relaywood.Error, match="another station is using"):
        relaywood.Optimizer(*build(), tmp_path / "station-0")
    optimizer.close()
    assert not optimizer.running
    with pytest.raises(relaywood.Error, match="has stopped"):
        step(model, optimizer)


def launch(folder):
    """This file as a training script. Each line that it prints is a receipt."""
    script = [sys.executable, __file__, folder]
    return subprocess.Popen(script, stdout=subprocess.PIPE, bufsize=0)


@pytest.mark.parametrize(("number", "status"), [(signal.SIGINT, -2), (signal.SIGTERM, 143)])
def test_a_signal_stops_the_station_cleanly_and_it_resumes(tmp_path, number, status):
    [folder] = relaywood.found_locally(*build(), tmp_path, stations=1, planned_s=600)
    with launch(folder) as process:
        rounds = (json.loads(line)["round"] for line in process.stdout)
        reached = next(round for round in rounds if round)
        process.send_signal(number)
        process.communicate(timeout=60)
    assert process.returncode == status
    # Only a clean stop saves the buffers this early.
    model, inner = build()
    with relaywood.Optimizer(model, inner, folder) as optimizer:
        assert optimizer.status().round >= reached
        assert model[1].num_batches_tracked > 0


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere, loopback has only one host")
def test_local_runs_that_have_not_started_cannot_lose_their_addresses(tmp_path):
    addresses = []
    for run in "ab":
        random.seed(0)
        [folder] = relaywood.found_locally(*build(), tmp_path / run, stations=1, planned_s=600)
        addresses.append(tomllib.loads((folder / "card.toml").read_text())["address"].split(":"))
    [(host, port), (other_host, _)] = addresses
    assert host != other_host
    lowest_handed_out = Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0]
    assert int(port) < int(lowest_handed_out)


def test_what_was_accepted_before_a_kill_is_sealed_once(tmp_path, command):
    folders = relaywood.found_locally(*build(), tmp_path, stations=3, planned_s=600)
    processes = [launch(folder) for folder in folders]
    try:
        lines = [processes[0].stdout.readline() for _ in range(21)]
        processes[0].kill()
        lines += processes[0].communicate()[0].splitlines()
        processes[0] = launch(folders[0])
        # The run ends on what has happened, and not on a clock that a slow machine would miss.
        for process in processes:
            lines += [process.stdout.readline() for _ in range(100)]
        subprocess.run([command, "finish", tmp_path / "operator"], check=True)
        for process in processes:
            lines += process.communicate(timeout=180)[0].splitlines()
            assert process.returncode == 0
    finally:
        for process in processes:
            process.kill()
    updates = [r["update"] for r in map(json.loads, lines) if r["state"] == "accepted"]
    assert len({(origin, incarnation) for origin, incarnation, _ in updates}) == 4

    sealed = Counter()
    history = subprocess.check_output([command, "history", folders[1]])
    for line in map(json.loads, history.splitlines()):
        if line["event"] == "applied":
            sealed.update(line["full"] + [e["id"] for e in line["down_weighted"] + line["refused"]])
    assert {str(relaywood.UpdateId(*update)) for update in updates} <= sealed.keys()
    assert set(sealed.values()) == {1}


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.default_int_handler)
    torch.set_num_threads(1)
    model, optimizer = build()
    optimizer = relaywood.Optimizer(model, optimizer, sys.argv[1])
    while optimizer.running:
        step(model, optimizer)
        for receipt in optimizer.receipts():
            print(json.dumps(vars(receipt)), flush=True)
    optimizer.finish()


def test_a_loss_that_explodes_is_reported_and_slows_the_run(start, command, tmp_path, capfd):
    [(model, optimizer)] = start(build)

    def train_until(done, loss):
        deadline_s = time.monotonic() + 60
        while not done(optimizer.status()):
            assert time.monotonic() < deadline_s
            model(torch.randn(16, 4)).square().mean().backward()
            optimizer.step(loss=loss)
            time.sleep(0.005)

    def metric(name):
        with urllib.request.urlopen(f"{optimizer.status().page}/metrics") as answer:
            return float(
                re.search(rf"^relaywood_{name} (.*)", answer.read().decode(), re.MULTILINE)[1]
            )

    train_until(lambda status: status.round > 30, loss=1.0)
    assert optimizer.status().trouble is None and metric("run_rate_share") == 1
    train_until(lambda _: metric("run_rate_share") < 0.25, loss=10.0)
    assert metric("run_diverging") == 1
    shown = subprocess.check_output([command, "status", tmp_path / "station-0"], text=True)
    for said in (optimizer.status().trouble, shown, capfd.readouterr().err):
        assert "the loss has risen to" in said


def test_a_station_that_has_halted_gives_the_trainer_the_remedy(start, tmp_path):
    [(model, optimizer)] = start(build)
    step_until([(model, optimizer)], lambda: optimizer.status().accepted)
    optimizer.close()
    # These records pass their checksums, and make no sense as a log.
    state = tmp_path / "station-0/state"
    metadata = (state / "metadata").read_bytes()
    (state / "council").write_bytes(metadata)
    with pytest.raises(relaywood.Error, match=r"halted.*`council`.*the build that wrote it"):
        relaywood.Optimizer(*build(), tmp_path / "station-0")
    assert (state / "council").read_bytes() == metadata
