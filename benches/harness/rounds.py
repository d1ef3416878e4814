"""One grid and seed, with every scenario run by every contender."""

import itertools
import json
import os
import shutil
import subprocess
import sys
import time
import tomllib

from analysis import records, results, third_round
from analysis.tools import ROOT

# What is worked out from the record of a scenario, since the report lacks it.
FROM_RECORDS = {
    "thermal": ("steps", records.steps),
    "backstop": ("steps", records.steps),
    "thermal-readings": ("reading_steps", records.reading_steps),
    "backstop-readings": ("reading_steps", records.reading_steps),
    "kills-scattered": ("timeline", records.timeline),
    "sum-drifts": ("reading_steps", records.crossings),
    "sum-jumps": ("reading_steps", records.crossings),
    "quarter-core": ("recovery", records.recovery),
    "held": ("largest_board", records.largest_board),
    "field-churn": ("largest_board", records.largest_board),
}
# Inverters for each controller, where that is not Lakeshore's.
DENSITY = {"field-dense": 120}
# Where the traffic is steady enough to be compared with `poletop explain`.
PREDICTED = ("healthy", "held", "thermal", "backstop")


class Round:
    def __init__(self, poletop, size, seed, scenarios, options):
        self.size, self.seed, self.scenarios, self.options = size, seed, scenarios, options
        self.folder = options.out.resolve() / f"{size}-{seed}"
        drawn = ["--seed", str(seed)]
        for density, names in results.grouped(scenarios, DENSITY.get).items():
            grid = self.folder / (f"grid-{density}" if density else "grid")
            counts = ["--controllers", str(size)] + (["--inverters", str(density * size)] if density else [])
            if not grid.exists():
                _quietly(poletop, "generate", "lakeshore", *counts, *drawn, "--out", grid)
            where = ["--grid", grid, "--out", self.folder, "--seconds", str(options.seconds)]
            where += ["--no-traces"] * options.no_traces
            _quietly(sys.executable, ROOT / "benches" / "scenarios", *drawn, *where, *names)

    def play(self, contenders):
        runs = []
        for name, contender in itertools.product(self.scenarios, contenders):
            scenario = self.folder / f"{name}.toml"
            if contender.can_run(name, scenario.read_text()):
                runs.append(self._run(contender, scenario))
                print(results.headline(runs[-1:]), flush=True)
        return runs

    def _run(self, contender, scenario):
        folder, name = self._new_folder(contender, scenario), scenario.stem
        report, record = folder / "report.json", folder / "record"
        notes = dict(contender=contender.name, scenario=name, size=self.size, seed=self.seed, sim=self.options.sim)
        notes |= dict(cores=os.cpu_count(), load_before=os.getloadavg()[0])
        command = [contender.binary, *contender.verb, scenario, "--report", report]
        # A simulation can be played again. What goes wrong on real processes may never do so twice.
        is_real = not (self.options.sim or contender.is_peer)
        command += ["--record", record] if self.options.records or is_real or name in FROM_RECORDS else []
        began = time.monotonic()
        with open(folder / "output.txt", "w") as output:
            notes["exit"] = subprocess.run(command, stdout=output, stderr=subprocess.STDOUT).returncode
        notes["wall_s"] = time.monotonic() - began
        if name in FROM_RECORDS and report.exists():
            key, work_out = FROM_RECORDS[name]
            notes[key] = work_out(records.Record(record, scenario))
        if name.startswith("surge") and report.exists() and not contender.is_peer:
            notes["surge"] = third_round.surge(results.Run(report)["controller.packets_by_second"], scenario)
        if name in PREDICTED and not contender.is_peer:
            notes |= _explain(contender.binary, scenario)
        (folder / "notes.json").write_text(json.dumps(notes))
        run = results.Run(report)
        troubles = [] if contender.is_peer else run.troubles()
        if troubles:
            print(f"{os.path.relpath(folder)} is worth a look: {'; '.join(troubles)}", flush=True)
        elif not self.options.records:
            shutil.rmtree(record, ignore_errors=True)
        return run

    def _new_folder(self, contender, scenario):
        """A run never replaces an earlier one."""
        stem = f"{scenario.stem}.{contender.name.replace('/', '-')}"
        folder = next(path for n in itertools.count(1) if not (path := self.folder / f"{stem}.{n}").exists())
        folder.mkdir()
        return folder


def _explain(poletop, scenario):
    files = tomllib.loads(scenario.read_text())
    program, grid, began = scenario.parent / files["program"], scenario.parent / files["grid"], time.monotonic()
    plan = json.loads(_quietly(poletop, "explain", program, "--grid", grid, "--format", "json"))
    return dict(plan_s=time.monotonic() - began, predicted=results.prediction(plan))


def _quietly(*command):
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stderr)
    return done.stdout
