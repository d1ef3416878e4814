"""A node that keeps a retired key is shut out, until it is given a new one."""
from record import Record

from .revisions import Revisions
from .spans import leases
from .verdict import Verdict


def retired_keys(record: Record, revisions: Revisions, verdict: Verdict) -> None:
    def judge(node: str, since: float, until: float) -> None:
        feeder_of = revisions.at(since).feeder_of
        found = [(device, round(t, 2)) for (device, output), writes in record.writes.items() if output == "probe" for write in writes if write.source == "rule"
                 for t, _ in (leases(write) if node in feeder_of and feeder_of.get(device) == feeder_of[node] else leases(write)[:write.host == node]) if since < t < until]
        verdict.case("P90", "a retired key moves no setpoint", not found, since, lambda: f"{node} had a part in {len(found)} leases, such as {found[0]}")

    for event in record.of("shut out"):
        for node in event["nodes"]:
            judge(node, event["since"], event["t"])
