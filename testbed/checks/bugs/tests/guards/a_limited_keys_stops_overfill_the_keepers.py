"""Each keeper has `memory_mb = 48`. A key that is limited to one fact gives the stop again and again. A stop is never refused for lack of room, and nothing limits how many
one key may have in force. So it fills the keepers, and after their next restart nothing can be saved, not even the lift of those stops or that key's revocation.

Right: "Each node limits the traffic, work and memory that any one key can cost it". With --without, it gives 200.
"""

import time
from contextlib import suppress

from common import Console, with_a_limited_key
from rig.story import WITHOUT, background, main, until


def story(poletop):
    cluster = with_a_limited_key(poletop, "operate,fact:offer", memory_mb=48)
    console, saved, others = Console(cluster, "vpp"), [], []

    def stop():
        with suppress(OSError):
            while len(saved) < (200 if WITHOUT else 99_999) and not others:
                said = console.change(do="stop", reason="market closed " * 14)
                (saved if said["outcome"] == "saved" else others).append(said)

    for _ in range(40):
        background(stop)
    began = time.time()
    until(lambda: others or WITHOUT and len(saved) >= 200, 55, 0.5)
    others.append(None)
    print(len(saved), "stops in", round(time.time() - began), "s; then", others[0])
    cluster.kill("console-vpp")
    cluster.show("put tag bus=b1 --timeout 5s --no-wait", "operate")
    cluster.kill(*cluster.keepers)
    cluster.start(*cluster.keepers)
    time.sleep(5)
    done = [cluster.show(f"{line} --timeout 12s", most=500) for line in ("revoke vpp --operator", "lift stop --force")]
    print({it: cluster.log(it)[-900:] for it in cluster.keepers})
    if all(it.returncode for it in done):
        yield f"after {len(saved)} stops and a restart, neither the key's revocation nor a lift is saved: {' '.join(done[-1].said.split())}"


main(story)
