"""A tagged inverter's bus is high, so another rule holds it at 0 too, as on any sunny noon. A text in which a slip has the tag's rule give 10 is deployed
with a plain `--yes`. The preview looks only at setpoints that would move now, so it says nothing of the tag. When the voltage falls, the inverter starts.

Right: a plain `--yes` does not cover a tag that loses its effect. The command must name it, with `--shelve tag`.
--without: the voltage is normal at the deploy, which is then refused.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, until

MAIN = """fact tag(inverter) at inverter.
input voltage(bus; pu: number) at bus.
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, V), V < 1.05.
limit(I, 0) if inverter(I, B, _), voltage(B, V), V >= 1.05.
limit(I, 0) if tag(I).
"""


def story(poletop):
    cluster = Grid(poletop)
    cluster.deployed("main", program("", MAIN))
    cluster.must("put tag inverter=i0")
    cluster.await_limits(0, 10, 10)
    cluster.volts(0, 1.0 if WITHOUT else 1.1)
    sleep(2)
    done = cluster.add_program("main", program("", MAIN.replace("limit(I, 0) if tag", "limit(I, 10) if tag")))
    cluster.volts(0, 1.0)
    if until(lambda: cluster.limits()[0] != 0, 5):
        yield f"the deploy exits with {done.returncode}, and the tagged i0 has {cluster.limits()[0]} kW"


main(story)
