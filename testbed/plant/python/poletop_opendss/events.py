"""What the scenario does to the plant. Times are seconds from second 0."""

import math
from collections import deque


class Events:
    def __init__(self, events, sun, source_pu):
        self.coming = deque(events)
        self.under_way = []
        # Each is a start, an end, and the values at them.
        self.ramps = {
            name: (0, 0, value, value) for name, value in {"sun": sun, "load": 1.0, "source": source_pu}.items()
        }
        self.now = 0
        self.is_frozen, self.muted, self.forced = False, set(), {}

    def advance(self, now):
        while self.coming and self.coming[0]["at_s"] <= now:
            event = self.coming.popleft()
            self.now = event["at_s"]
            if event["do"] == "ramp":
                self.ramp(event["quantity"], event["to"], event["over_s"])
            else:
                self.under_way.append(event)
        self.now = now
        self.under_way = [event for event in self.under_way if now < _end(event)]
        self.is_frozen = any(self._doing("freeze"))
        self.muted = {("bus", bus) for event in self._doing("mute") for bus in event["buses"]}
        self.muted |= {("inverter", inverter) for event in self._doing("mute") for inverter in event["inverters"]}
        self.forced = {bus: self._wave(event) for event in self._doing("oscillate") for bus in event["buses"]}

    def ramp(self, quantity, to, over_s):
        self.ramps[quantity] = (self.now, self.now + over_s, self.weather()[quantity], to)

    def weather(self):
        return {
            name: last if self.now >= end else first + (last - first) * (self.now - start) / (end - start)
            for name, (start, end, first, last) in self.ramps.items()
        }

    def _doing(self, verb):
        return (event for event in self.under_way if event["do"] == verb)

    def _wave(self, event):
        is_high = not event["period_s"] or (self.now - event["at_s"]) / event["period_s"] % 1 < 0.5
        return event["centre_pu"] + (event["amplitude_pu"] if is_high else -event["amplitude_pu"])


def _end(event):
    return math.inf if event["for_s"] is None else event["at_s"] + event["for_s"]
