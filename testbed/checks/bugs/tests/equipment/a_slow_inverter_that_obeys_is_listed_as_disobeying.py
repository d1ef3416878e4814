"""A SunSpec inverter is behind a logger that renews its measurements every few minutes, so its input is declared `fresh`, as the manual
says. It is capped, and obeys at once. The driver holds the old 4 kW against the new limit at every poll, though it knows that those
registers have not been measured since. After 30 s `status` lists the inverter as `DISOBEYS`, and so it does at each cut.

Right: only an inverter that is measured to produce over its limit for 30 s is listed (Q128).
With --without, the logger renews its measurements once more, just after the cap.
"""

from time import sleep

from rig.grids.yard import CAPPED, Yard
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import Inverter

PROGRAM = f"""{CAPPED}
input power(inverter; kw: number) at inverter optional fresh 11 min.
limit(I, 0) if power(I, Kw), Kw > 9.
"""


class Logged(Inverter):
    def measure(self):
        pass

    def report(self):
        super().measure()


def story(poletop):
    inverter = Logged(701)
    inverter.report()
    cluster = Yard(poletop, {"pv1": inverter.entry("pv1")}, PROGRAM)
    needs(lambda: inverter.registers[inverter.switch] == 1 and inverter.limit_kw() == 5, "control")
    inverter.report()
    sleep(1)
    cluster.must("put cap inverter=pv1 kw=1")
    needs(lambda: inverter.limit_kw() == 1, "the cap")
    if WITHOUT:
        inverter.report()
    if until(lambda: "DISOBEYS" in cluster.run("status").stdout, 35, 1):
        cluster.show("status")
        return "the inverter has obeyed its cap from the first, and is listed as DISOBEYS"


main(story)
