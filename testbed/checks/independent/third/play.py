"""Plays cases and judges them: `python3 play.py BINARY [--keep] sim:storm:town:1 run:keepers:city:2 ...`

Each result is appended to results.jsonl. COMMIT labels it; WORK is where records go; JOBS is how many
simulations run at once; JUDGES is how many processes judge a full-size record; LOCK
names a file to hold during each run of 1,000 processes.
"""
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import schedules
from cases import Case

HERE = Path(__file__).resolve().parent
WORK = Path(os.environ.get("WORK") or tempfile.gettempdir())


def keep_result(result):
    result = {"commit": os.environ.get("COMMIT", "unknown")[:8]} | result
    with open(HERE / "results.jsonl", "a") as file:
        file.write(json.dumps(result) + "\n")
    print(result["case"], {key: result[key] for key in ("broken", "void", "error", "slowest_reaction_ms", "took_s")
                           if result.get(key)}, flush=True)


def record(binary, name):
    """Plays a case, and gives its folder and what poletop printed."""
    mode, schedule, size, seed = name.split(":")
    folder = WORK / name.replace(":", "-")
    shutil.rmtree(folder, ignore_errors=True)
    case = Case(binary, folder, size, int(seed))
    schedules.ALL[schedule](case)
    case.write()
    command = [binary, mode, folder / "scenario.toml", "--record", folder / "record", "--report", folder / "report.json"]
    if mode == "sim":
        command = ["nice"] + command
    elif case.large and "LOCK" in os.environ:
        command = ["flock", os.environ["LOCK"]] + command
    done = subprocess.run(command, capture_output=True, text=True)
    (folder / "output.txt").write_text(done.stdout + done.stderr)
    return folder, done.stderr


def play(binary, name, keep=False):
    started = time.time()
    folder, complaint = record(binary, name)
    result = {"case": name}
    if (folder / "report.json").exists():
        report = json.load(open(folder / "report.json"))
        processes = os.environ.get("JUDGES", "16") if ":full:" in name else "1"
        judged = subprocess.run(["nice", sys.executable, HERE / "judge.py", folder / "record", processes], capture_output=True, text=True)
        result |= json.loads(judged.stdout) if judged.returncode == 0 else {"error": judged.stderr[-400:]}
        result |= {"void": report["void_reasons"], "plant_lag_p99_ms": report["plant_lag_p99_ms"],
                   "poletop_says": {check: count for check, count in report["violations"].items() if count}}
    else:
        result["error"] = complaint[-400:]
    keep_result(result | {"took_s": round(time.time() - started)})
    if not keep:
        shutil.rmtree(folder)


def play_all(binary, names, keep=False):
    with ThreadPoolExecutor(int(os.environ.get("JOBS", 6))) as pool:
        list(pool.map(lambda name: play(binary, name, keep), [n for n in names if n.startswith("sim")]))
    for name in names:
        if name.startswith("run"):
            play(binary, name, keep)


if __name__ == "__main__":
    play_all(str(Path(sys.argv[1]).resolve()), [a for a in sys.argv[2:] if a != "--keep"], "--keep" in sys.argv)
