"""When a substation controller dies, an alarm says that a living pole does not answer."""

import time

from rig.grids.coop import plant
from rig.story import main, needs


def story(poletop):
    c = plant(poletop, 66)
    c.historian("--period 10s --look 2s")
    sites = c.ask("sites")["sites"]
    moved = [(s["name"], s["hosts"][0]) for s in sites if s["name"] in ("p1", "p2") and s["hosts"][0] != s["name"]]
    if not moved:
        return None
    pole, home = moved[0]
    print(f"Killing only {home}; {pole} runs on.")
    c.kill(home)
    needs(lambda: home in c.run("alarms").said, "an alarm", 45, 0.3)
    time.sleep(6)
    if f"Controller {pole} does not answer" in c.checked("alarms").said and c.processes[pole].poll() is None:
        return f"{pole} is alive, and an alarm says that it does not answer"


main(story)
