"""What each program means, written by hand from the language's description. Numbers are integer millionths."""
from decimal import Decimal
from functools import cache

ONE = 10**6
WITNESSES = ("aged", "summed", "tally", "skew", "roll", "zone")
PROBES = ("oldest", "drift", "edition")


def number(text):
    return int(Decimal(str(text)) * ONE)


def cut(a, b):
    return abs(a) // abs(b) * (1 if (a < 0) == (b < 0) else -1)


def mul(a, b):
    return cut(a * b, ONE)


def div(a, b):
    return cut(a * ONE, b)


class Revision:
    """A program, a grid, and facts as {(relation, key): value}."""

    def __init__(self, program, grid, facts):
        self.program, self.grid, self.facts = program, grid, facts
        self.family, *rest = program.removesuffix(".rules").split("-")
        self.edition, self.wide = int(rest[0]) if rest else 0, "wide" in rest
        self.outputs = {"curtail": ("limit",), "witness": ("limit", *WITNESSES), "probe": PROBES}[self.family]

    def after(self, event, load_grid):
        if event["do"] == "deploy":
            return Revision(event["program"], load_grid(event["grid"]) if "grid" in event else self.grid, self.facts)
        row, facts = event["row"], dict(self.facts)
        key = event["relation"], row.get("feeder", row.get("inverter"))
        facts[key] = row.get("pu", row.get("n"))
        if event["do"] == "delete":
            del facts[key]
        return Revision(self.program, self.grid, facts)

    def devices(self, output):
        return () if output not in self.outputs else self.grid.meter if output in WITNESSES else self.grid.inverter

    @cache
    def group(self, feeder):
        """The feeders whose stamps are aggregated with this one's."""
        lead = self.grid.lead
        return tuple(f for f in lead if lead[f] == lead[feeder]) if self.wide else (feeder,)

    @cache
    def members(self, feeder):
        return [name for f in self.group(feeder) for name in self.grid.inverters[f]]

    def key(self, feeder):
        mark = self.facts.get(("mark", self.grid.lead[feeder] if self.wide else feeder), 0)
        return 1000 * self.edition + 30 * mark + self.facts.get(("salt", None), 0)

    def tally(self, feeder):
        return (10000 * len(self.members(feeder)) + 1) * self.key(feeder) * ONE

    def rated(self, inverter):
        return number(self.grid.inverter[inverter]["rated_kw"])

    def failsafe(self, output, device):
        if output == "limit":
            return min(self.rated(device), 1_500_000)
        return -ONE * (self.edition if output in WITNESSES else 1)

    def shares(self, inverter):
        return ("exempt", inverter) not in self.facts

    def top(self, feeder):
        return number(self.facts.get(("ceiling", feeder), "1.05"))

    def path(self, bus):
        while bus in self.grid.line:
            yield bus
            bus = self.grid.line[bus]["from_bus"]
        yield bus

    @cache
    def fleet(self, feeder):
        """The sharing inverters, their rating, and their mean resistance from the head."""
        grid, sharing = self.grid, [i for i in self.grid.inverters[feeder] if self.shares(i)]
        ohms = {bus: sum(number(grid.line[b]["r_ohm"]) for b in self.path(bus) if b in grid.line)
                for bus in grid.buses[feeder]}
        total = sum(ohms[grid.inverter[i]["bus"]] for i in sharing)
        return sharing, sum(map(self.rated, sharing)), cut(total, len(sharing) or 1)

    @cache
    def excess(self, feeder, peak):
        kv = number(self.grid.feeder[feeder]["base_kv"])
        return div(mul(mul((peak - self.top(feeder) + 3000) * 1000, kv), kv), max(self.fleet(feeder)[2], 10000))

    def limit(self, inverter, peak, total, kw, held):
        feeder, rated = self.grid.feeder_of[inverter], self.rated(inverter)
        excess = self.excess(feeder, peak)
        if peak > self.top(feeder):
            return min(rated, max(0, kw - div(mul(excess, kw), max(total, 1000))))
        if held < rated:
            return min(rated, max(0, held - div(mul(mul(100_000, excess), rated), self.fleet(feeder)[1])))
        return rated

    def evaluate(self, voltage, power, stamp):
        """{(output, device): (value, is_computed)} for one set of readings."""
        grid, values = self.grid, {}
        for feeder in grid.feeder:
            inverters, buses = grid.inverters[feeder], grid.buses[feeder]
            seen = all(bus in voltage for bus in buses)
            peak = max(voltage[bus][0] for bus in buses) if seen else None
            total = sum(power[i][0] for i in inverters if i in power and self.shares(i))
            for i in inverters:
                if i in power and not self.shares(i):
                    values["limit", i] = self.rated(i)
                elif i in power and seen:
                    values["limit", i] = self.limit(i, peak, total, *power[i])
            if inverters and all(i in stamp for i in self.members(feeder)):
                stamps = [stamp[i][0] for i in self.members(feeder)]
                values.update({("oldest", feeder): min(stamps), ("drift", feeder): 0, ("skew", feeder): 0,
                               ("edition", feeder): 111 * self.edition * ONE, ("summed", feeder): sum(stamps),
                               ("tally", feeder): self.tally(feeder),
                               ("aged", feeder): min(stamps) + 10_001_000 * self.key(feeder) * ONE})
            values["roll", feeder] = sum(grid.weight.get(i, 0) for i in inverters if i in power) * ONE or None
            if seen:
                well = sum(all(voltage[b][0] <= 1_045_000 for b in self.path(bus)) for bus in buses)
                if 0 < well < len(buses):
                    values["zone", feeder] = div(100 * well * ONE, (len(buses) - well) * ONE)
        setpoints = {}
        for output in self.outputs:
            for device in self.devices(output):
                value = values.get((output, device if output == "limit" else grid.feeder_of[device]))
                setpoints[output, device] = (self.failsafe(output, device), False) if value is None else (value, True)
        return setpoints
