"""A register map rounds an override's bound up to its next step, or raises a stop to its `min`. The equipment is left
beyond the bound, and is shown for good as having confirmed it. With --without the bound is a whole step, and the map
has no `min`.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs

PROGRAM = (
    STREET
    + """failsafe limit(I, R) if inverter(I, _, R).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""
)


def story(poletop):
    c, stepped, floored, wrong = street(poletop, 2), Device(), Device(), []
    c.wire("bus/b1", mapped("i1", stepped.place, "[output.limit]\naddress = 0"))
    c.wire(
        "bus/b2",
        mapped("i2", floored.place, "[output.limit]\naddress = 0\nscale = 0.001\n" + ("" if WITHOUT else "min = 1")),
    )
    for n in (1, 2):
        Client(c, f"bus/b{n}", {(f"bus/b{n}", "voltage"): {"pu": 1}})
    c.start(*c.controllers, "bus/b1", "bus/b2")
    c.deploy(PROGRAM)
    needs(lambda: list(c.rows("limit").values()) == [[5, "rule"]] * 2, "control", gap=0.3)
    bound = 2 if WITHOUT else 2.5
    for name, line, device, most, has in [
        (
            "wo",
            f"override wo limit --at-most {bound} --on inverter/i1 --reason test",
            "i1",
            bound,
            lambda: stepped.registers[0],
        ),
        ("stop", "stop --reason test", "i2", 0, lambda: floored.registers[0] / 1000),
    ]:
        c.must(line)
        sleep(12)
        said, shown = c.ask(f"overrides {name}")["overrides"][0]["confirmations"], c.rows("limit")[device]
        print(f"{line}: 12 s later {said}; watch shows {device} at {shown}; its register has {has()} kW")
        if has() > most and f"inverter/{device}" not in said["unconfirmed"]:
            wrong.append(
                f"{device} is confirmed to be at most {most} kW and is shown at {shown[0]}, and its gateway has written it {has()} kW"
            )
    return wrong


main(story)
