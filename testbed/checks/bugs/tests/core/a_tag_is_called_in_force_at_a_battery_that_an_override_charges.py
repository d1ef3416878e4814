"""An override `--at-most=-5` has a battery charge. A crew tags it, for which the rules give 0, with `put --wait`. The command says
"In force at 1 of 1 device" and exits with 0, while the battery goes on charging at 5 kW.

Right: it names the battery and exits with 4, as it does under an `--at-least`.
--without: the override is `--at-least 5`.
"""

from time import sleep

from common import ReadsBack
from rig.cluster import Cluster
from rig.story import WITHOUT, main, needs

PROGRAM = """table bus(id; controller) at controller.
table battery(id; bus) at bus.
fact tag(battery) at battery.
output discharge(battery; kw: number) at battery stop 0.
failsafe discharge(B, 0) if battery(B, _).
discharge(B, 3) if battery(B, _), not tag(B).
discharge(B, 0) if tag(B).
"""
BATTERY = "battery/b1"


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b,s1"], battery=["id,bus", "b1,b"])
    cluster.start(*cluster.controllers, "bus/b")
    battery = ReadsBack(cluster, "bus/b", [BATTERY], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: battery.computed(BATTERY, "discharge") == 3, "control")
    cluster.must(f"override storm discharge {'--at-least 5' if WITHOUT else '--at-most=-5'} --reason storm")
    done = cluster.show("put tag battery=b1 --wait 8s")
    sleep(3)
    if done.returncode == 0 and (kw := battery.held(BATTERY, "discharge")) != 0:
        yield f"`put tag --wait` said {done.stdout.splitlines()[-1]!r} and exited with 0, and the battery is at {kw} kW"


main(story)
