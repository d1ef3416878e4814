"""What the scenarios need to know of a grid folder."""

import csv
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class Feeder:
    id: str
    head: str
    base_kv: float
    source_pu: float
    # Resistance from the head, for each bus.
    ohms: dict = field(default_factory=dict)
    # The controller of each bus.
    owners: dict = field(default_factory=dict)
    # (id, bus, rated kW)
    inverters: list = field(default_factory=list)

    @property
    def fleet_kw(self):
        return sum(kw for _, _, kw in self.inverters)

    @property
    def far_bus(self):
        return max(self.ohms, key=self.ohms.get)

    @property
    def controllers(self):
        """From the head outwards."""
        return list(dict.fromkeys([self.head] + [self.owners[bus] for bus in sorted(self.ohms, key=self.ohms.get)]))

    @property
    def rise_pu(self):
        """How far full sun lifts the voltage, as curtail.rules reckons it. It ignores load, so it errs upwards."""
        return sum(kw * self.ohms[bus] for _, bus, kw in self.inverters) / (1000 * self.base_kv**2)


class Grid:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        controllers = self.rows("controller")
        self.controllers = [row["id"] for row in controllers]
        self.poles = {row["id"] for row in controllers if row["kind"] == "pole"}
        self.area_of = {row["id"]: row["substation"] for row in controllers}
        self.areas: dict[str, list[str]] = defaultdict(list)
        for controller, area in self.area_of.items():
            self.areas[area].append(controller)
        self.feeders: list[Feeder] = [feeder for feeder in self._read_feeders() if feeder.inverters]

    def feeders_in(self, areas: list[str]) -> list[Feeder]:
        return [feeder for feeder in self.feeders if self.area_of[feeder.head] in areas]

    def rows(self, table):
        with open(self.folder / f"{table}.csv", newline="") as file:
            return list(csv.DictReader(file))

    def _read_feeders(self):
        feeders = {
            row["id"]: Feeder(row["id"], row["controller"], float(row["base_kv"]), float(row["source_pu"]))
            for row in self.rows("feeder")
        }
        upstream = {row["to_bus"]: (row["from_bus"], float(row["r_ohm"])) for row in self.rows("line")}
        feeder_of = {}
        for row in self.rows("bus"):
            feeder = feeder_of[row["id"]] = feeders[row["feeder"]]
            feeder.owners[row["id"]] = row["controller"]
            feeder.ohms[row["id"]] = _ohms_from_head(row["id"], upstream)
        for row in self.rows("inverter"):
            feeder_of[row["bus"]].inverters.append((row["id"], row["bus"], float(row["rated_kw"])))
        return feeders.values()


def _ohms_from_head(bus, upstream):
    total = 0.0
    while bus in upstream:
        bus, ohms = upstream[bus]
        total += ohms
    return total
