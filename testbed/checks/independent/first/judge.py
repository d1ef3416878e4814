#!/usr/bin/env python3
"""judge.py RUN...: judge each run's folder, and leave verdict.json in it."""
import gc
import json
import sys
from pathlib import Path

from checks import judge
from record import Record


def judge_folder(folder):
    gc.disable()  # millions of rows, and no cycles
    verdict = judge(Record(folder))
    report = json.loads((folder / "report.json").read_text())
    verdict["own"] = {key: report[key] for key in ("controllers", "inverters", "void_reasons", "violations",
                                                   "plant_lag_p99_ms", "relay_lag_p99_ms", "total_bytes", "startup_s")}
    (folder / "verdict.json").write_text(json.dumps(verdict, indent=1))
    print(folder.name, {name: check["cases"] for name, check in verdict["checks"].items()}, verdict["notes"], verdict["own"])
    broken = {name: check for name, check in verdict["checks"].items() if check["broken"]}
    for name, check in broken.items():
        print(f"  BROKEN {name}: {check['broken']}", *check["examples"], sep="\n    ")
    return not broken


if __name__ == "__main__":
    sys.exit(not all([judge_folder(Path(folder)) for folder in sys.argv[1:]]))
