"""Two programs declare the fact `tag`. One is deployed again without it, and the preview says that a tag would lose its effect, though the
other program goes on obeying it. So the deploy is refused without `--yes`.
"""

from rig.grids.shared import STEPPED, Shared, program
from rig.story import main

TAG = "fact tag(inverter) at inverter.\nlimit(I, 0) if tag(I).\n"
FREE = "failsafe limit(I, R) if inverter(I, _, R).\nlimit(I, R) if inverter(I, _, R).\n"


def story(poletop):
    cluster = Shared(poletop)
    cluster.add_program("volt", program("program volt.", STEPPED + TAG))
    cluster.add_program("market", program("program market.", FREE + TAG))
    cluster.must("put tag inverter=i0")
    cluster.await_limits(0, 10, 10)
    if "would lose its effect" in cluster.add_program("market", program("program market.", FREE), "").said:
        return "the tag is said to lose its effect, though `volt` holds i0 at 0 by it"
    return None


main(story)
