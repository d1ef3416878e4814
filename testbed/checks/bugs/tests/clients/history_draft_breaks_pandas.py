"""`pandas.read_parquet("history/devices")` fails now and then, since each file is first written beside the others as
NAME.draft, and pandas takes every file whose name does not begin with a dot or an underscore. The kernel names each file
that is made. `--without` reads as DuckDB does, with `*.parquet`.
"""

import ctypes
import os
import re
from pathlib import Path

from rig.grids.capped import capped, one_bus
from rig.story import WITHOUT, main, needs

CREATED_OR_MOVED_IN = 0x180


def story(poletop):
    cluster, _ = one_bus(poletop, capped(1), "i1")
    cluster.historian()
    day, libc = max(needs(lambda: list(Path("history").glob("devices/*")), "a file")), ctypes.CDLL(None)
    watch = libc.inotify_init1(os.O_NONBLOCK)
    needs(lambda: libc.inotify_add_watch(watch, bytes(day), CREATED_OR_MOVED_IN) >= 0, "a watch", 0)
    before = len(list(day.iterdir()))
    needs(lambda: len(list(day.iterdir())) > before + 1, "two more files")
    events, names = os.read(watch, 1 << 16), []
    while events:
        end = 16 + int.from_bytes(events[12:16], "little")
        names, events = [*names, events[16:end].rstrip(b"\0").decode()], events[end:]
    taken = r".*\.parquet" if WITHOUT else r"[^._].*"
    return [f"pandas would take {it}" for it in names if re.fullmatch(taken, it) and not it.endswith(".parquet")]


main(story)
