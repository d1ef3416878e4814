"""A feeder's chargers are cut once its lowest voltage has been under 0.94 for 5 s. Its 20 meters measure once a second, each in its own phase.
One bus sags, five times. Its own sixth sample comes just as the 5 s end, and by itself proves that the minimum has stayed low.

Right: the cut lands within 0.7 s of being due, which is time for the two round trips through the cabinet.
Now: it waits for the next sample of every other meter too, and takes over 1 s. With --without the meters are quick.
"""
from common import SAG, Run, event, grid, verdict
from rig.story import WITHOUT

RULES = SAG + """
table cabinet(id; bus, feeder) at bus.
sagging(K)  if cabinet(K, _, F), lowest(F, V), V < 0.94.
allow(C, 3) if fed(C, F, _), cabinet(K, _, F), sagging(K) for 5 s.
"""
tables = {**grid(1, 1, 20), "cabinet": [("id", "bus", "feeder"), ("k0", "d0f0b0", "d0f0")]}
sags = [event(3.05 + 9.3 * k, "oscillate", 7.5, buses=[f"d0f0b{3 + 2 * k}"], centre_pu=0.92, amplitude_pu=0.0, period=1.0) for k in range(5)]
run = Run(tables, RULES, 50, sags, devices={"measure_every_s": 0.2 if WITHOUT else 1.0}, device_links={"delay_ms": 60, "jitter_ms": 20})
late = []
for sag in sags:
    seen = next(at for at, bus, pu, *_ in run.readings["voltage"] if bus in sag["buses"] and at > sag["at"] - 0.01 and float(pu) < 0.94)
    late.append(max(next((at for at, kw, _ in writes if at > seen and kw == 3), 99) for writes in run.writes.values()) - seen - 5)
verdict(sorted(late)[2] > 0.7 or min(late) < -0.2, "the cuts were late by " + ", ".join(f"{it:.2f}" for it in late) + " s")
