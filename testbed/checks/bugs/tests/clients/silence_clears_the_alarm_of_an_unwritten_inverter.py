"""An inverter at full power cannot be written, and has its alarm. Its gateway then dies, which clears that alarm, though
nothing has reached the inverter. With --without, the gateway lives.
"""

from rig.grids.coop import bench
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    c, units = bench(poletop)
    c.historian()
    units["i1"].is_on = False
    active = lambda: [it for it in c.alarms() if "cannot be written" in it["message"] and not it.get("cleared_ms")]
    c.must("put tag inverter=i1")
    c.must(f"alarms --ack {needs(active, 'the alarm', gap=0.5)[0]['id']}")
    if not WITHOUT:
        c.kill("bus/b1")
    has_cleared = until(lambda: not active(), 15, 0.5)
    c.show("alarms --log")
    return has_cleared and f"the alarm has cleared, and the tagged i1 still has {units['i1'].kw} kW"


main(story)
