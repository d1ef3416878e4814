"""The sunrise of `run` with no controllers at all: `poletop eval` on the plant's physics, each 200 ms, with no delay.

It tells a program's own arithmetic from anything that the cluster adds. It needs the Python of the OpenDSS plant.

    python3 benches/j1/central.py POLETOP MASTER.dss GRID PROGRAM SECONDS OUT
"""

import csv
import json
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "testbed/plant/python"))
from poletop_opendss.physics import Physics

PERIOD_S, SOLVES_IN_A_PERIOD, RESPONSE_S = 0.2, 4, 0.3
LOAD, CLOUDY, SUNRISE_S = 0.4, 0.1, 5
HEADERS = {"voltage": ["bus", "pu"], "power": ["inverter", "kw", "limit_kw"]}


def read(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def save(folder, sheets, first=()):
    for name, rows in sheets.items():
        with open(folder / f"{name}.csv", "w", newline="") as file:
            csv.writer(file).writerows([[*first, *HEADERS[name]], *rows])


def reference(command, readings):
    with tempfile.TemporaryDirectory() as folder:
        save(Path(folder), readings)
        printed = subprocess.run([*command, "--readings", folder], capture_output=True, text=True, check=True).stdout
    return {row["device"]: float(row["value"]) for row in csv.DictReader(printed.splitlines())}


def main(poletop, master, grid, program, seconds, out):
    grid, program, out = (Path(path).resolve() for path in (grid, program, out))
    buses, inverters = [bus["id"] for bus in read(grid / "bus.csv")], read(grid / "inverter.csv")
    names, source = [inverter["id"] for inverter in inverters], float(read(grid / "feeder.csv")[0]["source_pu"])
    physics = Physics(master, buses, inverters, source, {"response_s": RESPONSE_S})
    physics.settle(sun=CLOUDY, load=LOAD, source=source)

    extremes = {"voltage": [], "power": []}
    for step in range(round(float(seconds) / PERIOD_S)):
        at, output = step * PERIOD_S, physics.output.real
        readings = {"voltage": zip(buses, physics.voltage), "power": zip(names, output, physics.limit)}
        limits = reference([poletop, "eval", program, "--grid", grid], readings)
        physics.limit[:] = [limits[name] for name in names]
        extremes["voltage"].append((at, "highest", physics.voltage.max()))
        extremes["power"].append((at, "all", output.sum(), physics.limit.sum()))
        weather = {"sun": CLOUDY if at < SUNRISE_S else 1.0, "load": LOAD, "source": source}
        for _ in range(SOLVES_IN_A_PERIOD):
            physics.respond(PERIOD_S / SOLVES_IN_A_PERIOD, True, **weather)

    # As much of a record as plot.py reads.
    (out / "readings").mkdir(parents=True, exist_ok=True)
    save(out / "readings", extremes, first=["at_s"])
    (out / "run.json").write_text(json.dumps({"second_0_at_s": 0}))


if __name__ == "__main__":
    main(*sys.argv[1:])
