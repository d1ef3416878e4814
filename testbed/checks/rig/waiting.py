"""The clock, threads, and waiting for conditions."""

import threading
import time
from collections.abc import Callable
from typing import TypeVar

from . import Void

T = TypeVar("T")
# Linux's CLOCK_BOOTTIME, which some builds of Python do not name.
BOOTTIME = 7


def now() -> float:
    """The clock of the gateways' socket."""
    return time.clock_gettime(BOOTTIME)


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
