"""Each charger follows its own booking, which goes nowhere else, and its feeder's lowest voltage. Meters measure once a second.
One gateway drops out for 1.1 s, so its lease blinks. New bookings are saved meanwhile. That happens six times.

Right: it is back in control within 0.7 s of its link, since it then has its new rows and a fresh answer.
Now: it also waits for a later sample of every meter on the feeder, which makes the lapse a long one. With --without nothing is saved meanwhile.
"""
from common import SAG, Run, bookings, event, grid, verdict
from rig.story import WITHOUT

RULES = SAG + """
schedule booking(charger; kw: 0..50) at charger optional.
allow(C, Kw) if booking(C, Kw), fed(C, F, _), lowest(F, _).
"""
tables, times = grid(1, 1, 12), [5 + 7.15 * k for k in range(6)]
saves = [0] + [at + 0.3 for at in times] * (not WITHOUT)
events = [event(at, "schedule", relation="booking", **{"from": f"{k}.csv"}) for k, at in enumerate(saves)]
events += [event(at, "cut", 1.1, gateways=["d0f0b4"]) for at in times]
run = Run(tables, RULES, 48, events, files={f"{k}.csv": bookings(tables, 4 + k) for k in range(len(saves))}, devices={"measure_every_s": 1.0})
after = [max([z - at - 1.1 for a, z in run.spells("d0f0b4c") if at < a < at + 3] + [0]) for at in times]
verdict(sum(it > 0.7 for it in after) > 1, "it was back " + ", ".join(f"{it:.2f}" for it in after) + " s after its link")
