"""Operators who save over each other, take things back, and command through SCADA."""
import os
import socket
import struct
import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path
from time import sleep

from .bench import KEEPERS, Bench, Case, Client, Findings, needs, until, write
from .yard import each

TABLES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
limit(I, 100) if inverter(I, _).
"""
CAP, TAG = "fact cap(inverter; kw: number) at inverter.\n", "fact tag(inverter) at inverter.\n"
CAPPED = TABLES + CAP + "limit(I, Kw) if cap(I, Kw).\n"
TAGGED = CAPPED + TAG + "limit(I, 0) if tag(I).\n"


class Street(Bench):
    """Sixty inverters, so that one which moves is no large effect. The grid model itself caps `i0` at 50."""

    def __init__(self, poletop: str, program: str = TAGGED) -> None:
        super().__init__(poletop)
        self.init(bus=["id,controller", "b,p1"], inverter=["id,bus", *(f"i{n},b" for n in range(60))], cap=["inverter,kw", "i0,50"])
        self.start(*self.controllers, "bus/b")
        self.client = Client(self, "bus/b", [f"inverter/i{n}" for n in range(60)], dict)
        self.deploy(program)
        needs(lambda: self.limit(0) == 50, "control")

    def limit(self, n: int) -> float | None:
        return self.client.held(f"inverter/i{n}", "limit")

    def settles(self, n: int, kw: float, seconds: float = 5) -> bool:
        until(lambda: self.limit(n) == kw, seconds)
        sleep(0.5)
        return self.limit(n) == kw

    def at_the_prompt(self, line: str, meanwhile: Callable[[], object]) -> tuple[int, str]:
        """Runs a command at a terminal, does something else while it asks, and then says yes."""
        near, far = os.openpty()
        command = subprocess.Popen([self.poletop, *line.split()], stdin=far, stdout=far, stderr=far, env=self.environment())
        said = b""
        while b"[y/N]" not in said:
            said += os.read(near, 1 << 16)
        meanwhile()
        os.write(near, b"y\n")
        until(lambda: command.poll() is not None, 10)
        command.kill()
        return command.wait(), os.read(near, 1 << 16).decode()


def layers(poletop: str, blackout: bool = False) -> Findings:
    """Each story is of one inverter: a command, or seconds to wait, and the limit that must follow."""
    street = Street(poletop)
    stories: dict[int, list[tuple[str | float, float]]] = {
        0: [("put 30 15min", 30), ("delete", 50), ("put 20 8h", 20), ("put 10 4s", 10), (5, 20), ("delete", 50), ("delete", 100)],
        1: [("put 40", 40), ("put 30 15min", 30), ("put 20 10min", 20), ("delete", 30), ("delete", 40), ("delete", 100)],
        2: [("put 40", 40), ("put 30 4s", 30), ("put 20 8h", 20), (6, 20), ("delete", 40)],
        3: [("put 30 14s", 30), ("put 20 8s", 20), ("put 10 2s", 10), (2, 20), (5, 30), (6, 100)],
        4: [("put 30 8h", 30), ("put 30 3s", 30), (6, 30)],
        5: [("put 30 8h", 30), ("put 20 3s", 20), ("delete", 30), (5, 30)],
        6: [("put 30 3s", 30), ("delete", 100), ("put 20 8h", 20), (5, 20)],
        7: [("put 30 8h", 30), ("put 20", 20), (1, 20)]}

    def play(n: int) -> str:
        for step, kw in stories[n]:
            if isinstance(step, str):
                verb, *rest = step.split()
                street.must(f"{verb} cap inverter=i{n} --timeout 30s" + "".join(f" {flag}{word}" for flag, word in zip(("kw=", "--for "), rest, strict=False)))
            else:
                sleep(step)
            if not street.settles(n, kw):
                return f"after `{step}` it has {street.limit(n)}, not {kw}"
        return ""

    for name, wrong in each({str(n): partial(play, n) for n in stories}).items():
        yield f"story {name}", not wrong, wrong
    write("caps.csv", "inverter,kw", "i10,31", "i11,31", "i12,31")
    for line in ("put cap inverter=i10 kw=41", "put cap inverter=i11 kw=42 --for 8h", "put cap --from caps.csv --for 25s", "put cap inverter=i12 kw=21 --for 1h"):
        street.must(line)
    shown = street.must("facts")
    yield "every layer is shown", all(f"kw={kw}" in shown for kw in (41, 42, 31, 21)), shown
    if blackout:
        street.kill(*KEEPERS)
        street.wipe("s1")
        street.start(*KEEPERS)
    street.deploy(TABLES, "--yes")
    street.must("rollback --yes")
    street.must("delete cap inverter=i10")
    yield "one row of a file is deleted alone", street.settles(10, 41) and street.settles(11, 31) and street.settles(12, 21), [street.limit(n) for n in (10, 11, 12)]
    yield "the file's end brings back what was under it", street.settles(11, 42, 30) and street.settles(12, 21), [street.limit(n) for n in (10, 11, 12)]
    street.must("delete cap inverter=i12")
    yield "and nothing of it is left", street.settles(12, 100), street.limit(12)


def narrowed_key(poletop: str) -> Findings:
    """Three lasting rows and a timed one come to share a key. They are then deleted one at a time, by revision."""
    street = Street(poletop, CAPPED.replace("cap(inverter; kw", "cap(inverter, kw"))
    revisions = {kw: street.ask(f"put cap inverter=i1 kw={kw}{' --for 1h' * (kw == 30)}")["revision"] for kw in (10, 20, 30, 40)}
    street.deploy(CAPPED, "--yes")
    for gone, left in (20, 40), (40, 30), (30, 10):
        street.must(f"delete cap inverter=i1 --revision {revisions[gone]}")
        yield f"deleting the row of {gone} leaves {left}", street.settles(1, left), street.limit(1)
    street.must("rollback --yes")
    yield "and the old key brings none back", street.settles(1, 10) and street.must("facts").count("i1") == 1, street.must("facts")


POINTS = """modbus = { listen = "127.0.0.1:5020" }
command = [{ name = "cap", fact = "cap", row = { inverter = "i1" }, column = "kw", range = [0, 100000], modbus = 0 },
           { name = "brief", fact = "cap", row = { inverter = "i2" }, column = "kw", range = [0, 100], modbus = 2, for_s = 4 }]
toggle = [{ name = "tag", fact = "tag", row = { inverter = "i3" }, modbus = 0, for_s = 3600 }, { name = "lock", fact = "tag", row = { inverter = "i4" }, modbus = 1 }]
"""


def _is_confirmed(request: bytes) -> bool:
    with socket.create_connection(("127.0.0.1", 5020), 15) as link:
        link.sendall(struct.pack(">HHHB", 1, 0, len(request) + 1, 1) + request)
        return link.recv(300)[7] == request[0]


def scada(poletop: str) -> Findings:
    street = Street(poletop)
    write("points.toml", POINTS)
    street.spawn("scada", "scada points.toml")
    needs(lambda: "Serving" in Path("scada.log").read_text(), "the outstation")

    def command(address: int, data: bytes) -> bool:
        return _is_confirmed(struct.pack(">BHHB", 16, address, 2, 4) + data)

    def toggle(address: int, is_on: bool) -> bool:
        return _is_confirmed(struct.pack(">BHH", 5, address, 0xFF00 * is_on))

    for number in (0, -0.0, 0.001, 0.1, 1.05, 2.5, 33.333333, 1 / 3, 0.0123456, 99.99999):
        yield f"{number} is saved", command(0, struct.pack(">f", number)) and until(lambda: abs((street.limit(1) or 0) - number) < 1e-5, 5), street.limit(1)  # noqa: B023
    plain = [struct.pack(">f", number) for number in (2.5, 1, 50, 100, 1.04, 0.5, 12.34)]
    wrong = [it[2:] + it[:2] for it in plain] + [it[::-1] for it in plain[:4]] + [struct.pack(">i", n) for n in (1, 50, 2500, 100000, -1)] + [struct.pack(">HH", n, 0) for n in (1, 50, 2500)]
    taken = [data.hex() for data in wrong if command(0, data)]
    yield "swapped floats and integers are refused", not taken, taken
    for _ in range(30):  # A master repeats its outputs at each scan.
        toggle(0, True)
    yield "a timed toggle that was sent often is turned off by one command", street.settles(3, 0) and toggle(0, False) and street.settles(3, 100), street.limit(3)
    yield "and repeats leave no pile of rows", street.must("facts").count("i3") <= 1, street.must("facts").count("i3")
    street.must("put tag inverter=i4")
    street.must("put tag inverter=i4 --for 1h")
    is_off = toggle(1, False)
    yield "an off that is confirmed is in force", street.settles(4, 100 if is_off else 0), f"confirmed: {is_off}, limit {street.limit(4)}"
    street.must("put cap inverter=i2 kw=7 --for 8h")
    for kw in (10, 20, 30):
        command(2, struct.pack(">f", kw))
    yield "brief commands end, and leave an operator's longer cap", street.settles(2, 30) and street.settles(2, 7, 8), street.limit(2)


def lifted_facts(poletop: str) -> Findings:
    """With no terminal and no `--yes`, nothing may lift the tag."""
    street = Street(poletop, CAPPED)
    street.deploy(TAGGED, "--yes")
    street.must("put tag inverter=i1 --for 8h")
    street.must("put cap inverter=i2 kw=99")
    drafts = {"dropped": CAPPED, "renamed": TAGGED.replace("tag(", "lock("), "unread": CAPPED + TAG,
              "wider": CAPPED + "fact tag(inverter; kw: number) at inverter.\nlimit(I, Kw) if tag(I, Kw).",
              "column_renamed": TAGGED.replace("cap(inverter; kw", "cap(inverter; most"),
              "now_a_table": TAGGED.replace("fact cap", "table cap"), "now_a_view": CAPPED + 'tag(I) if inverter(I, "none").\nlimit(I, 0) if tag(I).',
              "read_in_vain": CAPPED + TAG + "tagged(I) if tag(I)."}
    for name, text in drafts.items():
        write(f"{name}.rules", text)
    street.must("deploy --shadow dropped.rules")
    for line in ("rollback", "rollback 1", "promote dropped.rules", *(f"deploy {name}.rules" for name in drafts)):
        needs(lambda: street.limit(1) == 0 and street.limit(2) == 99, "the tag")
        done = street.run(line)
        sleep(1.5)
        yield f"`{line}` lifts nothing", street.limit(1) == 0 and street.limit(2) == 99, f"exit {done.returncode}: {done.stderr[-160:]}"
        if done.returncode == 0:
            street.deploy(TAGGED, "--yes")
    write("same.rules", TAGGED + "// A comment.")
    yield "a harmless deploy is not stopped", street.run("deploy same.rules").returncode == 0, ""
    street.must("delete tag inverter=i1")
    write("large.rules", CAPPED.replace("100", "10"))
    status, said = street.at_the_prompt("deploy large.rules", lambda: street.must("put tag inverter=i5"))
    yield "a tag that is put while the question is open is not lifted unasked", street.settles(5, 0), f"exit {status}: {said}"


def rival_deploys(poletop: str) -> Findings:
    street = Street(poletop, CAPPED.replace("100", "70"))
    street.deploy(CAPPED, "--yes")
    write("mine.rules", CAPPED.replace("100", "60"))
    write("theirs.rules", CAPPED.replace("100", "10"))
    rivals = ["deploy theirs.rules --yes", "deploy --grid cluster/grid --yes", "rollback --yes"]
    for line in ("deploy mine.rules", "rollback", "promote mine.rules", "deploy mine.rules --grid grid"):
        for rival in [*rivals, "put cap inverter=i7 kw=1"]:
            street.deploy(CAPPED.replace("100", "70"), "--grid grid --yes")
            street.deploy(CAPPED, "--yes")
            street.must("deploy --shadow mine.rules")
            write("cluster/grid/cap.csv", "inverter,kw", "i0,40")
            status, said = street.at_the_prompt(line, partial(street.must, rival))
            yield f"`{line}` after `{rival}`", (status == 0) == (rival not in rivals), f"exit {status}: {said[-120:]}"


def notes(poletop: str) -> Findings:
    """Two operators acknowledge each of 120 alarms together, and the historian is then killed."""
    street = Street(poletop, TAGGED + """input heat(inverter; celsius: number) at inverter.
                    alarm hot(inverter) at inverter.\nalarm warm(inverter) at inverter.
                    hot(I) if heat(I, C), C > 50.\nwarm(I) if heat(I, C), C > 40.""")
    street.client.measure = lambda: {(f"inverter/i{n}", "heat"): {"celsius": 60} for n in range(60)}
    street.spawn("historian", "historian history --look 1s")
    needs(lambda: street.run("alarms").returncode == 0 and len(street.ask("alarms")["alarms"]) >= 120, "the alarms")
    confirmed = []
    for alarm in street.ask("alarms")["alarms"]:
        asks = {f"{role}-{alarm['id']}-": partial(street.run, f"alarms --ack {alarm['id']} --note {role}-{alarm['id']}-", role) for role in ("operate", "administer")}
        confirmed += [note for note, done in each(asks).items() if done.returncode == 0]
    street.kill("historian")
    street.spawn("historian", "historian history --look 1s")
    needs(lambda: street.run("alarms").returncode == 0, "the historian")
    log = street.must("alarms --log 1000")
    yield "every confirmed note is in the log once", len(confirmed) >= 240 and all(log.count(note) == 1 for note in confirmed), f"{sum(note in log for note in confirmed)} of {len(confirmed)}"


CASES: dict[str, Case] = {"saving_notes": notes, "saving_narrowed_key": narrowed_key,
                          "saving_layers": layers, "saving_layers_blackout": partial(layers, blackout=True), "saving_scada": scada,
                          "saving_lifted_facts": lifted_facts, "saving_rival_deploys": rival_deploys}
