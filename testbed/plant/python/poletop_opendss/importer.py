"""`poletop import opendss`, which passes its options as one JSON object."""

import csv
import json
import math
import random
import sys
from collections import Counter, namedtuple
from pathlib import Path
from statistics import fmean

from opendssdirect import dss

from . import model, network

# Three keepers survive a crash.
AT_THE_SUBSTATION = ["s1a", "s1b", "s1c"]
DEVICES_ON_A_POLE = 100
FEWEST_POLES = 2

# `connection` is in OpenDSS's words, for the plant to put an inverter on the same phases.
Element = namedtuple("Element", "name bus kw kvar connection")


def main(master, out, feeder, controllers, solar, solar_kw, solar_on_primary, seed):
    model.load(master)
    loads = [_element(dss.Loads.kW(), dss.Loads.kvar()) for _ in model.each(dss.Loads)]
    existing = [_element(_most_kw(), 0) for _ in model.each(dss.PVsystems)]
    radial = network.reduce({element.bus for element in loads + existing})
    model.load(master)
    buses = set(radial.buses)
    loads, existing = ([element for element in kind if element.bus in buses] for kind in (loads, existing))
    customers = [load for load in loads if load.bus != radial.head]
    customers = [load for load in customers if model.base_kv(load.bus) <= network.MOST_PRIMARY_KV]
    if solar_on_primary:
        customers = [_on_the_primary(customer, radial) for customer in customers]
    inverters = existing + _rooftops(customers, solar, solar_kw, seed, {inverter.name for inverter in existing})
    poles, owners = _place_controllers(radial, inverters, controllers)

    demand = Counter()
    for load in loads:
        demand[load.bus] += complex(load.kw, load.kvar)
    source_pu = fmean(model.phase_voltages(radial.head).values())
    root, places = model.INFINITE_BUS, _places(radial)
    sheets = {
        "controller": [("id", "substation", "kind")]
        + [(name, "s1", "substation") for name in AT_THE_SUBSTATION]
        + [(name, "s1", "pole") for name in poles],
        "feeder": [("id", "controller", "base_kv", "source_pu")]
        + [(feeder, owners[radial.head], round(radial.base_kv, 4), round(source_pu, 4))],
        "bus": [("id", "feeder", "controller", "load_kw", "load_kvar", *(("x", "y") if places[radial.head] else ()))]
        + [(root, feeder, owners[radial.head], *_parts(0j), *places[radial.head])]
        + [(bus, feeder, owners[bus], *_parts(demand[bus]), *places[bus]) for bus in radial.buses],
        "line": [("from_bus", "to_bus", "r_ohm", "x_ohm"), (root, radial.head, *_parts(radial.source_ohms))]
        + [(parent, bus, *_parts(ohms)) for bus, (parent, ohms) in radial.lines.items()],
        "inverter": [("id", "bus", "rated_kw", "opendss")]
        + [(inverter.name, inverter.bus, f"{inverter.kw:.3f}", inverter.connection) for inverter in inverters],
    }
    _save(Path(out), sheets)
    print(
        f"{out}: feeder {feeder} at {radial.base_kv:.4g} kV from bus {radial.head}; {len(buses)} buses, "
        f"{sum(load.kw for load in loads):.0f} kW of load, {len(inverters)} inverters ({len(existing)} from the model) "
        f"of {sum(inverter.kw for inverter in inverters):.0f} kW, {len(AT_THE_SUBSTATION) + len(poles)} controllers"
    )
    for warning in _warnings(radial, inverters):
        print(f"warning: {warning}", file=sys.stderr)


def _element(kw, kvar):
    """The active one."""
    terminal, name = dss.CktElement.BusNames()[0], dss.CktElement.Name().split(".", 1)[1]
    kv, conn = dss.Properties.Value("kv"), dss.Properties.Value("conn").strip()
    connection = f"bus1={terminal} phases={dss.CktElement.NumPhases()} kv={kv} conn={conn}"
    return Element(name, model.bus_of(terminal), kw, kvar, connection)


def _most_kw() -> float:
    """Of the active PV system."""
    share = min(1, float(dss.Properties.Value("%Pmpp")) / 100)
    return float(min(dss.PVsystems.Pmpp() * share, dss.PVsystems.kVARated()))


def _on_the_primary(customer, radial):
    """At the nearest bus upstream that has a primary voltage, or the feeder's own, on all of that bus's phases."""
    bus = customer.bus
    while model.base_kv(bus) < min(network.LEAST_PRIMARY_KV, 0.9 * radial.base_kv):
        bus, _ = radial.lines[bus]
    # A substation's own supply has no primary.
    if model.base_kv(bus) > network.MOST_PRIMARY_KV:
        return customer
    return customer._replace(bus=bus, connection="")


def _rooftops(customers, count, kw, seed, taken):
    """No customer gets a second until all have one."""
    if count and not customers:
        raise model.Refusal("--solar puts inverters where the loads are, and the model has none beyond its head")
    customers = random.Random(seed).sample(customers, len(customers))
    names = [name for number in range(1, count + len(taken) + 1) if (name := f"pv{number}") not in taken]
    return [customers[index % len(customers)]._replace(name=names[index], kw=kw) for index in range(count)]


def _place_controllers(radial, inverters, controllers):
    """Cuts the buses, in depth-first order, into stretches with about as many devices each."""
    devices = Counter(radial.lines.keys()) + Counter(inverter.bus for inverter in inverters)
    total = sum(devices[bus] for bus in radial.lines)
    count = (
        controllers - len(AT_THE_SUBSTATION) if controllers else max(FEWEST_POLES, math.ceil(total / DEVICES_ON_A_POLE))
    )
    poles = [f"p{number}" for number in range(1, count + 1)]
    owners, before = {radial.head: AT_THE_SUBSTATION[0]}, 0
    for bus in radial.lines:
        owners[bus] = poles[before * count // total]
        before += devices[bus]
    return poles, owners


def _places(radial):
    """Each bus's x and y, or nothing if the model has no coordinates. One without its own is put with its parent."""
    own = {bus: model.coordinates(bus) for bus in radial.buses}
    places = {radial.head: next(filter(None, own.values()), ())}
    for bus, (parent, _) in radial.lines.items():
        places[bus] = own[bus] or places[parent]
    return places


def _parts(number):
    return f"{number.real:.6f}", f"{number.imag:.6f}"


def _save(folder, sheets):
    folder.mkdir(parents=True, exist_ok=True)
    for name, rows in sheets.items():
        with open(folder / f"{name}.csv", "w", newline="", encoding="utf-8") as file:
            csv.writer(file, lineterminator="\n").writerows(rows)


def _tapped(radial):
    """The transformers with a fixed tap. Those before the head are in `source_pu`, and regulators are reported apart."""
    regulated = {dss.RegControls.Transformer().lower() for _ in model.each(dss.RegControls)}
    names = []
    for _ in model.each(dss.Transformers):
        name, taps = dss.Transformers.Name().lower(), set()
        is_beyond_the_head = any(model.bus_of(terminal) in radial.lines for terminal in dss.CktElement.BusNames())
        for winding in range(1, dss.Transformers.NumWindings() + 1):
            dss.Transformers.Wdg(winding)
            taps.add(dss.Transformers.Tap())
        if is_beyond_the_head and len(taps) > 1 and name not in regulated:
            names.append(name)
    return names


def _unknown_elements() -> list[str]:
    """Those of kinds that are neither imported nor counted among what is left out."""
    kinds = {"indmach012", "windgen", "upfc", "vccs", "vsconverter", "gicline", "gicsource", "fault"}
    return [name for name in dss.Circuit.AllElementNames() if name.split(".")[0].lower() in kinds]


def _warnings(radial, inverters):
    if radial.base_kv > network.MOST_PRIMARY_KV:
        yield f"the network forks or has a load at bus {radial.head}, so the feeder begins there, at {radial.base_kv:.4g} kV"
    if radial.loops:
        yield f"a grid is radial, so these were opened to break loops: {', '.join(radial.loops)}"
    if radial.islanded:
        yield f"these buses have no path to the source, and were left out: {', '.join(radial.islanded)}"
    kinds = {
        "regulators": dss.RegControls,
        "capacitors": dss.Capacitors,
        "generators": dss.Generators,
        "batteries": dss.Storages,
        "current sources": dss.Isource,
    }
    if others := [f"{name} ({kind.Count()})" for name, kind in kinds.items() if kind.Count()]:
        yield (
            f"the grid leaves out the model's {' and '.join(others)}; "
            'for the whole model as the physics, give a scenario `[plant] opendss = "MASTER.dss"`'
        )
    if dss.Solution.LoadMult() != 1:
        yield f"the loads are as they are rated, without the model's `loadmult` of {dss.Solution.LoadMult():g}"
    if dss.Solution.Year() != 0:
        yield f"the loads are as they are rated, without the model's growth up to its `year` of {dss.Solution.Year()}"
    if unknown := _unknown_elements():
        yield f"the grid leaves out these elements, which draw or give power: {', '.join(unknown)}"
    if dss.Vsources.Count() > 1:
        yield f"a feeder has one source, so these were left out: {', '.join(dss.Vsources.AllNames()[1:])}"
    if tapped := _tapped(radial):
        yield f"a grid has no taps, so these transformers are taken to be at their nominal ratio: {', '.join(tapped)}"
    if radial.off_ratio:
        names = ", ".join(dict.fromkeys(radial.off_ratio))
        yield f"a grid has no taps, so these transformers are taken to have the ratio of their buses' bases: {names}"
    if not inverters:
        yield "there are no inverters to control; add some with --solar"


if __name__ == "__main__":
    try:
        main(**json.loads(sys.argv[1]))
    except (model.Refusal, OSError) as refusal:
        sys.exit(f"error: {refusal}")
    except UnicodeDecodeError as error:
        text = error.object.decode(errors="replace")
        sys.exit(f"error: the model is not UTF-8 text, as `{text}` shows: save its files again with the encoding UTF-8")
