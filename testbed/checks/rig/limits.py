"""Trying a limit that the manual states, from both sides."""

import time
from collections.abc import Iterable, Iterator

from .cluster import Cluster, Line
from .story import now, stamp

ENVELOPES = f"schedule envelope(inverter; {', '.join(f'{it}: number' for it in 'abcdefgh')}) at inverter.\n"
ROW_BYTES = 64


def tried(cluster: Cluster, what: str, line: Line, refusal: str = "") -> Iterator[str]:
    """The command must do its work or, given a `refusal`, exit with 1 and say that. No process may die of it."""
    began = now()
    done = cluster.run(line)
    print(f"{what}: exit {done.returncode} after {now() - began:.1f} s: {done.said[:250]!r}")
    if refusal and (done.returncode != 1 or refusal not in done.said):
        yield f"{what}: not refused with `{refusal}`"
    if not refusal and done.returncode not in (0, 4):
        yield f"{what}: not done"
    if dead := cluster.dead():
        yield f"{what}: these have died: {dead}"


def write_envelopes(inverters: Iterable[str], rows: int, first: int = 0) -> str:
    """Writes rows that take `ROW_BYTES` each, and gives the command that saves them."""
    start = (int(time.time()) // 86400 + 2) * 86400
    values = ",".join(["9000000000.123457", "-9000000000.123457"] * 4), ",".join(["-9000000000.123457", "9000000000.123457"] * 4)
    lines = [f",{stamp(start + 60 * n)},{values[n % 2]}\n" for n in range(first, first + rows)]
    with open("envelopes.csv", "w") as file:
        file.write("inverter,from,a,b,c,d,e,f,g,h\n")
        file.writelines(inverter + inverter.join(lines) for inverter in inverters)
    return "schedule envelope --from envelopes.csv --each 1m --no-wait --timeout 120s"
