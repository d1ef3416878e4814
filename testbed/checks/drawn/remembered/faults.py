"""What happens to the equipment, the nodes and their disks."""

from collections.abc import Collection
from random import Random
from time import sleep

from rig.waiting import now

from . import model
from .field import AREAS, FIRST, INVERTERS, KEEPERS, PLACES, SWITCHES, Field


class Faults:
    """Each draw depends only on the seed and on earlier draws, so a seed takes the same steps on any machine."""

    def __init__(self, field: Field, rng: Random, without: Collection[str] = ()) -> None:
        self.field, self.rng, self.without = field, rng, without
        self.gateways = list(FIRST)
        self.imaged: set[str] = set()
        # The kinds of disk that have been lost since all was last well. One kind is always spared.
        self.lost: set[str] = set()

    def up(self, *nodes: str) -> list[str]:
        return [it for it in nodes if it in self.field.processes]

    def revive(self, *nodes: str) -> None:
        if down := [it for it in nodes if it not in self.field.processes]:
            self.field.say(f"start {' '.join(down)}")
            self.field.start(*down)

    def end(self, *nodes: str, cleanly: bool = False) -> None:
        if up := self.up(*nodes):
            self.field.say(f"{'stop' if cleanly else 'kill'} {' '.join(up)}")
            (self.field.stop if cleanly else self.field.kill)(*up)

    def devices_at(self, *gateways: str) -> list[str]:
        """Those that they have, or may have yet to let go of."""
        written = {device for (device, _), told in list(self.field.told.items()) if told.gateway in gateways}
        return [it for it in INVERTERS if it in written or self.field.homes.get(it) in gateways]

    def forget(self, disk: str, devices: list[str], only_news: bool = False) -> None:
        with self.field.lock:
            for memory in (it for device in devices for it in self.field.memories(device)):
                if not (only_news and memory.is_settled):
                    memory.copies.discard(disk)

    def may_lose(self, disk: str) -> bool:
        if may := len(self.lost | {disk}) < 3:
            self.lost.add(disk)
        return may

    def stir(self) -> None:
        """Some readings change."""
        field, rng = self.field, self.rng
        with field.lock:
            for it in rng.sample(INVERTERS, 6):
                field.latches[it].drive(now(), rng.choice((0.5, 2, 2)))
            self.heat(rng.sample(INVERTERS, 3))
            self.dip(rng.uniform(0, 2))
            dial = field.commands[rng.choice(SWITCHES), "dialled"]
            dial.give(len(dial.given) + 1, now())
        field.say("readings change")
        sleep(rng.choice((0.3, 1, 2.5, 2.5, 6)))

    def heat(self, inverters: list[str]) -> None:
        """Those that are hot cool down."""
        for it in [] if "heat" in self.without else inverters:
            self.field.trips[it].flip(now())

    def dip(self, after_s: float) -> None:
        with self.field.lock:
            for it in self.rng.sample(INVERTERS, 8):
                self.field.delays[it].flip(now() + after_s)
                self.field.delays[it].flip(now() + after_s + 0.25)

    def pause(self) -> None:
        nodes = self.up(*self.rng.choice([[it] for it in self.gateways] * 2 + [KEEPERS, *AREAS.values()]))
        seconds = self.rng.choice((0.9, 0.9, 2, 4))
        self.dip(0)
        sleep(2)
        self.field.say(f"pause {' '.join(nodes)} for {seconds} s")
        self.field.pause(*nodes)
        self.dip(0.2)
        sleep(seconds)
        self.field.resume(*nodes)

    def end_gateway(self) -> None:
        gateway = self.rng.choice(self.gateways)
        self.end(gateway, cleanly=self.rng.random() < 0.3)
        self.maybe_revive(gateway)

    def end_hosts(self) -> None:
        self.crash_hosts(self.rng.choice(list(AREAS)))

    def crash_hosts(self, area: str, loses_disks: bool = False) -> None:
        self.end(*AREAS[area])
        devices = self.devices_at(*(it for it, (_, its) in PLACES.items() if its == area))
        # A host answers before it has synced.
        self.forget(model.HOSTS, devices, only_news=not loses_disks)
        if loses_disks:
            self.field.say(f"{' '.join(AREAS[area])} lose their disks")
            self.field.wipe(*AREAS[area])
        self.maybe_revive(*AREAS[area])

    def maybe_revive(self, *nodes: str) -> None:
        if self.rng.random() < 0.6:
            self.revive(*nodes)

    def end_keepers(self) -> None:
        self.end(*KEEPERS)

    def start_some(self) -> None:
        self.revive(*self.rng.choice([self.gateways, KEEPERS, self.field.poles]))

    def lose_disk(self) -> None:
        """A gateway's disk is emptied, or an old one is put back. Its area may lose power as well."""
        gateway = self.rng.choice(self.gateways)
        is_old = self.rng.random() < 0.4 and gateway in self.imaged
        if self.may_lose(model.GATEWAY):
            self.end(gateway)
            self.free(gateway)
            self.field.say(f"{gateway} gets an {'old' if is_old else 'empty'} disk")
            self.forget(model.GATEWAY, self.devices_at(gateway))
            (self.field.restore_image if is_old else self.field.wipe)(gateway)
            if self.rng.random() < 0.4:
                self.crash_hosts(PLACES[gateway][1])
            self.maybe_revive(gateway)

    def lose_hosts(self) -> None:
        if self.may_lose(model.HOSTS):
            self.crash_hosts(self.rng.choice(list(AREAS)), loses_disks=True)

    def fill_disk(self) -> None:
        gateway = self.rng.choice(self.gateways)
        self.field.say(f"the disk of {gateway} fills")
        self.field.full.add(gateway)
        self.field.disk(gateway).fill()

    def free(self, gateway: str) -> None:
        if self.field.disk(gateway).free():
            self.field.say(f"the disk of {gateway} has room again")
        self.field.full.discard(gateway)

    def take_images(self) -> None:
        for gateway in [it for it in self.gateways if it not in self.imaged]:
            self.field.pause(gateway)
            self.field.take_image(gateway)
            self.field.resume(gateway)
            self.imaged.add(gateway)
