"""Faults, which last over several commands."""

import json
import threading
from collections.abc import Callable
from functools import partial
from random import Random

from rig.links import heal

from .world import GATEWAYS, KEEPERS, SERVER, World

MOST_AT_ONCE = 3
AREA = ["s3", "p1", "bus/b2", "bus/b3"]


class Faults:
    def __init__(self, world: World) -> None:
        self.world, self.lock = world, threading.RLock()
        # What ends the fault of each node or device, or of the network.
        self.cures: dict[str, Callable[[], object]] = {}

    def strike(self, rng: Random) -> None:
        with self.lock:
            if len(self.cures) >= MOST_AT_ONCE:
                self.end_one(rng)
            rng.choices([self._trouble, self._cut, self._gateway, self._controller, self._leader], [5, 2, 3, 1, 1])[0](
                rng
            )

    def end_one(self, rng: Random) -> None:
        with self.lock:
            if self.cures:
                self._end(rng.choice(list(self.cures)))

    def end_all(self) -> None:
        with self.lock:
            for victim in list(self.cures):
                self._end(victim)

    def _end(self, victim: str) -> None:
        if cure := self.cures.pop(victim, None):
            self.world.say(f"{victim} is well")
            cure()

    def _trouble(self, rng: Random) -> None:
        device = rng.choice(list(self.world.devices.values()))
        self._end(device.name)
        device.suffer(rng.choice(device.troubles))
        self.world.say(f"{device.name} is {device.trouble}")
        self.cures[device.name] = partial(device.suffer, "")

    def _cut(self, rng: Random) -> None:
        nodes, both_ways = rng.choice([AREA, AREA, *([it] for it in self.world.hosts)]), rng.random() < 0.7
        self.world.cut(nodes, both_ways=both_ways)
        self.world.say(f"{' '.join(nodes)} {'is cut off' if both_ways else 'cannot send'}")
        self.cures["the network"] = heal

    def _gateway(self, rng: Random) -> None:
        node = rng.choice(GATEWAYS + [SERVER] * bool(self.world.home))
        self._harm(rng, node, *["wiped"] * (self.world.is_rough and node != SERVER))

    def _controller(self, rng: Random) -> None:
        self._harm(rng, rng.choice(self.world.controllers))

    def _leader(self, rng: Random) -> None:
        leader = json.loads(self.world.run("status --json --timeout 2s").stdout or "{}").get("leader") or KEEPERS[0]
        others = [it for it in KEEPERS if it != leader]
        for keeper in [leader, *others][: rng.choice([1, 1, 2])]:
            self._harm(rng, keeper)

    def _harm(self, rng: Random, node: str, *more: str) -> None:
        world, how = self.world, rng.choice(["killed", "killed", "paused", "stopped", *more])
        self._end(node)
        world.say(f"{node} is {how}")
        {"paused": world.pause, "stopped": world.stop}.get(how, world.kill)(node)
        if how == "wiped":
            world.wipe(node)
        self.cures[node] = partial(world.resume if how == "paused" else world.start, node)
