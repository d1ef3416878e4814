"""Limits move each second, while an inverter, a meter, a gateway, the keepers and the historian fail in turn. `sites`,
`watch`, `why`, the history, the alarms and the three SCADA protocols are compared with the writes that the inverters took.
None may go on showing a false value as good, each fault must raise its alarm, and nothing that was shown may later be lost.
"""

import signal
import time
from collections.abc import Callable, Iterator
from datetime import datetime, timezone
from itertools import count, groupby
from typing import Any

from rig.cluster import Cluster
from rig.grids.coop import RULES, Unit, bench
from rig.screens import INVERTERS, STALE_S, Screens, has_held
from rig.story import Void, background, main, needs, now, until

PROGRAM = RULES.replace("Rated * clamp((1.06 - V) / 0.02, 0, 1)", "Rated - 50 * (1 - V)")
FAULT_S = 14
# A driver must wait for an answer before it knows that there is none.
NOTICE_S = 6


def drift(meters: list[Unit]) -> None:
    for second in count():
        for meter in meters:
            meter.registers[1] = 960 + second % 80
        time.sleep(1)


def faults(c: Cluster, units: dict[str, Unit]) -> Iterator[str]:
    """Each is in force while the words of its alarm are given."""
    units["i3"].is_on = False
    c.must("stop --reason test")
    yield "i3 cannot be written"
    c.must("lift stop")
    units["i3"].is_on, units["b1"].is_on = True, False
    yield "in fail-safe on feeder f1"
    units["b1"].is_on = True
    c.send(signal.SIGSTOP, "bus/b2")
    yield "Gateway bus/b2"
    c.kill("bus/b2", "historian")
    c.start("bus/b2")
    c.historian()
    c.kill("s1", "s3")
    yield "cannot save"
    c.start("s1", "s3")


def limits_in(account: Any) -> list[float]:
    return [row[it] for row in account.get("setpoints", []) for it in ("least", "most", "value") if row[it] is not None]


def longest_run(claims: list[tuple[float, bool]]) -> float:
    """Of false ones, in seconds."""
    runs = [[at for at, _ in run] for is_false, run in groupby(claims, lambda it: it[1]) if is_false]
    return max((run[-1] - run[0] for run in runs), default=0)


def story(poletop: str) -> Iterator[str]:
    c, units = bench(poletop, rules=PROGRAM)
    background(drift, [units["b1"], units["b2"]])
    c.historian()
    screens, began, to_unix = Screens(c), now(), time.time() - now()

    def account(inverter: str, at: float) -> Any:
        return screens.answer(f"why {inverter} --at {datetime.fromtimestamp(at + to_unix, timezone.utc).isoformat()}")

    def past(inverter: str, at: float) -> list[float]:
        return limits_in(account(inverter, at))

    def is_misremembered(inverter: str, at: float) -> bool:
        rows, begin, end = account(inverter, at), at - 4, at + 4
        # A gateway's first period lasts until the historian has reached it, and says so.
        for first in (it for it in rows.get("measured", []) if it["period"] == 1):
            opened = first["began"] / 1000 - to_unix
            closed = opened + first["seconds"]
            if opened <= at <= closed:
                begin, end = min(begin, opened), max(end, closed)
        return not all(has_held(units[inverter], kw, begin, end) for kw in limits_in(rows))

    minutes, events = {}, []
    for words in faults(c, units):
        since = now()
        is_raised: Callable[[], bool] = lambda: any(words in it["message"] for it in screens.active_alarms())  # noqa: B023
        if not until(is_raised, 30, 1):
            yield f"no alarm said: {words}"
        time.sleep(max(0, since + FAULT_S - now()))
        minutes |= {(it, since): past(it, since) for it in INVERTERS}
        events += c.ask("alarms --log 1000")
    for name in ("watch", "why", "modbus", "dnp3", "iec104"):
        needs(lambda: len(screens.shown[name][-1][2]) == len(INVERTERS), f"every limit in {name}")  # noqa: B023
    if not all(reader.is_alive() for reader in screens.readers):
        raise Void("a screen could not be read")

    for it in INVERTERS:
        claims = {
            name: [
                (asked, it in limits and not has_held(units[it], limits[it], asked - STALE_S, answered + 1))
                for asked, answered, limits in list(shown)
            ]
            for name, shown in screens.shown.items()
        }
        times = [began + second for second in range(0, int(now() - began), 2)]
        claims["the history"] = [(at, is_misremembered(it, at)) for at in times]
        print(it, {name: round(longest_run(its), 1) for name, its in claims.items()})
        for name, its in claims.items():
            if longest_run(its) > NOTICE_S:
                yield f"{name} showed limits that {it} did not have, for {longest_run(its):.0f} s"
    yield from (
        f"a minute of {key[0]} had {values}, and is lost"
        for key, values in minutes.items()
        if values and past(*key) != values
    )
    logged = c.ask("alarms --log 1000")
    yield from (f"the log has lost {event}" for event in events if event not in logged)


main(story)
