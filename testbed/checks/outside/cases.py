"""Plays short cases side by side, each in a folder and namespaces of its own. A case that fails keeps its folder."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NoReturn

from rig.processes import ALONE

# Given the path of the binary, it yields what is promised (in one or two parts), whether that was kept, and what was seen.
Case = Callable[[str], Iterable[tuple[Any, ...]]]


def _inside(case: Case, poletop: str) -> NoReturn:
    status = 0
    try:
        for *what, is_kept, seen in case(poletop):
            print(f"{'kept' if is_kept else 'BROKEN':<7}{' '.join(what)}: {' '.join(str(seen).split())}", flush=True)
            status = status or int(not is_kept)
    except Exception:  # noqa: BLE001
        print("VOID:", traceback.format_exc(), flush=True)
        status = status or 2
    os._exit(status)


def _play(poletop: str, name: str, longest_s: int) -> int:
    script = Path(sys.argv[0]).resolve()
    folder = tempfile.mkdtemp(prefix=f"{script.name}-")
    command = ["timeout", "--signal=KILL", str(longest_s), *ALONE, sys.executable, str(script), "--inside", poletop, name]
    done = subprocess.run(
        command, cwd=folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
    )
    ending = f" ended with {done.returncode}, in {folder}" if done.returncode else ""
    print(f"== {name}{ending}\n{done.stdout}", end="", flush=True)
    if done.returncode == 0:
        shutil.rmtree(folder)
    return done.returncode


def main(description: str | None, cases: Mapping[str, Case], longest_s: int) -> NoReturn:
    exits = "It exits with 0 if every promise was kept, 1 if one was broken, and 2 if a case is void."
    parser = argparse.ArgumentParser(description=description, epilog=f"{exits} The cases are {', '.join(cases)}.")
    parser.add_argument("poletop", type=os.path.abspath)
    parser.add_argument("words", nargs="*", help="play the cases whose names begin so; the default is all")
    parser.add_argument("--jobs", type=int, default=4, help="how many at once")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    given = parser.parse_intermixed_args()
    if given.inside:
        _inside(cases[given.words[0]], given.poletop)
    if odd := [word for word in given.words if not any(name.startswith(word) for name in cases)]:
        parser.error(f"no case begins with {odd[0]}")
    names = [name for name in cases if name.startswith(tuple(given.words or [""]))]
    with ThreadPoolExecutor(given.jobs) as pool:
        statuses = list(pool.map(lambda name: _play(given.poletop, name, longest_s), names))
    status = 1 if 1 in statuses else 2 if any(statuses) else 0
    print(["OK: every promise was kept", "BROKEN", "VOID"][status])
    sys.exit(status)
