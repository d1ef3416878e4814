"""Judge the record of a witness scenario: check.py DIR [--doctor]. DIR holds scenario.toml and record/.

Times and values are whole millionths. Nothing that a controller wrote is read, nor the record's revisions/.
"""
import copy
import csv
import io
import itertools
import json
import sys
import tomllib
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

S, MS, PERIOD = 10**6, 10**3, 200_000
STRIDE = 10**9  # device * STRIDE + time sorts by device, then time
LIMIT = 1_150_000
WRITE = dict(at="i8", output="S6", device="S16", controller="S12", revision="i8", version="u8", value="i8",
             source="S8", outcome="S7")


def rows(path):
    return list(csv.DictReader(path.open()))


def micro(text):
    return round(float(text) * S)


def columns(path, types):
    """Every decimal has six places, so dropping the point reads it exactly."""
    text = io.BytesIO(path.read_bytes().replace(b".", b""))
    table = np.loadtxt(text, dtype=list(types.items()), delimiter=",", skiprows=1, usecols=range(len(types)))
    return {name: table[name] for name in types}


def pick(table, which):
    return {name: column[which] for name, column in table.items()}


class Run:
    def __init__(self, folder):
        record = folder / "record"
        self.scenario = tomllib.loads((folder / "scenario.toml").read_text())
        self.zero = micro(json.loads((record / "run.json").read_text())["second_0_at_s"])
        self.end = self.zero + self.scenario["seconds"] * S
        self.freeze = self.zero + next(e["at"] for e in self.scenario["event"] if e["do"] == "freeze") * S
        self.grids = {g.name: {p.stem: rows(p) for p in g.glob("*.csv")} for g in folder.glob("grid*")}
        every = lambda table: [row for grid in self.grids.values() for row in grid[table]]
        self.names = np.array(sorted({r["id"] for t in ("feeder", "bus", "inverter") for r in every(t)}), "S16")
        self.index = {name.decode(): i for i, name in enumerate(self.names)}
        self.feeder, self.rated = np.arange(len(self.names)), np.zeros(len(self.names), "i8")
        for bus in every("bus"):
            self.feeder[self.index[bus["id"]]] = self.index[bus["feeder"]]
        for inverter in every("inverter"):
            self.feeder[self.index[inverter["id"]]] = self.feeder[self.index[inverter["bus"]]]
            self.rated[self.index[inverter["id"]]] = micro(inverter["rated_kw"])
        self.readings = {
            name: self.by_device(columns(record / f"readings/{name}.csv", dict(at="i8", device="S16", value="i8")))
            for name in ("stamp", "voltage", "power")
        }
        writes = columns(record / "writes.csv", WRITE)
        for name, column, word in (("rule", "source", b"rule"), ("lapse", "source", b"lapse"), ("applied", "outcome", b"applied")):
            writes[name] = writes[column] == word
        output, _, _ = (writes.pop(name) for name in ("output", "source", "outcome"))
        self.writes = {o: self.by_device(pick(writes, output == o.encode())) for o in ("seen", "mark", "census", "limit")}
        self.faults, self.final = rows(record / "faults.csv"), rows(record / "final.csv")
        self.requests = rows(record / "operator.csv")
        first = dict(do="deploy", program="edition1.rules", grid="grid1")
        events = {describe(e): e for e in [first] + self.scenario["event"] if e["do"] in ("put", "delete", "deploy")}
        for request in self.requests:
            words = request["what"].replace(",", " ").split()
            request["event"] = events[request["do"], words[0] if request["do"] == "deploy" else next(w for w in words if w.startswith("k="))]

    def by_device(self, table):
        table["device"] = np.searchsorted(self.names, table["device"])
        return pick(table, np.argsort(table["device"], kind="stable"))

    def held(self, output):
        """What devices applied, each with the time until which it stayed in force."""
        w = pick(self.writes[output], self.writes[output]["applied"])
        w["until"] = np.where(np.append(w["device"][1:] == w["device"][:-1], False), np.roll(w["at"], -1), self.end)
        w["feeder"] = self.feeder[w["device"]]
        return w

    def states(self, revision):
        """What a revision may hold: the saves up to it, and unanswered requests that could fill its gaps."""
        saved = [r for r in self.requests if r["outcome"] == "saved" and int(r["revision"]) <= revision]
        unknown = [r for r in self.requests if r["outcome"] == "unknown"]
        saved.sort(key=lambda r: int(r["revision"]))
        for n in range(min(len(unknown), max(0, revision - len(saved))) + 1):
            for extra in itertools.combinations(unknown, n):
                yield State(self, [r["event"] for r in saved + list(extra)])
                if extra:
                    yield State(self, [r["event"] for r in sorted(saved + list(extra), key=lambda r: float(r["sent_s"]))])


def describe(event):
    return event["do"], event.get("program") or f"k={event['row']['k']}"


class State:
    """The central meaning of witness.rules under one revision."""

    def __init__(self, run, events):
        self.edition, grid, facts = 0, "grid1", {}
        for e in events:
            if e["do"] == "deploy":
                self.edition, grid = int(e["program"][len("edition"):-len(".rules")]), e.get("grid", grid)
            elif e["do"] == "put":
                facts[e["row"].get("feeder"), e["row"]["k"]] = e["row"]["n"]
            else:
                facts.pop((e["row"].get("feeder"), e["row"]["k"]), None)
        tags = Counter()
        for (feeder, _), n in facts.items():
            tags[run.index.get(feeder)] += n
        self.members, self.mark = defaultdict(list), np.full(len(run.names), -7, "i8")
        weight = {run.index[i["id"]]: int(i["weight"]) for i in run.grids[grid]["inverter"]}
        for i in weight:
            self.members[int(run.feeder[i])].append(i)
        for f, members in self.members.items():
            total = sum(weight[i] + tags[f] + self.edition for i in members)
            self.mark[members] = [(total * 100 + tags[f] * 7 + weight[i]) * S + tags[None] for i in members]

    def setpoints(self, run):
        stamp, volts, kw = (dict(zip(r["device"].tolist(), r["value"].tolist())) for r in run.readings.values())
        peak, result = Counter(), {}
        for bus, v in volts.items():
            peak[int(run.feeder[bus])] = max(peak[int(run.feeder[bus])], v)
        for f, members in self.members.items():
            stamps, total = [stamp[i] for i in members], max(S, sum(kw[i] for i in members))
            first, last = min(stamps), max(stamps)
            result["census", f] = sum(stamps)
            for i in members:
                rated = int(run.rated[i])
                result["seen", i] = first * 10**9 + (last - first) * 10**5 + (stamp[i] - first) * 10 + self.edition * 101
                result["mark", i] = int(self.mark[i])
                share = (peak[f] - LIMIT) * self.edition * kw[i] // S * S // total
                result["limit", i] = min(rated, rated * 9 // 10 - share) if peak[f] > LIMIT else rated
        return result


def reported(owner, value, at, who, wanted, before):
    """When `who` last reported the stamp `wanted`, no later than `before`; or -1. A freeze repeats stamps."""
    order = np.argsort(owner * STRIDE + value, kind="stable")
    keys, at = (owner * STRIDE + value)[order], at[order]
    group = np.cumsum(np.append(0, keys[1:] != keys[:-1]))
    found = np.searchsorted(keys, who * STRIDE + wanted).clip(max=len(keys) - 1)
    latest = np.searchsorted(group * STRIDE + at, group[found] * STRIDE + before, "right") - 1
    return np.where((keys[found] == who * STRIDE + wanted) & (latest >= found), at[latest], -1)


class Judge:
    def __init__(self, run):
        self.run, self.counts, self.examples, self.figures = run, defaultdict(lambda: [0, 0]), defaultdict(list), {}
        self.held = {output: run.held(output) for output in run.writes}
        self.computed = {output: pick(w, w["rule"]) for output, w in self.held.items()}
        revisions = np.unique(np.concatenate([np.unique(w["revision"]) for w in self.computed.values()]))
        self.states = {int(r): list(run.states(int(r))) for r in revisions}
        for check in (self.cuts, self.revisions, self.silence, self.order, self.saves, self.convergence, self.failsafes, self.reaction):
            check()

    def note(self, check, bad, table=None, label=""):
        bad = np.atleast_1d(np.asarray(bad, bool))
        self.counts[check][0] += len(bad)
        self.counts[check][1] += int(bad.sum())
        for i in np.flatnonzero(bad)[:3]:
            row = {k: self.run.names[c[i]].item() if k in ("device", "feeder") else c[i].item() for k, c in (table or {}).items()}
            self.examples[check].append(f"{label} {row}")

    def cuts(self):
        w, r = self.computed["seen"], self.run.readings["stamp"]
        first = w["value"] // 10**12 * MS
        last, own = first + w["value"] // 10**8 % 10**4 * MS, first + w["value"] // 10**4 % 10**4 * MS
        of_feeder = lambda stamp, when: reported(self.run.feeder[r["device"]], r["value"], r["at"], w["feeder"], stamp, when)
        taken = of_feeder(first, w["at"])
        real = (taken >= 0) & (of_feeder(last, w["at"]) >= 0) & (reported(r["device"], r["value"], r["at"], w["device"], own, w["at"]) >= 0)
        self.note("real cut", ~real | (own > last), w)
        self.note("fresh on landing", w["at"] - taken > 2 * S, w)
        age = w["until"] - of_feeder(first, w["until"])
        self.note("fresh while held", age > 2 * S, w)
        self.figures["input age on landing, ms"] = spread((w["at"] - taken)[(w["at"] > self.run.zero)])
        self.figures["oldest input behind a held setpoint, ms"] = int(age.max()) / MS

    def revisions(self):
        r = self.run.readings["stamp"]
        phase = np.zeros(len(self.run.names), "i8")
        phase[r["device"]] = r["value"] % PERIOD
        for revision, states in self.states.items():
            seen, mark, census = (pick(w, w["revision"] == revision) for w in map(self.computed.get, ("seen", "mark", "census")))
            self.note("one edition", ~np.isin(seen["value"] % 10**4, [s.edition * 101 for s in states]), seen)
            self.note("one revision", np.all([mark["value"] != s.mark[mark["device"]] for s in states], 0), mark)
            wrong = []
            for state in states:
                phases = np.zeros(len(phase), "i8")
                for f, members in state.members.items():
                    phases[f] = phase[members].sum()
                wrong.append((census["value"] - phases[census["device"]]) % PERIOD != 0)
            self.note("counted once", np.all(wrong, 0), census)

    def silence(self):
        """From 2 s after a required sensor's last reading, its feeder holds nothing computed from it."""
        for name, outputs in (("voltage", ["limit"]), ("stamp", ["seen", "mark", "census"])):
            r = self.run.readings[name]
            for i in np.flatnonzero((np.diff(r["at"]) > 2 * S) & (np.diff(r["device"]) == 0)):
                device = r["device"][i]
                for output in outputs:
                    w = pick(self.held[output], self.held[output]["feeder"] == self.run.feeder[device])
                    w = pick(w, (w["until"] > r["at"][i] + 2 * S) & (w["at"] < r["at"][i + 1]))
                    uses = [rev for rev, states in self.states.items() if name == "voltage" or all(s.mark[device] > 0 for s in states)]
                    self.note("silence means fail-safe", w["rule"] & np.isin(w["revision"], uses), w, output)

    def order(self):
        for output, writes in self.run.writes.items():
            w = pick(writes, ~writes["lapse"])
            a, b = neighbours(w)
            self.note("versions rise", b["version"] <= a["version"], b, output)
            self.note("revisions never fall", b["revision"] < a["revision"], b, output)
            a, b = neighbours(self.held[output])
            again = np.all([a[c] == b[c] for c in ("value", "revision", "rule", "lapse")], 0) & ~b["lapse"]
            self.note("no duplicate", again, b, output)
            self.figures["changes of writer"] = self.figures.get("changes of writer", 0) + int((a["controller"] != b["controller"]).sum())

    def saves(self):
        saved = [r for r in self.run.requests if r["outcome"] == "saved"]
        for a, b in itertools.permutations(saved, 2):
            follows = float(a["answered_s"]) <= float(b["sent_s"])
            self.note("saves in order", a["revision"] == b["revision"] or follows and int(a["revision"]) > int(b["revision"]), label=b["what"])
        self.figures["requests"] = dict(Counter(r["outcome"] for r in self.run.requests))

    def convergence(self):
        """The inputs stop at the freeze; from 3 s later to the end, everything must equal the central run."""
        run = self.run
        final = {(r["output"], run.index[r["device"]]): (int(r["value"].replace(".", "")), r["source"]) for r in run.final}
        misses = lambda expected: sum(final.get(key) != (value, "rule") for key, value in expected.items())
        expected = min((state.setpoints(run) for state in run.states(10**9)), key=misses)
        for key, value in expected.items():
            check = "saves survive" if key[0] == "mark" else "final equals reference"
            self.note(check, final.get(key) != (value, "rule"), label=f"{key[0]} {run.names[key[1]]} {final.get(key)}, not {value}")
        settled = 0
        for output, w in self.held.items():
            wanted = np.array([expected.get((output, i), -7) for i in range(len(run.names))])
            w = pick(w, (w["until"] > run.freeze) & (wanted[w["device"]] != -7))
            w["wrong"] = ~w["rule"] | (w["value"] != wanted[w["device"]])
            settled = max(settled, w["until"][w["wrong"]].max(initial=0) - run.freeze)
            w = pick(w, w["until"] > run.freeze + 3 * S)
            self.note("converged in 3 s", w["wrong"], w, output)
        self.figures["converged after the freeze, ms"] = int(settled) // MS

    def failsafes(self):
        """A fail-safe has its declared value, and a cause: a fault in its own area, or a silent sensor on its feeder."""
        run, grid = self.run, self.run.grids["grid1"]
        area = {c["id"]: c["substation"] for c in grid["controller"]}
        excuses, began = [], {}
        for fault in run.faults:
            at, do, who = micro(fault["at_s"]), fault["do"], fault["controller"]
            ended = dict(restart="kill", resume="pause", heal="cut", heal_devices="cut_devices").get(do)
            if do in ("kill", "pause", "cut", "cut_devices"):
                began.setdefault((do, who), at)
            elif (ended, who) in began:
                feeders = [run.index[f["id"]] for f in grid["feeder"] if area[f["controller"]] == area[who]]
                excuses.append((feeders, began.pop((ended, who)), at))
        for e in run.scenario["event"]:
            if e["do"] in ("mute", "links"):
                devices = [run.index[d] for d in e["buses"] + e["inverters"]] if e["do"] == "mute" else slice(None)
                excuses.append((run.feeder[devices], run.zero + e["at"] * S, run.zero + (e["at"] + e["for"]) * S))
        everywhere = set.intersection(*({i["id"] for t in ("inverter", "feeder") for i in g[t]} for g in run.grids.values()))
        for output, w in self.held.items():
            safe = pick(w, ~w["rule"])
            self.note("declared fail-safe", safe["value"] != (run.rated[safe["device"]] // 4 if output == "limit" else -S), safe, output)
            calm = (w["at"] > run.zero) & np.isin(np.arange(len(run.names)), [run.index[d] for d in everywhere])[w["device"]]
            by_feeder = np.zeros((len(run.names), run.end // PERIOD + 100), bool)
            for feeders, start, stop in excuses:
                by_feeder[feeders, int(start // PERIOD):int((stop + 5 * S) // PERIOD)] = True
            w = pick(w, calm & ~by_feeder[w["feeder"], (w["at"] // PERIOD).clip(max=by_feeder.shape[1] - 1)])
            self.note("no needless fail-safe", ~w["rule"], w, output)

    def reaction(self):
        """From a feeder's first over-limit reading in 2 s until all its inverters hold a computed cut or a fail-safe."""
        run, w, r = self.run, self.held["limit"], self.run.readings["voltage"]
        over, times = pick(r, r["value"] > LIMIT), []
        for f in np.unique(run.feeder[over["device"]]):
            at = np.sort(over["at"][run.feeder[over["device"]] == f])
            mine = pick(w, w["feeder"] == f)
            for start in at[np.diff(at, prepend=-9 * S) > 2 * S]:
                awaited = mine["device"][(mine["at"] <= start) & (mine["until"] > start) & (mine["value"] == run.rated[mine["device"]])]
                cuts = pick(mine, (mine["at"] >= start) & (mine["value"] < run.rated[mine["device"]]))
                landed = dict(zip(cuts["device"][::-1].tolist(), cuts["at"][::-1].tolist()))
                if len(awaited):
                    times.append(max(landed.get(i, run.end) for i in awaited.tolist()) - start)
                    self.note("reaction in 1 s", times[-1] > S, label=f"{run.names[f]} at {start / S}: {times[-1] / MS} ms")
        self.figures["reaction, ms"] = spread(times)


def neighbours(w):
    earlier = np.flatnonzero(w["device"][1:] == w["device"][:-1])
    return pick(w, earlier), pick(w, earlier + 1)


def spread(times):
    return dict(zip(("p50", "p99", "max"), (np.percentile(times, [50, 99, 100]) // MS).astype(int).tolist())) if len(times) else None


def doctorings(run):
    """For each check, one change to the record of a calm run that it must catch."""
    def write(output, column, change, after=2, rule=True):
        def apply(r):
            w = r.writes[output]
            i = np.flatnonzero((w["at"] > r.zero + after * S) & (w["rule"] == rule))[0]
            w[column][i] = change(w[column], i)
        return apply

    def drop(output, keep):
        return lambda r: r.writes.update({output: pick(r.writes[output], keep(r.writes[output]))})

    def forget_save(r):
        for row in r.final:
            if row["output"] == "mark":
                row["value"] = row["value"].split(".")[0] + ".000000"

    during = lambda w, start, stop: (w["at"] > run.zero + start * S) & (w["at"] < run.zero + stop * S)
    return {
        "real cut": write("seen", "value", lambda c, i: c[i] + 10**4),
        "fresh on landing": write("seen", "value", lambda c, i: c[i - 12], after=4),
        "fresh while held": drop("seen", lambda w: ~during(w, 1, 3)),
        "one edition": write("seen", "value", lambda c, i: c[i] + 100),
        "one revision": write("mark", "value", lambda c, i: c[i - 1], after=5),
        "counted once": write("census", "value", lambda c, i: c[i] + 2_017_000),
        "silence means fail-safe": drop("limit", lambda w: w["rule"]),
        "versions rise": write("seen", "version", lambda c, i: c[i - 1]),
        "revisions never fall": write("seen", "revision", lambda c, i: 1, after=7),
        "no duplicate": write("seen", "value", lambda c, i: c[i - 1]),
        "saves in order": lambda r: r.requests[1].update(revision=r.requests[2]["revision"]),
        "saves survive": forget_save,
        "final equals reference": lambda r: r.final[0].update(value="0.000001"),
        "converged in 3 s": drop("seen", lambda w: w["at"] < run.freeze - S),
        "declared fail-safe": write("limit", "value", lambda c, i: c[i] + 1, rule=False),
        "no needless fail-safe": write("seen", "rule", lambda c, i: False),
        "reaction in 1 s": drop("limit", lambda w: ~during(w, 0.5, 2.4)),
    }


def main():
    run = Run(Path(sys.argv[1]))
    judge = Judge(run)
    if "--doctor" in sys.argv:
        missed = 0
        for check, doctor in doctorings(run).items():
            doctored = copy.deepcopy(run)
            doctor(doctored)
            caught = Judge(doctored).counts[check][1] > judge.counts[check][1]
            missed += not caught
            print(f"{check}: {'caught' if caught else 'MISSED'}")
        return missed
    judge.figures["readings"] = sum(len(r["at"]) for r in run.readings.values())
    judge.figures["writes"] = sum(len(w["at"]) for w in run.writes.values())
    (Path(sys.argv[1]) / "verdict.json").write_text(json.dumps(dict(counts=judge.counts, figures=judge.figures)))
    print("; ".join(f"{check} {broken}/{looked}" for check, (looked, broken) in judge.counts.items()), judge.figures, sep="\n")
    for check, examples in judge.examples.items():
        print(*(f"  BROKEN {check}: {example}" for example in examples[:3]), sep="\n")
    return len(judge.examples)


if __name__ == "__main__":
    sys.exit(1 if main() else 0)
