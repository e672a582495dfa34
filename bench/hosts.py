"""Hosts on one machine, each in a network namespace behind a link that the kernel shapes.

It needs Linux, iproute2 and unprivileged user namespaces. Nothing outlives the program.
"""

import os
import subprocess
import sys


def isolate() -> None:
    """Starts this program afresh in private namespaces, unless it is in them already."""
    if not os.environ.get("RELAYWOOD_ISOLATED"):
        os.environ["RELAYWOOD_ISOLATED"] = "1"
        private = ["--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *private, sys.executable, *sys.argv])
    _run("mount -t tmpfs none /run", "mount -t tmpfs none /dev/shm")
    _run("ip link set lo up", "ip link add name wan up type bridge")


def add(host: int, mbit: float) -> str:
    """Adds a host whose link carries `mbit` each way, and gives its address."""
    address, inside = f"10.99.0.{host + 1}", f"-n host{host}"
    shape = f"root tbf rate {mbit}mbit burst {max(16, round(mbit / 2))}k latency 20ms"
    _run(
        f"ip netns add host{host}",
        f"ip link add name port{host} up master wan type veth peer name eth0 netns host{host}",
        f"ip {inside} address add {address}/24 dev eth0",
        f"ip {inside} link set eth0 up",
        f"ip {inside} link set lo up",
        f"tc {inside} qdisc add dev eth0 {shape}",
        f"tc qdisc add dev port{host} {shape}",
    )
    return address


def on(host: int) -> list[str]:
    """What to put before a command so that it runs on a host."""
    return ["ip", "netns", "exec", f"host{host}"]


def _run(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)
