"""A lift has an --id that the operator chose. Its outcome is unknown, since the leader is cut off as it arrives. The
operator gives a new stop, and then repeats the lift as advised. Such an id has no age, so the new stop ends too.

--without: the lift reaches the other keepers before the new stop.
"""


from rig.grids.coop import lift_after_a_later_stop
from rig.story import WITHOUT, main

LIFT = "lift stop --id ticket-4711"


def story(poletop):
    return lift_after_a_later_stop(poletop, LIFT, lambda _: LIFT, is_settled=WITHOUT)


main(story)
