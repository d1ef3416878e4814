"""A battery's rules charge it at 5 kW, and its fail-safe is 0. While its gateway is cut off, an override forbids charging
(`--at-least 0`). When the link returns, the gateway takes it from 0 to -5 kW. With --without the link is cut just after
the override.
"""

from time import sleep

from rig.grids.town import RATED, Town, brief
from rig.links import drop, heal
from rig.story import WITHOUT, main, needs, now, write

PROGRAM = (
    RATED
    + """output dispatch(inverter; kw: -5..5) at inverter.
failsafe dispatch(I, 0) if inverter(I, _, _).
dispatch(I, -5) if inverter(I, B, _), voltage(B, _).
"""
)


def story(poletop):
    c = Town(poletop, PROGRAM)
    config = c.folder("bus/b1") / "gateway.toml"
    write(config, 'listen = "127.0.0.1:17500"', config.read_text())
    c.up()
    state = lambda: c.record.state("inverter/i1", "dispatch")
    forbid = lambda: c.must("override no-charging dispatch --at-least 0 --reason overload")
    wrong = 0
    for turn in range(7):
        needs(lambda: state() == (-5, "rule"), "charging")
        if WITHOUT:
            forbid()
        drop("udp sport 17500", "udp dport 17500")
        needs(lambda: state()[1] != "rule", "the fail-safe")
        if not WITHOUT:
            forbid()
        sleep(1 + turn * 0.37)
        began = now()
        heal()
        needs(lambda: state() == (0, "rule"), "the override")
        writes = [it for it in c.since(began, "i1") if it["output"] == "dispatch"]
        print("writes after the link returned:", brief(writes, began))
        wrong += any(it["value"] < 0 for it in writes)
        c.must("lift no-charging")
    return wrong and f"-5 kW was written under a saved --at-least 0 after {wrong} of 7 cuts"


main(story)
