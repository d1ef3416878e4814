"""A socket client answers each write with one `status`, whose `value` is what its inverter then holds. That goes no lower
than 1 kW. `watch` shows a tagged inverter at a sound 0 for good. With --without the client repeats its `status`.
"""

import json
from time import sleep

from rig.equipment import Bus
from rig.grids.street import WITH_TAGS, street
from rig.story import WITHOUT, background, main, needs


class Clamping(Bus):
    def _listen(self, link):
        background(super()._listen, link)
        answered = 0
        while True:
            writes = self.of("inverter/i1")
            if len(writes) > answered or WITHOUT and writes:
                answered, self.held = len(writes), max(1, writes[-1]["value"])
                status = {"device": "inverter/i1", "output": "limit", "status": "written", "value": self.held}
                link.sendall(json.dumps({"type": "status", **status}).encode() + b"\n")
            sleep(0.1)


def story(poletop):
    c = street(poletop, 1)
    inverter = Clamping(c, "bus/b1", ["inverter/i1"])
    c.start(*c.controllers, "bus/b1")
    c.deploy(WITH_TAGS)
    needs(lambda: c.rows("limit") == {"i1": [5, "rule"]}, "control", gap=0.3)
    c.must("put tag inverter=i1")
    needs(lambda: inverter.value("inverter/i1") == 0, "the tag")
    sleep(12)
    for line in "watch limit --once", "why i1", "status":
        c.show(line)
    shown = c.rows("limit")["i1"]
    return shown[0] == 0 and f"its client has read i1 back at {inverter.held} kW, and 12 s later `watch` shows {shown}"


main(story)
