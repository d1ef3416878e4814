"""Grids: read, written, generated and edited."""
import csv
import subprocess
from collections import defaultdict
from pathlib import Path

TABLES = ["controller", "feeder", "bus", "line", "inverter"]


def read(folder):
    return {t: list(csv.DictReader(open(Path(folder) / f"{t}.csv"))) for t in TABLES}


def write(grid, folder):
    Path(folder).mkdir(parents=True, exist_ok=True)
    for table, rows in grid.items():
        with open(Path(folder) / f"{table}.csv", "w") as file:
            out = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
            out.writeheader()
            out.writerows(rows)


def generate(binary, folder, seed, **sizes):
    options = [f"--{name}={size}" for name, size in sizes.items()]
    subprocess.run([binary, "generate", "lakeshore", f"--seed={seed}", f"--out={folder}", *options],
                   check=True, capture_output=True)
    return read(folder)


def areas(grid):
    members = defaultdict(list)
    for row in grid["controller"]:
        members[row["substation"]].append(row["id"])
    return members


def reassigned(grid, rng, share):
    """A copy in which this share of the buses belong to any controller of their area."""
    grid = {table: [dict(row) for row in rows] for table, rows in grid.items()}
    neighbours = {name: members for members in areas(grid).values() for name in members}
    for bus in grid["bus"]:
        if rng.random() < share:
            bus["controller"] = rng.choice(neighbours[bus["controller"]])
    return grid


def remodelled(grid, rng):
    """A copy with buses handed over, and inverters removed, rerated and moved along their feeders."""
    grid = reassigned(grid, rng, 0.15)
    feeder_of = {bus["id"]: bus["feeder"] for bus in grid["bus"]}
    buses = defaultdict(list)
    for bus, feeder in feeder_of.items():
        buses[feeder].append(bus)
    grid["inverter"] = [row for row in grid["inverter"] if rng.random() > 0.02]
    for row in grid["inverter"]:
        if rng.random() < 0.05:
            row["rated_kw"] = "1.25"
        if rng.random() < 0.05:
            row["bus"] = rng.choice(buses[feeder_of[row["bus"]]])
    return grid
