"""Five real keepers of a large grid, with one process that stands in for all its depots.

    cargo build --release --workspace
    python3 benches/keepers 1 3 10 26

Each number is a size, in Lakeshores: 26 is a million inverters. It runs in a network namespace of its own, with no delay
or loss. On 24 cores or more, each keeper has four to itself. "At depots" is when the slices have reached each area; poles
and gateways would come after that. Results are printed as they come, and then as a table beside the targets.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

sys.path.insert(1, str(Path(__file__).resolve().parents[2] / "testbed/checks"))

from cluster import Cluster, Site
from faults import Faults
from steps import Steps

IN_NAMESPACE = "POLETOP_BENCH_IN_NAMESPACE"
START_S = 60


class Row(NamedTuple):
    name: str
    target: str
    step: Callable[[Faults], str]


# In the order that they run. Those that may leave the keepers unable to go on come last.
ROWS = [
    Row("first-deploy", "30 s", Steps.first_deploy),
    Row("fact", "0.2 s, 1 s", Steps.fact),
    Row("first-status", "1 s", Steps.status),
    Row("status", "1 s", Steps.status),
    Row("first-console", "1 s", Steps.console),
    Row("console", "1 s", Steps.console),
    Row("first-point", "1 s", Steps.point),
    Row("point", "1 s", Steps.point),
    Row("historian", "10 s", Steps.historian),
    Row("facts", "200", Steps.facts),
    Row("inverter", "0.2 s, 1 s", Steps.inverter),
    Row("bus", "0.2 s, 1 s", Steps.bus),
    Row("program", "15 s", Steps.program),
    Row("first-permits", "10 s", Steps.permits),
    Row("permits", "10 s", Steps.permits),
    Row("blackout", "10 s", Steps.blackout),
    Row("kill-in-blackout", "10 s", Faults.amid_a_blackout),
    Row("kill-in-deploy", "", Faults.amid_a_deploy),
    Row("kill-after-move", "", Faults.after_a_move),
    Row("envelopes", "30 s", Steps.envelopes),
    Row("one-envelope", "0.2 s, 1 s", Steps.envelope),
    Row("stop", "2 s", Steps.stop),
    Row("day", "60 s", Steps.day),
]
SWITCHING = Row("switching", "0.2 s, 1 s", Steps.switching)


def run(site: Site, rows: list[Row], limit_s: float) -> Iterator[tuple[str, str, str]]:
    """On one new cluster. Gives each row's name, target and result."""
    cluster = Cluster(site)
    try:
        steps = Faults(cluster, limit_s)
        obstacle = None if cluster.settle(START_S) else "no leader"
        for row in rows:
            if obstacle:
                yield row.name, row.target, f"not run: {obstacle}"
                continue
            before, result = cluster.elections, row.step(steps)
            if not steps.is_deployed:
                obstacle = "no deploy"
            elif not cluster.settle(limit_s):
                obstacle = "unsettled"
            changes = cluster.elections - before
            yield row.name, row.target, result + (f"; {changes} new leaders" if changes else "")
        if SWITCHING not in rows:
            killings = sum(row.name.startswith(("kill-", "blackout")) for row in rows)
            yield "new leaders", "0", str(max(0, cluster.elections - 1 - killings))
            yield "a keeper's memory", "8 GB", f"{cluster.most_resident_bytes / 1e9:.1f} GB"
    finally:
        cluster.stop()


def measure(args: argparse.Namespace, times: float) -> list[str]:
    wanted = [row for row in [*ROWS, SWITCHING] if row.name in (args.only or [row.name])]
    together = [row for row in wanted if row != SWITCHING]
    clusters = [[ROWS[0], *(row for row in together if row != ROWS[0])]] if together else []
    clusters += [[SWITCHING]] if SWITCHING in wanted else []
    lines = [f"{times:g} times Lakeshore, seed {args.seed}: step, target, result"]
    with tempfile.TemporaryDirectory(prefix="keepers-") as folder:
        site = Site(args.binaries.resolve(), (args.keep or Path(folder)).resolve() / f"{times:g}-{args.seed}")
        site.set_up(times, args.seed)
        for rows in clusters:
            for name, target, result in run(site, rows, args.limit):
                lines.append(f"{name:18}{target:12}{result}")
                print(f"{times:g}: {name}: {result}", file=sys.stderr, flush=True)
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sizes", nargs="+", type=float, metavar="TIMES")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--limit", type=float, default=60, help="seconds for a step; a first deploy has 2.5 times that")
    parser.add_argument("--only", nargs="+", choices=[row.name for row in [*ROWS, SWITCHING]], metavar="STEP")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="for grids, keys and logs, to be used again")
    parser.add_argument(
        "--binaries",
        type=Path,
        default=Path(__file__).resolve().parents[2] / "target/release",
        help="the folder with poletop and poletop-depots",
    )
    args = parser.parse_args()
    if IN_NAMESPACE not in os.environ:
        unshare = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
        os.execvpe(unshare[0], unshare, os.environ | {IN_NAMESPACE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    tables = "\n\n".join("\n".join(measure(args, times)) for times in args.sizes)
    print(tables)
    sys.exit("BROKEN" in tables)


main()
