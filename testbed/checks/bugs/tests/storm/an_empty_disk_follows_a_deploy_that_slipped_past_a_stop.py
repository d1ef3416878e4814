"""A deploy that declares a battery's output `stop none` is logged while two of the three keepers are paused. The stop is then given, and holds
the battery at 0. The keepers come back and save both. The gateway keeps the stop's bounds against that plan, but then loses its disk.

Right: the battery stays at 0 until the lift. Wrong: the gateway takes the newest plan's bounds, and it discharges under the stop.

--without: the gateway restarts with its disk.
"""

import contextlib
import os
import signal
from pathlib import Path
from time import sleep

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, until, write

RULES = """table bus(id; controller) at controller.
table battery(id; bus) at bus.
input power(battery; kw: number) at battery.
output discharge(battery; kw: number) at battery stop 0.
failsafe discharge(B, 0) if battery(B, _).
discharge(B, 5) if power(B, _).
"""
BATTERY = "battery/b1"


class Battery(Equipment):
    def __init__(self, c):
        super().__init__(c, "bus/b", [BATTERY], lambda: {(BATTERY, "power"): {"kw": self.kw()}})

    def kw(self):
        return self.held(BATTERY, "discharge") or 0

    def statuses(self):
        return [{"device": BATTERY, "output": "discharge", "value": self.kw()}]


def send(processes, how):
    for it in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(it, how)


def story(poletop):
    c = Cluster(poletop)
    c.runs_edge = True
    c.init(bus=["id,controller", "b,p1"], battery=["id,bus", "b1,b"])
    c.start(*c.controllers, "bus/b")
    c.deploy(RULES)
    battery = Battery(c)
    needs(lambda: battery.kw() == 5, "control")
    sleep(2)
    write("next.rules", RULES.replace("stop 0", "stop none").replace("B, 5", "B, 10"))
    leader = c.leader()
    followers = [it for it in c.keepers if it != leader]
    keyboard, terminal = os.openpty()
    c.spawn("deploy", "deploy next.rules --timeout 60s", stdin=terminal, stdout=terminal, stderr=terminal)
    screen = b""
    while b"?" not in screen:
        screen += os.read(keyboard, 4096)
    # On a large grid a compile takes seconds. This one is made to take 0.4 s.
    tasks = Path(f"/proc/{c.processes[leader].pid}/task").glob("*/children")
    compilers = [int(it) for task in tasks for it in task.read_text().split()]
    send(compilers, signal.SIGSTOP)
    os.write(keyboard, b"y\n")
    sleep(0.3)
    c.pause(*followers)
    sleep(0.1)
    send(compilers, signal.SIGCONT)
    sleep(3)
    needs(lambda: c.show("stop").returncode in (0, 3, 4) and until(lambda: battery.state(BATTERY, "discharge")[0] == 0, 5), "the stop")
    c.resume(*followers)
    c.await_leader()
    sleep(3)
    c.kill("bus/b")
    if not WITHOUT:
        c.wipe("bus/b")
    c.start("bus/b")
    if until(battery.kw, 10):
        c.show("overrides stop")
        return f"the battery discharges {battery.kw()} kW under the stop"


main(story)
