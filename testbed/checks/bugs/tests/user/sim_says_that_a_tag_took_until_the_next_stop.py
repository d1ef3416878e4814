"""In `poletop sim`, a tag is put at second 3 and a stop is given at second 14. The record shows the tag's 0 at its inverter within 0.2 s. With a second program beside the
first, the summary says that the tag was "in force after 11002 ms", which is when the stop next wrote to the other inverters. It should give the true time.

--without: there is no second program.
"""

import csv
import re
import subprocess

from rig.story import PROJECT, WITHOUT, Void, main, write

TABLES = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, Rated) if inverter(I, _, Rated).
"""
EVENTS = """event = [
    { at = 3, do = "put", relation = "tag", row = { inverter = "f1i0" } },
    { at = 14, do = "stop" },
    { at = 16, do = "lift", name = "stop" },
]"""


def story(poletop):
    write("crews.rules", TABLES, "fact tag(inverter) at inverter.", "limit(I, Rated) if inverter(I, _, Rated).", "limit(I, 0) if tag(I).")
    write("market.rules", "program market abstains.", "lease 30 s.", TABLES, "fact enrolled(inverter) at inverter.", "limit(I, 2) if enrolled(I).")
    beside = "" if WITHOUT else 'beside = ["market.rules"]'
    write("day.toml", f'grid = "{PROJECT}/examples/grids/village"', 'program = "crews.rules"', beside, "seconds = 20", EVENTS)
    said = subprocess.run([poletop, "sim", "day.toml", "--record", "record"], capture_output=True, text=True, check=False).stdout
    if not (told := re.search(r"put tag.* in force after (\d+) ms", said)):
        raise Void(said)
    with open("record/operator.csv") as operator, open("record/writes.csv") as writes:
        sent = next(float(it["sent_s"]) for it in csv.DictReader(operator) if it["do"] == "put")
        written = next(float(it["at_s"]) for it in csv.DictReader(writes) if it["device"] == "f1i0" and float(it["value"]) == 0)
    if int(told[1]) > 1000 * (written - sent) + 2000:
        return f"the tag was written after {1000 * (written - sent):.0f} ms, and the summary says {told[1]} ms"


main(story)
