"""The metrics and the alert rules, judged by Prometheus itself."""

import json
import re
import socket
import subprocess
import urllib.parse
import urllib.request

import pytest
from conftest import ROOT, find_tool, wait_for

EXAMPLES = ROOT / "examples/prometheus"


def get(url: str) -> str:
    """The body, or nothing if there is no answer yet."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            return response.read().decode()
    except OSError:
        return ""


@pytest.fixture
def tools():
    return find_tool("prometheus"), find_tool("promtool")


@pytest.fixture
def query(tools, lab, tmp_path):
    """Runs Prometheus on the example's settings, pointed at the lab, and asks it questions."""
    config = (EXAMPLES / "prometheus.yml").read_text().replace("15s", "1s")
    config = config.replace("alerts.yml", str(EXAMPLES / "alerts.yml"))
    config = config.replace("127.0.0.1:7480", lab.url.removeprefix("http://"))
    (tmp_path / "prometheus.yml").write_text(config)
    with socket.create_server(("127.0.0.1", 0)) as spare:
        address = f"127.0.0.1:{spare.getsockname()[1]}"
    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]
    server = subprocess.Popen([tools[0], *flags, f"--web.listen-address={address}"], cwd=tmp_path)

    def ask(expression: str) -> list:
        body = get(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}")
        return body and json.loads(body)["data"]["result"]

    yield ask
    server.kill()
    server.wait()


def test_promtool_accepts_the_rules_and_they_fire_when_they_should(tools):
    subprocess.run([tools[1], "check", "config", EXAMPLES / "prometheus.yml"], check=True)
    subprocess.run([tools[1], "test", "rules", EXAMPLES / "alerts_test.yml"], check=True)


def test_prometheus_scrapes_a_station_and_learns_of_the_whole_run(tools, lab, query):
    for expression in [
        "sum(relaywood_run_stations) == 16",
        "delta(relaywood_sealed_round[10s]) > 0",
        "histogram_quantile(0.5, relaywood_update_delivery_seconds_bucket) > 0",
        'relaywood_run_sealed_updates{verdict="refused"} > 0',
    ]:
        wait_for(expression, lambda: query(expression))  # noqa: B023

    metrics = wait_for("a loss", lambda: "run_loss" in (text := get(f"{lab.url}/metrics")) and text)
    subprocess.run([tools[1], "check", "metrics"], input=metrics, text=True, check=True)
    served = set(re.findall(r"^# TYPE (\w+)", metrics, re.MULTILINE))
    named = re.compile(r"relaywood_\w+")
    assert set(named.findall((EXAMPLES / "alerts.yml").read_text())) <= served
    assert set(named.findall((ROOT / "docs/monitoring.md").read_text())) == served
