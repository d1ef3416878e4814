"""Ann's key is stolen. She gets a new one, and the old is retired under a misspelt name. The command says "Saved" with no
warning, and the stolen key goes on working. It should warn, as `revoke --operator` does.

With --without the name is spelt right.
"""

import shutil
from time import sleep

from common import PLAIN, start
from rig.story import WITHOUT, main


def story(poletop):
    cluster = start(poletop, PLAIN, flags="--operator ann=operate")
    shutil.copy("cluster/operators/ann.toml", "stolen.toml")
    cluster.must("rotate issue ann")
    done = cluster.show(f"rotate retire --operator {'ann' if WITHOUT else 'anne'} --below 2")
    sleep(2)
    if done.returncode == 0 and "warning" not in done.said and cluster.show("status --profile stolen.toml").returncode == 0:
        yield f"the command said {done.said.strip()!r}, and the old key still works"


main(story)
