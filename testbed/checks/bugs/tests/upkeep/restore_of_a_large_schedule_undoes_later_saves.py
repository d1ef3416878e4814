"""A restore of a backup with over 8 MB of schedules brings withdrawn rows back, and takes later rows from the gateways.

First a device's rows are withdrawn after the backup, and the running keepers are restored. Then another's present
row is lowered, every keeper is lost, and the empty keepers are restored. `--without` uses a schedule of under 8 MB.
"""

from rig.grids.large_schedule import COLUMNS, HEADER, large_schedule
from rig.story import WITHOUT, main, needs, stamp, until, write


def story(poletop):
    count = 1500 if WITHOUT else 5000
    cluster, equipment, start = large_schedule(poletop, count)
    end = start + 3600 * count
    print(cluster.must("backup night.backup --timeout 60s").strip())

    def rows_of(device):
        return sum(
            line[:2] == "20"
            for line in map(
                str.strip, cluster.run(f"schedule envelope --of {device}").stdout.replace(f"{device},", "").splitlines()
            )
        )

    write("none.csv", HEADER, f"i0,{stamp(start)},{stamp(end)}" + ",none" * (1 + len(COLUMNS)))
    had = rows_of("i0")
    cluster.must("schedule envelope --from none.csv --timeout 60s")
    print(f"i0 had {had} rows, and has {rows_of('i0')} after they are withdrawn")
    print(cluster.must("restore night.backup --yes --timeout 60s").strip())
    if back := rows_of("i0"):
        yield f"the restore has brought back {back} of the {had} rows that were withdrawn"

    write("lower.csv", HEADER, f"i1,{stamp(start)},{stamp(start + 7200)},2" + ",0" * len(COLUMNS))
    cluster.must("schedule envelope --from lower.csv --timeout 60s")
    needs(lambda: equipment.computed("inverter/i1") == 2, "the lower row in force")
    cluster.kill(*cluster.keepers)
    cluster.wipe(*cluster.keepers)
    cluster.start(*cluster.keepers)
    print(cluster.must("restore night.backup --yes --timeout 60s").strip())
    if until(lambda: equipment.computed("inverter/i1") == 9, 15):
        yield "with no save since the restore, i1 has lost its saved row of 2 kW, and is back at 9"
    print("i1 has", equipment.computed("inverter/i1"))
    print(cluster.must("history -n 5"))


main(story)
