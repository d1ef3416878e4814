"""One row of another schedule is saved for a shadow, which is then dropped. Every keeper is lost. The restore of a backup with
over 8 MB of rows refuses that row, and so never restores the later envelopes, however often it is repeated.

`--without` keeps the shadow.
"""

from rig.grids.large_schedule import PROGRAM, large_schedule
from rig.story import WITHOUT, main, stamp, write

HOURS = 5000


def story(poletop):
    cluster, _, start = large_schedule(poletop, HOURS)
    write(
        "next.rules",
        PROGRAM,
        "schedule quota(inverter; kw: number) at inverter optional.",
        "limit(I, K) if quota(I, K).",
    )
    cluster.must("deploy --shadow next.rules")
    write(
        "quota.csv", "inverter,from,until,kw", f"i1,{stamp(start + 3600 * (HOURS - 1))},{stamp(start + 3600 * HOURS)},3"
    )
    cluster.must("schedule quota --from quota.csv")
    if not WITHOUT:
        cluster.must("drop")
    cluster.must("backup night.backup --timeout 60s")

    def envelopes():
        return cluster.must("schedule envelope --of i2 --timeout 60s").count("kw=9")

    saved = envelopes()
    cluster.lose_every_keeper()
    for _ in range(2):
        if cluster.show("restore night.backup --yes --timeout 60s").returncode == 0:
            break
    if (restored := envelopes()) < saved:
        yield f"of the {saved} rows of i2 that the backup has, the keepers have {restored}"


main(story)
