"""Plays one seed, in the current folder."""

import os
import sys
import threading
import traceback
from collections import Counter
from collections.abc import Callable
from random import Random
from time import sleep

from rig.waiting import needs, now

from . import judge
from .deploying import Deploying
from .desk import PATIENCE_S, Desk
from .faults import Faults
from .ledger import Ledger
from .overriding import CREWS, STOP_COIL, Overriding
from .tagging import COILS, Tagging
from .world import BATTERIES, BUSES, SERVER, World, short

BROKEN, VOID = 10, 2


class Play:
    def __init__(self, poletop: str, seed: int, is_rough: bool, has_known: bool) -> None:
        self.seed, self.ledger = seed, Ledger()
        self.world = World(poletop, Random(f"{seed} world"), is_rough, has_known)
        self.faults = Faults(self.world)
        self.desk = Desk(self.world, self.faults)
        self.overriding = Overriding(self.world, self.desk, self.ledger, {})
        self.tagging = Tagging(self.world, self.desk, self.ledger)
        self.deploying = Deploying(self.world, self.desk, self.overriding, self.tagging)
        self.wrong: list[str] = []

    def run(self, steps: int) -> list[str]:
        self._begin()
        acts: dict[Callable[[Random], None], float] = {
            self.overriding.stop: 3,
            self.overriding.override: 4,
            self.overriding.lift: 4,
            self.overriding.look: 1,
            self.overriding.switch: 1,
            self.tagging.put: 4,
            self.tagging.schedule: 0.7,
            self.tagging.delete: 2,
            self.deploying.deploy: 3,
            self.deploying.rollback: 1,
            self.deploying.remove: 0.3,
            self.deploying.move: 1,
            self._stir: 3,
            self._strike: 3,
            self.faults.end_one: 2.5,
            self._lull: 1,
        }
        # Each seed has more of some kinds of step, and less of others.
        taste = Random(f"{self.seed} taste")
        weights = [weight * taste.choice([0.4, 1, 1, 2]) for weight in acts.values()]
        for step in range(steps):
            rng = Random(f"{self.seed} step {step}")
            rng.choices(list(acts), weights)[0](rng)
            sleep(rng.choice([0, 0, 0, 0.1, 0.5, 2.5 if self.world.is_rough else 0]))
            if self.wrong:
                break
        else:
            self._finish()
        return [*judge.breaches(self.ledger, self.world.devices, self.world.began), *self.wrong]

    def _begin(self) -> None:
        world = self.world
        self.deploying.begin(Random(f"{self.seed} programs"))
        world.start(*[SERVER] * bool(world.home))
        world.say(f"{world.network.links} links; {list(self.overriding.editions.values())}")
        for name, it in world.devices.items():
            world.say(f"{name} is {type(it).__name__}, on {world.bus_of[name]}, of batch {world.batch.get(name)}")
        toggles = [
            f'[[toggle]]\nname = "{it}"\nfact = "tag"\nrow = {{ inverter = "{short(it)}" }}\nmodbus = {coil}'
            for it, coil in COILS.items()
        ]
        outstation = 'save_within_s = 3\n[modbus]\nlisten = "127.0.0.1:5020"\nmasters = ["127.0.0.1"]'
        world.scada(outstation, f'[[stop]]\nname = "stop"\nmodbus = {STOP_COIL}', *toggles)
        needs(lambda: all(world.devices[it].held() == 4 for it in BATTERIES), "control", PATIENCE_S)

    def _stir(self, rng: Random) -> None:
        """Changes what the rules would give."""
        if (luck := rng.random()) < 0.5:
            bus, pu = rng.choice(list(BUSES)), rng.choice([1.0, 1.08])
            self.world.pu[bus] = pu
            self.world.say(f"{bus} is at {pu} pu")
        elif luck < 0.75:
            self.desk.by_command(f"put dispatch kw={rng.choice([0, 2, 5])} --no-wait", "vpp")
        else:
            line = f"put order battery={short(rng.choice(BATTERIES))} kw={rng.choice([-8, 0, 8])} --no-wait"
            self.desk.by_command(line, rng.choice(CREWS))

    def _strike(self, rng: Random) -> None:
        if self.world.is_rough and rng.random() < 0.5:
            threading.Timer(rng.choice([0.02, 0.05, 0.1, 0.3]), self.faults.strike, [rng]).start()
        else:
            self.faults.strike(rng)

    def _lull(self, _: object = None) -> None:
        """With all well again, each bound must come to hold, even if nobody has asked whether it does."""
        sleep(1)
        self.faults.end_all()
        end = now() + PATIENCE_S
        while (lacking := judge.lacking(self.ledger, self.world.devices, now())) and now() < end:
            sleep(0.1)
        self.wrong += [f"NEVER OBEYED, by {now() - self.world.began:.2f}: {it}" for it in lacking]

    def _finish(self) -> None:
        """Each inverter that can be seen must confirm a last stop."""
        self._lull()
        began, devices = now(), self.world.devices
        self.overriding.note_stop(self.desk.by_command("stop", "administer"), "administer")

        def unconfirmed() -> list[str]:
            seen = {it.bound.device for it in self.ledger.confirmations if it.began > began}
            return [
                name for name, it in devices.items() if it.output == "limit" and it.can_be_seen and name not in seen
            ]

        while unconfirmed() and now() < began + PATIENCE_S:
            self.overriding.recount("stop")
        self.wrong += [f"NEVER CONFIRMED: the last stop, at {it}" for it in unconfirmed()]
        self.wrong += [f"CRASHED: {name}, with {status}" for name, status in self.world.dead().items()]

    def tally(self) -> str:
        kinds = Counter(it.bound.kind for it in self.ledger.confirmations)
        values = sum(len(it.log) for it in self.world.devices.values())
        return f"{len(self.ledger.changes)} changes, {values} values, and confirmations {dict(sorted(kinds.items()))}"


def main(poletop: str, seed: str, steps: str, *flags: str) -> None:
    status = VOID
    try:
        play = Play(poletop, int(seed), "--rough" in flags, "--known" in flags)
        wrong = play.run(int(steps))
        for name, device in play.world.devices.items():
            lines = (f"{at - play.world.began:7.2f}  {name}  {value}  {why}\n" for at, value, why in device.log)
            with open("equipment.log", "a") as log:
                log.writelines(lines)
        print("====", *wrong, play.tally(), sep="\n", flush=True)
        status = BROKEN if wrong else 0
    finally:
        if status == VOID:
            print("====", traceback.format_exc(-3), sep="\n", flush=True)
        # The threads of the equipment never end.
        os._exit(status)


if __name__ == "__main__":
    main(*sys.argv[1:])
