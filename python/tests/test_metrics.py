"""A script's own figures reach every station's live page, and TensorBoard."""

import json
import shutil
import time
import urllib.request

import pytest
import torch
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from torch import nn
from torch.utils.tensorboard import SummaryWriter


def build():
    model = nn.Linear(2, 1)
    return model, torch.optim.AdamW(model.parameters(), lr=0.01)


def overview(optimizer):
    with urllib.request.urlopen(f"{optimizer.status().page}/overview.json") as answer:
        return json.load(answer)


def log_until_shown(stations, viewer):
    """The loss comes by way of `log`, as it does from a trainer."""
    deadline_s = time.monotonic() + 120
    while [point[1] for point in overview(viewer)["logged_curves"].get("top/1", [])[-1:]] != [0.5]:
        assert time.monotonic() < deadline_s
        for (model, optimizer), accuracy in zip(stations, (0.25, 0.75), strict=True):
            model(torch.randn(2)).sum().backward()
            optimizer.log({"top/1": torch.tensor(accuracy), "loss": 7.0})
            optimizer.step()
        time.sleep(0.02)


def test_a_station_that_logs_nothing_writes_the_runs_means_to_tensorboard(start, tmp_path):
    *stations, (_, viewer) = start(build, stations=3)
    with SummaryWriter(tmp_path / "board") as writer:
        viewer.log_to(writer)
        log_until_shown(stations, viewer)
        viewer.close()
    board = EventAccumulator(str(tmp_path / "board")).Reload()
    assert board.Scalars("run/top/1")[-1].value == 0.5
    assert board.Scalars("run/loss")[-1].value == 7.0
    assert board.Scalars("run/steps_per_s")[-1].value > 0


def test_the_live_page_draws_them(start):
    if not (chromium := shutil.which("chromium") or shutil.which("google-chrome")):
        pytest.skip("Chromium is not installed")
    from playwright.sync_api import expect, sync_playwright

    stations = start(build, stations=2)
    log_until_shown(stations, stations[0][1])
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page()
        page.goto(stations[0][1].status().page)
        expect(page.locator("#logged h2")).to_contain_text("top/1", timeout=90_000)
        expect(page.locator("#logged .key")).to_have_text("0.5")


def test_a_name_too_many_is_left_out_with_a_warning(start):
    [(_, optimizer)] = start(build)
    with pytest.warns(UserWarning, match="^i is not logged"):
        optimizer.log(dict.fromkeys("abcdefghi", 1.0))
