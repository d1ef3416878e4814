"""A key that is limited to the fact `offer`, which no rule reads, puts files of rows until it is refused, and then single rows. The keepers' room is one pool, with no
share for any key, and the margin that is kept for emergencies is open to every key's single rows. A crew's tag is then refused, and so is its override.

Right: "Each node limits the traffic, work and memory that any one key can cost it", and a limited key can change only the facts that it lists.
With --without, the key puts only files.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from common import Console, with_a_limited_key
from rig.story import WITHOUT, main


def story(poletop):
    cluster = with_a_limited_key(poletop, "operate,fact:offer", buses=5, memory_mb=96)
    console, numbers, began = Console(cluster, "vpp"), itertools.count(), time.time()

    def fill(rows, width):
        while time.time() - began < 90:
            text = "name,bus\n" + "".join(f"{next(numbers):0{width}},b1\n" for _ in range(rows))
            if console.change(do="put_file", relation="offer", name="offers.csv", text=text, for_s=None)["outcome"] != "saved":
                break

    fill(100, 8000), fill(10, 8000)
    for width in [] if WITHOUT else [8000]:
        with ThreadPoolExecutor(20) as pool:
            list(pool.map(lambda _, width=width: fill(1, width), range(20)))
    # The room that is spare varies a little, so it takes up what comes free.
    for width in [] if WITHOUT else [8000, 8000, 8000, 1000, 1000, 100, 100, 1, 1]:
        time.sleep(1)
        fill(1, width)
        print(next(numbers), "rows after", round(time.time() - began), "s")
    tags = [time.sleep(1) or cluster.show(f"put tag bus=b{n} --timeout 10s --no-wait", "operate") for n in range(1, 6)]
    cluster.show("override crew limit --at-most 0 --on bus/b1 --reason work --timeout 10s", "operate")
    if refused := [it for it in tags if it.returncode == 1]:
        yield f"{len(refused)} of the crew's 5 tags are refused: {' '.join(refused[-1].said.split())}"


main(story)
