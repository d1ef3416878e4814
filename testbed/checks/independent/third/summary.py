"""Totals results.jsonl for one commit: `python3 summary.py COMMIT`. Exits with 1 if anything was broken."""
import json
import sys
from collections import Counter
from pathlib import Path

results = [json.loads(line) for line in open(Path(__file__).with_name("results.jsonl"))]
results = [r for r in results if r["commit"] == sys.argv[1][:8]]
checked, broken = Counter(), Counter()
for result in results:
    checked.update(result.get("checked", {}))
    broken.update(result.get("broken", {}))
print(dict(Counter(r["case"].split(":")[0] for r in results)), "\n\n| check | cases | broken |\n| --- | --- | --- |")
for check in sorted(checked):
    print(f"| `{check}` | {checked[check]:,} | {broken[check]:,} |")
for result in results:
    if notes := {key: result[key] for key in ("broken", "void", "error", "poletop_says") if result.get(key)}:
        print(result["case"], notes)
sys.exit(any(r.get("broken") or r.get("error") for r in results))
