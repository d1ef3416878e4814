"""The two programs, worked out by hand from language.md, for one area under one revision. Numbers are millionths.

Each says what a setpoint should be on still readings (`exact`), and whether one could have come from moving ones (`doubt`).
"""

from collections import defaultdict
from decimal import Decimal

ONE = 1_000_000
CENT = 10_000


def number(text):
    return int(Decimal(str(text)) * ONE)


def toward_zero(a, b):
    return abs(a) // abs(b) * (1 if (a < 0) == (b < 0) else -1)


def mul(a, b):
    return toward_zero(a * b, ONE)


def div(a, b):
    return toward_zero(a * ONE, b)


def cents(kw):
    return kw // CENT * CENT


def is_cut(limit):
    return limit % CENT >= 1000


class Model:
    """The static rows of one area of one grid."""

    def __init__(self, grid, area):
        self.feeders = [f for f in grid.feeder if grid.area_of("feeder", f) == area]
        self.buses, self.inverters = {f: [] for f in self.feeders}, {f: [] for f in self.feeders}
        self.feeder_of_bus, self.feeder_of, self.bus_of, self.rated = {}, {}, {}, {}
        for bus, row in grid.bus.items():
            if row["feeder"] in self.buses:
                self.buses[row["feeder"]].append(bus)
                self.feeder_of_bus[bus] = row["feeder"]
        for inverter, row in grid.inverter.items():
            if feeder := self.feeder_of_bus.get(row["bus"]):
                self.inverters[feeder].append(inverter)
                self.feeder_of[inverter], self.bus_of[inverter] = feeder, row["bus"]
                self.rated[inverter] = number(row["rated_kw"])
        self.upstream = {}
        for bus in self.feeder_of_bus:
            path = self.upstream[bus] = [bus]
            while path[-1] in grid.line:
                path.append(grid.line[path[-1]]["from_bus"])


class Program:
    """What both programs share. A group is a frozen set of sensors, each (input, device)."""

    def __init__(self, model, edition, facts):
        self.model, self.edition = model, edition
        self.exempt = set(facts["exempt"])
        self.top = {f: number(facts["ceiling"].get(f, "1.05")) for f in model.feeders}
        self.safe = {f: number(facts["floor"].get(f, 1)) for f in model.feeders}
        self.tag = {f: 10 * edition + facts["mark"].get(f, 0) for f in model.feeders}

    def has(self, output, device):
        return device in self.devices.get(output, ())

    def failsafe(self, output, device):
        if output != "limit":
            return -self.edition * ONE
        return min(self.model.rated[device], self.safe[self.model.feeder_of[device]] + self.edition * CENT)

    def limit(self, inverter, kw, cut):
        return cents(kw) + 1000 * cut + 10 * self.tag[self.model.feeder_of[inverter]]

    def mixed(self, output, device, value):
        """Whether the tags in a value are not those of this revision alone."""
        if output == "limit":
            return value % 1000 != 10 * self.tag[self.model.feeder_of[device]]
        return self.witness_mixed(device, value)

    def exact(self, still):
        """{(output, device): (value, source)} on {(input, device): value}."""
        values = self.candidates(still)
        setpoints = {}
        for output, devices in self.devices.items():
            for device in devices:
                known = all(sensor in still for group in self.needs(output, device) for sensor in group)
                value = values.get((output, device)) if known else None
                setpoints[output, device] = (self.failsafe(output, device), "failsafe") if value is None else (value, "rule")
        return setpoints


def group(name, devices):
    return frozenset((name, device) for device in devices)


class Share(Program):
    def __init__(self, model, edition, facts):
        super().__init__(model, edition, facts)
        self.devices = {"limit": model.feeder_of, "oldest": model.feeder_of_bus}
        self.sharing = {f: [i for i in model.inverters[f] if i not in self.exempt] for f in model.feeders}
        self.fleet = {f: sum(model.rated[i] for i in self.sharing[f]) for f in model.feeders}
        self.voltages = {f: group("voltage", model.buses[f]) for f in model.feeders}
        self.powers = {f: group("power", self.sharing[f]) for f in model.feeders}
        self.stamps = {f: group("stamp", model.inverters[f]) for f in model.feeders}

    def needs(self, output, device):
        if output == "oldest":
            return [self.stamps[self.model.feeder_of_bus[device]]]
        feeder = self.model.feeder_of[device]
        return [self.voltages[feeder]] + ([] if device in self.exempt else [self.powers[feeder]])

    def cut_by(self, bus):
        return set(self.sharing[self.model.feeder_of_bus[bus]])

    def kept(self, feeder, peak, total, kw):
        shed = mul(peak - self.top[feeder] + 4000, self.fleet[feeder])
        return max(0, kw - div(mul(shed, kw), max(total, 1000)))

    def candidates(self, still):
        values = {}
        for feeder in self.model.feeders:
            peak = max(still.get(sensor, 0) for sensor in self.voltages[feeder])
            total = sum(still.get(sensor, 0) for sensor in self.powers[feeder])
            for inverter in self.model.inverters[feeder]:
                value = self.limit(inverter, self.model.rated[inverter], False)
                if peak > self.top[feeder] and inverter not in self.exempt:
                    kept = self.kept(feeder, peak, total, still.get(("power", inverter), 0))
                    value = min(value, self.limit(inverter, kept, True))
                values["limit", inverter] = value
            if stamps := [still[sensor] for sensor in self.stamps[feeder] if sensor in still]:
                for bus in self.model.buses[feeder]:
                    values["oldest", bus] = (10_000_000 * len(stamps) + 101_000 * self.tag[feeder]) * ONE + min(stamps)
        return values

    def witness_mixed(self, bus, value):
        return value // (1000 * ONE) % 10_000 != 101 * self.tag[self.model.feeder_of_bus[bus]]

    def doubt(self, output, device, value, readings, at):
        """Why no choice of readings that are fresh at `at` gives this value, or None."""
        if output == "oldest":
            feeder = self.model.feeder_of_bus[device]
            if value // (10_000_000 * ONE) != len(self.stamps[feeder]):
                return "it counts an inverter twice, or not at all"
            if not readings.reported(self.stamps[feeder], value % (1000 * ONE), at):
                return "no fresh reading has its oldest stamp"
            return None
        feeder = self.model.feeder_of[device]
        peaks = readings.bounds(self.voltages[feeder], at, max)
        if not peaks:
            return "a voltage is missing"
        if not is_cut(value):
            if cents(value) != cents(self.model.rated[device]):
                return "it is uncut, but not the rating"
            return "it is uncut, but a bus was over throughout" if peaks[0] > self.top[feeder] and device not in self.exempt else None
        if device in self.exempt or peaks[1] <= self.top[feeder]:
            return "it is cut, but exempt or with no bus over"
        totals, own = readings.bounds(self.powers[feeder], at, sum), readings.span(("power", device), at)
        if not totals or not own:
            return "a power is missing"
        gentlest, hardest = (max(peaks[0], self.top[feeder]), totals[1]), (peaks[1], totals[0])
        corners = [self.kept(feeder, *corner, kw) for corner in (gentlest, hardest) for kw in own]
        slack = 1000  # truncation in `mul`, magnified by the least total
        return None if cents(min(corners) - slack) <= cents(value) <= max(corners) + slack else "its cut is not a fair share"


class Ripple(Program):
    def __init__(self, model, edition, facts):
        super().__init__(model, edition, facts)
        self.devices = {"limit": model.feeder_of, "tally": model.buses}
        self.fleet = sum(model.rated.values())
        self.voltages = {bus: group("voltage", path) for bus, path in model.upstream.items()}
        self.powers = group("power", model.rated)

    def needs(self, output, device):
        return [] if output == "tally" or device in self.exempt else [self.voltages[self.model.bus_of[device]]]

    def cut_by(self, bus):
        model = self.model
        return {i for i in model.inverters[model.feeder_of_bus[bus]]
                if bus in model.upstream[model.bus_of[i]] and i not in self.exempt}

    def quota(self, export):
        return min(max(div(mul(200_000, self.fleet), max(export, ONE)), ONE // 2), ONE)

    def candidates(self, still):
        values = {}
        heard = [still[sensor] for sensor in self.powers if sensor in still]
        export = sum(heard)
        for inverter, rated in self.model.rated.items():
            peak = max(still.get(sensor, 0) for sensor in self.voltages[self.model.bus_of[inverter]])
            if inverter in self.exempt:
                values["limit", inverter] = self.limit(inverter, rated, False)
            elif peak > self.top[self.model.feeder_of[inverter]]:
                values["limit", inverter] = self.limit(inverter, mul(200_000, rated), True)
            elif heard:
                values["limit", inverter] = self.limit(inverter, mul(self.quota(export), rated), False)
        for feeder in self.model.feeders if heard else ():
            values["tally", feeder] = (10_000_000 * len(heard) + 1_100_000 * self.edition + 1000) * ONE + export
        return values

    def witness_mixed(self, feeder, value):
        return value // (100_000 * ONE) % 100 != 11 * self.edition

    def doubt(self, output, device, value, readings, at):
        """As for `Share`. A cut may lack any optional reading, so a sum has a lower bound only if it counts them all."""
        heard, least, most = readings.optional_sum(self.powers, at)
        if output == "tally":
            count, export = value // (10_000_000 * ONE), value % (100_000 * ONE) - 1000 * ONE
            if count > heard:
                return "it counts more inverters than had fresh readings"
            return "its sum is of no fresh readings" if export > most or (count == heard and export < least) else None
        rated, top = self.model.rated[device], self.top[self.model.feeder_of[device]]
        if device in self.exempt:
            return None if value == self.limit(device, rated, False) else "it is exempt, but not at its rating"
        peaks = readings.bounds(self.voltages[self.model.bus_of[device]], at, max)
        if not peaks:
            return "a voltage is missing"
        if is_cut(value):
            return None if peaks[1] > top and cents(value) == cents(mul(200_000, rated)) else "it is cut wrongly, or with no bus over"
        if peaks[0] > top:
            return "it is uncut, but a bus was over throughout"
        return None if cents(mul(self.quota(most), rated)) <= cents(value) <= rated else "its quota is of no fresh readings"


def program_of(revision, model):
    name, edition = revision.program.removesuffix(".rules").split("-")
    return {"share": Share, "ripple": Ripple}[name](model, int(edition), defaultdict(dict, revision.facts))
