"""Thirty chargers read their feeder's lowest voltage, which is optional. Meters measure once a second, and links take 70 to 110 ms and lose nothing.
Eight gateways go dark for 2.5 s, eight times.

Right: the other 22 do without those readings, and none fails safe.
Now: the dark are given up too late for the others' leases. With --without the meters are quick, and none fails safe.
"""
from common import SAG, Run, event, grid, verdict
from rig.story import WITHOUT

tables = grid(1, 1, 30)
tables["controller"] += [("d0p8", "d0", "pole"), ("d0p9", "d0", "pole")]
dark = [f"d0f0b{k}" for k in range(1, 30, 4)]
run = Run(tables, SAG + "allow(C, 3) if fed(C, F, _), lowest(F, V), V < 0.94.\n", 46, [event(3 + 5.3 * k, "cut", 2.5, gateways=dark) for k in range(8)],
          devices={"measure_every_s": 0.2 if WITHOUT else 1.0}, device_links={"delay_ms": 70, "jitter_ms": 40})
spells = [z - a for device in run.writes if device[:-1] not in dark for a, z in run.spells(device)]
verdict(len(spells) > 3, f"chargers with nothing wrong failed safe {len(spells)} times, for {sum(spells):.1f} s in all")
