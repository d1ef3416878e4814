"""An area is cut off from the leader while a deploy changes a battery's `stop 2` to `stop 0`. The stop is given, and a fact of that battery
is saved under it. The area hears of the stop before it has the newer plans, and then catches up with everything.

Right: the battery is at 0. Wrong: its gateway keeps the older plan's bounds until the lift, and it goes on discharging 2 kW.

--without: no fact is saved under the stop.
"""

from time import sleep

from common import AREA, KEEPERS, ReadsBack
from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, until

PROGRAM = """table bus(id; controller) at controller.
table battery(id; bus) at bus.
fact wanted(battery; kw: number) at battery.
output discharge(battery; kw: number) at battery take min stop {}.
failsafe discharge(B, 0) if battery(B, _).
discharge(B, 5) if battery(B, _).
discharge(B, Kw) if wanted(B, Kw).
"""
BATTERY = "battery/b1"


def story(poletop):
    cluster = Network(poletop, dict.fromkeys(KEEPERS, "a,substation") | AREA)
    cluster.init(f"--keepers {','.join(KEEPERS)}", bus=["id,controller", "b,p0"], battery=["id,bus", "b1,b"])
    cluster.start(*cluster.controllers, "bus/b")
    battery = ReadsBack(cluster, "bus/b", [BATTERY], dict)
    cluster.deploy(PROGRAM.format(2))
    needs(lambda: battery.computed(BATTERY, "discharge") == 5, "control")
    sleep(2)
    cluster.cut([*AREA, "bus/b"])
    cluster.deploy(PROGRAM.format(0), "")
    cluster.must("stop --reason fire")
    if not WITHOUT:
        cluster.must("put wanted battery=b1 kw=4 --no-wait --timeout 60s")
    heal()
    needs(lambda: battery.held(BATTERY, "discharge") != 5, "the stop")
    if not until(lambda: battery.held(BATTERY, "discharge") == 0, 12):
        cluster.show("overrides stop")
        return f"the program says `stop 0`, and under the stop the battery has {battery.state(BATTERY, 'discharge')}"


main(story)
