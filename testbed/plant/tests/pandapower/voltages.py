"""Solves the grid beside this file with pandapower, and prints the voltages that the plant's power flow must match.

    pip install pandapower==3.5.6
    python3 voltages.py > voltages.csv
"""

import csv
import sys
from pathlib import Path

import pandapower

# Sun, load multiplier, and the kvar that every inverter injects.
CONDITIONS = [(0.0, 1.0, 0.0), (0.3, 1.0, 0.0), (1.0, 1.0, 0.0), (1.0, 0.0, 1.5), (1.0, 1.0, -2.0), (0.0, 4.0, 0.0)]


def rows(name):
    with open(Path(__file__).parent / "grid" / f"{name}.csv", newline="") as file:
        return list(csv.DictReader(file))


def voltages(sun, load, kvar):
    net = pandapower.create_empty_network()
    feeders = {feeder["id"]: feeder for feeder in rows("feeder")}
    fed = {line["to_bus"] for line in rows("line")}
    buses = {}
    for bus in rows("bus"):
        feeder = feeders[bus["feeder"]]
        index = buses[bus["id"]] = pandapower.create_bus(net, float(feeder["base_kv"]))
        pandapower.create_load(net, index, load * float(bus["load_kw"]) / 1e3, load * float(bus["load_kvar"]) / 1e3)
        if bus["id"] not in fed:
            pandapower.create_ext_grid(net, index, vm_pu=float(feeder["source_pu"]))
    for line in rows("line"):
        ends = buses[line["from_bus"]], buses[line["to_bus"]]
        pandapower.create_line_from_parameters(net, *ends, 1, float(line["r_ohm"]), float(line["x_ohm"]), 0, 1)
    for inverter in rows("inverter"):
        pandapower.create_sgen(net, buses[inverter["bus"]], sun * float(inverter["rated_kw"]) / 1e3, kvar / 1e3)
    pandapower.runpp(net, algorithm="nr", numba=False)
    return {bus: net.res_bus.vm_pu[index] for bus, index in buses.items()}


out = csv.writer(sys.stdout, lineterminator="\n")
out.writerow(["sun", "load", "kvar", "bus", "pu"])
for condition in CONDITIONS:
    out.writerows([*condition, bus, f"{pu:.6f}"] for bus, pu in voltages(*condition).items())
