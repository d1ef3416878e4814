"""With a named program, a fact or a deploy leaves some setpoints at their values. `status` then lists those devices as BEHIND and their
sites as stale for good, and `put` can call them OUT OF REACH, though all their claims are of the newest plan.

--without: the program has no name.
"""

from time import sleep

from rig.grids.shared import STEPPED, Shared, program
from rig.story import WITHOUT, main

TAG = "fact tag(inverter) at inverter.\nlimit(I, 0) if tag(I).\n"


def story(poletop):
    cluster = Shared(poletop)
    cluster.add_program("volt", program("" if WITHOUT else "program volt.", STEPPED + TAG))
    cluster.await_limits(10, 10, 10)
    cluster.show("put tag inverter=i0")
    sleep(6)
    return [line for line in cluster.must("status").splitlines() if "BEHIND" in line or "stale" in line]


main(story)
