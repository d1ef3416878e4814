"""Three programs that are nothing like curtailment. Each has an ordinary day, then faults, and then changes."""

import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime, timedelta
from itertools import pairwise
from typing import Any

from catalogue import listed
from scenario import CELLULAR, HARSH, WORKLOADS, Scenario, write_sheet
from third_round import spoil_the_radios

# As shares of the run's length.
FAULTS_AT, FAULTS_FOR, CHANGES_AT = 0.3, 0.2, 0.7
WIRE = {"delay_ms": 1.0, "jitter_ms": 0.0, "loss": 0.0}
BROADBAND = {"delay_ms": 15.0, "jitter_ms": 15.0, "loss": 0.005}
# What the gateways' calendars read when the plant starts.
CALENDAR = datetime(2027, 1, 5, 12, tzinfo=UTC)

Row = Sequence[Any]


@listed
def merit_order(scenario: Scenario) -> None:
    """Nested thermal limits that give out their room by bids. Gateways are wired behind poles on harsh links."""
    grid, random = scenario.grid, scenario.random
    scenario.program, scenario.links, scenario.gateways = "merit-order.rules", dict(HARSH), {"wired": True}
    scenario.put_in_the_field(WIRE)
    rated = {name: kw for feeder in grid.feeders for name, _, kw in feeder.inverters}
    buses, sections = defaultdict[str, float](float), defaultdict[tuple[str, str], float](float)
    for feeder in grid.feeders:
        for _, bus, kw in feeder.inverters:
            buses[bus] += kw
            sections[feeder.id, feeder.owners[bus]] += kw
    scenario.add_sheet("bus_room", "bus,kw", [(bus, round(kw * random.uniform(0.6, 1), 1)) for bus, kw in buses.items()])
    rooms = [(*section, round(kw * random.uniform(0.5, 0.8), 1)) for section, kw in sections.items()]
    scenario.add_sheet("section_room", "feeder,controller,kw", rooms)
    scenario.add_sheet("feeder_room", "feeder,kw", [(it.id, round(0.45 * it.fleet_kw, 1)) for it in grid.feeders])

    def bid(place: int, name: str) -> Row:
        return name, round(rated[name] * random.uniform(0.5, 1), 1), f"{random.randrange(20, 200)}.{place:06}"

    places = {name: place for place, name in enumerate(rated)}
    bids = {name: bid(place, name) for name, place in places.items()}
    scenario.readings = scenario.playback("bid", "inverter,kw,price", bids.values())
    for at, bidders in uneven_turns(scenario, list(rated), every_s=1, share=0.01):
        bids |= {name: bid(places[name], name) for name in bidders}
        play(scenario, at, scenario.playback("bid", "inverter,kw,price", bids.values()))

    for number, controller in enumerate(random.sample(grid.controllers, max(2, len(grid.controllers) // 30))):
        at = scenario.seconds * (FAULTS_AT + random.uniform(0, FAULTS_FOR / 2))
        scenario.add(at, "pause" if number % 2 else "kill", scenario.seconds * FAULTS_FOR / 2, controllers=[controller])
    derated = [{"feeder": it.id, "kw": round(0.35 * it.fleet_kw, 1)} for it in random.choices(grid.feeders, k=3)]
    add_changes(scenario, "feeder_room", derated)


@listed
def homes(scenario: Scenario) -> None:
    """Each home has a gateway on broadband, a battery and a slow meter. There are timers, kept counts and schedules."""
    grid, random = scenario.grid, scenario.random
    scenario.program, scenario.devices = "homes.rules", {"measure_every_s": 1.0}
    scenario.put_in_the_field(BROADBAND)
    scenario.gateways = {"one_radio": True, "stalls": {"every_s": 600, "shortest_s": 0.3, "longest_s": 1}}
    scenario.gateways["until"] = scenario.seconds
    # Each inverter's bus becomes its street, and its home has a bus of its own.
    inverters, buses = grid.rows("inverter"), {row["id"]: row for row in grid.rows("bus")}
    street_of = {f"h{row['id']}": row["bus"] for row in inverters}
    drops = [buses[street] | {"id": home, "load_kw": 0, "load_kvar": 0} for home, street in street_of.items()]
    add_table(scenario, "bus", [*buses.values(), *drops])
    lines = [{"from_bus": street, "to_bus": home, "r_ohm": 0.01, "x_ohm": 0.01} for home, street in street_of.items()]
    add_table(scenario, "line", [*lines, *grid.rows("line")])
    add_table(scenario, "inverter", [row | {"bus": f"h{row['id']}"} for row in inverters])
    scenario.add_sheet("battery", "id,bus,rated_kw", [(f"b{home}", home, 5) for home in street_of])
    rows = [(home, home, street, home[1:], f"b{home}") for home, street in street_of.items()]
    scenario.add_sheet("home", "id,bus,street,inverter,battery", rows)
    sizes = defaultdict[str, int](int)
    for street in street_of.values():
        sizes[street] += 1
    scenario.add_sheet("street", "id,bus", [(street, street) for street in sizes])
    scenario.add_sheet("street_room", "street,kw", [(street, 2 * size) for street, size in sizes.items()])

    names, header = list(street_of), "home,load_kw,solar_kw,pu"
    loads = {home: (round(random.uniform(0.2, 3), 1), round(random.uniform(0, 3), 1)) for home in names}
    high_until = dict.fromkeys(names, 0.0)

    def meters(at: float) -> str:
        rows = [(home, *loads[home], 1.1 if at < high_until[home] else 1.02) for home in names]
        return str(scenario.playback("meter", header, rows))

    scenario.readings = meters(0)
    for at, moved in uneven_turns(scenario, names, every_s=1, share=0.05):
        loads |= {home: (round(random.expovariate(1 / 1.8), 1), loads[home][1]) for home in moved}
        high_until |= {home: at + random.uniform(2, 9) for home in random.sample(names, max(1, len(names) // 200))}
        play(scenario, at, meters(at))

    for wave in range(3):
        at = scenario.seconds * (FAULTS_AT + wave * FAULTS_FOR / 3)
        scenario.add(at, "kill", 1.5, gateways=random.sample(names, max(1, len(names) // 10)))
    add_envelopes(scenario, 0, [home[1:] for home in names])
    add_envelopes(scenario, scenario.seconds * CHANGES_AT - 1, [home[1:] for home in names])
    add_changes(scenario, "street_room", [{"street": it, "kw": sizes[it]} for it in random.choices(list(sizes), k=3)])


@listed
def one_signal(scenario: Scenario) -> None:
    """Batteries on cellular follow a signal that changes every 2 s, within regional limits. A region is cut off."""
    grid, random = scenario.grid, scenario.random
    scenario.program = "one-signal.rules"
    scenario.put_in_the_field(CELLULAR)
    spoil_the_radios(scenario)
    region_of = {row["id"]: grid.area_of[row["controller"]] for row in grid.rows("bus")}
    batteries = [(f"b{it['id']}", it["bus"], region_of[it["bus"]], float(it["rated_kw"])) for it in grid.rows("inverter")]
    scenario.add_sheet("battery", "id,bus,region,rated_kw", batteries)
    scenario.add_sheet("region", "id,controller", [(area, controllers[0]) for area, controllers in grid.areas.items()])
    fleets = {area: sum(kw for _, _, region, kw in batteries if region == area) for area in grid.areas}
    rooms = [(area, round(kw * random.uniform(0.5, 0.9), 1)) for area, kw in fleets.items()]
    scenario.add_sheet("region_room", "region,kw", rooms)
    market = grid.rows("bus")[0]["id"]
    scenario.add_sheet("market", "id,bus", [("market", market)])

    def signal(share: float) -> str:
        folder = str(scenario.playback("signal", "market,share", [("market", share)]))
        write_sheet(scenario.folder / folder / "ready.csv", "battery,kw", [(it[0], it[3]) for it in batteries])
        return folder

    share, scenario.readings = 0.0, signal(0.0)
    for at in range(1, int(scenario.seconds), 2):
        share = round(max(-1, min(1, 0.8 * share + random.gauss(0, 0.35))), 3)
        play(scenario, at, signal(share))

    if others := [area for area in grid.areas if area != region_of[market]]:
        lasting, cut_off = scenario.seconds * FAULTS_FOR, grid.areas[random.choice(others)]
        scenario.add(scenario.seconds * FAULTS_AT, "cut", lasting, controllers=cut_off, devices=True)
    else:
        print("warning: this grid has one area, so one-signal cuts no region off", file=sys.stderr)
    derated = [{"region": area, "kw": round(0.4 * fleets[area], 1)} for area in random.choices(list(fleets), k=3)]
    add_changes(scenario, "region_room", derated)


def uneven_turns(scenario: Scenario, names: list[str], every_s: int, share: float) -> Iterator[tuple[float, list[str]]]:
    """Each time, with about this share of the names. A few of them come far more often than the rest."""
    order = scenario.random.sample(names, len(names))
    weights = [1 / rank for rank in range(1, len(names) + 1)]
    for at in range(every_s, int(scenario.seconds), every_s):
        yield at, scenario.random.choices(order, weights, k=max(1, round(share * len(names))))


def play(scenario: Scenario, at: float, folder: str) -> None:
    scenario.add(at, "readings", None, **{"from": folder})


def add_table(scenario: Scenario, table: str, rows: Sequence[dict[str, Any]]) -> None:
    scenario.add_sheet(table, ",".join(rows[0]), [[row[column] for column in rows[0]] for row in rows])


def add_envelopes(scenario: Scenario, at: float, inverters: Iterable[str]) -> None:
    """A row for each inverter in every 15 s, until well after the end."""
    times = [CALENDAR + timedelta(seconds=it) for it in range(0, int(scenario.seconds) + 90, 15)]
    spans = [[f"{it:%Y-%m-%dT%H:%M:%SZ}" for it in pair] for pair in pairwise(times)]
    rows = [(name, *span, round(scenario.random.uniform(1.5, 8), 1)) for name in inverters for span in spans]
    name = f"{scenario.name}-envelopes-{at:.0f}.csv"
    write_sheet(scenario.folder / name, "inverter,from,until,kw", rows)
    scenario.add(at, "schedule", None, relation="envelope", **{"from": name})


def add_changes(scenario: Scenario, relation: str, rows: list[dict[str, Any]]) -> None:
    """These facts, 2 s apart, and then a new program that changes every plan."""
    at = scenario.seconds * CHANGES_AT
    for number, row in enumerate(rows):
        scenario.add(at + 2 * number, "put", relation=relation, row=row)
    second = scenario.folder / scenario.program.replace(".rules", "-2.rules")
    second.write_text((WORKLOADS / scenario.program).read_text().replace("* 0.99", "* 0.98"))
    scenario.add(at + 2 * len(rows), "deploy", program=second.name)
