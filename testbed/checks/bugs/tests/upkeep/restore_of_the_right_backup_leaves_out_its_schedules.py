"""Empty keepers are restored from an older backup by mistake. One schedule is saved, and then the right backup is
restored. Its schedule's rows are left out, and the device follows a row that had been replaced.

`--without` saves that schedule after the second restore.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, write

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
schedule envelope(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, Kw) if envelope(I, Kw).
"""


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a", "i2,a"])
    config = cluster.folder("bus/a") / "gateway.toml"
    config.write_text("trust_clock = true\n" + config.read_text())
    cluster.start(*cluster.controllers, "bus/a")
    cluster.deploy(PROGRAM)
    equipment = Equipment(cluster, "bus/a", ["inverter/i1", "inverter/i2"], dict)
    span = ",".join(time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + offset)) for offset in (-60, 86400))

    def save(device, kw, leave=""):
        write("rows.csv", "inverter,from,until,kw", f"{device},{span},{kw}")
        cluster.must(f"schedule envelope --from rows.csv {leave}")

    save("i1", 9)
    cluster.must("backup monday.backup")
    save("i1", 2)
    cluster.must("backup tuesday.backup")
    needs(lambda: equipment.computed("inverter/i1") == 2, "the row in force")

    cluster.kill(*cluster.keepers)
    cluster.wipe(*cluster.keepers)
    cluster.start(*cluster.keepers)
    print(cluster.must("restore monday.backup --yes --timeout 40s").splitlines()[0])
    if not WITHOUT:
        save("i2", 5, "--yes")  # The gateway follows a save that these keepers have lost.
    print(cluster.must("restore tuesday.backup --yes").splitlines()[0])
    if WITHOUT:
        save("i2", 5)
    needs(lambda: equipment.computed("inverter/i2") == 5, "the new row in force")
    time.sleep(5)
    print(cluster.must("schedule envelope --of i1").strip())
    if equipment.computed("inverter/i1") != 2:
        yield f"i1 has {equipment.computed('inverter/i1')} kW, though the backup that was restored has 2, and nothing later replaced that"


main(story)
