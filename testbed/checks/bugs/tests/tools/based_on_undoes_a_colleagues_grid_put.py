"""Ann takes the grid model with `grid get`. Bob then moves an inverter with `grid put`. Ann deploys her files `--based-on` the
revision that she took, with `--yes`. That is saved, and undoes Bob's change. It should be refused, as it is if Bob deploys.

With --without Bob deploys his change as a grid model.
"""

from pathlib import Path

from common import PLAIN, start
from rig.story import WITHOUT, main


def edit(file, old, new):
    Path(file).write_text(Path(file).read_text().replace(old, new))


def story(poletop):
    cluster = start(poletop, PLAIN)
    revision = cluster.ask("status")["revision"]
    cluster.must("grid get --out ann")
    if WITHOUT:
        cluster.must("grid get --out bob")
        edit("bob/inverter.csv", "i2,a", "i2,b")
        cluster.must("deploy --grid bob --yes")
    else:
        cluster.must("grid put inverter id=i2 bus=b --yes")
    edit("ann/inverter.csv", "i3,b", "i3,a")
    if cluster.show(f"deploy --grid ann --based-on {revision} --yes").returncode == 0:
        yield "Ann's deploy was saved, and undid Bob's change"


main(story)
