"""Playing one story, and waiting in it."""

import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NoReturn, TypeVar

T = TypeVar("T")

PROJECT = Path(__file__).resolve().parents[4]
WITHOUT = "--without" in sys.argv
LONGEST_S = 280
# Not 1, which is how Python ends if the story itself is broken.
SHOWS = 10


class Void(Exception):
    """The situation could not be set up, so the run says nothing either way."""


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def stamp(unix_s: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_s))


def background(work: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def until(holds: Callable[[], T], seconds: float, gap: float = 0.05) -> T:
    end = now() + seconds
    while not (result := holds()) and now() < end:
        time.sleep(gap)
    return result


def time_until(holds: Callable[[], object], seconds: float, gap: float = 0.02) -> float | None:
    began = now()
    return max(now() - began, 1e-3) if until(holds, seconds, gap) else None


def needs(holds: Callable[[], T], what: str, seconds: float = 40, gap: float = 0.05) -> T:
    if not (result := until(holds, seconds, gap)):
        raise Void(f"never saw {what}")
    return result


def write(path: str | Path, *lines: str) -> None:
    draft = Path(f"{path}.draft")
    draft.parent.mkdir(parents=True, exist_ok=True)
    draft.write_text("\n".join(lines).removesuffix("\n") + "\n")
    draft.replace(path)


def size(figure: float) -> None:
    """Says how bad an open bug was. `run` holds the greatest against the bound in stories.txt."""
    print(f"size: {figure}")


def longest_failsafe(writes: Iterable[Mapping[str, Any]]) -> float:
    """In seconds, of any one device. One that has not ended counts until now."""
    since: dict[str, float] = {}
    longest = 0.0
    for write in writes:
        if write["source"] != "rule":
            since.setdefault(write["device"], write["at"])
        else:
            longest = max(longest, write["at"] - since.pop(write["device"], write["at"]))
    return max([longest, *(now() - it for it in since.values())])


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
