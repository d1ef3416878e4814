"""Two of three keepers, the leader among them, are paused. `poletop stop` exits with 3, and the third passes it on. As the two
resume, `overrides`, `status` and the API say for some seconds that none is in force, with no doubt shown, while the
inverter is held at 0. It tries twice. With --without the leader is not paused.
"""

import json
import signal
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from rig.api import Api
from rig.grids.capped import capped, one_bus
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    c, equipment = one_bus(poletop, capped(1), "i1")
    api = Api("view")

    def is_denied(asked):
        if isinstance(asked, str):
            answer = json.loads(c.run(f"{asked} --json --timeout 3s").stdout or "null")
        else:
            answer = api.get(*asked)
        is_doubted = answer is None or answer.get("not_current") or answer.get("overrides_in_doubt")
        return not is_doubted and answer.get("overrides") == [] and equipment.value("inverter/i1") == 0

    askers = ["overrides", "status", *((at, f"/v1/{path}") for at in range(3) for path in ("overrides", "status"))]
    for attempt in range(2):
        needs(lambda: equipment.value("inverter/i1") == 100, "control")
        sleep(3)
        leader = c.leader()
        paused = [[it for it in c.keepers if it != leader][attempt], *([] if WITHOUT else [leader])]
        c.send(signal.SIGSTOP, *paused)
        c.show("stop --reason 'a crew is at work' --timeout 8s")
        needs(lambda: equipment.value("inverter/i1") == 0, "the stop at the inverter", 10)
        sleep(14)
        c.send(signal.SIGCONT, *paused)
        with ThreadPoolExecutor(len(askers)) as pool:
            denials = pool.map(lambda asked: until(lambda: is_denied(asked), 8, 0.1) and asked, askers)
        if deniers := [it for it in denials if it]:
            return f"the inverter is at 0, and no stop or doubt is shown by {deniers}"
        needs(lambda: c.run("lift stop").returncode == 0, "the lift")


main(story)
