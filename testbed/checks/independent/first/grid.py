"""A grid folder, read and written."""
import csv
from collections import defaultdict
from pathlib import Path


def read_csv(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def write_csv(path, rows):
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


class Grid:
    def __init__(self, folder):
        self.tables = {path.stem: read_csv(path) for path in Path(folder).glob("*.csv")}
        self.feeder, self.bus, self.inverter, self.meter, self.controller = (
            {row["id"]: row for row in self.tables.get(name, [])}
            for name in ("feeder", "bus", "inverter", "meter", "controller")
        )
        self.line = {row["to_bus"]: row for row in self.tables["line"]}
        self.lead = {row["feeder"]: row["lead"] for row in self.tables.get("team", [])}
        self.weight = {row["inverter"]: int(row["w"]) for row in self.tables.get("weight", [])}
        self.buses, self.inverters, self.feeder_of = defaultdict(list), defaultdict(list), {}
        for name, row in self.bus.items():
            self.buses[row["feeder"]].append(name)
        for name, row in (self.inverter | self.meter).items():
            self.feeder_of[name] = self.bus[row["bus"]]["feeder"]
        for name in self.inverter:
            self.inverters[self.feeder_of[name]].append(name)

    def area(self, feeder):
        return self.controller[self.feeder[feeder]["controller"]]["substation"]

    def hosts(self, feeder):
        return sorted({self.feeder[feeder]["controller"]} | {self.bus[b]["controller"] for b in self.buses[feeder]})

    def save(self, folder):
        Path(folder).mkdir(exist_ok=True)
        for name, rows in self.tables.items():
            write_csv(Path(folder) / f"{name}.csv", rows)
