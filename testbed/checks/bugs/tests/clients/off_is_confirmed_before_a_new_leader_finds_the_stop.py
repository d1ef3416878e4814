"""The leader and a follower are paused, so the third keeper passes a master's stop on, and the inverters stop. The master
turns it off as the two return. That is confirmed, though the new leader has yet to find the stop, and the inverters stay
at 0. With --without the off is sent 5 s after their return.
"""

import signal
from time import sleep

from rig.grids.coop import bench
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    c, units = bench(poletop)
    c.scada('modbus = { listen = "127.0.0.1:5020" }', 'stop = [{ name = "stop", modbus = 0 }]')
    master, leader = ModbusMaster(), c.leader()
    away = leader, next(it for it in c.keepers if it != leader)
    c.send(signal.SIGSTOP, *away)
    master.set_coil(0, True)
    needs(lambda: units["i1"].kw == 0, "the stop")
    c.send(signal.SIGCONT, *away)
    sleep(5 if WITHOUT else 0)
    needs(lambda: master.set_coil(0, False) == 0, "a confirmed off")
    return not until(lambda: units["i1"].kw > 0, 10) and f"10 s after the off was confirmed: {c.must('overrides')}"


main(story)
