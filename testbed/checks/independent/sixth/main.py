"""Makes each scenario, plays it, judges its record, and appends the result to results.jsonl. See `run`."""

import datetime
import json
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import doctor
import grid as grids
import ledger
import record
from judge import Area, Verdict, judge_saves
from schedules import SCHEDULES, Schedule

HERE = Path(__file__).resolve().parent
CONTROLLERS = {"small": 60, "full": 1000}
DEFAULT_SEED = 6100
PLAY_LIMIT_S = 1500


def commit(binary):
    if "COMMIT" in os.environ:
        return os.environ["COMMIT"]
    if (beside := binary.parent / "COMMIT").exists():
        return beside.read_text().strip()
    described = subprocess.run("git describe --always --dirty --exclude '*'", shell=True, cwd=HERE, capture_output=True, text=True)
    return described.stdout.strip() or "unknown"


def prepare(binary, size, name, seed, folder):
    grid = grids.generate(binary, CONTROLLERS[size], seed, folder / "grid")
    schedule = Schedule(folder, grid, random.Random(f"{name} {seed}"), seed)
    SCHEDULES[name](schedule)
    schedule.write()


def play(binary, mode, folder):
    """Returns what poletop says of its own run. None of it is a verdict, except a controller's dying unasked."""
    command = [binary, mode, "scenario.toml", "--record", "record", "--report", "report.json"]
    with open(folder / "output.txt", "w") as output:
        status = subprocess.run(command + (["--work", "work"] if mode == "run" else []), cwd=folder,
                                stdout=output, stderr=output, timeout=PLAY_LIMIT_S).returncode
    report = json.loads((folder / "report.json").read_text())
    return {"exit": status} | {key: report.get(key) for key in ("controllers", "inverters", "void_reasons", "plant_lag_p99_ms")}


def judge_area(run, area):
    return Area(run, area, record.read_series(run, area), record.read_writes(run, area)).judge()


def spread(times):
    times = sorted(times)
    return {"count": len(times), "p50": times[len(times) // 2], "p99": times[len(times) * 99 // 100], "max": times[-1],
            "over_1s": sum(time > 1000 for time in times)}


def judge(folder):
    if (folder / "ledger.json").exists():
        return ledger.judge(folder)
    run, verdict = record.Run(folder), Verdict()
    judge_saves(run, verdict)
    with multiprocessing.Pool() as pool:
        record.split_by_area(run, pool)
        areas = sorted(run.areas, key=lambda area: -sum(p.stat().st_size for p in (folder / "areas").glob(f"{area}.*")))
        verdicts = pool.starmap(judge_area, [(run, area) for area in areas], 1)
        forged = pool.starmap(doctor.try_forgery, [(run, areas[-1], name) for name in doctor.FORGERIES], 1)
    shutil.rmtree(folder / "areas")
    for own in verdicts:
        verdict.add(own)
    caught = {name: count > verdicts[-1].failed[name.split(":")[0]] for name, count in zip(doctor.FORGERIES, forged)}
    caught |= doctor.forge_saves(run)
    verdict.check("lull_was_judged", verdict.cases["convergence"], "no lull was long enough")
    return {"cases": verdict.cases, "failed": verdict.failed, "examples": verdict.examples, "notes": verdict.notes,
            "outages": len(run.outages), "reaction_ms": {kind: spread(times) for kind, times in verdict.reactions.items()},
            "forgeries_caught": sum(caught.values()), "forgeries_missed": [name for name in caught if not caught[name]]}


def outcome(result):
    failed = set(result.get("failed", ()))
    if "error" in result:
        return "error"
    if failed - {"deadline", "needless_failsafe"}:
        return "broken promise"
    if failed:
        return "missed deadline" if "deadline" in failed else "needless fail-safe"
    if result.get("poletop", {}).get("exit"):
        return "poletop objected"
    return "forgery missed" if result["forgeries_missed"] else "pass"


def note(result):
    result["outcome"] = outcome(result)
    with open(os.environ.get("RESULTS", HERE / "results.jsonl"), "a") as results:
        results.write(json.dumps(result) + "\n")
    print(json.dumps(result), flush=True)
    return result["outcome"] == "pass"


def check(binary, size, mode, name, seed, work):
    folder = Path(tempfile.mkdtemp(prefix=f"{name}-{size}-{mode}-{seed}-", dir=work))
    result = {"time": datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="seconds"), "commit": commit(binary),
              "scenario": name, "size": size, "mode": mode, "seed": seed}
    try:
        if name == "ledger":
            ledger.play(binary, size, seed, folder, random.Random(seed))
        else:
            prepare(binary, size, name, seed, folder)
            result["poletop"] = play(binary, mode, folder)
        (folder / "played.json").write_text(json.dumps(result))
        result |= judge(folder)
    except Exception as error:
        traceback.print_exc()
        result["error"] = type(error).__name__
    if passed := note(result):
        shutil.rmtree(folder)
    else:
        print(f"{name}: {result['outcome']}; kept in {folder}", flush=True)
    return passed


def main(first, second):
    if first == "judge":
        played = json.loads((Path(second) / "played.json").read_text())
        return note(played | {"judged_again": True} | judge(Path(second)))
    mode, seed = os.environ.get("MODE", "run"), int(os.environ.get("SEED", DEFAULT_SEED))
    work = Path(os.environ.get("WORK", tempfile.gettempdir())).resolve()
    work.mkdir(parents=True, exist_ok=True)
    names = [*SCHEDULES, "ledger"]
    chosen = os.environ["ONLY"].split(",") if os.environ.get("ONLY") else names
    chosen = [name for name in chosen if mode == "run" or name != "ledger"]
    binary = Path(shutil.which(first) or first).resolve()
    return all([check(binary, second, mode, name, seed + names.index(name), work) for name in chosen])


if __name__ == "__main__":
    sys.exit(0 if main(*sys.argv[1:]) else 1)
