"""The historian has the 1,024 files that systemd gives its unit. 1,100 connections are opened to its metrics port, and
left idle. Operators should still be able to list alarms. With --without, there are 500.
"""

import contextlib
import resource
import socket
import time

from rig.grids.farm import Farm
from rig.story import WITHOUT, main, needs


def story(poletop):
    c = Farm(poletop)
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    c.simple()
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard))
    c.spawn(
        "historian",
        ["historian", "history", "--period", "10s", "--look", "1s", "--metrics", "127.0.0.1:9200"],
        "operate",
    )
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, 8192), hard))
    needs(lambda: time.sleep(0.5) or c.run("alarms --timeout 2s").returncode == 0, "the historian")
    idle = []
    for _ in range(500 if WITHOUT else 1100):
        with contextlib.suppress(OSError):
            idle.append(socket.create_connection(("127.0.0.1", 9200), 0.2))
        time.sleep(0.002)
    print(len(idle), "connections are idle")
    time.sleep(60)
    failed = c.show("alarms --timeout 10s").returncode != 0
    print("\n".join(c.log("historian").splitlines()[-4:])[:1000])
    return failed


main(story)
