"""Each inverter may use the room that the scheduled envelopes leave. One gateway can send but not receive. Its inverter is then scheduled
all the room. The gateway goes on reporting its replaced row, so the healthy inverters keep room that is not there, with the source `rule`.

--without: it can neither send nor receive, and they fail safe.
"""

from time import sleep, time

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs, stamp, write

PROGRAM = """schedule envelope(inverter; kw: 0..100) at inverter.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 0) if inverter(I, _).
total(sum X) if envelope(_, X).
limit(I, max(0, 10 - X)) if inverter(I, _), total(X).
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)

    def schedule(*kws):
        span = f"{stamp(time() - 60)},{stamp(time() + 3600)}"
        write("rows.csv", "inverter,from,until,kw", *(f"i{n},{span},{kw}" for n, kw in enumerate(kws)))
        cluster.show("schedule envelope --from rows.csv")

    schedule(1, 1, 1)
    needs(lambda: cluster.record.computed("inverter/i2") == 7, "control")
    cluster.cut(cluster.controllers, ["bus/b0"], both_ways=WITHOUT)
    sleep(3)
    schedule(8, 1, 1)
    sleep(30)
    if cluster.record.computed("inverter/i2"):
        yield f"30 s after the save, i2 has {cluster.record.state('inverter/i2')}"


main(story)
