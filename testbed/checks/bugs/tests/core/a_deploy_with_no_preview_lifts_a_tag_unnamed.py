"""A crew's tag holds i0 at 0. A deploy still reads the tag, but no longer lets it win. Its compile takes 8 s, as on a large grid, so no preview
comes within 5 s, and a plain `--yes` is taken. The tagged inverter gets full power.

Right: the deploy is refused unless it names the tag with `--shelve`, as it is when there is a preview.
--without: the compile is not slowed.
"""

import contextlib
import os
import signal
from pathlib import Path
from threading import Timer

from common import I0, KEEPERS, TABLES, TwoBuses
from rig.story import WITHOUT, main, until, write

RULES = """fact tag(inverter) at inverter.
limit(I, 10) if inverter(I, B), voltage(B, _).
limit(I, {}) if tag(I).
"""


def signal_the_compilers(cluster, how):
    for keeper in KEEPERS:
        for task in Path(f"/proc/{cluster.processes[keeper].pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for it in task.read_text().split():
                    os.kill(int(it), how)


def story(poletop):
    cluster = TwoBuses(poletop, RULES.format(0))
    cluster.await_limit(10)
    cluster.must("put tag inverter=i0 --timeout 60s")
    cluster.await_limit(0)
    write("next.rules", TABLES + RULES.format(10))
    if not WITHOUT:
        signal_the_compilers(cluster, signal.SIGSTOP)
        Timer(8, signal_the_compilers, [cluster, signal.SIGCONT]).start()
    done = cluster.show("deploy next.rules --yes --timeout 60s")
    if done.returncode != 1 and until(lambda: cluster.record.computed(I0) == 10, 10):
        return "a plain `--yes` has given the tagged inverter 10 kW"


main(story)
