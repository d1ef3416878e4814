"""A crew's tag on a bus holds its large inverters at 0. A nightly `deploy --grid DIR --yes` brings a model in which the tagged inverter is rated lower, so
that the tag's rule no longer applies. It is saved with no word of the tag, and the inverter starts. So is a `grid put` of that row, even with no `--yes`.

Right: a plain `--yes` does not cover a tag that loses its effect. The command must name it, with `--shelve tag`.
--without: the same deploy also names the unchanged program, and is refused.
"""

from pathlib import Path

from common import Grid, program
from rig.story import WITHOUT, main, until

MAIN = """fact tag(bus) at bus.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(B), inverter(I, B, R), R > 5.
"""


def story(poletop):
    cluster = Grid(poletop)
    cluster.deployed("main", program("", MAIN))
    cluster.must("put tag bus=b0")
    cluster.must("put tag bus=b1")
    cluster.await_limits(0, 0, 10)
    cluster.must("grid get --out nightly")
    file = Path("nightly/inverter.csv")
    file.write_text(file.read_text().replace("i0,b0,10", "i0,b0,5"))
    lines = (
        ["deploy main.rules --grid nightly --yes"]
        if WITHOUT
        else ["deploy --grid nightly --yes", "grid put inverter id=i1 rated_kw=5"]
    )
    for place, line in enumerate(lines):
        done = cluster.show(line)
        if until(lambda place=place: cluster.limits()[place] != 0, 4):
            yield f"`{line}` exits with {done.returncode}, and the tagged i{place} has {cluster.limits()[place]} kW"


main(story)
