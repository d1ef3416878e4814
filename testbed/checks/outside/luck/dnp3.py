"""A DNP3 master does what masters do: it repeats requests, batches commands and reads integers."""
import socket
import struct
from pathlib import Path
from time import sleep

from rig.dnp3 import DIRECT, OPERATE, READ, SELECT, UNANSWERED, Dnp3Master, analog, relay

from .bench import Case, Findings, needs, until, write
from .saving import Street

MANY = 1500
POINTS = """dnp3 = [{ listen = "127.0.0.1:20000" }]
command = [{ name = "cap", fact = "cap", row = { inverter = "i1" }, column = "kw", range = [0, 100], dnp3 = 0 },
           { name = "scaled", fact = "cap", row = { inverter = "i2" }, column = "kw", range = [0, 100], dnp3 = 1, dnp3_scale = 1000 }]
toggle = [{ name = "tag", fact = "tag", row = { inverter = "i3" }, dnp3 = 0 }, { name = "lock", fact = "tag", row = { inverter = "i4" }, dnp3 = 300, select = true }]
stop = [{ name = "stop", dnp3 = 2 }]
"""


def dnp3(poletop: str) -> Findings:
    street = Street(poletop)
    write("points.toml", POINTS, *(f'[[measurement]]\nname = "m{n}"\nrelation = "limit"\nkey = ["i1"]\ncolumn = "kw"\ndnp3 = {n}\ndnp3_scale = 1000' for n in range(MANY)))
    street.spawn("scada", "scada points.toml --profile cluster/operators/operate.toml")
    needs(lambda: "Serving" in Path("scada.log").read_text(), "the outstation")
    master = Dnp3Master()

    def stays(inverter: int, limit: float) -> bool:
        return not until(lambda: street.limit(inverter) != limit, 1.5)

    def read(group: int, variation: int, index: int) -> bytes:
        return master.call(READ, struct.pack("<BBBHH", group, variation, 1, index, index))

    for variation in (1, 2, 3, 4):
        yield f"a setpoint of variation {variation} is saved", master.call(DIRECT, analog(0, 40 + variation, variation))[-1] == 0 and street.settles(1, 40 + variation), street.limit(1)
    yield "a scaled one is too", master.call(DIRECT, analog(1, 1045, 2))[-1] == 0 and street.settles(2, 1.045), street.limit(2)
    yield "and reads back", (seen := read(40, 2, 1))[-3:] == struct.pack("<Bh", 1, 1045), seen.hex()
    yield "values that are out of range are refused", (statuses := {master.call(DIRECT, analog(0, it))[-1] for it in (-1, 101, float("nan"), float("inf"))}) == {12}, statuses
    yield "a measurement is read as an integer", until(lambda: read(30, 1, 7)[-5:] == struct.pack("<Bi", 1, 44000), 10), read(30, 1, 7).hex()
    yield "and is over range in 16 bits", (seen := read(30, 2, 7))[-3:] == struct.pack("<Bh", 0x21, 32767), seen.hex()
    yield "a long response has every point", (count := master.call(READ, bytes([30, 1, 6])).count(struct.pack("<Bi", 1, 44000))) == MANY, count
    master.call(DIRECT, analog(0, 50))
    street.must("put cap inverter=i1 kw=7")
    needs(lambda: street.limit(1) == 7, "the operator's cap")
    seen = master.call(DIRECT, analog(0, 50), step=0)
    yield "for information, a direct operate that is retried after an operator's change", True, f"status {seen[-1]}, and it is {'not ' * stays(1, 7)}carried out again"
    for code, limit in ((0x41, 0), (0x81, 100), (3, 0), (4, 100)):
        yield f"the code {code:#x} works", master.call(DIRECT, relay(0, code))[-1] == 0 and street.settles(3, limit), street.limit(3)
    yield "a count of 0 does nothing", bool(seen := master.call(DIRECT, relay(0, 3, count=0))) and stays(3, 100), seen[-1]
    Dnp3Master(address=101, station=2).send(DIRECT, relay(0, 3))
    yield "nor does a command to another station", stays(3, 100), ""
    on, off = relay(300, 3), relay(300, 4)
    master.send(UNANSWERED, on)
    statuses = {master.call(DIRECT, on)[-1], master.call(OPERATE, on)[-1]}
    for selected, operator, step in ((off, master, 1), (on, master, 2), (on, Dnp3Master(address=102), 1)):
        master.call(SELECT, selected)
        operator.sequence = master.sequence
        statuses.add(operator.call(OPERATE, on, step)[-1])
    yield "a point with `select` obeys only the operate that follows its select", statuses == {2} and stays(4, 100), statuses
    yield "and does obey that", master.call(SELECT, on)[-1] == master.call(OPERATE, on)[-1] == 0 and street.settles(4, 0), ""
    street.must("delete tag inverter=i4")
    needs(lambda: street.limit(4) == 100, "the tag go")
    yield "an operate that is retried is answered, and not carried out again", (seen := master.call(OPERATE, on, step=0))[-1] == 0 and stays(4, 100), seen[-1]
    seen = master.call(DIRECT, analog(0, 30) + analog(1, 999999) + relay(0, 3))
    sleep(2)
    outcomes = [(seen[9] == 0, street.limit(1) == 30), (seen[19] == 0, street.limit(2) != 1.045), (seen[-1] == 0, street.limit(3) == 0)]
    yield "each status of a batch with one bad command is true", all(said == done for said, done in outcomes), outcomes
    for kw in range(60, 70):
        master.send(UNANSWERED, analog(0, kw))
    yield "the last of a burst of unanswered commands stands", street.settles(1, 69) and stays(1, 69), street.limit(1)
    yield "it gives the stop", master.call(DIRECT, relay(2, 3))[-1] == 0 and street.settles(1, 0), street.limit(1)
    yield "which reads as on", (seen := read(10, 2, 2))[-1] == 0x81, seen.hex()
    yield "and lifts it", master.call(DIRECT, relay(2, 4))[-1] == 0 and street.settles(1, 69), street.limit(1)
    master.send(UNANSWERED, relay(2, 3))
    master.link.shutdown(socket.SHUT_RDWR)
    yield "a stop from a master that then hangs up is given", street.settles(1, 0), street.limit(1)


CASES: dict[str, Case] = {"saving_dnp3": dnp3}
