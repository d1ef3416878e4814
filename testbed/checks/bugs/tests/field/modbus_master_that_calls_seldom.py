"""A Modbus master that connects for each poll, and polls less often than once a minute, never gets a value: every
answer is NaN.

That is how loggers and monitoring tools read, say every five minutes. The outstation stops polling the cluster a
minute after a master has left, and answers the next one at once, from values that have gone stale. docs/scada.md
gives both rules, but not that they leave such a master with nothing, for ever, on a healthy grid. No setting keeps
the polling on. A DNP3 master's first integrity poll gets only invalid zeros for the same reason.

The first answer should wait for the poll that the connection has just started, which takes a fraction of a second.
"""

import time

from rig.grids.yard import outstation
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main

POINTS = """
modbus = { listen = "127.0.0.1:%d" }
measurement = [{ name = "cap in force", relation = "cap", key = ["pv1"], column = "kw", modbus = 0 }]
"""


def poll(port):
    master = ModbusMaster(port)
    with master.link, master.incoming:
        return master.number(0)


def story(poletop):
    _, port = outstation(poletop, POINTS)
    poll(port)
    time.sleep(30 if WITHOUT else 90)
    if poll(port) is None:
        return "a master that connects every 90 s reads NaN from a healthy grid"


main(story)
