"""`protect` latches an inverter off when its bus goes over 1.1 pu. It also shares a feeder's room in proportion to the market's fact `offer`. The
market's limited key puts offers that add up to 0, on which `protect` divides by zero. Since `market` reads that fact too, the keepers halt `protect`
and save it. A halted program moves no state, so an over-voltage trips nothing: the inverter runs on at its fail-safe, and has full power as soon
as the market changes its offer.

Right: a limited key cannot take another team's protection away. Its put is refused, as in release 0.6.0, or the latch still trips.
--without: the offer is 1.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, until

OFFER = "fact offer(inverter; kw: number) at inverter.\n"
PROTECT = f"""{OFFER}input voltage(bus; pu: number) at bus.
state tripped(inverter; is: 0..1 starts 0) at inverter kept.
next tripped(I, 1) if inverter(I, B, _), voltage(B, V), V > 1.1.
offered(F, sum Kw) if offer(I, Kw), inverter(I, B, _), bus(B, F, _).
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 20 * Kw / All) if offer(I, Kw), inverter(I, B, _), bus(B, F, _), offered(F, All).
limit(I, 0) if tripped(I, 1).
"""
MARKET = f"""{OFFER}failsafe limit(I, 10) if inverter(I, _, _).
limit(I, Kw) if offer(I, Kw).
"""


def story(poletop):
    cluster = Grid(poletop, "--operator vpp=administer,program:market,fact:offer")
    cluster.deployed("protect", program("program protect.", PROTECT))
    cluster.deployed("market", program("program market abstains.", MARKET), role="vpp")
    cluster.await_limits(10, 10, 10)
    cluster.show(f"put offer inverter=i0 kw={int(WITHOUT)}", "vpp")
    sleep(2)
    cluster.volts(2, 1.2)
    has_tripped = until(lambda: cluster.limits()[2] == 0, 6)
    during = cluster.limits()[2]
    cluster.volts(2, 1.0)
    sleep(1)
    cluster.must("put offer inverter=i0 kw=5", "vpp")
    if not has_tripped and until(lambda: cluster.limits()[2] == 10, 10):
        yield f"i2, on another feeder, had {during} kW through 6 s at 1.2 pu, and then 10 kW, as its latch never tripped"


main(story)
