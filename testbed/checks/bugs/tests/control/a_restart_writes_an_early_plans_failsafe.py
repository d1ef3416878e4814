"""A tag holds an inverter at 0. Envelopes of 0 are saved, which take long on its gateway's slow link, and then the tag is deleted.
The gateway has the new plan and lacks the rows when it restarts. It then writes that plan's fail-safe of 1.5 kW.

With --without it does not restart.
"""

import random
import time

from rig.grids.three_buses import ThreeBuses
from rig.links import drop, heal
from rig.story import WITHOUT, main, needs, now, size, stamp, write

PROGRAM = """fact tag(inverter) at inverter.
schedule envelope(inverter; kw: number, price: number) at inverter optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
limit(I, 0) if tag(I).
limit(I, Kw) if envelope(I, Kw, _).
"""
DEVICE = "inverter/i0"


def save_envelopes(cluster, kw, count):
    times = [stamp(time.time() // 600 * 600 + 600 * n) for n in range(count + 1)]
    rows = (f"i0,{times[n]},{times[n + 1]},{kw},{random.random() * 1e6:.6f}" for n in range(count))
    write("rows.csv", "inverter,from,until,kw,price", *rows)
    cluster.must("schedule envelope --from rows.csv --no-wait")


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    record = cluster.record
    save_envelopes(cluster, 4, 2)
    needs(lambda: record.computed(DEVICE) == 4, "the first envelope")
    cluster.must("put tag inverter=i0")
    needs(lambda: record.computed(DEVICE) == 0, "the tag")
    since = now()
    drop(f"ip daddr {cluster.host('bus/b0')} udp length > 1000 limit rate over 5/second")
    save_envelopes(cluster, 0, 4000)
    time.sleep(0.5)
    cluster.must("delete tag inverter=i0")
    time.sleep(6)
    if not WITHOUT:
        cluster.kill("bus/b0")
        cluster.start("bus/b0")
    time.sleep(6)
    heal()
    needs(lambda: record.computed(DEVICE) == 0, "the rows in force")
    if most := max((it[0] for it in cluster.writes(DEVICE, since)), default=0):
        size(most)
        yield f"every saved state gives it 0, and it was written {cluster.writes(DEVICE, since)}"


main(story)
