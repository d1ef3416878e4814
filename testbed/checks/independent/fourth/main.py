"""Plays the cases, judges their records, and appends each result to results.jsonl. See `run`."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import cases
from doctor import doctor
from judge import judge
from record import Record

HERE = Path(__file__).resolve().parent
ON_REAL_PROCESSES = ["storm", "cuts", "keepers", "changes", "churn"]
LAG_LIMIT_MS = 20


class Run(NamedTuple):
    case: str
    mode: str
    controllers: int
    seed: int

    def __str__(self):
        return "-".join(map(str, self))


def plan(size, chosen):
    """The runs that may play side by side, and those that need the machine to themselves."""
    first_seed = int(os.environ.get("SEED", 44000))
    seed = {case: first_seed + 10 * n for n, case in enumerate(cases.CASES)}
    real = "sim" if os.environ.get("MODE") == "sim" else "run"
    if size == "full":
        return [], [Run(case, real, 1000, seed[case]) for case in chosen or ON_REAL_PROCESSES]
    names = chosen or list(cases.CASES)
    together = [Run(case, "sim", count, seed[case] + n) for case in names for n, count in enumerate((40, 70, 130), 1)]
    return together, [Run(case, real, 60, seed[case] + 4) for case in ("storm", "keepers", "changes") if case in names]


def commit_of(binary):
    if "COMMIT" in os.environ:
        return os.environ["COMMIT"]
    if (binary.parent / "COMMIT").exists():
        return (binary.parent / "COMMIT").read_text().strip()
    described = subprocess.run(["git", "describe", "--always", "--dirty", "--exclude=*"], cwd=HERE, capture_output=True, text=True)
    return described.stdout.strip() or "unknown"


def play(binary, folder, run):
    cases.build(binary, folder, run.case, run.controllers, run.seed)
    started = time.monotonic()
    with open(folder / "output.txt", "w") as output:
        command = [binary, run.mode, "scenario.toml", "--record", "record", "--report", "report.json"]
        status = subprocess.run(command, cwd=folder, stdout=output, stderr=output).returncode
    return {**run._asdict(), "exit": status, "play_s": round(time.monotonic() - started)}


def assess(folder, result):
    """Adds the verdict. The deadline is reported beside it, and is no part of it."""
    started = time.monotonic()
    try:
        report = json.loads((folder / "report.json").read_text())
        result |= {"plant_lag_p99_ms": report["plant_lag_p99_ms"], "void_reasons": report["void_reasons"]}
        record = Record(folder)
        result |= judge(record)
        checks = result["checks"]
        if (result["case"], result["controllers"]) == ("changes", 40):
            result["lies_caught"] = doctor(record)
        if any(check["broken"] for check in checks.values()):
            verdict = "broken"
        elif result["plant_lag_p99_ms"] > LAG_LIMIT_MS:
            verdict = "void"
        elif result["exit"]:
            verdict = "failed by poletop's own checks"
        elif not checks["convergence"]["checked"] or not all(result.get("lies_caught", {}).values()):
            verdict = "incomplete"
        else:
            verdict = "kept"
    except Exception:
        verdict, result["error"] = "error", traceback.format_exc(limit=-1).replace(str(HERE), ".").replace(str(folder), ".")
    # The scenario always stays. The record, which is large, stays if there is something to look into.
    if verdict == "kept" and not result["deadline"]["misses"]:
        shutil.rmtree(folder / "record")
    return result | {"verdict": verdict, "judge_s": round(time.monotonic() - started)}


def play_and_assess(binary, folder, run):
    return assess(folder, play(binary, folder, run))


def main():
    if len(sys.argv) < 3 or sys.argv[2] not in ("small", "full") or not set(sys.argv[3:]) <= set(cases.CASES):
        sys.exit(f"usage: run BINARY small|full [{'|'.join(cases.CASES)}]...")
    binary, size = Path(sys.argv[1]).resolve(), sys.argv[2]
    commit, work = commit_of(binary), Path(tempfile.mkdtemp(prefix="fourth-"))
    print(f"Scenarios and records are in {work}", flush=True)

    def note(future):
        result = {"commit": commit, "date": time.strftime("%FT%TZ", time.gmtime()), "size": size, **future.result()}
        with open(HERE / "results.jsonl", "a") as file:
            file.write(json.dumps(result) + "\n")
        broken = {name: check["broken"] for name, check in result.get("checks", {}).items() if check["broken"]}
        late = len(result.get("deadline", {}).get("misses", []))
        run = Run(*(result[field] for field in Run._fields))
        print(f"{run}: {result['verdict']} {broken or result.get('error', '')}; {late} over 1 s", flush=True)

    together, alone = plan(size, sys.argv[3:])
    futures = []
    with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), 16)) as pool:
        for run in together:
            futures.append(pool.submit(play_and_assess, binary, work / str(run), run))
            futures[-1].add_done_callback(note)
    with ProcessPoolExecutor(1) as pool:  # One core judges a run while the next plays.
        for run in alone:
            futures.append(pool.submit(assess, work / str(run), play(binary, work / str(run), run)))
            futures[-1].add_done_callback(note)
    sys.exit(any(future.result()["verdict"] != "kept" for future in futures))


if __name__ == "__main__":
    main()
