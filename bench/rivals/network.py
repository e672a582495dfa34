"""A network namespace for each host, and one router that shapes, counts and cuts their packets.

It works on IP packets, so it needs nothing of the programs, and their TCP is the kernel's own.
"""

import ctypes
import fcntl
import heapq
import itertools
import os
import select
import socket
import struct
import subprocess
import time
from multiprocessing import RawArray

from . import course

NET, HOSTNAME = 0x40000000, 0x04000000
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
DEVICE = "uplink"
#: Large packets keep the router's work small.
MTU = 16000
#: A link drops what would wait for longer.
QUEUE_S = 0.25


def _libc(function: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), function)(*arguments):
        raise OSError(ctypes.get_errno(), f"{function} failed: the race needs root")


class Network:
    """Making one leaves this process in a namespace of its own."""

    def __init__(self) -> None:
        self.mbit = [*course.LINKS_MBIT, course.SERVER_MBIT]
        self.regions = [*course.REGIONS, course.SERVER_REGION]
        #: The bytes that each host has sent, headers included, and its side of a partition.
        self.sent, self.sides = RawArray("q", len(self.mbit)), RawArray("b", len(self.mbit))
        self.namespaces, self.devices = [], []
        for host in range(len(self.mbit)):
            _libc("unshare", NET)
            self.namespaces.append(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
            self.devices.append(device := os.open("/dev/net/tun", os.O_RDWR))
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", DEVICE.encode(), TUN_WITHOUT_HEADER))
            commands = f"""link set lo up
                link set {DEVICE} mtu {MTU} up
                address add {course.address(host)}/24 dev {DEVICE}"""
            subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)

    def enter(self, host: int) -> None:
        """Moves this process to a host, whose name is its address."""
        _libc("setns", self.namespaces[host], NET)
        _libc("unshare", HOSTNAME)
        socket.sethostname(course.address(host))

    def route(self) -> None:
        """Each packet queues for its sender's link, travels, and queues for its receiver's."""
        hosts = {socket.inet_aton(course.address(host)): host for host in range(len(self.mbit))}
        free_at = {way: [0.0] * len(hosts) for way in ("up", "down")}
        on_the_way, order = [], itertools.count()

        def queue(way: str, host: int, delay_s: float, receiver: int, packet: bytes) -> None:
            if (start := max(now, free_at[way][host])) < now + QUEUE_S:
                free_at[way][host] = end = start + 8e-6 * len(packet) / self.mbit[host]
                heapq.heappush(on_the_way, (end + delay_s, next(order), way, receiver, packet))

        while True:
            wait_s = max(on_the_way[0][0] - time.monotonic(), 0) if on_the_way else None
            for device in select.select(self.devices, [], [], wait_s)[0]:
                sender, packet = self.devices.index(device), os.read(device, MTU)
                now, receiver = time.monotonic(), hosts.get(packet[16:20])
                if receiver is not None and self.sides[sender] == self.sides[receiver]:
                    self.sent[sender] += len(packet)
                    is_far = self.regions[sender] != self.regions[receiver]
                    queue("up", sender, course.ROUND_TRIPS_S[is_far] / 2, receiver, packet)
            while on_the_way and on_the_way[0][0] <= time.monotonic():
                now, _, way, receiver, packet = heapq.heappop(on_the_way)
                if way == "up":
                    queue("down", receiver, 0, receiver, packet)
                else:
                    os.write(self.devices[receiver], packet)
