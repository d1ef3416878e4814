"""A restore of a backup with over 8 MB of schedules brings withdrawn rows back, and takes later rows from the gateways.

First a device's rows are withdrawn after the backup, and the running keepers are restored. Then another's present
row is lowered, every keeper is lost, and the empty keepers are restored. `--without` uses a schedule of under 8 MB.
"""

import random
import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, stamp, until, write

COLUMNS = [f"c{n}" for n in range(12)]
PROGRAM = f"""table bus(id; controller) at controller.
table inverter(id; bus) at bus.
schedule envelope(inverter; kw: number, {", ".join(f"{it}: number" for it in COLUMNS)}) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, Kw) if envelope(I, Kw{", _" * len(COLUMNS)}).
"""
BUSES = 24
HEADER = ",".join(["inverter", "from", "until", "kw", *COLUMNS])


def story(poletop):
    cluster = Cluster(poletop, poles=[f"p{n}" for n in range(8)])
    cluster.areas = {f"p{n}": f"area{n % 4}" for n in range(8)}
    cluster.init(
        bus=["id,controller", *(f"b{n},p{n % 8}" for n in range(BUSES))],
        inverter=["id,bus", *(f"i{n},b{n}" for n in range(BUSES))],
    )
    config = cluster.folder("bus/b1") / "gateway.toml"
    config.write_text("trust_clock = true\n" + config.read_text())
    cluster.start(*cluster.controllers, *(f"bus/b{n}" for n in range(BUSES)))
    equipment = Equipment(cluster, "bus/b1", ["inverter/i1"], dict)
    cluster.deploy(PROGRAM)

    # The wide rows of noise stand in for a large grid's many devices.
    start, count = int(time.time()) // 3600 * 3600, 1500 if WITHOUT else 5000
    end = start + 3600 * count

    def row(n, hour):
        noise = ",".join(f"{random.random() * 1e9:.6f}" for _ in COLUMNS)
        return f"i{n},{stamp(start + 3600 * hour)},{stamp(start + 3600 * (hour + 1))},9,{noise}"

    write("rows.csv", HEADER, *(row(n, hour) for n in range(BUSES) for hour in range(count)))
    print(cluster.must("schedule envelope --from rows.csv --timeout 60s").splitlines()[0])
    needs(lambda: equipment.computed("inverter/i1") == 9, "the schedule in force")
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
