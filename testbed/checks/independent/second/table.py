"""Print the tables of result.md from the folders that `run` left: table.py DIR..."""
import json
import sys
from collections import Counter
from pathlib import Path

looked, broken = Counter(), Counter()
print("| run | controllers | readings | writes | cases | reaction max, ms | oldest input, ms | converged, ms | verdict |")
print("| --- " * 9 + "|")
for folder in map(Path, sys.argv[1:]):
    verdict, report = (json.loads((folder / f"{name}.json").read_text()) for name in ("verdict", "report"))
    counts, figures = verdict["counts"], verdict["figures"]
    failures = [f"**{check}: {bad} of {cases}**" for check, (cases, bad) in counts.items() if bad]
    for check, (cases, bad) in counts.items():
        looked[check] += cases
        broken[check] += bad
    void = f"; void by its own report: {', '.join(report['void_reasons'])}" if report["void"] else ""
    cells = [
        folder.name.replace("-", ":"), report["controllers"], figures["readings"], figures["writes"],
        sum(cases for cases, _ in counts.values()), (figures["reaction, ms"] or {}).get("max", ""),
        round(figures["oldest input behind a held setpoint, ms"]), figures["converged after the freeze, ms"],
        (", ".join(failures) or "pass") + void,
    ]
    print("| " + " | ".join(f"{c:,}" if isinstance(c, int) else c for c in cells) + " |")
print("\n| check | cases | broken |\n| --- | --- | --- |")
for check in looked:
    print(f"| {check} | {looked[check]:,} | {broken[check]:,} |")
