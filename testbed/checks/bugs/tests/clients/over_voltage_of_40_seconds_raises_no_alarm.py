"""With the historian's default settings, a bus is at 1.09 pu for 40 s, twice the 20 s that an alarm needs. Two looks
see it, and no alarm is raised. With --without it lasts 50 s.
"""

import re
import urllib.request
from time import sleep

from rig.grids.street import STREET, street
from rig.story import WITHOUT, main, needs, now
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""
)


def story(poletop):
    c, inverter, wrong = street(poletop, 1), Inverter(103), []
    c.wire("bus/b1", inverter.entry("i1", "b1"))
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: c.rows("limit") == {"i1": [5, "rule"]}, "control", gap=0.3)
    c.historian("--metrics 127.0.0.1:7451")

    def metric(name):
        page = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open("http://127.0.0.1:7451/metrics")
            .read()
            .decode()
        )
        return float(next(iter(re.findall(rf"^poletop_{name}\S* (\S+)", page, re.MULTILINE)), 0))

    sleep(5)
    for _ in range(2):
        last = metric("last_look_timestamp_seconds")
        needs(lambda last=last: metric("last_look_timestamp_seconds") != last, "a look")
        sleep(1)
        inverter.pu, began, looks, lasting = 1.09, now(), {}, 50 if WITHOUT else 40
        while now() < began + lasting:
            if metric("feeder_voltage_max_pu") > 1.05:
                looks.setdefault(metric("last_look_timestamp_seconds"), round(now() - began))
            sleep(0.2)
        inverter.pu = 1
        sleep(20)
        raised = [it for it in c.alarms() if "over its limit" in it["message"]]
        print(
            f"1.09 pu for {lasting} s, seen by looks at {list(looks.values())} s; alarms: {[it['message'] for it in raised]}"
        )
        if not raised:
            wrong.append(f"an over-voltage of {lasting} s raised no alarm")
        for alarm in raised:
            c.must(f"alarms --ack {alarm['id']}")
    return wrong


main(story)
