"""Playing one story of a bug. It has all that a story needs for waiting and for writing files."""

import os
import signal
import sys
import time
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NoReturn

from . import Void
from .files import write
from .waiting import background, needs, now, time_until, until

__all__ = ["PROJECT", "WITHOUT", "Void", "background", "earlier_build", "longest_failsafe", "main", "needs", "now"]
__all__ += ["size", "stamp", "time_until", "until", "write"]

PROJECT = Path(__file__).resolve().parents[3]
WITHOUT = "--without" in sys.argv
LONGEST_S = 280
# Not 1, which is how Python ends if the story itself is broken.
SHOWS = 10


def stamp(unix_s: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_s))


def size(figure: float) -> None:
    """Says how bad an open bug was. `run` holds the greatest against the bound in stories.txt."""
    print(f"size: {figure}")


def longest_failsafe(writes: Iterable[Mapping[str, Any]]) -> float:
    """In seconds, of any one device. One that has not ended counts until now."""
    since: dict[str, float] = {}
    longest = 0.0
    for it in writes:
        if it["source"] != "rule":
            since.setdefault(it["device"], it["at"])
        else:
            longest = max(longest, it["at"] - since.pop(it["device"], it["at"]))
    return max([longest, *(now() - at for at in since.values())])


def earlier_build() -> str:
    """The poletop of the commit that stories.txt gives for this story."""
    return os.environ["POLETOP_BEFORE"]


def main(story: Callable[[str], object]) -> NoReturn:
    """`story` takes poletop's path, and gives what went wrong: a line, several, or just whether anything did.

    `run` gives it a folder and namespaces of its own, and its processes end with those.
    """

    def give_up(*_: object) -> None:
        raise Void("it took too long")

    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(LONGEST_S)
    status = 1
    try:
        wrong = story(sys.argv[1])
        if isinstance(wrong, list | Iterator):
            wrong = "\n".join(wrong)
        if wrong:
            print(wrong if isinstance(wrong, str) else "the bug shows")
        status = SHOWS if wrong else 0
    finally:
        if status == 1:
            traceback.print_exc()
        # The threads of the equipment never end.
        os._exit(status)
