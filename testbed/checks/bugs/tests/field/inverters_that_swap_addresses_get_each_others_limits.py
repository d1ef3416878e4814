"""After a power cut, two inverters of one make are given each other's addresses. Each is then sent the other's limit, and
nothing says so.

Neither should be written, `status` should say why, and no stop should be confirmed, until an operator accepts the change.
"""

from time import sleep

from rig.grids.yard import CAPPED, Yard
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import SunSpec, older


def inverter(serial_number):
    return SunSpec({1: [0] * 48 + [int.from_bytes(serial_number, "big")] + [0] * 17} | older())


def story(poletop):
    first, second = inverter(b"A1"), inverter(b"B2")
    yard = Yard(poletop, {"pv1": first.entry("pv1", "pv1"), "pv2": second.entry("pv2", "pv2")}, CAPPED)
    yard.must("put cap inverter=pv1 kw=2")
    needs(lambda: [first.percent(), second.percent()] == [40, 100], "the cap")
    if WITHOUT:
        return None
    first.is_on = second.is_on = False
    sleep(0.5)
    first.registers, second.registers, first.writes, second.writes = second.registers, first.registers, [], []
    first.is_on = second.is_on = True
    if not until(lambda: '"inverter/pv1" = "B2"' in yard.run("status").said, 15):
        return f"`status` does not say that other equipment answers: {yard.run('status').said}"
    if yard.show("stop --reason fire").returncode == 0 or first.writes or second.writes:
        return "the inverters were written, or confirmed a stop, in each other's name"
    with yard.config("bus/pv1").open("a") as file:
        file.write('[identities]\n"inverter/pv1" = "B2"\n')
    return not until(lambda: first.percent() == 0, 15) and "the inverter that was accepted is not stopped"


main(story)
