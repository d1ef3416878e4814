"""The questions that known issues would answer otherwise. Only `--known` asks them."""

from .first import PRIVATE
from .rival import Rival


def is_known(question: str, rival: Rival) -> bool:
    relation, is_past = [*question.split(), ""][1], question.endswith("--at")
    is_silent = None in rival.twin.meaning.pu.values()
    stories = {
        "a_limited_keys_range_ends_the_record_of_energy": is_past and rival.has_had(r"^input \w*power\(.*kw: [-\d]"),
        "another_teams_fresh_invents_a_dead_meters_energy": (
            is_silent and (is_past or relation == "voltage") and rival.has_had(r"^input .* fresh ")
        ),
        "another_teams_view_turns_scadas_over_voltage_invalid": (
            relation in PRIVATE and rival.has_had(rf"^(view |state |alarm )?{relation}\(")
        ),
        "a_dropped_hold_output_is_overdue_for_its_programs_lease": question == "status" and rival.has_had(r" hold\.$"),
    }
    return any(stories.values())
