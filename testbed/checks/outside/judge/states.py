"""The relays: a kept count, a timer, and `hold` outputs."""
from bisect import bisect
from collections import defaultdict
from itertools import pairwise
from math import inf

from . import lulls
from .reference import is_valid
from .spans import last_before, spells

TIMER_S = 2
REACTION_S = 1  # P5


def counts(record, revisions, verdict):
    """A `tally` is the last pulse counted, and the number of jumps. Both start afresh when the gateway loses its disk."""
    for relay, row in record.setup["model"]["relay"].items():
        gateway, writes = f"bus/{row['bus']}", record.writes.get((f"relay/{relay}", "tally"), [])
        losses = [e["t"] for e in record.of("disk") if e["node"] == gateway and e["disk"] in ("old", "empty", "corrupt")]
        lives = defaultdict(list)
        for write in writes:
            lives[bisect(losses, write.t)].append((write.value % 10000, write.value // 10000, write.t))
        for life in lives.values():
            rows = {(jumps, pulse): t for jumps, pulse, t in life}
            for old, new in pairwise(sorted(rows)):
                verdict.case("P43", "one reading, at most one jump", new[1] - old[1] >= new[0] - old[0], rows[new],
                             lambda: f"{relay} had (jumps, pulse) {old} and {new}")
            for old, new in pairwise(life):
                verdict.case("P44", "a kept count never falls", new[0] >= old[0], new[2], lambda: f"{relay} had made {old[0]} jumps, and then {new[0]}")
            for start in (event["t"] for event in record.of("start") if event["node"] == gateway):
                before, after = [row for row in life if row[2] < start], [row for row in life if row[2] > start]
                if before and after:
                    verdict.case("P44", "a kept state outlasts a restart", after[0][0] >= max(before)[0], after[0][2],
                                 lambda: f"{relay} had made {max(before)[0]} jumps, and came back with {after[0][0]}")


def timers(record, revisions, verdict):
    for relay, row in record.setup["model"]["relay"].items():
        device, feeder = f"relay/{relay}", record.setup["model"]["bus"][row["bus"]]["feeder"]
        writes, samples = record.writes.get((device, "switch"), []), record.samples[f"bus/{row['bus']}"]
        held = {side: spells(samples, lambda values: values[device][0] == side) for side in (0, 1)}
        windows = [window for window in record.of("serving") if feeder not in window["spared"]]
        for old, new in pairwise(writes):
            if new.value != old.value:
                is_due = any(min(new.t, after) - first > TIMER_S - 0.005 and new.t < after + 2 for _, first, _, after in held[new.value])
                is_serving = any(window["since"] < new.t < window["t"] for window in windows)
                verdict.case("P45", "a timer does not end early" if is_serving else "no timer ends early, whatever has failed", is_due, new.t,
                             lambda: f"{relay} switched to {new.value}, after spells of that from " + ", ".join(
                                 f"{first:.2f} to {after:.2f} s" for _, first, _, after in held[new.value] if new.t - 5 < after and first < new.t))
        for window in windows:
            for side, first in ((side, s[1]) for side in held for s in held[side] if s[2] - s[1] > TIMER_S + REACTION_S):
                if window["since"] < first < window["t"] - TIMER_S - REACTION_S:
                    write = last_before(writes, first + TIMER_S + REACTION_S)
                    verdict.case("P45", "a timer is at most 1 s late", write and write.value == side, first, lambda: f"{relay} read {side}, and switched "
                                 f"{next((w.t for w in writes if w.t > first and w.value == side), inf) - first:.2f} s later")
            for side, first in ((side, s[1]) for side in held for s in held[side] if s[2] - s[1] > TIMER_S + 2):
                if window["since"] < first < window["t"] - TIMER_S - 2:
                    write = last_before(writes, first + TIMER_S + 2)
                    verdict.case("P45", "a timer ends", write and write.value == side, first, lambda: f"{relay} read {side} for 4 s, and did not switch")


def holds(record, revisions, verdict):
    for (device, output), writes in record.writes.items():
        for write in writes if output in ("switch", "tally") else []:
            verdict.case("P46", "a hold output has no lease or fail-safe", write.source == "rule" and write.expires is None, write.t,
                         lambda: f"{device} {output} was written {write.value} ({write.source}), until {write.expires}")
    for lull, revision, began, readings in lulls.each(record, revisions):
        for device in (device for device in readings if device.startswith("relay/")):
            if all(is_valid(readings.get(bus)) for bus in revision.members[revision.feeder_of[device]] if bus.startswith("bus/")):
                switch, tally = (last_before(record.writes.get((device, output), []), lull["t"]) for output in ("switch", "tally"))
                has = (switch and switch.value, tally and tally.value // 10000)
                verdict.case("P1", "hold outputs are right when a lull ends", has == readings[device][:2], lull["t"],
                             lambda: f"{device} reads (hot, pulse) {readings[device][:2]}, and has {has}")
                for output, value, due in (("tally", readings[device][1], lulls.DEADLINE_S), ("switch", readings[device][0], lulls.DEADLINE_S + TIMER_S)):
                    writes = record.writes.get((device, output), [])
                    late = [w for w in [last_before(writes, began + due)] + [w for w in writes if began + due < w.t < lull["t"]]
                            if not w or (w.value // 10000 if output == "tally" else w.value) != value]
                    verdict.case("P1", "by the deadline, hold outputs are right", not late, lull["t"],
                                 lambda: f"{device} {output} should show {value} from {began + due:.2f} s, and had {late[0] and late[0].value}")


def commands(record, revisions, verdict):
    """A deploy, a failover and a restart end no command. Only a reading of the other side ends a `switch`, and nothing ends a `tally`.

    A write with `"new": false` is no actuation. It may repeat any command after a start.
    """
    for (device, output), writes in record.writes.items():
        for old, new in pairwise(writes if output in ("switch", "tally") else []):
            samples, was_restarted = record.samples[new.gateway], any(old.t < t < new.t for t, _ in record.links[new.gateway])
            is_let_off = new.value != old.value or (not new.new and was_restarted)
            if not is_let_off and output == "switch":
                first, last = (bisect(samples, t, key=lambda sample: sample.taken) for t in (old.t - 2, new.t))
                is_let_off = any(sample.values[device][0] != new.value for sample in samples[first:last])
            verdict.case("P14", "a hold command is given once", is_let_off, new.t, lambda: f"{device} {output} had {old.value} at {old.t:.2f} s "
                         f"(revision {old.revision}), and again (revision {new.revision}, new: {new.new}, version {old.version} and {new.version})")
