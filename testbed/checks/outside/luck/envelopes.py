"""Schedules, from files as people save them, and through the changes that could leave a device with the wrong rows."""
import re
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from time import sleep

from .bench import KEEPERS, POLES, Bench, Case, Client, Findings, Readings, needs, now, until, write

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
schedule envelope(inverter; kw: 0..1000, kvar: number) at inverter optional.
output limit(inverter; kw: number) at inverter take min.
output total(bus; kw: number) at bus.
failsafe limit(I, -1) if inverter(I, _).
failsafe total(B, -1) if bus(B, _).
limit(I, Kw) if envelope(I, Kw, _).
limit(I, 9999) if inverter(I, _), not envelope(I, _, _).
all(sum Kw) if envelope(_, Kw, _).
total(B, Kw) if bus(B, _), all(Kw).
"""
FREE, HEAD = 9999, "inverter,from,until,kw,kvar"


def stamp(unix: float) -> str:
    return time.strftime("%FT%TZ", time.gmtime(unix))


class Street(Bench):
    def __init__(self, poletop: str, more: int = 0) -> None:
        super().__init__(poletop, "standard")
        self.inverters = {"i0": "a", "i1": "b", "i2": "c", "i3": "a"} | {f"x{n}": "abc"[n % 3] for n in range(more)}
        self.gateways = ["bus/a", "bus/b", "bus/c"]
        self.readings: Readings = {}
        self.model()
        self.start(*self.controllers, *self.gateways)
        self.clients = {it: Client(self, it, [it, *(f"inverter/{name}" for name in self.inverters)], lambda: self.readings) for it in self.gateways}
        self.deploy(PROGRAM)
        needs(lambda: all(self.limit(it) == FREE for it in self.inverters), "control")

    def model(self) -> None:
        self.init(bus=["id,controller", "a,p1", "b,p2", "c,p3"], inverter=["id,bus", *(f"{it},{bus}" for it, bus in self.inverters.items())])

    def start(self, *nodes: str) -> None:
        for node in nodes:
            if node in self.gateways and "trust_clock" not in (text := self.config(node).read_text()):
                write(self.config(node), "trust_clock = true", text)
        super().start(*nodes)

    def move(self, inverter: str, bus: str) -> None:
        self.inverters[inverter] = bus
        self.model()
        self.must("deploy --grid cluster/grid --yes --timeout 30s")

    def limit(self, inverter: str) -> float | None:
        return self.clients[f"bus/{self.inverters[inverter]}"].held(f"inverter/{inverter}", "limit")

    def give(self, inverter: str, kw: object, flags: str = "") -> None:
        write("now.csv", HEAD, f"{inverter},{stamp(time.time() - 60)},{stamp(time.time() + 3600)},{kw},{'none' if kw == 'none' else 77}")
        self.must(f"schedule envelope --from now.csv --no-wait --timeout 30s {flags}")

    def gets(self, what: str, inverter: str, kw: float, since: float, seconds: float = 5, also: float = -1) -> tuple[str, bool, object]:
        """From `since` on it may have no other computed value, but for `also`."""
        is_right = until(lambda: self.limit(inverter) == kw, seconds)
        sleep(1)
        writes = sorted((it.at, it.value) for client in self.clients.values() for it in client.of(f"inverter/{inverter}", "limit") if it.at > since)
        return what, is_right and self.limit(inverter) == kw and all(value in (kw, also, -1) for _, value in writes), [(round(at - since, 2), value) for at, value in writes]


def files(poletop: str) -> Findings:
    street, zone = Street(poletop), "--zone America/Chicago"

    def row(begins: str, ends: str, kw: str = "3.5") -> bytes:
        return f"{HEAD}\ni0,{begins},{ends},{kw},0\n".encode()

    plain = row("2030-06-21 12:00", "2030-06-21 12:05")
    # Each says 3.5 kW from 17:00 to 17:05 UTC.
    sound = {
        "Excel's UTF-8": (b"\xef\xbb\xbf" + plain.replace(b"\n", b"\r\n") + b",,,,\r\n,,,,\r\n", zone),
        "an old Mac's line ends": (plain.replace(b"\n", b"\r"), zone),
        "semicolons, and German dates": (b"Inverter;From;Until;kW;kvar\r\ni0;21.06.2030 19:00;21.06.2030 19:05;3.5;0\r\n", "--zone Europe/Berlin"),
        "tabs, and a column of notes": (b"Notes\tkW\tkVAr\tEnd\tStart\tInverter\nbig roof\t3.5\t0\t2030-06-21 12:05\t2030-06-21 12:00\ti0", zone),
        "an American Excel's": (row("6/21/2030 12:00", "6/21/2030 12:05"), zone),
        "a year of two digits": (row("6/21/30 12:00 PM", "6/21/30 12:05 PM"), f"{zone} --dates month-first"),
        "PowerShell's": (row('"6/21/2030 12:00:00 PM"', '"6/21/2030 12:05:00 PM"', '"3.5"'), zone),
        "a narrow space before PM": (row("6/21/2030 12:00\u202fPM", "6/21/2030 12:05\u202fPM"), zone),
        "an Australian's": (row("22/06/2030 3:00:00 am", "22/06/2030 3:05:00 am"), "--zone Australia/Brisbane"),
        "the year first, with slashes": (row("2030/06/21 12:00:00", "2030/06/21 12:05:00"), zone),
        "pandas'": (row("2030-06-21 12:00:00-05:00", "2030-06-21 12:05:00-05:00"), ""),
        "pandas', with its index": (b"," + plain.replace(b"\ni0", b"\n0,i0"), f"{zone} --ignore ''"),
        "JavaScript's": (row("2030-06-21T17:00:00.000Z", "2030-06-21T17:05:00.000Z"), ""),
        "PostgreSQL's": (row("2030-06-21 12:00:00-05", "2030-06-21 12:05:00-05"), ""),
        "SQL Server's": (row("2030-06-21 12:00:00.0000000 -05:00", "2030-06-21 12:05:00.0000000 -05:00"), ""),
        "BigQuery's": (row("2030-06-21 17:00:00 UTC", "2030-06-21 17:05:00 UTC"), ""),
        "offsets, though a zone is given": (row("2030-06-21T19:00+0200", "2030-06-21T19:05+0200"), zone),
        "spaces after the commas": (plain.replace(b",", b", "), zone),
        "no ends": (b"inverter,start,kw,kvar\ni0,2030-06-21 12:00,3.5,0\n", f"{zone} --each 5m"),
    }
    unsound = {
        "no zone": (plain, ""), "an unknown zone": (plain, "--zone Lakeshore"), "a date that reads two ways": (row("6/7/2030 12:00", "6/7/2030 12:05"), zone),
        "the wrong order of dates": (row("6/21/2030 12:00", "6/21/2030 12:05"), f"{zone} --dates day-first"),
        "an hour that comes twice": (row("2030-11-03 01:30", "2030-11-03 01:35"), zone), "an hour that never comes": (row("2030-03-10 02:30", "2030-03-10 02:35"), zone),
        "an end before its start": (row("2030-06-21 23:55", "2030-06-21 00:00"), zone), "the 31st of June": (row("2030-06-31 12:00", "2030-06-31 12:05"), zone),
        "Excel's serial numbers": (row("47655.5", "47655.50347"), zone), "times with no dates": (row("12:00", "12:05"), zone),
        "another zone's abbreviation": (row("2030-06-21 12:00 EST", "2030-06-21 12:05 EST"), zone),
        "only a header": (HEAD.encode(), zone), "an empty value": (plain.replace(b"3.5", b""), zone),
        "#N/A": (plain.replace(b"3.5", b"#N/A"), zone), "watts": (plain.replace(b"3.5", b"3500"), zone), "a grouped number": (plain.replace(b"3.5", b'"3,500"'), zone),
        "a decimal comma between commas": (plain.replace(b"3.5", b"3,5"), zone), "a last line that is cut short": (plain[:-3], zone), "a workbook": (b"PK\3\4\xff\xfe\0", zone),
        "a column that is missing": (plain.replace(b",kvar", b"").replace(b"5,0", b"5"), zone), "one value of none": (plain.replace(b"3.5", b"none"), zone),
    }
    for what, (content, flags) in (sound | unsound).items():
        Path("day.csv").write_bytes(content)
        done = street.run(f"schedule envelope --from day.csv --no-wait {flags}", "operate")
        shown = street.run("schedule envelope --of i0").stdout
        if what in sound:
            yield f"it reads {what}", bool(re.search(r"2030-06-21.17:00.*2030-06-21.17:05.*3\.5\b", shown)), done.stderr
        else:
            yield f"it refuses {what}", done.returncode != 0 and "3.5" not in shown, done.stderr or done.stdout + shown
        street.run("schedule envelope --clear --no-wait --yes")
    Path("day.csv").write_bytes(plain)
    yield "a viewer cannot save one", street.run(f"schedule envelope --from day.csv {zone}", "view").returncode != 0, ""


def changes(poletop: str) -> Findings:
    street = Street(poletop)
    street.give("i0", 1, "--id first")
    yield street.gets("a row is in force", "i0", 1, now())
    begins, since = int(time.time()) + 3, now()
    write("steps.csv", HEAD, *(f"i0,{stamp(begins + 2 * n)},{stamp(begins + 2 * n + 2)},{100 + n / 10},0" for n in range(4)))
    street.must("schedule envelope --from steps.csv")
    sleep(begins + 10.5 - time.time())
    for gateway, key in (("bus/a", ("inverter/i0", "limit")), ("bus/c", ("bus/c", "total"))):
        steps = [(round(it.at - now() + time.time() - begins, 2), it.value) for it in street.clients[gateway].of(*key) if it.at > since]
        is_timely = all(2 * n <= at < 2 * n + 2 for n, (at, _) in enumerate(steps))
        yield f"`{key[1]}` follows rows within a longer one, with no gap", is_timely and [value for _, value in steps] == [100, 100.1, 100.2, 100.3, 1], steps
    since, street.readings = now(), {("inverter/i0", "envelope"): {"kw": 5, "kvar": 5}, ("inverter/i1", "envelope"): {"kw": 5, "kvar": 5}}
    sleep(2)
    yield street.gets("equipment cannot replace a row", "i0", 1, since)
    yield street.gets("or give one", "i1", FREE, since)
    street.readings = {}
    drafts = {"has its columns in another order": PROGRAM.replace("kw: 0..1000, kvar: number", "kvar: number, kw: 0..1000").replace("Kw, _)", "_, Kw)"),
              "has only one of them": PROGRAM.replace(", kvar: number", "").replace("Kw, _)", "Kw)").replace("_, _)", "_)"), "requires it": PROGRAM.replace(" optional", "")}
    for what, text in drafts.items():
        since = now()
        street.deploy(text, "--yes")
        sleep(2)
        street.must("rollback --yes")
        sleep(2)
        yield street.gets(f"the row holds under a program that {what}", "i0", 1, since)
    street.deploy(re.sub(r".*(envelope|all\().*\n", "", PROGRAM) + "limit(I, 8) if inverter(I, _).", "--yes --shelve envelope")
    needs(lambda: street.limit("i0") == 8, "a program with no schedule")
    street.kill("bus/a")
    street.wipe("bus/a")
    street.start("bus/a")
    sleep(5)
    since = now()
    street.must("rollback --yes")
    yield street.gets("and is back with a rollback, at a gateway that lost its disk meanwhile", "i0", 1, since)
    for kw, bus in ((2, "b"), (3, "a"), (4, "b")):
        street.give("i0", kw)
        needs(lambda kw=kw: street.limit("i0") == kw, "the row")  # type: ignore[misc]
        since = now()
        street.move("i0", bus)
        sleep(1)
        yield street.gets(f"it moves with its device to {bus}", "i0", kw, since)
    street.must("backup night.backup")
    street.give("i1", 5)
    needs(lambda: street.limit("i1") == 5, "the row")
    since = now()
    street.must("restore night.backup --yes")
    street.give("i2", 6)
    sleep(3)
    yield street.gets("a restore takes no row away", "i1", 5, since)


def faults(poletop: str) -> Findings:
    street = Street(poletop)
    street.give("i0", 1)
    needs(lambda: street.limit("i0") == 1, "the row")
    sleep(1)
    disks: dict[str, Callable[[], None]] = {node: street.copy_disk(node) for node in street.processes}
    fates: dict[str, Callable[[str], None]] = {"their": lambda _: None, "old": lambda node: disks[node](), "empty": street.wipe}
    kw = 1
    for nodes in (["bus/a"], ["bus/a", *POLES], ["bus/a", *POLES, "s1"]):
        for disk, fate in fates.items():
            street.kill(*nodes)
            street.give("i0", kw := kw + 1)
            since = now()
            for node in nodes:
                fate(node)
            street.start(*nodes)
            yield street.gets(f"{len(nodes)} nodes miss a save, and return with {disk} disks", "i0", kw, since, 9)
    for lost in KEEPERS:
        street.give("i0", kw := kw + 1)
        street.kill(*(nodes := list(street.processes)))
        street.wipe(lost, "bus/a", *POLES)
        since = now()
        street.start(*nodes)
        yield street.gets(f"all lose power just after a save, and {lost} and the field their disks", "i0", kw, since, 20)
    street.network.isolate(["bus/a"])
    street.must("schedule envelope --clear --no-wait --yes")
    sleep(3)
    street.network.heal()
    yield street.gets("a gateway that was cut off hears of a clearing", "i0", FREE, now(), also=kw)
    street.kill("p1", "p2", "p3")
    street.give("i0", 50)
    yield street.gets("a save gets through with three poles down", "i0", 50, now())
    write("soon.csv", HEAD, f"i0,{stamp(time.time() + 5)},{stamp(time.time() + 99)},51,0")
    street.start("p1", "p2", "p3")
    street.must("schedule envelope --from soon.csv")
    street.kill(*KEEPERS)
    yield street.gets("the next row begins with no keeper", "i0", 51, now(), 7, also=50)


def large(poletop: str, days: int) -> Findings:
    street, begins = Street(poletop, 1000), time.time() // 300 * 300
    for day in range(days):
        write("day.csv", HEAD, *(f"{it},{stamp(begins + 300 * n)},{stamp(begins + 300 * n + 300)},{day + 1 + n * hash(it) % 9973 / 100},0" for it in street.inverters for n in range(288)))
        since = now()
        street.must("schedule envelope --from day.csv --timeout 60s")
        took = now() - since
        yield "288 rows for each of 1,000 inverters are in force", until(lambda day=day: all(street.limit(it) == day + 1 for it in street.inverters), 5) or time.time() > begins + 300, f"{took:.1f} s"  # type: ignore[misc]
        lapses = sum(it.source != "rule" and it.at > since for client in street.clients.values() for (_, output), writes in list(client.writes.items()) if output == "limit" for it in writes)
        yield "and cost no fail-safe", not lapses, lapses


CASES: dict[str, Case] = {"envelope_files": files, "envelope_changes": changes, "envelope_faults": faults, "envelope_large": partial(large, days=3)}
