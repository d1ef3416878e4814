"""Shows that each check can fail: doctors a sound record, one way at a time. `python3 doctor.py BINARY`"""
import csv
import json
import shutil
import sys
from pathlib import Path

import judge
import play


def table(change, name="writes.csv"):
    def doctor(folder):
        rows = list(csv.DictReader(open(folder / name)))
        columns = list(rows[0])
        rows = change(rows) or rows
        with open(folder / name, "w") as file:
            out = csv.DictWriter(file, columns, lineterminator="\n")
            out.writeheader()
            out.writerows(rows)
    return doctor


def of(rows, output, after=0):
    return [r for r in rows if r["device"] == "f1i50" and r["output"] == output and float(r["at_s"]) > after]


def add(output, column, amount, after=8, which=0):
    def change(rows):
        row = of(rows, output, after)[which]
        row[column] = str(int(row[column]) + amount) if column in ("version", "revision") else f"{float(row[column]) + amount:.6f}"
    return table(change)


def old_value(rows):
    of(rows, "proof", 8)[0]["value"] = of(rows, "proof", 5.8)[0]["value"]


def repeated(rows):
    row = of(rows, "proof", 8)[0]
    rows.insert(rows.index(row) + 1, dict(row))


def repeated_by_standby(rows):
    row, following = of(rows, "proof", 8)[:2]
    following.update(value=row["value"], controller="standby", revision=row["revision"])


def lapsed(rows):
    for row in of(rows, "proof", 8)[:60]:
        row.update(source="failsafe")


def without(output, start, end):
    return table(lambda rows: [r for r in rows if not (r["output"] == output and start < float(r["at_s"]) < end)])


def slow(rows):
    for row in rows:
        if row["output"] == "limit":
            row["at_s"] = f"{float(row['at_s']) + 1:.6f}"


def slow_amid_faults(folder):
    table(slow)(folder)
    with open(folder / "faults.csv", "a") as file:
        file.write("1.0,kill,s1a\n10.0,restart,s1a\n")


def forgotten(folder):
    run = json.load(open(folder / "run.json"))
    del run["run"]["history"][3]
    json.dump(run, open(folder / "run.json", "w"))


def retired_but_driven(rows):
    for row in rows:
        if row["source"] == "lapse":
            row["source"] = "rule"


DOCTORS = [
    ("order", "a version goes back", add("proof", "version", -5)),
    ("order", "a revision goes back", add("proof", "revision", -5)),
    ("duplicate", "a write is repeated", table(repeated)),
    ("duplicate", "a standby actuates the value in force", table(repeated_by_standby)),
    ("revision", "a revision that nobody saved", add("proof", "revision", 900)),
    ("one_cut_one_revision", "another edition's value", add("proof", "value", 10**10)),
    ("fresh_cut", "a value from 2.2 s before", table(old_value)),
    ("fresh_cut", "a reading counted twice", add("proof", "value", 1000)),
    ("fresh_cut", "a voltage that nobody read", add("alarm", "value", 0.5)),
    ("fresh_cut", "a limit that no cut gives", add("limit", "value", 20)),
    ("fresh_while_held", "a lease too long", add("proof", "expires_s", 0.5)),
    ("fresh_while_held", "a lease that did not lapse", without("proof", 8, 11)),
    ("failsafe_value", "a wrong fail-safe", table(lapsed)),
    ("contained", "a fail-safe with no failure", table(lapsed)),
    ("rehomed", "a fail-safe for over 5 s", table(lapsed)),
    ("convergence", "a last value off by a millionth", add("limit", "value", 0.000001, 0, -1)),
    ("retired", "a removed inverter is still driven", table(retired_but_driven)),
    ("deadline_healthy", "cuts land 1 s later", table(slow)),
    ("deadline_hit", "the same, amid faults", slow_amid_faults),
    ("has_lull", "a fault never ends", lambda folder: (folder / "faults.csv").write_text("at_s,do,controller\n1.0,kill,p1\n")),
    ("saved", "the keepers forget a save", forgotten),
    ("save_order", "a later save has an earlier revision", table(lambda rows: rows[5].update(answered_s="0.0"), "operator.csv")),
    ("refused_or_once", "a refused change took effect", table(lambda rows: rows[5].update(outcome="refused"), "operator.csv")),
]

if __name__ == "__main__":
    case, _ = play.record(str(Path(sys.argv[1]).resolve()), "sim:changes:hamlet:1")
    sound, missed = judge.judge(case / "record", 4)["broken"], []
    for check, what, doctor in DOCTORS:
        shutil.copytree(case / "record", case / "doctored")
        doctor(case / "doctored")
        if not judge.judge(case / "doctored", 4)["broken"][check] > sound[check]:
            missed.append(f"{check}: {what}")
        shutil.rmtree(case / "doctored")
    shutil.rmtree(case)
    play.keep_result({"case": "doctor", "checked": {"doctored": len(DOCTORS)},
                      "broken": {"doctored": len(missed)} if missed else {}, "examples": {"doctored": missed}})
