"""Invented programs on a grid that keeps changing. Each device must hold what `poletop eval` gives on fresh files.

That is the build of `POLETOP_REFERENCE`, if there is one. `SEED` repeats a run.
"""
import csv
import os
import random
import shutil
import subprocess
from collections import Counter
from collections.abc import Callable
from functools import partial
from time import sleep

from .bench import Bench, Case, Client, Findings, Readings, now, until, write
from .inventor import INPUTS, OUTPUTS, Inventor

Setpoints = dict[tuple[str, str], float]  # by device and output
VALUES = {"voltage": [-10, -1.5, 0, 1, 1.049999, 2, 2, 3, 4.25, 10], "heat": [1, 1, 2, 3.333333, 7, 7], "flow": [-7, -2, -0.000001, 0]}
ANY = [-3, -0.5, 0, 0.000001, 1, 2, 2, 3, 5.5, 17] * 6 + [9e11, -9e11, 999999]
FEEDERS, BUSES, INVERTERS = ("f", "g", "h"), [f"b{n}" for n in range(11)], [f"i{n}" for n in range(24)]


class Invented(Bench):
    def __init__(self, poletop: str, seed: int) -> None:
        super().__init__(poletop, abroad=[f"{area}{n}" for area in "qr" for n in "123"])
        self.kinds |= {"q1": "substation", "r1": "substation"}
        self.dice = dice = random.Random(seed)
        self.buses = {bus: (FEEDERS[n % 3], "pqr"[n % 3] + dice.choice("123")) for n, bus in enumerate(BUSES)}
        self.inverters = {it: (dice.choice(BUSES), dice.randint(1, 9)) for it in INVERTERS[:18]}
        self.facts: dict[str, dict[str, int]] = {"top": {}, "tag": {}, "cap": {}, "closed": {}}
        self.ids = {"feeder": list(FEEDERS), "bus": BUSES, "inverter": INVERTERS}
        self.readings: dict[tuple[str, str], float] = {(f"{kind}/{it}", name): self.draw(name) for name, kind in INPUTS.items() for it in self.ids[kind]}
        self.gateways = [f"feeder/{it}" for it in FEEDERS] + [f"bus/{it}" for it in BUSES]
        self.remembers = False
        self.model()
        self.start(*self.controllers, *self.gateways)
        self.clients = {it: Client(self, it, [it, *(f"inverter/{n}" for n in INVERTERS)], partial(self._measure, it)) for it in self.gateways}

    def draw(self, name: str) -> float:
        return self.dice.choice(VALUES.get(name, ANY))

    def model(self) -> None:
        members = [[bus for bus, (feeder, _) in self.buses.items() if feeder == it] for it in FEEDERS]
        self.init(feeder=["id,controller", "f,p1", "g,q1", "h,r1"], bus=["id,feeder,controller", *(f"{bus},{feeder},{pole}" for bus, (feeder, pole) in self.buses.items())],
                  line=["to_bus,from_bus", *(f"{bus},{buses[n // 2]}" for buses in members for n, bus in enumerate(buses) if n)],
                  tie=["id,near,far", "t0,b3,b1", "t1,b7,b5", "t2,b8,b6"], inverter=["id,bus,rated", *(f"{it},{bus},{rated}" for it, (bus, rated) in self.inverters.items())])

    def gateway_of(self, device: str) -> str:
        """It is empty for an inverter that is not in the grid."""
        kind, name = device.split("/")
        return device if kind != "inverter" else f"bus/{self.inverters[name][0]}" if name in self.inverters else ""

    def _measure(self, gateway: str) -> Readings:
        return {key: {"x": value} for key, value in self.readings.items() if self.gateway_of(key[0]) == gateway}

    def held(self, device: str, output: str) -> float | None:
        return self.clients[self.gateway_of(device)].held(device, output)

    def memos(self) -> dict[str, float | None]:
        return {bus: self.held(f"bus/{bus}", "shown") for bus in BUSES if f"bus/{bus}" in self.processes}

    def evaluate(self) -> list[list[str]]:
        line = [os.environ.get("POLETOP_REFERENCE", self.poletop), "eval", "program.rules", "--grid", "fresh", "--readings", "readings"]
        return list(csv.reader(subprocess.run(line, capture_output=True, text=True, check=True).stdout.splitlines()[1:]))

    def reference(self, memos: dict[str, float | None]) -> Setpoints:
        """The state is as the devices show it, and must be where its command would take it. The timer has had time to end."""
        shutil.copytree("grid", "fresh", dirs_exist_ok=True)
        for name, key in (("top", "feeder"), ("tag", "inverter"), ("cap", "none"), ("closed", "tie")):
            write(f"fresh/{name}.csv", f"{key},n", *(f"{it},{n}" for it, n in self.facts[name].items()))
        heard = {key: value for key, value in self.readings.items() if self.gateway_of(key[0]) in self.processes}
        for name, kind in INPUTS.items():
            write(f"readings/{name}.csv", f"{kind},x", *(f"{device.split('/')[1]},{value:f}" for (device, of), value in heard.items() if of == name))
        write("readings/memo.csv", "bus,x", *(f"{bus},{value or 0:f}" for bus, value in memos.items()))
        write("readings/hot_for_1.csv", "bus,s", *(f"{bus},0" for bus in memos))
        running = {bus for output, bus, _, source in self.evaluate() if output == "hot_for_1.s" and source == "rate"}
        write("readings/hot_for_1.csv", "bus,s", *(f"{bus},{int(bus in running)}" for bus in memos))
        kinds = OUTPUTS | {"memo.x": "bus"}
        wanted = {(f"{kinds[output]}/{it}", output.replace("memo.x", "shown")): float(value) for output, it, value, _ in self.evaluate() if value and output in kinds}
        return {key: value for key, value in wanted.items() if self.gateway_of(key[0]) in self.processes}

    def settle(self, seconds: float) -> tuple[Setpoints, list[str]]:
        """Gives what is wanted, and what is still not so after that long."""
        end, memos = now() + seconds, self.memos()
        wanted = self.reference(memos)
        while True:
            if memos != (memos := self.memos()):
                wanted = self.reference(memos)
            wrong = [f"{key} has {held} for {value}" for key, value in wanted.items() if (held := self.held(*key)) is None or abs(held - value) > abs(value) * 1e-14]
            if not wrong or now() > end:
                return wanted, wrong
            sleep(0.1)

    def new_program(self) -> str:
        while True:
            self.remembers = self.dice.random() < 0.3
            write("program.rules", Inventor(self.dice, self.dice.random() < 0.4, self.remembers).text)
            done = self.run("deploy program.rules --grid cluster/grid --yes --insist --timeout 30s")
            if done.returncode == 0:
                return "deploy"
            check = [os.environ.get("POLETOP_REFERENCE", self.poletop), "check", "program.rules", "--grid", "grid"]
            assert subprocess.run(check, capture_output=True, check=False).returncode, f"a sound program was refused: {done.stderr}"

    def new_readings(self) -> str:
        self.readings = {(f"{kind}/{it}", name): self.draw(name) for name, kind in INPUTS.items() for it in self.ids[kind]}
        return "all readings change"

    def one_reading(self) -> str:
        key = self.dice.choice(sorted(self.readings))
        self.readings = self.readings | {key: self.draw(key[1])}
        return f"{key} changes"

    def sensors_fail(self) -> str:
        keys = self.dice.sample(sorted(self.readings), 8)
        self.readings = {key: 77 if key in keys[:4] else value for key, value in self.readings.items() if key not in keys[4:]}
        return f"{keys[:4]} read 77 and {keys[4:]} fall silent"

    def gateway_dies(self) -> str:
        self.kill(gateway := self.dice.choice(self.gateways))
        return f"{gateway} dies"

    def new_fact(self) -> str:
        name, column, key = self.dice.choice([("top", "feeder=", self.dice.choice(FEEDERS)), ("tag", "inverter=", self.dice.choice(INVERTERS[:6])),
                                              ("cap", "", ""), *(("closed", "tie=", f"t{n}") for n in range(3))])
        if self.facts[name].pop(key, None) is None or self.dice.random() < 0.5:
            self.facts[name][key] = self.dice.randint(1, 6)
            self.must(line := f"put {name} {column}{key} n={self.facts[name][key]} --timeout 30s")
        else:
            self.must(line := f"delete {name} {column}{key} --timeout 30s")
        return line

    def new_grid(self) -> str:
        dice = self.dice
        inverter, bus = dice.choice(INVERTERS[6:]), dice.choice(BUSES[3:])
        if (how := dice.choice(["removed", "placed", "placed", "switched", "rehomed"])) == "removed":
            self.inverters = {it: row for it, row in self.inverters.items() if it != inverter}
        elif how == "placed":
            self.inverters = self.inverters | {inverter: (bus, dice.randint(1, 9))}
        elif how == "switched":
            self.buses[bus] = dice.choice(FEEDERS), self.buses[bus][1]
        else:
            self.buses[bus] = self.buses[bus][0], dice.choice("pqr") + dice.choice("123")
        self.model()
        self.must("deploy --grid cluster/grid --yes --insist --timeout 30s")
        return f"{how}: {inverter}, {bus} {self.buses[bus]}"

    def keeper_restarts(self) -> str:
        self.kill(keeper := self.dice.choice(self.keepers))
        self.start(keeper)
        return f"{keeper} restarts, and {self.new_fact()}"

    def shows(self, wanted: Setpoints) -> list[str]:
        """What `why` and `watch` get wrong of one setpoint."""
        device, output = self.dice.choice(sorted(key for key in wanted if key[1][0] == "o"))
        name = device.split("/")[1]
        why = self.run(f"why {name}")
        wrong = [f"why {device}: {why.stdout[:300]} {why.stderr}"] if why.returncode or "WRONG" in why.stdout or "not be traced" in why.stdout else []
        if not until(lambda: abs(float(self.rows(output)[name][0]) - wanted[device, output]) <= abs(wanted[device, output]) * 1e-14, 2):
            wrong.append(f"watch {output} {name}: {self.rows(output)[name]} for {wanted[device, output]}")
        return wrong


def invented(poletop: str, steps: list[Callable[[Invented], str]]) -> Findings:
    seed = int(os.environ.get("SEED", random.randrange(10**6)))
    bench, end, counts = Invented(poletop, seed), now() + 170, Counter[str]()
    wanted: Setpoints = {}
    while now() < end:
        for step in [Invented.new_program, Invented.new_readings, *bench.dice.choices(steps, k=5)]:
            before, since = wanted, now()
            what = step(bench)
            wanted, wrong = bench.settle(5 + 4 * bench.remembers + 5 * (not counts))
            counts.update({step.__name__: 1, "setpoints": len(wanted), "computed": sum(value != 42.5 for value in wanted.values())})
            if step is Invented.one_reading and not bench.remembers:
                wrong += [f"{key} had {it} between {before[key]} and {value}" for key, value in wanted.items() if key in before and abs(value) < 1e9
                          for it in bench.clients[bench.gateway_of(key[0])].of(*key) if it.at > since and it.value not in (before[key], value)]
            elif step is not Invented.one_reading:
                sleep(max(0, since + 2.2 - now()))  # A change that moved no setpoint must have arrived too.
                wanted, wrong = (wanted, wrong) if wrong else bench.settle(since + 5 + 4 * bench.remembers - now())
            if not wrong and step is Invented.new_readings:
                wrong = bench.shows(wanted)
            if not wrong and (dead := [it for it in bench.gateways if it not in bench.processes]):
                bench.start(*dead)
                what += " and is back"
                sleep(2.5)
                wanted, wrong = bench.settle(4.5 + 4 * bench.remembers)
            if wrong:
                yield f"seed {seed}, at {since:.3f}, after {what}", False, f"{len(wrong)} are wrong, and {len(bench.settle(15)[1])} 15 s later: {wrong[:5]} {dict(counts)}"
                return
    yield f"seed {seed}: every setpoint was the reference's", True, dict(counts)


CASES: dict[str, Case] = {
    "invented_readings": partial(invented, steps=[*[Invented.one_reading] * 4, Invented.sensors_fail, Invented.gateway_dies, Invented.new_fact]),
    "invented_changes": partial(invented, steps=[*[Invented.new_grid] * 4, *[Invented.new_fact] * 4, Invented.one_reading, Invented.keeper_restarts]),
}
