"""Each library, set up as its own documentation and examples have it."""

import contextlib
import os
import subprocess
import sys
import time
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

import torch
from torch import Tensor, nn

from bench.suite import optimizers
from bench.suite.rivals import CLIP, schedule

from . import course
from .network import DEVICE

PORT = 7420


@dataclass
class Contender:
    """It is made once. Each host's process then gets a copy, and calls `serve` or `join`."""

    settings: dict
    seed: int
    duration_s: float
    folder: Path

    def prepare(self) -> None:
        """Runs before any host starts. Libraries are imported here, so restarts are quick."""

    def serve(self) -> None:
        """Runs on the host that never fails."""

    def join(self, station: int, model: nn.Module) -> None:
        raise NotImplementedError

    def step(self, loss: Tensor, done: float) -> None:
        """Follows a backward pass, when this share of the run is `done`."""
        raise NotImplementedError

    def version(self) -> int:
        """How many shared steps the station's model has had."""
        raise NotImplementedError

    def shared_weights(self) -> contextlib.AbstractContextManager:
        """Is entered just after a shared step, to save the model."""
        return contextlib.nullcontext()

    def finish(self) -> None:
        """Leaves the final weights in the model."""

    def own_optimizers(self, model: nn.Module) -> list[torch.optim.Optimizer]:
        name, lr, decay = (self.settings[key] for key in ("optimizer", "lr", "weight_decay"))
        return optimizers.build(name, model, lr, decay)


class Relaywood(Contender):
    def prepare(self) -> None:
        import relaywood

        model, start = course.WORKLOAD.model(self.seed), "start.safetensors"
        relaywood.save(model, self.own_optimizers(model), self.folder / start)
        names = [f"station-{station}" for station in range(course.STATIONS)]
        for station, name in enumerate(names):
            place = f"--region {course.REGIONS[station]} --address {course.address(station)}:{PORT}"
            self._run(
                f"enrol {name} --name {name} {place} --link-mbit {course.LINKS_MBIT[station]}"
            )
        cards = " ".join(f"{name}/card.toml" for name in names)
        plan = f"--duration {self.duration_s:.0f}s {self.settings.get('found', '')}"
        self._run(f"found run {cards} --weights {start} {plan}")
        for name in names:
            self._run(f"join {name} run/invitation")

    def _run(self, line: str) -> None:
        command = [os.environ.get("RELAYWOOD", "relaywood"), *line.split()]
        subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def join(self, station: int, model: nn.Module) -> None:
        import relaywood

        folder = self.folder / f"station-{station}"
        self.optimizer = relaywood.Optimizer(model, self.own_optimizers(model), folder)

    def step(self, loss: Tensor, done: float) -> None:
        self.optimizer.step(loss=loss)

    def version(self) -> int:
        return self.optimizer.status().round

    def shared_weights(self) -> contextlib.AbstractContextManager:
        return self.optimizer.validation()

    def finish(self) -> None:
        self.optimizer.finish()


class Joined(torch.optim.Optimizer):
    """Muon and the AdamW beside it, as the one optimizer that the rivals take."""

    def __init__(self, parts: list[torch.optim.Optimizer]) -> None:
        super().__init__([group for part in parts for group in part.param_groups], {})
        self.parts = parts

    def step(self, closure: None = None) -> None:
        groups = iter(self.param_groups)
        for part in self.parts:  # load_state_dict replaces both
            part.state, part.param_groups = self.state, [next(groups) for _ in part.param_groups]
            part.step()


class Rival(Contender):
    """It clips and schedules as the suite's rivals do."""

    model: nn.Module
    inner: torch.optim.Optimizer
    optimizer: torch.optim.Optimizer

    def step(self, loss: Tensor, done: float) -> None:
        nn.utils.clip_grad_norm_(self.model.parameters(), CLIP)
        for group in self.inner.param_groups:
            group["lr"] = self.settings["lr"] * schedule(min(done, 1))
        self.optimizer.step()
        self.optimizer.zero_grad()


class Torchft(Rival):
    def prepare(self) -> None:
        import torchft.local_sgd  # noqa: F401

    def serve(self) -> None:
        lighthouse = Path(sys.executable).with_name("torchft_lighthouse")
        options = f"--bind 0.0.0.0:{PORT} --min_replicas 1 --quorum_tick_ms 100"
        options += f" --join_timeout_ms {self.settings['join_timeout_ms']}"
        options += f" --heartbeat_timeout_ms {self.settings['heartbeat_timeout_ms']}"
        subprocess.run([lighthouse, *options.split()], check=True)

    def join(self, station: int, model: nn.Module) -> None:
        import torchft

        os.environ["GLOO_SOCKET_IFNAME"] = DEVICE
        settings, here = self.settings, course.address(station)
        inner = Joined(self.own_optimizers(model))
        self.model, self.inner, self.optimizer = model, inner, inner
        outer = torch.optim.SGD(
            model.parameters(), settings["outer_lr"], settings["momentum"], nesterov=True
        )

        def load(state: dict) -> None:
            model.load_state_dict(state["model"])
            inner.load_state_dict(state["inner"])

        self.store = torch.distributed.TCPStore(here, 0, is_master=True, wait_for_workers=False)
        timeout = timedelta(seconds=settings["timeout_s"])
        self.manager = torchft.Manager(
            torchft.ProcessGroupGloo(timeout),
            load,
            lambda: {"model": model.state_dict(), "inner": inner.state_dict()},
            min_replica_size=2,
            use_async_quorum=False,
            timeout=timeout,
            rank=0,
            world_size=1,
            store_addr=here,
            store_port=self.store.port,
            lighthouse_addr=f"http://{course.address(course.SERVER)}:{PORT}",
            replica_id=f"station_{station}",
            hostname=here,
            init_sync=False,
        )
        # Each station's steps between two outer steps suit its speed, so none waits for another.
        speed = course.speeds(self.seed)[station]
        torchft.local_sgd.DiLoCo(
            self.manager,
            [model],
            inner,
            outer,
            sync_every=round(settings["period_s"] * speed),
            fragment_sync_delay=round(settings["overlap_s"] * speed),
            fragment_update_alpha=0.5 if settings["overlap_s"] else 0.0,
            pin_memory=False,
            use_bucketization=True,
        ).__enter__()

    def version(self) -> int:
        return self.manager.current_step()


class Hivemind(Rival):
    def prepare(self) -> None:
        import hivemind  # noqa: F401

    def _dht(self, host: int, peers: list[str]):
        import hivemind

        addresses = [f"/ip4/{course.address(host)}/tcp/0"]
        return hivemind.DHT(peers, host_maddrs=addresses, start=True)

    def serve(self) -> None:
        dht = self._dht(course.SERVER, [])
        (self.folder / "peer.new").write_text(str(dht.get_visible_maddrs()[0]))
        (self.folder / "peer.new").rename(self.folder / "peer")
        dht.join()

    def join(self, station: int, model: nn.Module) -> None:
        import hivemind

        while not (self.folder / "peer").exists():
            time.sleep(0.1)
        settings, batch = self.settings, course.WORKLOAD.batch
        self.model, self.inner = model, Joined(self.own_optimizers(model))
        # Either parameters are averaged, as in its quick start, or gradients are, in the background.
        mode = {"optimizer": self.inner, "use_local_updates": True, "delay_state_averaging": False}
        if not settings["local_updates"]:
            mode = {"optimizer": self._offloaded, "params": self.inner.param_groups}
            mode |= {"delay_grad_averaging": settings["overlap"], "average_state_every": 5}
        self.optimizer = hivemind.Optimizer(
            dht=self._dht(station, [(self.folder / "peer").read_text()]),
            run_id="race",
            batch_size_per_step=batch,
            target_batch_size=round(settings["period_s"] * batch * sum(course.speeds(self.seed))),
            matchmaking_time=settings["matchmaking_s"],
            averaging_timeout=settings["timeout_s"],
            grad_compression=hivemind.compression.Float16Compression(),
            state_averaging_compression=hivemind.compression.Float16Compression(),
            # The defaults suit epochs of minutes.
            tracker_opts={"max_refresh_period": 2, "metadata_expiration": 15},
            averager_opts={"request_timeout": settings["matchmaking_s"] / 2},
            verbose=True,
            **mode,
        )

    def _offloaded(self, groups: list[dict]) -> torch.optim.Optimizer:
        """The same optimizer, over hivemind's copies of the parameters."""
        rest, parts = iter(groups), self.inner.parts
        self.inner = Joined([type(p)([next(rest) for _ in p.param_groups]) for p in parts])
        return self.inner

    def version(self) -> int:
        return self.optimizer.local_epoch


CONTENDERS = {"relaywood": Relaywood, "torchft": Torchft, "hivemind": Hivemind}
