"""A `[[modbus]]` entry is copied for a second inverter, and its address is left as it was. That is refused for
`[[sunspec]]`, but not here. Under an override of one, the equipment is written 0 and 5 kW in turn, without end.
With --without, each entry has an address of its own.
"""

from time import sleep

from rig.cluster import Cluster
from rig.grids.yard import CAPPED
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs, now

MAP = "[output.limit]\naddress = 10\n"


def story(poletop: str) -> str | None:
    c, first, second = Cluster(poletop, ("s1", "s2"), ()), Device(), Device()
    c.init(bus=["id,controller", "b,s1"], inverter=["id,bus,rated_kw", "i1,b,5", "i2,b,5"])
    c.wire("bus/b", mapped("i1", first.place, MAP), mapped("i2", (second if WITHOUT else first).place, MAP))
    if c.show(f"gateway {c.config('bus/b')} --check").returncode and not WITHOUT:
        return None
    c.start(*c.controllers, "bus/b")
    c.deploy(CAPPED)
    needs(lambda: first.registers.get(10) == 5, "control")
    c.show("override work limit --at-most 0 --on inverter/i1 --reason crew")
    since = now()
    sleep(10)
    written = [word for at, _, word in first.writes if at > since]
    return f"under the override, i1 was written {written}" if any(written) else None


main(story)
