"""`poletop run --profile` silently replaces the operator's own profile, so a real stop goes to the simulation."""

import os
import shutil
import subprocess
import time
from pathlib import Path

from rig.grids.coop import bench
from rig.story import PROJECT, main, needs, write


def story(poletop):
    c, d = bench(poletop)
    os.makedirs(".config/poletop")
    shutil.copy("cluster/operators/ann.toml", ".config/poletop/profile.toml")
    examples = PROJECT / "examples"
    write(
        "hour.toml",
        f'grid = "{examples}/grids/mill"\nprogram = "{examples}/programs/exports.rules"\nseconds = 100\nsun = 1.0\n',
    )
    c.spawn("run", "run hour.toml --live --profile")
    try:
        needs(
            lambda: c.processes["run"].poll() is not None or "feeders" in Path("run.log").read_text(),
            "the run",
            45,
            0.3,
        )
        said = Path("run.log").read_text()
        r = subprocess.run(
            [poletop, "stop", "--reason", "order"],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=50,
            check=False,
        )
        time.sleep(2)
    finally:
        c.processes["run"].terminate()
        c.processes["run"].wait(30)
    print(said + r.stdout + r.stderr + f"The real inverter holds {d['i1'].kw} kW.")
    if r.returncode == 0 and d["i1"].kw > 0 and "profile" not in said + r.stdout + r.stderr:
        return "the stop was confirmed by the simulation, and nothing said that the profile had been replaced"


main(story)
