"""What the crews, the first team and the weather do. Each step is taken on both twins."""

from collections.abc import Callable
from random import Random
from time import time

from rig import Void
from rig.cluster import SAVED_BUT_UNCONFIRMED
from rig.files import write
from rig.modbus import ModbusMaster
from rig.story import stamp
from rig.waiting import until

from .first import BUSES, FEEDERS, HIGH, INVERTERS, NORMAL, OUT_OF_RANGE, SAGGING, TRIPPING
from .judge import Broken, Judge
from .questions import SCADA_TAGS
from .twin import TIMEOUT, Twin

ROWS = [*(f"feeder/{it}" for it in FEEDERS * 3), *(f"bus/{it}" for it in BUSES), "inverter/i0"]


class Crew:
    """`look` compares the twins, and asks at least the questions whose names begin with one of its words."""

    def __init__(self, rng: Random, judge: Judge, look: Callable[..., None]) -> None:
        self.rng, self.judge, self.look, self.meaning = rng, judge, look, judge.meaning
        self.say, self.overrides = judge.alone.say, 0

    def draw(self) -> Callable[[], None]:
        steps = [self.tag, self.override, self.weather] * 4 + [self.isolate, self.cap, self.switch, self.lift] * 2
        steps += [self.stop, self.floor, self.timed_tag, self.scada_tag, self.envelope, self.trip, self.silence]
        return self.rng.choice([*steps, self.redeploy, self.rerate, self.restart])

    def command(self, line: str, may_be_unconfirmed: bool = False) -> None:
        both = self.judge.on_both(lambda twin: twin.run(f"{line} {TIMEOUT}"))
        self.say(f"crew: {line}  [exit {both[0].returncode} and {both[1].returncode}]")
        alone, beside = (it.returncode in (0, SAVED_BUT_UNCONFIRMED * may_be_unconfirmed) for it in both)
        if not alone:
            raise Void(f"alone, `{line}` gave: {both[0].said}")
        if not beside:
            raise Broken(f"COMMAND: `{line}` exits with {both[1].returncode}: {both[1].said[-1500:]}")

    def _toggle(self, fact: str, column: str, key: str, cell: str = "") -> None:
        rows, wait = self.meaning.rows[fact], f"--wait {self.judge.patience_s:.0f}s"
        if rows.pop(key, None) is None:
            rows[key] = cell.partition("=")[2]
            self.command(f"put {fact} {column}={key} {cell} {wait}")
        else:
            self.command(f"delete {fact} {column}={key} {wait}")

    def tag(self) -> None:
        self._toggle("tag", "inverter", self.rng.choice([it for it in INVERTERS if it != SCADA_TAGS]))

    def isolate(self) -> None:
        self._toggle("isolated", "bus", self.rng.choice([*BUSES, *list(self.meaning.rows["isolated"]) * 4]))

    def cap(self) -> None:
        self._toggle("cap", "inverter", self.rng.choice(list(INVERTERS)), f"kw={self.rng.choice([2, 5, 6])}")

    def switch(self) -> None:
        bus = self.rng.choice(list(BUSES))
        self._toggle("fed_from", "bus", bus, f"feeder={BUSES[bus][1]}")
        for _, row, covered in self.meaning.at_most.values():
            covered |= self.meaning.under(row)

    def timed_tag(self) -> None:
        if "i0" not in self.meaning.rows["tag"]:
            self.command("put tag inverter=i0 --for 1s --no-wait")
            self.look("facts")

    def scada_tag(self) -> None:
        is_on = self.meaning.rows["tag"].pop(SCADA_TAGS, None) is None
        self.meaning.rows["tag"] |= {SCADA_TAGS: ""} if is_on else {}

        def is_confirmed(twin: Twin) -> bool:
            master = ModbusMaster(twin.port + 60)
            master.link.settimeout(None)
            return until(lambda: master.set_coil(0, is_on) == 0, self.judge.patience_s, 0.5)

        alone, beside = self.judge.on_both(is_confirmed)
        self.say(f"SCADA: the tag of {SCADA_TAGS} {'on' if is_on else 'off'}")
        if not (alone and beside):
            raise (Broken if alone else Void)("COMMAND: SCADA's tag is refused")

    def envelope(self) -> None:
        inverter, kw = self.rng.choice(list(INVERTERS)), self.rng.choice(["4", "6", "10"])
        self.meaning.rows["envelope"][inverter] = kw
        write("envelope.csv", "inverter,from,until,kw", f"{inverter},{stamp(time() - 60)},{stamp(time() + 7200)},{kw}")
        self.command("schedule envelope --from ../envelope.csv --no-wait")

    def _bound(self, name: str, kw: int, row: str, line: str) -> None:
        self.meaning.at_most[name] = kw, row, self.meaning.under(row)
        self.command(f"{line} --reason work", may_be_unconfirmed=True)
        self.look(f"overrides {name}")

    def override(self) -> None:
        if len(self.meaning.at_most) > 1:
            self.lift()
        self.overrides += 1
        name, kw, row = f"wo-{self.overrides}", self.rng.choice([0, 0, 2, 9]), self.rng.choice(ROWS)
        if self.meaning.under(row):
            self._bound(name, kw, row, f"override {name} limit --at-most {kw} --on {row}")

    def stop(self) -> None:
        if "stop" not in self.meaning.at_most:
            self._bound("stop", 0, "", "stop")

    def lift(self) -> None:
        if self.meaning.at_most:
            del self.meaning.at_most[name := self.rng.choice(list(self.meaning.at_most))]
            self.command(f"lift {name}", may_be_unconfirmed=True)

    def floor(self) -> None:
        self.meaning.at_least = {self.rng.choice(list(INVERTERS)): 9}
        on = f"inverter/{next(iter(self.meaning.at_least))}"
        self.command(f"override floor limit --at-least 9 --on {on} --reason test --yes", may_be_unconfirmed=True)
        self.look()
        self.meaning.at_least = {}
        self.command("lift floor", may_be_unconfirmed=True)

    def _volts(self, bus: str, pu: float | None, *questions: str) -> None:
        self.say(f"the voltage of {bus} is {pu}")
        self.meaning.pu[bus] = pu
        self.look("watch voltage", *questions)

    def weather(self) -> None:
        self._volts(self.rng.choice(list(BUSES)), self.rng.choice([NORMAL, SAGGING, HIGH, HIGH]), "alarms", "SCADA")

    def silence(self) -> None:
        bus = self.rng.choice(list(BUSES))
        self._volts(bus, self.rng.choice([None, OUT_OF_RANGE]), "")
        self._volts(bus, NORMAL)

    def trip(self) -> None:
        bus, state = self.rng.choice(list(BUSES)), f"watch {self.meaning.first.full('trip')}"
        self.meaning.tripped = self.meaning.under(f"bus/{bus}")
        self._volts(bus, TRIPPING, state)
        self._volts(bus, NORMAL, state)
        for inverter in sorted(self.meaning.tripped):
            self.meaning.tripped.remove(inverter)
            self.meaning.rows["reset"][inverter] = ""
            self.command(f"put reset inverter={inverter} --no-wait")
            self.look(state)
            del self.meaning.rows["reset"][inverter]
            self.command(f"delete reset inverter={inverter} --no-wait")

    def redeploy(self) -> None:
        first = self.meaning.first
        first.curtailed_kw += 1
        write("first.rules", first.text())
        self.command("deploy ../first.rules --yes")
        if self.rng.random() < 0.5:
            first.curtailed_kw -= 1
            self.command(f"rollback --program {first.name} --yes")

    def rerate(self) -> None:
        inverter = self.rng.choice(list(INVERTERS))
        self.meaning.rated[inverter] = kw = 19 - self.meaning.rated[inverter]
        self.command(f"grid put inverter id={inverter} rated_kw={kw}")

    def restart(self) -> None:
        nodes = self.rng.choice([self.judge.alone.controllers, self.judge.alone.gateways])
        self.say(f"{', '.join(nodes)} restart")
        self.judge.on_both(lambda twin: twin.stop(*nodes))
        self.judge.on_both(lambda twin: twin.start(*nodes))
        self.look("status", "facts", "why i")
