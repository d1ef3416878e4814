"""A schedule with one row a day and `--each 1d` loses an hour when the clocks go back, and is refused when they go
forward.

A day is taken as 86,400 s, whatever `--zone` says. In autumn the file is saved with no warning, and has no row from
23:00 to midnight, so every device fails safe for that hour. In spring the whole file is refused, for an overlap that
it does not have.

A day should end at the same time of the next day, in the zone.
"""

import itertools
import json

from rig.grids.yard import SCHEDULED, Yard
from rig.story import WITHOUT, Void, main, write


def story(poletop):
    faults, zone = [], "America/Phoenix" if WITHOUT else "America/Chicago"
    cluster = Yard(poletop, {"pv1": ""}, SCHEDULED)
    for days in ("2041-11-02", "2041-11-03", "2041-11-04"), ("2041-03-09", "2041-03-10", "2041-03-11"):
        cluster.run("schedule envelope --clear --yes")
        text = "inverter,from,kw\n" + "".join(f"pv1,{day},{kw}\n" for kw, day in enumerate(days, 1))
        write("envelope.csv", text)
        done = cluster.run(f"schedule envelope --from envelope.csv --zone {zone} --each 1d --no-wait")
        if "overlaps" in done.stdout + done.stderr:
            faults.append(f"the days around {days[1]} are refused as overlapping")
            continue
        if done.returncode:
            raise Void(done.stderr)
        rows = json.loads(cluster.checked("schedule envelope --of pv1 --json").stdout)["rows"]
        if gap := sum(after["from_unix_s"] - row["until_unix_s"] for row, after in itertools.pairwise(rows)):
            faults.append(f"{days[1]} has no row for {gap} s")
    return ", and ".join(faults)


main(story)
