"""Every charger reads one sum of optional readings. Two areas of six have been dark for 6 s, and the rest are well without them.
Their power returns, and half of their gateways start with it. The others take 5 s more.

Right: no charger of the other four areas fails safe. What held no reading a moment ago can hold up no lease.
Now: all do, for over a second. With --without the gateways all start together, and none does.
"""
from common import event, under_a_total, verdict
from rig.story import WITHOUT


def events(buses, boards):
    return [event(2, "kill", 6, gateways=buses[::2]), event(2, "kill", 6 if WITHOUT else 11, gateways=buses[1::2]),
            event(2, "kill", 6, controllers=[it for it in boards if not it.endswith("x")])]


count, of, mean = under_a_total(events, 13, since=7)
verdict(count > of // 20, f"as power returned elsewhere, {count} of {of} chargers failed safe, for {mean:.2f} s in the mean")
