"""A central evaluator for share.rules, in whole millionths. It uses nothing of poletop's."""

import copy
import re

import numpy as np

from cases import DISTRICT_EDITION
from record import ONE, Names, micro

NONE = 10**15  # Larger than any number: the least of no readings.
HUNDREDTH = 10_000
CUT = 1000  # In the last four digits of a limit that is a cut.


def is_cut(limit):
    return limit % HUNDREDTH >= CUT


def per_zone(operation, start, zones, values, count):
    result = np.full(count, start, dtype=np.int64)
    operation.at(result, zones, values)
    return result


class Grid:
    """One grid model, as columns by device number."""

    def __init__(self, tables, names):
        def column(table, name, convert):
            cells = np.zeros(len(names[table]), dtype=np.int64)
            cells[names[table].numbers([row["id"] for row in tables[table]])] = convert([row[name] for row in tables[table]])
            return cells

        self.district = column("feeder", "district", Names(row["district"] for row in tables["feeder"]).numbers)
        self.bus_feeder = column("bus", "feeder", names["feeder"].numbers)
        self.bus_controller = column("bus", "controller", names["controller"].numbers)
        self.feeder = self.bus_feeder[column("inverter", "bus", names["bus"].numbers)]
        self.rated = column("inverter", "rated_kw", micro)
        self.present = self.rated > 0
        self.beacon_inverter = column("beacon", "inverter", names["inverter"].numbers)


class Model:
    """A revision: an edition, a grid model and the facts."""

    def __init__(self, edition, grid, facts):
        self.edition, self.grid, self.mark = edition, grid, 111 * edition
        self.top, self.allowed = facts["ceiling"], facts["derate"]
        self.zones = len(grid.district)
        zone = grid.district if edition == DISTRICT_EDITION else np.arange(self.zones)
        self.bus_zone, self.zone = zone[grid.bus_feeder], zone[grid.feeder]
        self.beacon_zone = self.zone[grid.beacon_inverter]
        self.fleet = self.over_inverters(np.add, 0, grid.rated)
        self.uncut = grid.rated * self.allowed[grid.feeder] // ONE // HUNDREDTH * HUNDREDTH + self.mark
        self.failsafe = {
            "limit": grid.rated // 4 + 1000 * edition,
            "witness": np.full(len(self.beacon_zone), -edition * ONE),
        }

    def over_inverters(self, operation, start, values):
        present = self.grid.present
        return per_zone(operation, start, self.zone[present], values[present], self.zones)

    def margin(self, voltage):
        return per_zone(np.maximum, -NONE, self.bus_zone, voltage - self.top[self.grid.bus_feeder], self.zones)

    def heard(self, voltage_heard, power_heard):
        """For each zone, whether it has all its voltages; and whether all its outputs too."""
        voltages = per_zone(np.minimum, 1, self.bus_zone, voltage_heard.astype(int), self.zones) == 1
        return voltages, voltages & (self.over_inverters(np.minimum, 1, power_heard.astype(int)) == 1)

    def cut(self, margin, power):
        """Each inverter's limit if its zone is over. It falls with the margin, and rises with every output."""
        shed = np.maximum(margin, 0) * self.fleet // ONE * self.edition
        total = self.over_inverters(np.add, 0, power)
        keep = np.clip(ONE - shed * ONE // np.maximum(total, ONE), 0, ONE)
        return np.maximum(power, 0) * keep[self.zone] // ONE // HUNDREDTH * HUNDREDTH + CUT + self.mark

    def evaluate(self, values, heard):
        """The central run on one set of readings: for each output, the values and whether a rule gave them."""
        voltages, everything = self.heard(heard["voltage"], heard["power"])
        margin = self.margin(values["voltage"])
        oldest = self.over_inverters(np.minimum, NONE, np.where(heard["stamp"], values["stamp"], NONE))
        rules = {
            "limit": (np.where(margin[self.zone] > 0, self.cut(margin, values["power"]), self.uncut), everything[self.zone]),
            "witness": (
                oldest[self.beacon_zone] + 1000 * ONE * self.mark,
                voltages[self.beacon_zone] & heard["stamp"][self.grid.beacon_inverter],
            ),
        }
        return {output: (np.where(ok, value, self.failsafe[output]), ok) for output, (value, ok) in rules.items()}

    def allows(self, inverters, limits, voltage, power):
        """Whether some choice of readings, each within its device's (least, greatest, heard), could give these limits."""
        everything = self.heard(voltage[2], power[2])[1]
        least, greatest = self.margin(voltage[0]), self.margin(voltage[1])
        deepest, shallowest = self.cut(greatest, power[0])[inverters], self.cut(least, power[1])[inverters]
        zone = self.zone[inverters]
        uncut = (least[zone] <= 0) & (limits == self.uncut[inverters])
        cut = (greatest[zone] > 0) & is_cut(limits) & (deepest <= limits) & (limits <= shallowest)
        return self.grid.present[inverters] & everything[zone] & (uncut | cut)


def models(record):
    """Each revision, from the scenario's own requests. Acknowledgements number them; the history adds the unanswered."""
    numbered = {request: revision for revision, request in record.history}
    numbered |= {row["request"]: int(row["revision"]) for row in record.answers if row["outcome"] == "saved"}
    grids = {name: Grid(tables, record.names) for name, tables in record.grids.items()}
    feeders = record.names["feeder"]
    defaults = {"ceiling": 1_050_000, "derate": ONE}
    facts = {relation: np.full(len(feeders), default) for relation, default in defaults.items()}
    result, edition, grid = {}, None, None
    for name in sorted(numbered.keys() & record.requests.keys(), key=numbered.get):
        request = record.requests[name]
        if request["do"] == "deploy":
            edition = int(re.search(r"\d", request["program"])[0])
            grid = grids.get(request.get("grid"), grid)
        elif request["row"]["feeder"] != "nowhere":
            row, relation, facts = request["row"], request["relation"], copy.deepcopy(facts)
            value = micro(row.get("pu") or row["share"]) if request["do"] == "put" else defaults[relation]
            facts[relation][feeders.numbers([row["feeder"]])] = value
        result[numbered[name]] = Model(edition, grid, facts)
    return result
