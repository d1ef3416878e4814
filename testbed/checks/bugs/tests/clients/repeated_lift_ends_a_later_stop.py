"""A lift's outcome is unknown, since the leader is cut off as it arrives. The operator gives a new stop, and then repeats the
lift with its --id "to find out", as the command has told them to. That ends the new stop too, with no warning. With
--without the lift reaches the other keepers before the new stop.
"""


from rig.grids.coop import lift_after_a_later_stop
from rig.story import WITHOUT, main


def story(poletop):
    def as_advised(said):
        return f"lift stop --id {said.split('--id ')[1].split()[0]}"

    return lift_after_a_later_stop(poletop, "lift stop", as_advised, is_settled=WITHOUT)


main(story)
