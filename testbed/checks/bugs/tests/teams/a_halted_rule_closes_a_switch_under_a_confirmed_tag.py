"""A tag on a bus holds its inverter at 0, and keeps its capacitor bank from closing. It also makes the banks' threshold divide by 0, so `main` is
halted, and that view overlooks the tag. `put --wait` exits with 0. The voltage then sags, and the tagged bank is told to close.

Right: no command rests on a tag's absence once that tag is confirmed.
--without: the threshold cannot fault.
"""

from common import Grid, program
from rig.equipment import ReadBack
from rig.story import WITHOUT, main, until

MAIN = f"""table bank(id; bus) at bus.
fact tag(bus) at bus.
input voltage(bus; pu: number) at bus.
output close(bank; on: 0..1) at bank hold.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(B), inverter(I, B, _).
free(F, sum 1) if bus(B, F, _), not tag(B).
below(C, Pu) if bank(C, B), not tag(B), bus(B, F, _), free(F, N), Pu = 0.97 - 0.01 / {"N" if WITHOUT else "(N - 1)"}.
close(C, 1) if below(C, Pu), bank(C, B), voltage(B, V), V < Pu.
"""


def story(poletop):
    cluster = Grid(poletop, links="direct", bank=["id,bus", "c0,b0", "c1,b1"])
    for place in (0, 1):
        ReadBack(cluster, f"bus/b{place}", [f"bank/c{place}"], dict)
    cluster.deployed("main", program("", MAIN))
    cluster.await_limits(10, 10, 10)
    done = cluster.show("put tag bus=b0 --wait 20s")
    cluster.volts(0, 0.9)
    if done.returncode == 0 and until(lambda: cluster.record.value("bank/c0", "close") == 1, 4):
        yield "the tag is confirmed, and the bank on its bus is then closed"


main(story)
