"""A crew's facts: tags on inverters and on buses, caps and envelopes."""

import time
from dataclasses import replace
from math import inf
from random import Random
from typing import Any

from rig.api import Api
from rig.files import write
from rig.story import stamp
from rig.waiting import now

from .desk import Desk, Outcome
from .ledger import Bound, Confirmation, Ledger
from .overriding import CREWS, SCADA, SHORT_S
from .programs import LAST_BATCH
from .world import INVERTERS, KEEPERS, World, short

FACTS = ("tag", "isolated", "cap", "envelope")
# The outstation has a toggle for each inverter's tag.
COILS = {name: n for n, name in enumerate(INVERTERS, 1)}


def _cell(row: str) -> str:
    return row.replace("/", "=")


class Tagging:
    def __init__(self, world: World, desk: Desk, ledger: Ledger) -> None:
        self.world, self.desk, self.ledger = world, desk, ledger
        # Each row on a bus that stands, as a bound with no device.
        self.on_buses: list[Bound] = []

    def put(self, rng: Random) -> None:
        troubled = [it for it in INVERTERS if self.world.devices[it].trouble]
        device, fact = rng.choice(INVERTERS + troubled * 4), rng.choice(["tag", "tag", "tag", "isolated", "cap"])
        row = f"bus/{self.world.bus_of[device]}" if fact == "isolated" else device
        key, way = rng.choice([*CREWS, *CREWS, "vpp"]), rng.choice(["command"] * 4 + ["api", "scada"])
        kw, seconds = rng.choice([0, 1, 2]) * (fact == "cap"), rng.choice([None] * 5 + [SHORT_S])
        cells = {row.split("/")[0]: short(row)} | ({"kw": str(kw)} if fact == "cap" else {})
        if way == "scada" and fact == "tag":
            outcome, key, seconds = self.desk.by_scada(COILS[device], True), SCADA, None
        elif way == "api":
            outcome = self.desk.by_api({"do": "put", "relation": fact, "row": cells, "for_s": seconds}, key)
        else:
            line = f"put {fact} {' '.join(map('='.join, cells.items()))} --wait {3 + 4 * bool(self.world.home)}s"
            outcome = self.desk.by_command(line + f" --for {seconds}s" * bool(seconds), key)
        if not outcome.is_saved:
            return
        change = self.ledger.save(outcome.began)
        if fact == "cap":
            self._end(change, fact, row)
        unsure_from = outcome.began + (seconds or inf) if outcome.is_sure else 0
        template = Bound("fact", fact, row, key, "", (-inf, kw), change, inf, unsure_from)
        self.on_buses += [template] * (fact == "isolated")
        self._note_reach(
            outcome, [self._bind(template, it, change) for it in INVERTERS if self.world.is_under(it, row)]
        )

    def schedule(self, rng: Random) -> None:
        device, kw, key = rng.choice(INVERTERS), rng.choice([0, 1, 2]), rng.choice(CREWS)
        write(
            "rows.csv",
            "inverter,from,until,kw",
            f"{short(device)},{stamp(time.time() - 60)},{stamp(time.time() + 7200)},{kw}",
        )
        if (outcome := self.desk.by_command("schedule envelope --from rows.csv", key)).is_saved:
            change = self.ledger.save(outcome.began)
            self._end(change, "envelope", device)
            self._bind(Bound("fact", "envelope", device, key, "", (-inf, kw), change), device, change)

    def delete(self, rng: Random) -> None:
        if not (standing := self.ledger.standing(lambda it: it.kind == "fact")):
            return
        bound, key = rng.choice(standing), rng.choice([*CREWS, "vpp"])
        if bound.name == "envelope":
            if (outcome := self.desk.by_command("schedule envelope --clear --yes", key)).is_saved:
                self._end(self.ledger.save(outcome.began), "envelope")
        elif bound.name == "tag" and rng.random() < (0.8 if bound.owner == SCADA else 0.2):
            outcome = self.desk.by_scada(COILS[bound.device], False)
            self.ledger.end(self.ledger.save(outcome.began), lambda it: (it.row, it.owner) == (bound.row, SCADA))
        elif (outcome := self.desk.by_command(f"delete {bound.name} {_cell(bound.row)} --all", key)).is_saved:
            self._end(self.ledger.save(outcome.began), bound.name, bound.row)

    def shelve(self, change: int, outcome: Outcome) -> None:
        """The rules no longer read them. That frees a device only if the operator was asked."""
        for fact in filter(outcome.named, FACTS):
            self._end(change, fact)

    def move(self, change: int, device: str) -> None:
        self.ledger.end(change, lambda it: (it.name, it.device) == ("isolated", device))
        for template in self.on_buses:
            if self.world.is_under(device, template.row):
                self._bind(template, device, change)

    def _bind(self, template: Bound, device: str, change: int) -> Bound:
        binds = self.world.batch[device] <= LAST_BATCH["crew"]
        bound = replace(template, device=device, saved_by=change, binds=binds, yields_to=self.ledger.floors(device))
        self.ledger.bounds.append(bound)
        return bound

    def _end(self, change: int, fact: str, row: str = "") -> None:
        def fits(it: Bound) -> bool:
            return it.name == fact and row in ("", it.row)

        self.ledger.end(change, fits)
        self.on_buses = [it for it in self.on_buses if not fits(it)]

    def _note_reach(self, outcome: Outcome, bounds: list[Bound]) -> None:
        if not outcome.replies:
            return
        reply, is_whole = outcome.replies[-1], outcome.replies[-1].status == 0
        if reply.command == "POST":
            reply.command = f"/v1/reach/{outcome.revision()}"
            answers = (Api("view").get(n, reply.command) for n in range(len(KEEPERS)))
            reach: Any = next(filter(None, answers), None)
            is_whole = bool(reach) and 0 < reach["in_force"] == reach["devices"] and not reach.get("not_current")
        if is_whole:
            self.ledger.confirmations += [Confirmation(it, reply.command, reply.began, now()) for it in bounds]
