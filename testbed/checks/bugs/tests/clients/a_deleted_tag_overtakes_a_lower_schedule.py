"""While a tagged inverter's area is cut off from the keepers, its envelope is lowered to 0. The tag is deleted just after the
link returns, and that change comes before the rows. With --without the tag is deleted some seconds later.
"""

from time import sleep

from rig.grids.enveloped import Enveloped, cut_keepers_off
from rig.grids.town import brief
from rig.links import heal
from rig.story import WITHOUT, main, now


def story(poletop):
    c = Enveloped(poletop).up()
    for turn in range(6):
        c.save_envelope(5)
        c.await_limit(5)
        c.must("put tag inverter=i1")
        c.await_limit(0)
        cut_keepers_off()
        sleep(1 + turn * 0.3)
        c.save_envelope(0)
        sleep(1)
        began = now()
        heal()
        sleep(4 * WITHOUT)
        c.must("delete tag inverter=i1")
        sleep(4)
        if any(it["value"] for it in c.since(began, "i1")):
            yield f"with an envelope of 0, it was written {brief(c.since(began, 'i1'), began)}"


main(story)
