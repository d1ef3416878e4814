"""Every charger reads one sum of optional readings. Two areas of six lose power, but one board of each is on a battery.

Right: the other four areas do without those readings, and none of their chargers fails safe.
Now: all do. With --without the boards on batteries die too, which is the worse fault, and none does.
"""
from common import event, under_a_total, verdict
from rig.story import WITHOUT


def events(buses, boards):
    dead = [it for it in boards if WITHOUT or not it.endswith("x")]
    return [event(3, "kill", gateways=buses), event(3, "kill", controllers=dead)]


count, of, mean = under_a_total(events, 9, since=0)
verdict(count > of // 20, f"{count} of {of} chargers in areas with power failed safe, for {mean:.2f} s in the mean")
