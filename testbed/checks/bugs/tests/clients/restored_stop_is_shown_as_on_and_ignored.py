"""A backup is made during a stop. That is lifted, and 18 more overrides come and go. The keepers are lost and restored. They
show the stop as in force, and SCADA reads it as on, while every gateway ignores it. With --without there are no later
overrides.
"""

from time import sleep

from rig.grids.coop import bench
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs


def story(poletop):
    c, units = bench(poletop)
    kws = lambda: [units[it].kw for it in ("i1", "i2", "i3")]
    c.must("stop --reason storm")
    sleep(1)
    c.must("backup b.bak")
    c.must("lift stop")
    for n in range(0 if WITHOUT else 18):
        c.must(f"override w{n} limit --at-most 4 --reason work")
        c.must(f"lift w{n}")
    needs(lambda: kws() == [8] * 3, "full power")
    sleep(2)
    c.lose_every_keeper()
    c.must("restore b.bak --yes")
    sleep(15)
    c.scada('modbus = { listen = "127.0.0.1:5020" }', 'stop = [{ name = "stop", modbus = 0 }]')
    is_on = ModbusMaster().coil(0)
    for line in "overrides stop", "status", "why i1":
        c.show(line)
    print("SCADA reads", is_on, "and the inverters have", kws())
    return is_on and any(kws()) and "the stop is shown as on, and no gateway will ever take it"


main(story)
