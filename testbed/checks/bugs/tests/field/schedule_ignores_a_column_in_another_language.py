"""A schedule's unit or status is in a column whose name is not English. The save warns that the column is ignored, and saves the row
a thousand times too high, or though it is cancelled. Each should be refused.

--without: the columns and their cells are in English.
"""

from rig.grids.yard import SCHEDULED, Yard
from rig.story import WITHOUT, main, write
from rig.sunspec import SunSpec, older

COLUMNS = {"unit": "W", "status": "cancelled"} if WITHOUT else {"Einheit": "W", "statut": "annulé"}


def story(poletop):
    yard, wrong = Yard(poletop, {"pv1": SunSpec(older()).entry("pv1", "pv1")}, SCHEDULED), []
    for column, cell in COLUMNS.items():
        write("envelope.csv", f"inverter,from,kw,{column}", f"pv1,2030-06-21T13:00Z,500,{cell}")
        saving = yard.run("schedule envelope --from envelope.csv --no-wait --each 1h")
        if saving.returncode == 0:
            wrong.append(f"with `{column}` of `{cell}`, it is saved")
            if f"are ignored: `{column}`" not in saving.said:
                wrong.append(f"nothing is said of `{column}`")
    write("envelope.csv", "inverter,from,kw,Anlage", "pv1,2030-06-21T13:00Z,0.5,Dach")
    saving = yard.run("schedule envelope --from envelope.csv --no-wait --each 1h --ignore Anlage")
    if saving.returncode:
        wrong.append(f"a column that the operator has said to ignore is refused: {saving.said}")
    return wrong


main(story)
