"""Deploys, rollbacks, removals and moves, none of which may free a device unasked."""

from random import Random

from rig.files import write

from .desk import PATIENCE_S, Desk, Outcome
from .ledger import Ledger
from .overriding import Overriding
from .programs import NAMES, Edition, draw_edition
from .tagging import FACTS, Tagging
from .world import BUSES, MOVABLE, World, short

SHELVING = "--yes" + "".join(f" --shelve {it}" for it in FACTS)


class Deploying:
    def __init__(self, world: World, desk: Desk, overriding: Overriding, tagging: Tagging) -> None:
        self.world, self.desk, self.overriding, self.tagging = world, desk, overriding, tagging
        self.ledger: Ledger = overriding.ledger
        self.editions = overriding.editions
        # Each edition that has been in force, with its revision.
        self.history: list[tuple[int, Edition]] = []
        self.can_shelve = "--shelve" in world.run("deploy --help").stdout

    def begin(self, rng: Random) -> None:
        for name in NAMES:
            self.editions[name] = draw_edition(rng, name, self.world.leases, is_first=True)
            write(f"{name}.rules", self.editions[name].text())
        files = " ".join(f"{it}.rules" for it in NAMES)
        saved = self.world.ask(f"deploy {files} --grid cluster/grid --yes --timeout {PATIENCE_S}s")
        self.history += [(saved["revision"], it) for it in self.editions.values()]

    def deploy(self, rng: Random) -> None:
        edition = draw_edition(rng, rng.choice([*NAMES, "store", "crew"]), self.world.leases)
        write(f"{edition.name}.rules", edition.text())
        self.world.say(str(edition))
        self._install(rng, f"deploy {edition.name}.rules", edition)

    def rollback(self, rng: Random) -> None:
        if earlier := [it for it in self.history if it[1] != self.editions.get(it[1].name)]:
            revision, edition = rng.choice(earlier)
            self._install(rng, f"rollback {revision} --program {edition.name}", edition)

    def remove(self, rng: Random) -> None:
        name = rng.choice(["crew", "market"])
        if (outcome := self._send(rng, f"remove {name}")).is_saved:
            change = self.ledger.save(outcome.began)
            self.editions.pop(name, None)
            if name == "crew":
                self.tagging.shelve(change, outcome)

    def move(self, rng: Random) -> None:
        device = rng.choice(MOVABLE)
        bus = rng.choice([it for it in BUSES if it != self.world.bus_of[device]])
        if (outcome := self._send(rng, f"grid put inverter id={short(device)} bus={bus}")).is_saved:
            self.world.bus_of[device], change = bus, self.ledger.save(outcome.began)
            self.overriding.spread(change, outcome)
            self.tagging.move(change, device)

    def _install(self, rng: Random, line: str, edition: Edition) -> None:
        if not (outcome := self._send(rng, line)).is_saved:
            return
        before, self.editions[edition.name] = self.editions.get(edition.name), edition
        self.history.append((outcome.revision(), edition))
        change = self.ledger.save(outcome.began)
        if edition.name == "crew" and not edition.reads_tags:
            self.tagging.shelve(change, outcome)
        if edition.name == "store" and before and before.mark() != edition.mark():
            self.overriding.narrow(change)

    def _send(self, rng: Random, line: str) -> Outcome:
        answers = ["", "--yes", *[SHELVING] * self.can_shelve][rng.randrange(2) :]
        return self.desk.by_questions(rng, line, rng.choice(["administer"] * 8 + ["vpp", "ann"]), answers)
