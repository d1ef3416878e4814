"""An envelope is raised to 9 kW after the night's backup. Every keeper is lost, and the new boards have no time service, so their
calendars are two days slow. The backup is restored, and an envelope of 2 kW is saved with `--yes`, as the manual says. The
gateway ignores it and stays at 9 kW. `status` advises another save or `--clear`, and those are ignored too.

The gateway should follow the new save, whatever the keepers' calendars say.

`--without` gives the new boards the right time. It needs `faketime`, which changes only what those processes read.
"""

from pathlib import Path
from time import sleep, time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.story import WITHOUT, Void, main, needs, stamp, until, write

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
schedule envelope(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
limit(I, Kw) if envelope(I, Kw).
"""


def two_days_slow():
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        raise Void("faketime is not installed")
    return ["env", f"LD_PRELOAD={library}", "FAKETIME=-2d", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    cluster.configure("bus/a", trust_clock=True)
    cluster.start(*cluster.controllers, "bus/a")
    equip(cluster, "bus/a", ["i1"])
    cluster.deploy(PROGRAM)

    def save(kw):
        write("rows.csv", "inverter,from,until,kw", f"i1,{stamp(time() - 60)},{stamp(time() + 3600)},{kw}")
        done = cluster.show("schedule envelope --from rows.csv --yes")
        return done, until(lambda: cluster.record.computed("inverter/i1") == kw, 8)

    needs(lambda: save(5)[1], "the first envelope")
    cluster.must("backup night.backup")
    needs(lambda: save(9)[1], "the second envelope")

    if not WITHOUT:
        cluster.wrappers = dict.fromkeys(cluster.keepers, two_days_slow())
    cluster.lose_every_keeper()
    sleep(3)
    cluster.must("restore night.backup --yes")
    sleep(2)
    done, is_followed = save(2)
    if done.returncode == 0 and not is_followed:
        cluster.show("schedule envelope --clear --no-wait --yes")
        sleep(2)
        cluster.show("status")
        yield f"an envelope of 2 kW was saved, and the inverter still has {cluster.record.held('inverter/i1')} kW"


main(story)
