"""The live page, in a real browser, on a running cluster."""

import json
import re

import pytest
from conftest import PATIENCE_S, find_tool, wait_for
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=PATIENCE_S * 1000)


@pytest.fixture
def page():
    chromium = find_tool("chromium", "chromium-browser", "google-chrome")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium).new_page()


def relay_and_children(overview: dict) -> tuple[int, list[int]] | None:
    """A relay that is neither the leader nor the station that is showing the page."""
    spared = (overview["leader"], overview["station"], 15, None)
    parents = {s["id"]: s["metrics"]["parent"] for s in overview["stations"] if s["metrics"]}
    families = {parent: [] for parent in parents.values() if parent not in spared}
    for child, parent in parents.items():
        if parent in families and child != 15:
            families[parent].append(child)
    return next(((relay, children) for relay, children in families.items() if children), None)


def test_a_killed_relay_its_repair_and_a_refusal_appear_without_a_reload(page, lab):
    requests, errors = [], []
    page.on("request", lambda request: requests.append(request))
    page.on("pageerror", lambda error: errors.append(error))
    page.goto(lab.url)
    expect(page.locator("#tree .mark")).to_have_count(16)
    expect(page.locator("#loss .line")).to_have_attribute("d", re.compile("L"))

    relay, children = wait_for("a relay", lambda: relay_and_children(lab.overview()))
    symbol = page.locator(f'#tree [data-station="{relay}"]')
    expect(symbol).to_have_class("mark well")
    lab.kill(relay)
    expect(symbol).to_have_class("mark silent")
    lost_it = page.locator(f'td:nth-child(3):text-is("{relay}")')
    repair = page.locator("#repairs tbody tr", has=lost_it, has_text="the connection closed")
    expect(repair.locator("td").nth(1)).to_contain_text(re.compile(rf"\b{min(children)}\b"))

    from_15 = page.locator('td:nth-child(2):text-is("15")')
    refusal = page.locator("#refusals tbody tr", has=from_15).first
    expect(refusal).to_contain_text("older than the limit of 40 sweeps")
    update, age = refusal.locator("td").all_inner_texts()[3:5]
    origin = lab.out / "stations/0015"
    answer = json.loads(lab.ask("ledger", origin, "--update", update, "--json").stdout)
    assert (answer["verdict"], answer["age"]) == ("refused", int(age))

    page.locator("#filter").fill(str(relay))
    expect(page.locator("#stations tbody tr")).to_have_text([re.compile("silent")])
    assert not errors
    assert all(request.url.startswith(lab.url) and request.method == "GET" for request in requests)

    lab.kill(lab.overview()["station"])
    expect(page.locator("#banner")).to_contain_text("does not answer")
