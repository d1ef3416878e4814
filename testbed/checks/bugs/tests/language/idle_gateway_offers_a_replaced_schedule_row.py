"""A feeder has a scheduled export target, which its inverter follows while the feeder is `enrolled`.

The target is replaced while the feeder is not enrolled, so that its gateway has no work. When it is enrolled again,
seconds later, the inverter is first given the old target. With `--without` another rule always reads the target, so
that the gateway is never idle.
"""

from datetime import datetime, timedelta, timezone
from time import sleep

from rig.grids.metered import Metered
from rig.story import WITHOUT, main, needs, now, write

PROGRAM = """
table    feeder(id; controller)      at controller.
table    bus(id; feeder, controller) at controller.
table    inverter(id; bus)           at bus.
fact     enrolled(feeder)            at feeder.
schedule target(feeder; kw: 0..100)  at feeder.
output   limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
limit(I, 100) if inverter(I, _).
limit(I, Kw)  if inverter(I, B), bus(B, F, _), enrolled(F), target(F, Kw).
"""
BUSY = "limit(I, 100 + Kw) if inverter(I, B), bus(B, F, _), target(F, Kw)."


def story(poletop):
    cluster = Metered(
        poletop, feeder=["id,controller", "f,p1"], bus=["id,feeder,controller", "b,f,p2"], inverter=["id,bus", "i,b"]
    )
    config = cluster.folder("feeder/f") / "gateway.toml"
    config.write_text("trust_clock = true\n" + config.read_text())
    cluster.up({"bus/b": ["bus/b", "inverter/i"], "feeder/f": ["feeder/f"]})
    cluster.deploy(PROGRAM + ("" if not WITHOUT else BUSY))
    span = ",".join(
        (datetime.now(timezone.utc) + timedelta(hours=hours)).strftime("%Y-%m-%dT%H:%M:%SZ") for hours in (-1, 1)
    )

    def limit():
        return cluster.record.held("inverter/i", "limit")

    wrong = []
    for kw in range(95, 35, -5):
        write("target.csv", "feeder,from,until,kw", f"f,{span},{kw}")
        said = cluster.must("schedule target --from target.csv")
        needs(lambda: limit() == 100, "no limit")
        sleep(6)
        since = now()
        cluster.must("put enrolled feeder=f")
        needs(lambda kw=kw: limit() == kw, "the new target")
        writes = [
            (it["value"], it["source"], round(it["at"] - since, 2))
            for it in cluster.record.of("inverter/i", "limit")
            if it["at"] > since
        ]
        if any(value not in (kw, 100) and source == "rule" for value, source, _ in writes):
            wrong.append(
                f"the target had been {kw} for 6 s, and after the put the inverter was given (value, source, seconds): {writes}"
            )
        sleep(1)
        cluster.must("delete enrolled feeder=f")
        sleep(2)
    print("the last save said:", said.strip())
    return wrong


main(story)
