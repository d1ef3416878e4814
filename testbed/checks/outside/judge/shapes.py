"""The output `spare`, whose kind, state and timer change with the program. See programs/spare.rules."""
from math import inf

from . import lulls
from .reference import is_valid
from .setpoints import LATE_S
from .spans import LEASE_S, disturbances, last_before, lease_end, leases, overlaps


def writes(record, revisions, verdict):
    disturbed, end = disturbances(record), record.of("end")[0]["t"]
    for (device, output), writes in record.writes.items():
        for before, write, after in zip([None] + writes, writes, writes[1:] + [None]) if output == "spare" else []:
            program = revisions[write.revision].program if write.revision in revisions else {}
            kind, say = (program.get("spare") or {}).get("kind"), lambda: f"{device} spare was written {write}"[:330]
            if before and write.source == "rule" and write.version == before.version and write.expires is None:
                is_asked = any((r.program.get("spare") or {}).get("kind") == "hold" for r in revisions.values() if r.number >= write.revision and r.sent < write.t)
                verdict.case("P46", "an output is as its revision declares", is_asked and write.value == before.value and not write.new, write.t, say)
                continue  # A deploy has declared it `hold`, and the write in force is sent again with no lease.
            if write.source != "rule":
                is_declared = kind == "leased" and write.value == -program["edition"]
            elif kind == "leased":
                is_declared = write.failsafe == -program["edition"] and all(until and until <= t + LEASE_S for t, until in leases(write))
            else:
                is_declared = kind == "hold" and write.expires is None
            verdict.case("P46", "an output is as its revision declares", is_declared, write.t, say)
            if write.source == "rule":
                verdict.case("P8", "a changed output has its revision's edition", write.value // 100000 == program.get("edition"), write.t, say)
                ended, replaced = lease_end(write), after.t if after else inf
                if ended < min(replaced + 0.05, end - 1) and not overlaps(disturbed[write.gateway], write.t, ended + LATE_S):
                    verdict.case("P10", "is written when the lease ends", replaced <= ended + LATE_S, ended,
                                 lambda: f"{device} spare was next written {replaced - ended:.2f} s after its lease ended")


def at_rest(record, revisions, verdict):
    """From the deadline on, all but the timer's digit must be right. That must be when the lull ends."""
    for lull, revision, began, readings in lulls.each(record, revisions):
        for device in (device for device in readings if device.startswith("relay/")):
            writes, due = record.writes.get((device, "spare"), []), began + lulls.DEADLINE_S
            held = [last_before(writes, due)] + [write for write in writes if due < write.t < lull["t"]]
            if not revision.program.get("spare"):
                if writes and writes[0].t < due:
                    verdict.case("P1", "a dropped output is computed no more", not any(
                        w.source == "rule" and (w.t > due or due < lease_end(w) < inf) for w in held), lull["t"], lambda: f"{device} spare has {held[-1]}"[:330])
            elif all(is_valid(readings.get(bus)) for bus in revision.members[revision.feeder_of[device]] if bus.startswith("bus/")):
                hot, pulse, _ = readings[device]
                wanted = revision.program["edition"] * 100000 + pulse * 10 + hot
                is_right = all(w and w.source == "rule" and w.value // 10 == wanted // 10 for w in held)
                verdict.case("P1", "a changed output equals the reference", is_right and held[-1].value == wanted and lease_end(held[-1]) > lull["t"], lull["t"],
                             lambda: f"{device} spare should be {wanted} from {due:.2f} s, and had {[w and (round(w.t, 2), w.value, w.source) for w in held]}")
