"""Plots the highest voltage and the inverters' output from the records of runs. It needs matplotlib.

python3 benches/j1/plot.py OUT.png "a label=RECORD"...
"""

import csv
import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt

PERIOD_S = 0.2
LIMIT_PU = 1.05


def across_devices(record, name, column, combine):
    """From second 0, each period: the time, and every device's latest reading combined."""
    zero = json.loads((record / "run.json").read_text())["second_0_at_s"]
    with open(record / "readings" / f"{name}.csv", newline="") as file:
        rows = csv.reader(file)
        place = next(rows).index(column)
        readings = sorted((float(row[0]) - zero, row[1], float(row[place])) for row in rows)
    latest, times, values = {}, [], []
    for at, device, value in readings:
        while latest and at > len(times) * PERIOD_S:
            times.append(len(times) * PERIOD_S)
            values.append(combine(latest.values()))
        latest[device] = value
    return times, values


def main(out, *runs):
    figure, (voltage, output) = plt.subplots(2, sharex=True, figsize=(8, 5), layout="constrained")
    for run in runs:
        label, record = run.rsplit("=", 1)
        voltage.plot(*across_devices(Path(record), "voltage", "pu", max), label=label, linewidth=1.2)
        output.plot(*across_devices(Path(record), "power", "kw", sum), linewidth=1.2)
    voltage.axhline(LIMIT_PU, color="black", linestyle=":", linewidth=1, label="the limit")
    voltage.set(ylabel="highest bus voltage, per unit")
    output.set(xlabel="seconds", ylabel="solar output, kW", ylim=0)
    figure.legend(loc="outside upper center", ncols=3, frameon=False)
    figure.savefig(out, dpi=90)


if __name__ == "__main__":
    main(*sys.argv[1:])
