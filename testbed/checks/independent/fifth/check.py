"""Plays each schedule, judges its record, and prints one JSON line for each. See `run`."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from doctor import doctored
from judge import CHECKS
from record import Record
from schedules import SCHEDULES, Schedule

SIZES = {"small": (100, 550100), "full": (1000, 551000)}  # controllers, first seed


def play(binary, folder, name, controllers, seed, mode):
    folder.mkdir(parents=True)
    schedule = Schedule(binary, folder, controllers, seed, mode == "sim")
    SCHEDULES[name](schedule)
    schedule.write()
    began = time.monotonic()
    with open(folder / "log", "w") as log:
        ended = subprocess.run([binary, mode, "scenario.toml", "--record", "record", "--report", "report.json"],
                               cwd=folder, stdout=log, stderr=log)
    (folder / "played.json").write_text(json.dumps(dict(
        schedule=name, mode=mode, controllers=controllers, seed=seed, exit=ended.returncode,
        wall_s=round(time.monotonic() - began))))


def judge(folder):
    result = json.loads((folder / "played.json").read_text())
    if not (folder / "report.json").exists():
        return result | dict(passed=False, error=(folder / "log").read_text()[-500:])
    lag = json.loads((folder / "report.json").read_text()).get("plant_lag_p99_ms") or 0
    record, checks = Record(folder), {}
    record.figures = {}
    for check in CHECKS:
        count, broken = check(record)
        checks[check.__name__] = dict(checked=count, broken=len(broken)) | (dict(first=broken[:8]) if broken else {})
    named = {check.__name__: check for check in CHECKS}
    noticed = {lie: len(named[name](fake)[1]) > checks[name]["broken"] for name, lie, fake in doctored(record)}
    missed = [lie for lie in noticed if not noticed[lie]]
    kept = all(c["checked"] and not c["broken"] for c in checks.values())
    return result | dict(passed=kept and not missed and lag <= 20 and result["exit"] == 0, void=lag > 20,
                         plant_lag_p99_ms=lag, checks=checks, **record.figures, lies=len(noticed), lies_missed=missed)


def main(binary, size):
    controllers, seed = SIZES[size]
    mode, step = os.environ.get("MODE", "run"), os.environ.get("STEP")
    work, passed = Path(os.environ.get("WORK") or tempfile.mkdtemp(prefix="fifth-")), True
    for name in os.environ.get("ONLY", " ".join(SCHEDULES)).split():
        its_seed = int(os.environ.get("SEED", seed)) + list(SCHEDULES).index(name)
        folder = work / f"{size}-{mode}-{name}-{its_seed}"
        if step != "judge":
            play(Path(binary).resolve(), folder, name, controllers, its_seed, mode)
        if step != "play":
            result = judge(folder)
            print(json.dumps(result), flush=True)
            passed &= result["passed"]
            if result["passed"]:
                shutil.rmtree(folder)
            else:
                print(f"kept {folder}", file=sys.stderr)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
