"""The other team. It has a limited key, acts on one twin alone, and goes on with what it had if it is refused."""

import re
from random import Random
from time import time

from rig.files import write
from rig.story import stamp

from .first import FACTS, INVERTERS
from .pieces import CLAIMS, SLOTS
from .twin import TIMEOUT, Twin

REFUSED = 1
OWN = {
    "enrolled": "fact enrolled(inverter) at inverter.",
    "offer": "fact offer(inverter; kw: number) at inverter.",
    "bulk": "fact bulk(lot: text; kw: number) everywhere.",
    "forecast": "schedule forecast(inverter; kw: number) at inverter optional.",
}
PLAIN = {
    "bus": "table bus(id; feeder, controller) at controller.",
    "inverter": "table inverter(id; bus, rated_kw: number) at bus.",
    "limit": "output limit(inverter; kw: number) at inverter take min.",
}


class Rival:
    def __init__(self, rng: Random, twin: Twin) -> None:
        self.rng, self.twin, self.slots = rng, twin, dict(PLAIN)
        self.name = rng.choice(["aggregator", "aggregator", "market", "zonal"])
        self.key = f"vpp=administer,program:{self.name},fact:enrolled,fact:offer,fact:bulk,schedule:forecast"
        self.inverters = rng.sample(list(INVERTERS), rng.choice([1, 2, 2, 4]))
        heading = f"program {self.name}{rng.choice(['', ' abstains'])}.\nlease {rng.choice([2, 2, 10, 60])} s.\n"
        whom = rng.choice(["inverter(I, _, _)", "enrolled(I)"])
        self.claims = "".join(f'mine(I) if {whom}, I = "{it}".\n' for it in self.inverters)
        self.claims += f"failsafe limit(I, {rng.choice(CLAIMS)}) if mine(I).\nlimit(I, {CLAIMS[-1]}) if mine(I).\n"
        self.heading = heading + "table feeder(id; controller) at controller.\n"
        # Every text that has been in force.
        self.texts: list[str] = []

    def act(self) -> None:
        acts = [self.edit] * 6 + [self.put] * 3 + [self.flood, self.forecast, self.go_back]
        self.rng.choice(acts)()

    def arrive(self) -> None:
        self._redraw(["bus", "topology", *self.rng.sample(list(SLOTS), 7)])
        self.put()

    def edit(self) -> None:
        self._redraw(self.rng.sample(list(SLOTS), 3))

    def _redraw(self, names: list[str]) -> None:
        for slot in names:
            slots = self.slots | {slot: SLOTS[slot](self.rng)}
            write(self.twin.root / "rival.rules", text := self._text(slots))
            if self._try("deploy rival.rules --yes", slots[slot]):
                self.slots = slots
                self.texts.append(text)
                write(self.twin.root / "accepted.rules", text)

    def put(self) -> None:
        fact, cells = self.rng.choice([("enrolled", ""), ("enrolled", ""), ("offer", "kw=0")])
        row = f"{fact} inverter={self.rng.choice(self.inverters)}"
        self._try(self.rng.choice([f"put {row} {cells}", f"put {row} {cells}", f"delete {row}"]) + " --no-wait")

    def flood(self) -> None:
        lot = self.rng.randrange(1000)
        write(self.twin.root / "bulk.csv", "lot,kw", *(f"{lot}-{n},1" for n in range(self.rng.choice([50, 2000]))))
        self._try("put bulk --from bulk.csv --no-wait")

    def forecast(self) -> None:
        rows = (f"{it},{stamp(time() - 60)},{stamp(time() + 7200)},1" for it in self.inverters)
        write(self.twin.root / "forecast.csv", "inverter,from,until,kw", *rows)
        self._try("schedule forecast --from forecast.csv --no-wait")

    def go_back(self) -> None:
        if self.rng.random() < 0.5:
            self._try(f"remove {self.name} --yes")
        self._try(f"rollback --program {self.name} --yes")

    def has_had(self, pattern: str) -> bool:
        return any(re.search(pattern, it, re.MULTILINE) for it in self.texts)

    def _text(self, slots: dict[str, str]) -> str:
        """It declares each fact that it reads, unless it has that name for something else."""
        rules = self.claims + "\n".join(slots.values())
        read = [text for name, text in FACTS.items() if re.search(rf" if .*\b{name}\(", rules)]
        declared = [
            it for it in read if not re.search(rf"^(\w+ )?{it.split()[1].split('(')[0]}\(", rules, re.MULTILINE)
        ]
        return self.heading + "\n".join([*declared, *OWN.values(), rules])

    def _try(self, line: str, what: str = "") -> bool:
        done = self.twin.run(f"{line} {TIMEOUT}", "vpp")
        consents = {f"--leave {it}=unwritten" for it in re.findall(r"--leave (\w+)=", done.said)}
        consents |= {f"--shelve {it}" for it in re.findall(r"--shelve (\w+)", done.said)}
        if consents and done.returncode:
            done = self.twin.run(f"{line} {TIMEOUT} {' '.join(consents)}", "vpp")
        why = next((it for it in done.said.splitlines() if it.startswith("error")), "")
        self.twin.say(f"vpp: {line}  [exit {done.returncode}] {why}  {what!r}")
        return done.returncode != REFUSED
