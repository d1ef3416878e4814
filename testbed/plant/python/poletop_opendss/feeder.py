"""The feeder's devices: what they report, what their setpoints do, and the record of both. Times are microseconds."""

import random
from array import array
from collections import Counter, defaultdict

from . import wire
from .episodes import Episodes
from .events import Events
from .gateway import Device, Gateway
from .physics import Physics
from .quality import Quality

MILLION = 1_000_000
TICK = 10_000
TICKS_IN_A_PERIOD = 20
SOLVE_EVERY = 50_000
SILENCE = 1_000_000
NOTHING_KW = 0.001


class Feeder:
    def __init__(self, briefing, sealer, keeps_record):
        grid, self.options, self.keeps_record = briefing["grid"], briefing["devices"], keeps_record
        (feeder,) = grid["feeder"]
        self.name, source_pu = feeder["id"], float(feeder["source_pu"])
        buses, inverters = ([row["id"] for row in grid[table]] for table in ("bus", "inverter"))
        self.physics = Physics(briefing["model"], buses, grid["inverter"], source_pu, self.options)
        self.quality = Quality(self.physics, buses, inverters, briefing["moment_s"])
        # By table and input, the columns that devices report; and the tables and inputs to record.
        self.meters, self.recorded = briefing["meters"], {tuple(pair) for pair in briefing["inputs"]}
        self.events = Events(briefing["events"], briefing["sun"], source_pu)
        self.events.advance(0)
        self.physics.settle(**self.events.weather())
        self.random = random.Random(briefing["seed"])
        self.areas = {row["id"]: row["substation"] for row in grid["controller"]}
        self.rows, self.turns = self._place_devices(grid)
        self.inverters = [device for device in self.rows if device.table == "inverter"]
        self.gateway = Gateway(self.rows, self._actuate, sealer)
        self.episodes = Episodes(self.name)
        self.learn(briefing["facts"])
        # The inverters that the grid model has on the feeder. A limit below the value holds one back.
        self.members = {inverter: self.physics.rated.item(self.rows[inverter]) for inverter in self.inverters}

        self.zero, self.solved = None, 0
        self.stopped, self.cut = set(), set()
        self.controlled, self.in_failsafe = set(), defaultdict(set)
        self.readings = {name: defaultdict(lambda: array("q")) for _, name in self.recorded}
        self.writes = []
        self.totals = {"failsafe_inverter_s": 0.0, "over_limit_bus_s": 0.0, "energy_kwh": 0.0}
        self.lag = Counter()

    def _place_devices(self, grid):
        """A controller's devices all report in one tick, so that Python makes one TLS record of them."""
        owners = {bus["id"]: bus["controller"] for bus in grid["bus"]}
        phases = {controller: self.random.randrange(TICKS_IN_A_PERIOD) for controller in self.areas}
        rows, turns = {}, [[] for _ in range(TICKS_IN_A_PERIOD)]
        for table, at in (("bus", "id"), ("inverter", "bus")):
            for index, row in enumerate(grid[table]):
                device = Device(table, row["id"], self.areas[owners[row[at]]], self.meters[table])
                rows[device] = index
                turns[phases[owners[row[at]]]].append(device)
        return rows, turns

    def learn(self, facts):
        self.ceiling_pu = facts["ceilings"].get(self.name, 1_050_000) / MILLION
        self.exempt = set(facts["exempt"])

    def remodel(self, now, modelled):
        before, self.members = self.members, {}
        for inverter in self.inverters:
            feeder, rating = modelled.get(inverter.id, (None, 0))
            if feeder == self.name:
                self.members[inverter] = min(self.physics.rated.item(self.rows[inverter]), rating / MILLION)
        self.episodes.remodel(now, self.members, len(self.members.keys() - before.keys()))

    def has_begun(self, now):
        return self.zero is not None and now >= self.zero

    def report(self, now, tick):
        """Takes the readings that are due in this tick, and returns how many devices had their turn."""
        self.gateway.advance(now)
        if self.has_begun(now):
            self.events.advance((now - self.zero) / MILLION)
        turn = self.turns[tick % TICKS_IN_A_PERIOD]
        for device in turn:
            if (device.table, device.id) not in self.events.muted:
                self._report(now, device)
        self.episodes.review(now, lambda inverter: self._can_answer(now, inverter))
        return len(turn)

    def _report(self, now, device):
        readings = self._measure(now, device)
        if self.events.is_frozen:
            readings |= {name: values for name, (_, values) in device.latest.items()}
        if device.table == "bus" and self.has_begun(now):
            if self.episodes.note_voltage(now, device, readings["voltage"][0] / MILLION > self.ceiling_pu):
                self._start_episode(now)
        if self.random.random() < self.options["loss"]:
            return
        for name, values in readings.items():
            device.offer(now, name, values)
            if self.keeps_record and (device.table, name) in self.recorded:
                self.readings[name][device.id].extend((now, *values))

    def _measure(self, now, device):
        row, physics = self.rows[device], self.physics
        if device.table == "bus":
            pu = self.random.gauss(physics.voltage.item(row), self.options["noise_pu"])
            return {"voltage": (round(self.events.forced.get(device.id, pu) * MILLION),)}
        kw = self.random.gauss(physics.output.item(row).real, self.options["noise_kw"])
        limit = (physics.limit if self.has_begun(now) else physics.rated).item(row)
        power = (round(kw * MILLION), round(limit * MILLION), round(physics.available.item(row) * MILLION))
        meters = self.meters["inverter"]
        readings = {"power": power[: len(meters["power"])], "stamp": (now,)}
        if "voltage" in meters:
            pu = self.random.gauss(physics.inverter_voltage.item(row), self.options["noise_pu"])
            readings["voltage"] = (round(pu * MILLION),)
        return readings

    def solve_if_due(self, now):
        if now - self.solved < SOLVE_EVERY:
            return
        seconds, self.solved = (now - self.solved) / MILLION, now
        self.physics.respond(seconds, self.has_begun(now), **self.events.weather())
        if self.has_begun(now):
            self.quality.add(seconds)
            self.totals["failsafe_inverter_s"] += seconds * self._failsafe_inverters()
            self.totals["over_limit_bus_s"] += seconds * int((self.physics.voltage > self.ceiling_pu).sum())
            self.totals["energy_kwh"] += seconds * float(self.physics.output.real.sum()) / 3600

    def _actuate(self, at, device, output, lease, effect):
        if self.keeps_record:
            self.writes.append((at, device, output, lease, effect))
        if effect == "expired" or device.table != "inverter":
            return
        row, physics = self.rows[device], self.physics
        value = (lease.setpoint.failsafe if effect == "lapse" else lease.setpoint.value) / MILLION
        is_computed = effect == "applied" and lease.setpoint.source == wire.BY_RULE
        if is_computed:
            self.controlled.add(device)
        # An output that a new program has dropped lapses for good, and that is no failure.
        if is_computed or not device.is_claimed_for(output):
            self.in_failsafe[output].discard(device)
        else:
            self.in_failsafe[output].add(device)
        if output == "reactive":
            physics.reactive[row] = value
        elif output == "limit":
            physics.limit[row] = value
            if is_computed and value < physics.output.item(row).real:
                self.episodes.note_cut(at, device, is_below_output=True)
            elif is_computed and value < min(_reported_kw(device), self.members.get(device, 0)):
                self.episodes.note_cut(at, device, is_below_output=False)

    def _failsafe_inverters(self):
        return len(set().union(*self.in_failsafe.values()))

    def _start_episode(self, now):
        sharing = [inverter for inverter in self.members if inverter.id not in self.exempt]
        awaited = {inverter for inverter in sharing if self._can_answer(now, inverter)}
        if all(self.physics.limit[self.rows[inverter]] >= self.members[inverter] for inverter in awaited):
            self.episodes.start(now, awaited, len(sharing) - len(awaited), len(self.inverters) - len(self.members))

    def _can_answer(self, now, inverter):
        running = (area for name, area in self.areas.items() if name not in self.stopped and name not in self.cut)
        return (
            now - inverter.latest.get("power", (-SILENCE,))[0] < SILENCE
            and ("inverter", inverter.id) not in self.events.muted
            and self.physics.output.item(self.rows[inverter]).real >= NOTHING_KW
            and inverter.area in running
        )

    def progress(self):
        state = {
            "name": self.name,
            "peak_pu": float(self.physics.voltage.max()),
            "ceiling_pu": self.ceiling_pu,
            "output_kw": float(self.physics.output.real.sum()),
            "available_kw": self.events.weather()["sun"] * float(self.physics.rated.sum()),
        }
        counts = {"driven": len(self.inverters), "controlled": len(self.controlled)}
        return counts | {"failsafe_inverters": self._failsafe_inverters(), "feeders": [state]}

    def record(self):
        """As docs/opendss.md lays it out."""
        columns = self.meters["bus"] | self.meters["inverter"]
        readings = {
            name: {"columns": columns[name], "devices": {device: flat.tolist() for device, flat in devices.items()}}
            for name, devices in self.readings.items()
        }
        record = {
            "readings": readings,
            "writes": [_write(*write) for write in self.writes],
            "lag": list(self.lag.items()),
        }
        return record | {"episodes": self.episodes.timed(), "quality": self.quality.record()} | self.totals


def _reported_kw(inverter):
    _, (kw, *_) = inverter.latest.get("power", (0, (0, 0)))
    return kw / MILLION


def _write(at, device, output, lease, effect):
    revision, version, value, source, failsafe, expires = lease.setpoint
    value, source = (failsafe, "lapse") if effect == "lapse" else (value, ("rule", "failsafe")[source])
    outcome = "expired" if effect == "expired" else "applied"
    return output, device.id, at, lease.controller, revision, version, value, source, outcome, expires
