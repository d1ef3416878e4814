"""On links that lose 60% of packets, in runs of 30, `explain` says that the deadline is met. A simulation on the same
links has the inverters in fail-safe for much of the time.

`--without` loses 1%, one at a time.
"""

import re

from rig.cluster import Cluster
from rig.story import PROJECT, WITHOUT, main, write


def story(poletop):
    cluster, (loss, burst) = Cluster(poletop), (0.01, 1) if WITHOUT else (0.6, 30)
    program, grid = PROJECT / "examples/programs/curtail.rules", PROJECT / "examples/grids/village"
    verdict = cluster.must(f"explain {program} --grid {grid} --loss {loss} --burst {burst}").split("The deadline")[-1]
    links = f"links = {{ delay_ms = 20, jitter_ms = 10, loss = {loss}, burst = {burst} }}"
    write("day.toml", f'grid = "{grid}"', f'program = "{program}"', "seconds = 20", links, f"device_{links}")
    report = cluster.show("sim day.toml").said
    in_failsafe = re.search(r"([\d.]+) inverter-seconds in fail-safe", report)
    if verdict.split()[-1] == "Met." and (not in_failsafe or float(in_failsafe[1]) > 300):
        yield f"The deadline{verdict}"


main(story)
