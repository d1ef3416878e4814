"""A schedule holds an inverter at 0. While its area is cut off from the keepers, it is tagged, and then its schedule is raised.
When the link returns, the rows come before the tag, and the tagged inverter has full power for about a second. So it has
with no cut, while another gateway is dead.
With --without the link is cut after the tag, no gateway dies, and the rows come later.
"""

from time import sleep

from rig.grids.enveloped import Enveloped, cut_keepers_off
from rig.grids.town import brief
from rig.links import heal
from rig.story import WITHOUT, main, now


def story(poletop):
    c, wrong = Enveloped(poletop).up(), 0
    for turn in range(4):
        c.await_limit(5)
        c.save_envelope(0)
        c.await_limit(0)
        steps = [cut_keepers_off, lambda: c.must("put tag inverter=i1")]
        for step in reversed(steps) if WITHOUT else steps:
            step()
            sleep(1 + turn * 0.3)
        c.save_envelope(5)
        sleep(0.5)
        began = now()
        heal()
        sleep(4)
        print("writes after the link returned:", brief(c.since(began, "i1"), began))
        wrong += any(it["value"] for it in c.since(began, "i1"))
        c.must("delete tag inverter=i1")
    if wrong:
        yield f"a tagged inverter was raised from 0 to 5 kW after {wrong} of 4 cuts"
    if not WITHOUT:
        c.kill("bus/b3")
    sleep(5)
    c.save_envelope(0)
    c.await_limit(0)
    began = now()
    c.must("put tag inverter=i1")
    sleep(2 * WITHOUT)
    c.save_envelope(5)
    sleep(3)
    if any(it["value"] for it in c.since(began, "i1")):
        yield f"with another gateway dead, the tagged inverter was written {brief(c.since(began, 'i1'), began)}"


main(story)
