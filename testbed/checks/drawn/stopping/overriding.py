"""Stops, overrides and their lifts, and the counts of who has confirmed them."""

from dataclasses import replace
from math import inf
from random import Random
from typing import Any

from rig.api import Change

from .desk import Desk, Outcome, Reply
from .equipment import OUTPUTS
from .ledger import Bound, Confirmation, Ledger
from .programs import Edition, Range
from .world import BATTERIES, INVERTERS, World

CREWS = ("ann", "bob", "administer")
# The outstation's key, and its stop point.
SCADA, STOP_COIL = "operate", 0
VALUES = {"limit": (0, 0, 1, 2, 3), "discharge": (-5, -2, 0, 2, 6), "open": (0, 1)}
SHORT_S = 4


class Overriding:
    def __init__(self, world: World, desk: Desk, ledger: Ledger, editions: dict[str, Edition]) -> None:
        self.world, self.desk, self.ledger, self.editions = world, desk, ledger, editions
        # Each override that stands, as a bound whose `device` is only a table's name.
        self.given: dict[str, Bound] = {}
        self.count = 0

    def stop(self, rng: Random) -> None:
        # A grid that is always stopped would show little else.
        if self.ledger.standing(lambda it: it.kind == "stop") and rng.random() < 0.75:
            return self.lift(rng)
        way, key = rng.choice(["command", "command", "api", "scada"]), rng.choice([*CREWS, "vpp"])
        if way == "scada":
            outcome, key = self.desk.by_scada(STOP_COIL, True), SCADA
        elif way == "api":
            outcome = self.desk.by_api({"do": "stop", "reason": "drawn"}, key)
        else:
            outcome = self.desk.by_command("stop", key)
        self.note_stop(outcome, key)
        if way != "command":
            self.recount("stop")

    def note_stop(self, outcome: Outcome, key: str) -> None:
        if not outcome.is_saved:
            return
        change, unsure_from = self.ledger.save(outcome.began), inf if outcome.is_sure else 0
        bounds = [
            Bound("stop", "stop", "", key if outcome.is_sure else "nobody", name, allowed, change, inf, unsure_from)
            for name, device in self.world.devices.items()
            if (allowed := self.editions["store"].stopped(device.output))
        ]
        self.ledger.bounds += bounds
        for reply in outcome.replies:
            self._note_count(reply, reply.json.get("confirmations"), bounds)

    def narrow(self, change: int) -> None:
        """A deploy's narrower bounds come under each stop. Any others must not."""
        stops = self.ledger.standing(lambda it: it.kind == "stop")
        for name, device in self.world.devices.items():
            new, old = self.editions["store"].stopped(device.output), [it.allowed for it in stops if it.device == name]
            if new and new not in old and all(least <= new[0] and new[1] <= most for least, most in old):
                each = (it for it in stops if it.device == INVERTERS[0])
                self.ledger.bounds += [replace(it, device=name, allowed=new, saved_by=change) for it in each]

    def override(self, rng: Random) -> None:
        self.count += 1
        name, key = f"wo-{self.count}", rng.choice([*CREWS, *CREWS, "vpp"])
        device = rng.choice([*self.world.devices, *BATTERIES])
        bus, table = self.world.bus_of[device], device.split("/")[0]
        row, output = rng.choice([device, f"bus/{bus}", f"feeder/{self.world.feeder_of[bus]}", ""]), OUTPUTS[table]
        value, side = rng.choice(VALUES[output]), rng.choice(["at_most", "at_most", "at_least"])
        seconds = rng.choice([None] * 5 + [SHORT_S])
        if rng.random() < 0.25:
            change: Change = {"do": "override", "name": name, "output": output, side: str(value)}
            change |= {"on": [row] * bool(row), **({"for_s": seconds} if seconds else {}), "reason": "drawn"}
            outcome = self.desk.by_api(change, key)
        else:
            line = f"override {name} {output} --{side.replace('_', '-')}={value} --reason drawn"
            line += f" --on {row}" * bool(row) + f" --for {seconds}s" * bool(seconds)
            outcome = self.desk.by_questions(rng, line, key, ["", "--yes"])
        if not outcome.is_saved:
            return
        allowed: Range = (-inf, value) if side == "at_most" else (value, inf)
        saved_by, unsure_from = self.ledger.save(outcome.began), outcome.began + (seconds or inf)
        self.given[name] = Bound("override", name, row, key, table, allowed, saved_by, inf, unsure_from)
        bounds = self.spread(saved_by, outcome)
        for reply in outcome.replies:
            self._note_count(reply, reply.json.get("confirmations"), bounds)

    def switch(self, rng: Random) -> None:
        bus, feeder = rng.choice(list(self.world.feeder_of)), rng.choice(["f0", "f1"])
        outcome = self.desk.by_command(f"put fed_from bus={bus} feeder={feeder} --wait 3s", rng.choice(CREWS))
        if outcome.is_saved:
            self.world.feeder_of[bus], reply = feeder, outcome.replies[-1]
            bounds = self.spread(self.ledger.save(outcome.began), outcome)
            self._note_count(reply, None, bounds)

    def spread(self, change: int, outcome: Outcome) -> list[Bound]:
        """Brings each device under the overrides of the rows that it now belongs to."""
        has = {(it.name, it.device) for it in self.ledger.bounds}
        new = [
            replace(it, device=device, saved_by=change)
            for it in self.given.values()
            for device in self.world.devices
            if device.startswith(it.device) and (it.name, device) not in has
            if not it.row or self.world.is_under(device, it.row)
        ]
        self.ledger.bounds += new
        for bound in new:
            for fact in self.ledger.standing():
                if (fact.kind, fact.device) == ("fact", bound.device) and outcome.named(fact.name):
                    fact.yields_to.add(bound.name)
        return new

    def lift(self, rng: Random) -> None:
        if not (standing := self.ledger.standing(lambda it: it.kind != "fact" and it.owner != "nobody")):
            return
        bound = rng.choice(standing)
        key, way = rng.choice([bound.owner] * 6 + [*CREWS, "vpp"]), rng.choice(["command", "command", "api"])
        is_forced = way == "command" and key != bound.owner and rng.random() < 0.5
        if key == SCADA:
            outcome = self.desk.by_scada(STOP_COIL, False)
        elif way == "api":
            outcome = self.desk.by_api({"do": "lift", "name": bound.name}, key)
        else:
            outcome = self.desk.by_command(f"lift {bound.name}{' --force' * is_forced}", key)
        if not outcome.is_saved:
            return
        change, may_force = self.ledger.save(outcome.began), is_forced and key == "administer"
        for it in self.ledger.standing(lambda it: it.name == bound.name and it.owner != "nobody"):
            if not outcome.is_sure and it.owner == key:
                it.unsure_from, it.owner = min(it.unsure_from, outcome.began), "nobody"
            elif it.owner == key or may_force:
                it.ended_by = change
                self.given.pop(it.name, None)

    def look(self, rng: Random) -> None:
        if names := sorted({it.name for it in self.ledger.standing(lambda it: it.kind != "fact")}):
            self.recount(rng.choice(names))

    def recount(self, name: str) -> None:
        reply = self.desk.ask(f"overrides {name} --timeout 7s", "view")
        for listed in reply.json.get("overrides", []):
            bounds = [it for it in self.ledger.standing() if (it.name, it.owner) == (name, listed["owner"])]
            self._note_count(reply, listed.get("confirmations"), bounds)

    def _note_count(self, reply: Reply, count: Any, bounds: list[Bound]) -> None:
        """Exit status 0 speaks for every device. Otherwise a count that is current confirms those that it does not name."""
        for bound in bounds:
            is_counted = count and count["devices"] and not count.get("not_current")
            if reply.status == 0 or is_counted and bound.device not in count["unconfirmed"]:
                self.ledger.confirmations.append(Confirmation(bound, reply.command, reply.began, reply.ended))
