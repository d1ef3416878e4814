"""A seeded grid with uneven feeders, the changes that a deploy makes to it, and the programs."""
import copy
import os
from pathlib import Path
from string import Template

from rig import files
from rig.cluster import PORT
from rig.network import address

PROGRAMS = Path(__file__).parent.parent / "programs"


def program_text(edition, whole_grid, restless, spare=None, exports=False):
    """`spare` adds that output: its `kind` is leased or hold, and it has a state's `column`, a `timer`, and perhaps `timekeepers`."""
    text = (PROGRAMS / "probe.rules").read_text()
    text += (PROGRAMS / ("whole-grid.rules" if whole_grid else "by-feeder.rules")).read_text()
    text += (PROGRAMS / "exports.rules").read_text() * exports
    words = dict(EDITION=edition, RESTLESS="+ mod(Told, 1)" if restless else "", MOST=9999)
    if spare:
        text += (PROGRAMS / "spare.rules").read_text()
        text += (PROGRAMS / ("by-timekeeper.rules" if spare["timekeepers"] else "by-relay.rules")).read_text()
        is_held = spare["kind"] == "hold"
        words.update(KIND="hold" if is_held else "stop none", FAILSAFE="" if is_held else f"failsafe spare(R, -{edition}) if relay(R, _).",
                     COLUMN=spare["column"], TIMER=spare["timer"], MOST=9999 + edition)
    return Template(text).substitute(words)


def generate(controllers, link, rng, keepers=5):
    """A model: table -> id -> row. Five areas or more, so that there are five keepers; or three, with one substation to spare."""
    model = {table: {} for table in ("controller", "feeder", "bus", "inverter", "relay")}
    areas, seconds = (max(5, controllers // 13), 2) if keepers == 5 else (3, 1)
    poles = {f"s{a}": [] for a in range(areas)}
    for number in range(controllers):
        area = f"s{number % areas}"
        is_substation = number < areas + seconds
        name = area + "ab"[number // areas] if is_substation else f"p{number}"
        model["controller"][name] = dict(substation=area, kind="substation" if is_substation else "pole",
                                         address=f"{address(number)}:{PORT}", link=link, kbit_s=100000, cores=1, memory_mb=1024,
                                         gateway_link=os.environ.get("GATEWAY_LINK", link))
        if not is_substation:
            poles[area].append(name)
    for area, left in poles.items():
        while left:
            size = rng.choice([1, 2, 3, 5, 8])
            shared = left[size:size + 1] if rng.random() < 0.3 else []  # a pole with buses on two feeders
            _add_feeder(model, area, left[:size] * 3 + shared, rng)
            left = left[size:]
    return model


def _add_feeder(model, area, homes, rng):
    feeder = f"f{len(model['feeder'])}"
    model["feeder"][feeder] = dict(controller=area + "a")
    for b, home in enumerate(homes):
        bus = f"{feeder}b{b}"
        model["bus"][bus] = dict(feeder=feeder, controller=home, weight=rng.randint(1, 96))
        for i in range(rng.choice([1, 2, 3, 4, 4, 5, 6, 8, 8, 20])):
            model["inverter"][f"{bus}i{i}"] = dict(bus=bus, rated_kw=rng.choice([3, 5, 7.6, 10]),
                                                   weight=rng.randint(1, 96), witness=int(b == 0 and i == 0))
        if b < 2:
            model["relay"][f"{bus}r"] = dict(bus=bus)


def second_buses(model, rng):
    """For a few inverters, another bus whose gateway can reach them too. Only these are ever moved."""
    plain = [name for name, row in model["inverter"].items() if not row["witness"]]
    return {name: rng.choice([bus for bus in model["bus"] if bus != model["inverter"][name]["bus"]])
            for name in rng.sample(plain, max(4, len(plain) // 40))}


def poles_of(model, area):
    return [name for name, row in model["controller"].items() if row["substation"] == area and row["kind"] == "pole"]


def area_of(model, bus):
    return model["controller"][model["bus"][bus]["controller"]]["substation"]


def without_controller(model, pole):
    """The model with that pole's buses given to another of its area."""
    model = copy.deepcopy(model)
    area = model["controller"].pop(pole)["substation"]
    heir = (poles_of(model, area) + [area + "a"])[0]
    for row in model["bus"].values():
        if row["controller"] == pole:
            row["controller"] = heir
    return model


def with_address(model, controller, host):
    model = copy.deepcopy(model)
    model["controller"][controller]["address"] = f"{host}:{PORT}"
    return model


def with_buses_rehomed(model, buses, rng):
    model = copy.deepcopy(model)
    for bus in buses:
        others = [p for p in poles_of(model, area_of(model, bus)) if p != model["bus"][bus]["controller"]]
        if others:
            model["bus"][bus]["controller"] = rng.choice(others)
    return model


def with_buses_abroad(model, buses, rng):
    """The model with each of those buses given to a pole of another area. It stays on its feeder."""
    model = copy.deepcopy(model)
    for bus in buses:
        model["bus"][bus]["controller"] = rng.choice([name for name, row in model["controller"].items()
                                                      if row["kind"] == "pole" and row["substation"] != area_of(model, bus)])
    return model


def with_inverters_moved(model, moves):
    model = copy.deepcopy(model)
    for name, bus in moves.items():
        if name in model["inverter"] and bus in model["bus"]:
            model["inverter"][name]["bus"] = bus
    return model


def without_devices(model, spared, rng, buses=2):
    """The model less some whole buses and a few more inverters. It keeps the inverters in `spared`."""
    model = copy.deepcopy(model)
    needed = {row["bus"] for row in model["relay"].values()} | {model["inverter"][i]["bus"] for i in spared}
    spare = [bus for bus in model["bus"] if bus not in needed]
    for bus in rng.sample(spare, min(buses, len(spare))):
        del model["bus"][bus]
    model["inverter"] = {name: row for name, row in model["inverter"].items()
                         if row["bus"] in model["bus"] and (name in spared or row["witness"] or rng.random() > 0.03)}
    return model


def write_csv(model, folder):
    for table, rows in model.items():
        files.write_csv(folder / f"{table}.csv", [{"id": name, **row} for name, row in rows.items()])
