"""Oscillating inputs must not multiply traffic: `python3 traffic.py BINARY`.

The documents name no factor. The brief fears ten; this allows three, by the simulator's own count of bytes.
"""
import json
import shutil
import subprocess
import sys

import play
from cases import Case, toml


def bytes_sent(binary, period):
    case = Case(binary, play.WORK / "traffic", "town", 1)
    case.outputs = ["limit"]
    case.add(0, "sun", to=0.35)
    if period:
        case.add(0, "oscillate", 20, buses=[bus["id"] for bus in case.grid["bus"]], centre_pu=1.05, amplitude_pu=0.01, period=period)
    case.edition()
    events = ", ".join(map(toml, case.events))
    (case.folder / "s.toml").write_text(f'grid = "grid"\nprogram = "1.rules"\nseconds = 20\nlinks = {toml(case.links)}\n'
                                        f"devices = {toml(case.devices)}\nevent = [{events}]\n")
    subprocess.run(["nice", binary, "sim", case.folder / "s.toml", "--report", case.folder / "report.json"], capture_output=True)
    sent = json.load(open(case.folder / "report.json"))["total_bytes"]
    shutil.rmtree(case.folder)
    return sent


if __name__ == "__main__":
    quiet = bytes_sent(sys.argv[1], None)
    ratios = [round(bytes_sent(sys.argv[1], period) / quiet, 2) for period in (0.4, 0.5, 0.8)]
    over = sum(ratio > 3 for ratio in ratios)
    play.keep_result({"case": "traffic", "ratios": ratios, "checked": {"traffic": 3}, "broken": {"traffic": over} if over else {}})
