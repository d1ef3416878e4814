"""`rotate retire NAME --operator` retires a controller's key too, with no check. A keeper that answers with its old key
is cut off, which not even `--force` allows.

`--without` gives `--force` in place of `--operator`.
"""

import time

from rig.cluster import KEEPERS
from rig.grids.capped import capped, two_buses
from rig.story import WITHOUT, main

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster = two_buses(poletop)
    cluster.start(*cluster.controllers)
    cluster.deploy(PROGRAM)
    time.sleep(3)
    for keeper in [it for it in KEEPERS if it != cluster.ask("status")["leader"]]:
        print(
            cluster.run(f"rotate retire {keeper} --below 2 {'--force' if WITHOUT else '--operator'} --timeout 10s").said
        )
    time.sleep(5)
    if cluster.run("put cap inverter=i1 kw=0 --timeout 15s").returncode:
        yield f"two of the {len(KEEPERS)} keepers are cut off, and nothing can be saved"


main(story)
