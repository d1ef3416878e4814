"""Devices move after a backup, and the keepers are then lost. None may have two writers, and each must come back under control."""
import random
import signal
from functools import partial
from itertools import groupby
from time import sleep

from .bench import KEEPERS, POLES, Bench, Case, Client, Findings, Readings, needs, now, until

PROGRAM = """table bus(id; controller) at controller.
table relay(id; bus) at bus.
input fault(relay; on: number, t: number) at relay.
state tripped(relay; on: 0..1 starts 0) at relay kept.
output limit(relay; kw: number) at relay.
failsafe limit(R, -1) if relay(R, _).
next tripped(R, 1) if fault(R, 1, _).
limit(R, 10000 * On + T) if tripped(R, On), fault(R, _, T).
"""
# What befalls each relay's first gateway and its second, at the restore. The backup lacks one that is `new`.
PAIRS = [f"{first}_{second}" for first in ("runs", "wiped") for second in ("runs", "paused", "cut", "off", "wiped")] + [
    "paused_runs", "off_paused", "runs_new", "runs_newpaused", "flaps_flaps", "flaps_paused"]


def restored_moves(poletop: str, how: str) -> Findings:
    bench, began, faults = Bench(poletop), now(), [0]
    fates = {f"bus/{pair}{end}": fate for pair in PAIRS for end, fate in zip("12", pair.split("_"), strict=True)}

    def lay_out(end: str, gateways: list[str]) -> None:
        bench.init(bus=["id,controller", *(f"{it[4:]},p{it[-1]}" for it in gateways)],
                   relay=["id,bus", *(f"{pair},{pair}{end}" for pair in PAIRS), *(f"{it[4:]},{it[4:]}" for it in gateways)])
        bench.start(*(it for it in [*bench.controllers, *gateways] if it not in bench.processes))
        bench.deploy(PROGRAM)

    def measure(gateway: str) -> Readings:
        return {(f"relay/{gateway[4:-1]}", "fault"): {"on": faults[0], "t": round(now() - began, 1)}}

    def held(pair: str, end: str) -> float:
        return clients[f"bus/{pair}{end}"].held(f"relay/{pair}", "limit") or 0

    def those(*ends: str) -> list[str]:
        return [gateway for gateway, fate in fates.items() if fate.endswith(ends)]

    clients = {it: Client(bench, it, [f"relay/{it[4:-1]}"], partial(measure, it)) for it in fates}
    lay_out("1", [gateway for gateway, fate in fates.items() if not fate.startswith("new")])
    needs(lambda: all(held(pair, "1") > 0 for pair in PAIRS), "control")
    bench.must("backup night.backup")
    disks = [bench.copy_disk(keeper) for keeper in KEEPERS]
    lay_out("2", list(fates))
    needs(lambda: all(held(pair, "2") > 0 for pair in PAIRS), "the move")
    faults[0] = 1
    needs(lambda: all(held(pair, "2") > 10000 for pair in PAIRS), "the latches")
    faults[0] = 0
    bench.must("revoke --operator operate")
    sleep(3)
    bench.kill(*KEEPERS, *those("off", "wiped"), *POLES * (how == "poles_flap"))
    bench.send(signal.SIGSTOP, *those("paused"))
    bench.network.isolate(those("cut"))
    bench.wipe(*KEEPERS, *those("wiped"))
    for put_back in disks * (how == "old_disks"):
        put_back()
    bench.start(*KEEPERS, *those("wiped"))
    sleep(6 * (how == "old_disks"))
    bench.must("restore night.backup --yes --timeout 40s")
    bench.start(*POLES * (how == "poles_flap"))
    flapping = [*those("flaps"), *POLES * (how == "poles_flap"), *KEEPERS * (how == "keepers_flap")]
    for turn in range(12):
        sleep(random.uniform(0.05, 0.2 + turn / 5))
        bench.kill(*flapping)
        bench.start(*flapping)
    if how in ("twice", "backed_up_again"):
        bench.must("backup night.backup" if how == "backed_up_again" else "facts")
        bench.kill(*KEEPERS)
        bench.wipe(*KEEPERS)
        bench.start(*KEEPERS)
        bench.must("restore night.backup --yes --timeout 40s")
    sleep(8)
    bench.run("status")
    bench.send(signal.SIGCONT, *those("paused"))
    bench.network.heal()
    bench.start(*those("off"))
    sleep(8)
    # Nobody has a record of where these are. So it is with any that was on its way at a second loss.
    bench.run("release " + " ".join(f"relay/{pair}" for pair in PAIRS if (pair == "runs_wiped" or how == "twice") and held(pair, "1") <= 0))
    healed = now()
    is_back = until(lambda: all(held(pair, "1") > 0 for pair in PAIRS), 40)
    yield "every relay is back at its first gateway", is_back, f"after {now() - healed:.1f} s, but for {[pair for pair in PAIRS if held(pair, '1') <= 0]}"
    sleep(5)
    bench.run("status")
    yield "the revoked operator stays so", until(lambda: bench.run("facts", "operate").returncode, 40), ""
    for pair in PAIRS:
        writes = sorted((it.at, end, it.version) for end in "12" for it in clients[f"bus/{pair}{end}"].of(f"relay/{pair}", "limit") if it.version)
        turns, versions = "".join(end for end, _ in groupby(end for _, end, _ in writes)), [version for _, _, version in writes]
        is_latched = held(pair, "1") > 10000 or pair.endswith("wiped") or how == "twice"  # There its only copy was lost.
        yield f"{pair} has one writer at a time, rising versions and its latch", turns == "121" and versions == sorted(versions) and is_latched, f"{turns}, {held(pair, '1')}"


CASES: dict[str, Case] = {f"restore_moves_{how}": partial(restored_moves, how=how) for how in ("once", "twice", "backed_up_again", "old_disks", "poles_flap", "keepers_flap")}
