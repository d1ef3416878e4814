#!/usr/bin/env python3
"""Runs every program of the suite, and compares its busiest board with the targets and with `poletop explain`.

    table.py [--sim] [--restless] [--controllers 1000] [--seed 1] [PROGRAM...]

It exits with 1 if a promise was broken or a run failed. A missed target is only shown.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
# It grounds to every bus with every feeder.
REFUSED = {"switched"}
MOST_KB_PER_S, MOST_CPU, MOST_OVER_PINNED = 120, 0.25, 1.25
MOST_BYTES_ERROR, MOST_CPU_ERROR = 1.5, 2


def measure(what, name, options):
    command = [sys.executable, HERE / "measure.py", what, HERE / f"{name}.rules"]
    command += ["--controllers", str(options.controllers), "--seed", str(options.seed)]
    command += ["--restless"] * options.restless
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def cell(text, is_met):
    return text if is_met else f"**{text}**"


def error(predicted, measured):
    return max(predicted / measured, measured / predicted) if predicted and measured else float("inf")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", nargs="*", default=sorted(path.stem for path in HERE.glob("*.rules")))
    parser.add_argument("--sim", action="store_true", help="in simulation, whose CPU leaves out the network's")
    parser.add_argument("--restless", action="store_true", help="what is played back keeps changing, as `explain` supposes")
    parser.add_argument("--controllers", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()

    print("| program | compile, s | busiest board, kB/s | explain | if calm | most CPU | explain | p99, ms | broken promises |")
    print("| --- | --- | --- | --- | --- | --- | --- | --- | --- |")
    traffic, is_sound = {}, True
    for name in options.programs:
        plan = measure("plan", name, options)
        run = {} if plan["code"] else measure("loop" if options.sim else "real", name, options)
        if "controller" not in run:
            is_sound &= name in REFUSED and plan["code"] == 1
            print(f"| {name} | {cell('the run failed' if run else 'refused', name in REFUSED)} |", flush=True)
            continue
        kb, cpu = run["controller"]["bytes_per_s"]["max"] / 1000, run["controller"]["cpu_share"]["max"]
        traffic[name], said_kb, said_cpu = kb, plan["busiest"][2], plan["most_cpu"]
        is_sound &= not run["violations"]
        cells = [
            name,
            plan["compile"]["s"],
            cell(f"{kb:.0f}", kb <= MOST_KB_PER_S),
            cell(f"{said_kb:.0f}", error(said_kb, kb) <= MOST_BYTES_ERROR),
            f"{plan['calm']:.0f}",
            cell(f"{cpu:.0%}", cpu <= MOST_CPU),
            cell(f"{said_cpu:.0%}", error(said_cpu, cpu) <= MOST_CPU_ERROR),
            f"{run['reaction']['p99']:.0f}" if run["reaction"]["p99"] else "",
            cell(", ".join(run["violations"]) or "none", not run["violations"]),
        ]
        print("|", " | ".join(map(str, cells)), "|", flush=True)

    print("\nA figure in bold misses its target.")
    for name in (name for name in traffic if f"{name}-pinned" in traffic):
        ratio = traffic[name] / traffic[f"{name}-pinned"]
        print(f"`{name}` has {cell(f'{ratio:.2f}', ratio <= MOST_OVER_PINNED)} times the traffic of its pinned twin.")
    sys.exit(not is_sound)


main()
