"""`poletop init` says that `1000.0` "is no number" in `write_gap_ms`, and refuses a space before a `sunspec` address.

pandas writes a column of whole numbers so as soon as one cell is empty, and these columns are empty for most rows.
`revert_s` and `steady_ms` go the same way. docs/language.md says of grid files that a number may have spaces around
it and an exponent.

These cells should be read as the file's other numbers are.
"""

import subprocess
import tempfile
from pathlib import Path

from rig.story import WITHOUT, Void, main

ROWS = {
    "`1000.0`": "i1,b1,5,127.0.0.1:502,1000.0",
    "` 1000`": "i1,b1,5,127.0.0.1:502, 1000",
    "a space before the address": "i1,b1,5, 127.0.0.1:502,1000",
}
PLAIN = "i1,b1,5,127.0.0.1:502,1000"


def is_taken(poletop, row):
    with tempfile.TemporaryDirectory() as folder:
        (grid := Path(folder, "grid")).mkdir()
        (grid / "controller.csv").write_text("id,substation,kind\ns1,a,substation\ns2,a,substation\n")
        (grid / "bus.csv").write_text("id,controller\nb1,s1\n")
        (grid / "inverter.csv").write_text(f"id,bus,rated_kw,sunspec,write_gap_ms\n{row}\ni2,b1,5,127.0.0.1:503,\n")
        return (
            subprocess.run(
                [poletop, "init", "grid"], cwd=folder, capture_output=True, timeout=60, check=False
            ).returncode
            == 0
        )


def story(poletop):
    if not is_taken(poletop, PLAIN):
        raise Void("a plain grid is refused")
    refused = [name for name, row in ROWS.items() if not is_taken(poletop, PLAIN if WITHOUT else row)]
    return refused and "init refuses " + ", ".join(refused)


main(story)
