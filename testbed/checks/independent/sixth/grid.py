"""Grids: made by `poletop generate`, read back, and remodelled."""

import copy
import csv
import subprocess
from collections import defaultdict

TABLES = ("controller", "feeder", "bus", "line", "inverter")


class Grid:
    """Each table as {key: row}. A line's key is its `to_bus`."""

    def __init__(self, folder):
        for table in TABLES:
            with open(folder / f"{table}.csv", newline="") as file:
                key = "to_bus" if table == "line" else "id"
                setattr(self, table, {row[key]: row for row in csv.DictReader(file)})

    def write(self, folder):
        folder.mkdir()
        for table in TABLES:
            rows = list(getattr(self, table).values())
            with open(folder / f"{table}.csv", "w", newline="") as file:
                writer = csv.DictWriter(file, rows[0], lineterminator="\n")
                writer.writeheader()
                writer.writerows(rows)

    def area_of(self, table, key):
        row = getattr(self, table)[key]
        if table == "controller":
            return row["substation"]
        if table == "inverter":
            return self.area_of("bus", row["bus"])
        return self.area_of("controller", row["controller"])

    def by_area(self, table):
        areas = defaultdict(list)
        for key in getattr(self, table):
            areas[self.area_of(table, key)].append(key)
        return areas

    def buses_by_feeder(self):
        feeders = defaultdict(list)
        for bus, row in self.bus.items():
            feeders[row["feeder"]].append(bus)
        return feeders


def generate(binary, controllers, seed, folder):
    command = [binary, "generate", "lakeshore", "--controllers", str(controllers), "--seed", str(seed), "--out", folder]
    subprocess.run(command, check=True, capture_output=True)
    (folder / "rating.csv").unlink(missing_ok=True)
    return Grid(folder)


def remodelled(grid, random, spared):
    """A copy in which, within each area, buses change controller and inverters move, are re-rated or go."""
    new = copy.deepcopy(grid)
    controllers, buses = grid.by_area("controller"), grid.by_area("bus")
    for bus in random.sample(list(grid.bus), len(grid.bus) // 50):
        new.bus[bus]["controller"] = random.choice(controllers[grid.area_of("bus", bus)])
    chosen = random.sample([i for i in grid.inverter if i not in spared], len(grid.inverter) // 50)
    for inverter in chosen[0::3]:
        new.inverter[inverter]["bus"] = random.choice(buses[grid.area_of("inverter", inverter)])
    for inverter in chosen[1::3]:
        new.inverter[inverter]["rated_kw"] = str(float(grid.inverter[inverter]["rated_kw"]) + 1)
    for inverter in chosen[2::3]:
        del new.inverter[inverter]
    return new
