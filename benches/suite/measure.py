#!/usr/bin/env python3
"""Measures one program on one grid, and prints a line of JSON.

    measure.py plan NAME.rules [--controllers 1000] [--ties grid]   compile and explain
    measure.py loop ...   sim, with the plant's voltage and power: a sunrise at 2 s, and a closing freeze
    measure.py dead ...   sim, all inputs played back, with one sensor silent; final.csv is compared with eval
    measure.py cut ...    as loop, in weak sun, with one substation's area (--area) cut off from the rest for 6 s; `none` is the control
    measure.py real ...   as loop, on real processes

With --restless, what is played back in kW changes at every reading until the freeze, to six decimal places. The grid's
controller.csv declares the --links, so `accepted` says whether a deploy would be.

Run it from the project's root, or set POLETOP (the binary) and WORK (a scratch folder).
"""

import argparse
import csv
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
POLETOP = os.environ.get("POLETOP", "target/release/poletop")
WORK = Path(os.environ.get("WORK", "target/suite")).resolve()
LINKS = {
    "standard": "delay_ms = 20\njitter_ms = 10\nloss = 0.01",
    "capped": "delay_ms = 20\njitter_ms = 10\nloss = 0.01\npole_kbit_s = 256",
    "harsh": "delay_ms = 100\njitter_ms = 100\nloss = 0.05\nburst = 3\npole_kbit_s = 256",
}
# The columns `link` and `kbit_s`, of a substation controller and of a pole.
DECLARED = {"standard": [",", ","], "capped": [",", ",256"], "harsh": ["harsh,", "harsh,"]}
SUNRISE_S, FREEZE_S, TICK_S = 2, 7, 0.2
WEAK_SUN = 0.3
# The sensor that dies is of the first of these inputs that the program has.
VICTIMS = ["position", "clock", "voltage", "demand", "available", "offer"]


def run(command, limit_s):
    """Returns the exit code, standard output and error, and the cost."""
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as err:
        start = time.time()
        child = subprocess.Popen(["timeout", str(limit_s), *map(str, command)], stdout=out, stderr=err)
        _, status, usage = os.wait4(child.pid, 0)
        cost = dict(s=round(time.time() - start, 2), cpu_s=round(usage.ru_utime + usage.ru_stime, 1), mb=usage.ru_maxrss // 1024)
        out.seek(0), err.seek(0)
        return os.waitstatus_to_exitcode(status), out.read(), err.read(), cost


def make_grid(options):
    name = [options.controllers, options.largest, options.ties, options.price_step, options.inverters, options.links]
    grid = WORK / ("g" + "-".join(map(str, name)))
    if not grid.exists():
        WORK.mkdir(parents=True, exist_ok=True)
        size = ["--controllers", str(options.controllers)] + ["--largest", str(options.largest)] * bool(options.largest)
        size += ["--inverters", str(options.inverters)] * bool(options.inverters)
        subprocess.run([POLETOP, "generate", "lakeshore", *size, "--out", grid], check=True, stdout=sys.stderr)
        extra = ["--ties", options.ties, "--price-step", str(options.price_step)]
        subprocess.run([sys.executable, HERE / "data.py", grid, *extra], check=True)
        header, *rows = (grid / "controller.csv").read_text().splitlines()
        rows = [f"{row},{DECLARED[options.links][',pole' in row]}" for row in rows]
        (grid / "controller.csv").write_text("\n".join([header + ",link,kbit_s", *rows]) + "\n")
    return grid


def root_of(scope, channels):
    own = [it for it in channels if it["scope"] == scope]
    return min({it["parent"] for it in own} - {it["child"] for it in own}, default=None)


def plan(options, grid):
    code, _, err, cost = run([POLETOP, "check", options.program, "--grid", grid, "--insist"], options.limit)
    result = dict(code=code, compile=cost, says=re.findall(r"^(?:error|warning).*|(?<=\^ )it takes.*", err, re.M))
    if code == 0:
        report = json.loads(run([POLETOP, "explain", options.program, "--grid", grid, "--json"], options.limit)[1])
        total = lambda site: site["bytes_in_per_s"] + site["bytes_out_per_s"]
        busiest, slowest = report["busiest"][0], report["slowest"] or {}
        result |= dict(
            accepted=run([POLETOP, "check", options.program, "--grid", grid], options.limit)[0] == 0,
            scopes=report["scopes"],
            root=root_of(slowest.get("scope"), report["channels"]),
            slowest={key: slowest.get(key) for key in ["sites", "hops", "paced_ms", "verdict"]},
            busiest=[busiest["site"], round(busiest["frames_in_per_s"]), round(total(busiest) / 1000, 1)],
            calm=round(busiest["calm_bytes_per_s"] / 1000, 1),
            most_cpu=(report["most_cpu"] or {}).get("cpu_share", 0),
            median_pole=round(report["median_pole_bytes_per_s"] / 1000, 1),
            largest_frame=max((max(it["up_bytes"], it["down_bytes"]) for it in report["channels"]), default=0),
        )
    return result


def harm_outside(grid, area, record):
    """How many inverters of the other areas went to fail-safe after the partition began, and how many were held below the sun."""
    rows = lambda name: csv.DictReader((grid / f"{name}.csv").read_text().splitlines())
    controllers = {row["id"] for row in rows("controller") if row["substation"] != area}
    buses = {row["id"] for row in rows("bus") if row["controller"] in controllers}
    rated = {row["id"]: float(row["rated_kw"]) for row in rows("inverter") if row["bus"] in buses}
    failsafe, curtailed = set(), set()
    faults = csv.DictReader((record / "faults.csv").read_text().splitlines())
    since = min((float(row["at_s"]) for row in faults), default=float("inf"))
    with open(record / "writes.csv") as file:
        for row in csv.DictReader(file):
            if row["device"] in rated and row["output"] == "limit" and float(row["at_s"]) > since:
                if row["source"] != "rule":
                    failsafe.add(row["device"])
                elif float(row["value"]) < WEAK_SUN * rated[row["device"]]:
                    curtailed.add(row["device"])
    return dict(inverters=len(rated), failsafe=len(failsafe), curtailed=len(curtailed))


def restless(played):
    """Writes two more folders of readings, each with its own noise, and gives the events that play them in turn."""
    draw = random.Random(3)
    for name in "ab":
        for sheet in shutil.copytree(played, played.with_name(name)).iterdir():
            header, *rows = (row.split(",") for row in sheet.read_text().splitlines())
            for row in rows * ("kw" in header):
                row[header.index("kw")] = f"{float(row[header.index('kw')]) * draw.uniform(0.9, 1):.6f}"
            sheet.write_text("".join(",".join(row) + "\n" for row in [header, *rows]))
    turns = range(round(FREEZE_S / TICK_S))
    return "".join(f'[[event]]\nat = {turn * TICK_S:.1f}\ndo = "readings"\nfrom = "{"ab"[turn % 2]}"\n' for turn in turns)


def simulate(options, grid, is_dead):
    text = options.program.read_text()
    inputs = re.findall(r"^input\s+(\w+)", text, re.M)
    folder = Path(tempfile.mkdtemp(dir=WORK))
    played, result = folder / "readings", {}
    played.mkdir()
    for name in inputs:
        if is_dead or name not in ("voltage", "power"):
            shutil.copy(grid / "readings" / f"{name}.csv", played)
    if is_dead:
        sheet = played / f"{next(name for name in VICTIMS if name in inputs)}.csv"
        rows = sheet.read_text().splitlines()
        result["silent"] = sheet.stem + " " + rows.pop(min(2, len(rows) - 1)).split(",")[0]
        sheet.write_text("\n".join(rows) + "\n")
    sunrise = f'[[event]]\nat = {SUNRISE_S}\ndo = "sun"\nto = 1.0\n[[event]]\nat = {FREEZE_S}\ndo = "freeze"\n'
    if options.restless and any(played.iterdir()):
        sunrise += restless(played)
    if options.what == "cut":
        rows = (row.split(",") for row in (grid / "controller.csv").read_text().splitlines())
        area = [name for name, substation, *_ in rows if substation == options.area]
        sunrise = f'[[event]]\nat = 2\ndo = "cut"\ncontrollers = {json.dumps(area)}\nfor = 6\n' * bool(area)
        result["area"] = options.area
    (folder / "scenario.toml").write_text(
        f'grid = "{grid}"\nprogram = "{options.program}"\nseconds = {7 if is_dead else 14}\nseed = {options.seed}\n'
        + f"sun = {WEAK_SUN}\ntrace = false\n" + 'readings = "readings"\n' * any(played.iterdir())
        + f"[links]\n{LINKS[options.links]}\n"
        + ("" if is_dead else f"[devices]\nnoise_pu = 0.0002\nnoise_kw = 0.01\n{sunrise}")
    )
    how = ["run"] if options.what == "real" else ["sim", "--cpu"]
    command = [POLETOP, *how, folder / "scenario.toml", "--report", folder / "report.json"]
    code, _, err, cost = run(command + ["--record", folder / "record"] * (is_dead or options.what == "cut"), options.limit)
    result |= dict(code=code, cost=cost)
    if (folder / "report.json").exists():
        report = json.loads((folder / "report.json").read_text())
        result |= {key: report[key] for key in ["startup_s", "failsafe_inverter_s", "over_limit_bus_s", "energy_kwh", "controller", "void_reasons"]}
        result["violations"] = {check: count for check, count in report["violations"].items() if count}
        result["reaction"] = {key: report["reaction_ms"]["healthy"].get(key) for key in ["count", "p50", "p99"]}
    else:
        result["error"] = err[-400:]
    if options.what == "cut" and (folder / "record/writes.csv").exists():
        result["outside"] = harm_outside(grid, options.area, folder / "record")
    elif (folder / "record/final.csv").exists():
        final = (folder / "record/final.csv").read_text().splitlines()
        code, out, _, cost = run([POLETOP, "eval", options.program, "--grid", grid, "--readings", played], options.limit)
        result |= dict(setpoints=len(final) - 1, failsafe=sum(row.endswith("failsafe") for row in final), eval=cost)
        result["differ_from_eval"] = len(set(out.splitlines()) - set(final)) if code == 0 else f"eval exited with {code}"
    shutil.rmtree(folder)
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["plan", "loop", "dead", "cut", "real"])
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("--controllers", type=int, default=1000)
    parser.add_argument("--largest", type=int, default=0)
    parser.add_argument("--inverters", type=int, default=0)
    parser.add_argument("--ties", default="grid")
    parser.add_argument("--price-step", type=float, default=0.1)
    parser.add_argument("--links", default="standard", choices=LINKS)
    parser.add_argument("--restless", action="store_true")
    parser.add_argument("--area", default="s8")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--limit", type=int, default=240, help="seconds for each command")
    options = parser.parse_args()
    grid = make_grid(options)
    result = plan(options, grid) if options.what == "plan" else simulate(options, grid, options.what == "dead")
    label = dict(what=options.what, program=options.program.stem, grid=grid.name, links=options.links, seed=options.seed)
    print(json.dumps(label | result), flush=True)


main()
