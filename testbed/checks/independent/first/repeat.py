#!/usr/bin/env python3
"""repeat.py BINARY FOLDER [RUN...]: play and judge every run, or those named, and print the tables of result.md.

It needs Linux and Python 3.11. FOLDER must have 3 GB free. Runs named `full-` start 1,000 processes. A record is deleted
if it passes. A run that is already in FOLDER is not played again. It exits with 1 if any check failed.
"""
import json
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path

from scenarios import generate

HERE = Path(__file__).parent
DOCTORED = ("keepers-6", "curtail-reaction-10")
RUNS = """calm-1 kills-2 pauses-3 cuts-4 links-5 keepers-6 blackout-7 mixed-8 regrid-9 curtail-reaction-10 probe-mixed-11
curtail-mixed-12 curtail-desk-13 churn-14 probe-churn-15 churn-16 curtail-reaction-17 swap-18 keepers-19 curtail-twice-1
curtail-held-20 curtail-swing-20 full-curtail-reaction-21 full-storm-22 full-curtail-storm-23""".split()


def script(name, *arguments):
    return subprocess.run([sys.executable, HERE / name, *arguments], stdout=sys.stderr if name != "doctor.py" else None).returncode


def play(binary, folder):
    if "desk" in folder.name:
        failed = script("operators.py", binary, folder)
    else:
        generate(binary, folder.name, folder)
        with open(folder / "output.txt", "w") as output:
            subprocess.run([binary, "run", folder / "scenario.toml", "--record", folder / "record", "--report",
                            folder / "report.json", "--work", folder / "work"], stdout=output, stderr=output)
        failed = script("judge.py", folder)
    if not failed and folder.name not in DOCTORED:
        shutil.rmtree(folder / "record")
        shutil.rmtree(folder / "work")


def tables(folder, runs):
    cases, broken, sent = Counter(), Counter(), {}
    print("| run | plant lag p99, ms | slowest answer, s | lulls settled in, ms | cases | failed checks (cases) |\n" + "| --- " * 6 + "|")
    for name in runs:
        if not (folder / name / "verdict.json").exists():
            print(f"| {name} | | | | | **did not finish** |")
            broken["unfinished"] += 1
            continue
        verdict, report = (json.loads((folder / name / file).read_text()) for file in ("verdict.json", "report.json"))
        checks, sent[name] = verdict["checks"], report["total_bytes"]
        cases.update({check: result["cases"] for check, result in checks.items()})
        broken.update({check: result["broken"] for check, result in checks.items()})
        failed = ", ".join(f"**{check}** ({result['broken']:,})" for check, result in checks.items() if result["broken"])
        slowest = max(change["answered_ms"] or 0 for change in report["changes"]) / 1000
        print(f"| {name} | {report['plant_lag_p99_ms']} | {slowest:.1f} | {', '.join(map(str, verdict['notes'].get('settled_ms', [])))} "
              f"| {sum(result['cases'] for result in checks.values()):,} | {failed or 'none'} |")
    print("\n| check | cases | broken |\n| --- | --- | --- |")
    for check in cases:
        print(f"| {check} | {cases[check]:,} | {broken[check]:,} |")
    if {"curtail-held-20", "curtail-swing-20"} <= set(sent):
        ratio = sent["curtail-swing-20"] / sent["curtail-held-20"]
        broken["churn"] = ratio > 1.25
        print(f"\nSwinging about the limit cost {ratio:.2f} times the bytes of being held over it.\n", flush=True)
    return any(broken.values())


def main(binary, folder, *runs):
    binary, folder, runs = Path(binary).resolve(), Path(folder).resolve(), runs or RUNS
    for name in runs:
        if not (folder / name).exists():
            play(binary, folder / name)
    failed = tables(folder, runs)
    sys.stdout.flush()
    return set(DOCTORED) <= set(runs) and script("doctor.py", *(folder / name for name in DOCTORED)) or failed


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
