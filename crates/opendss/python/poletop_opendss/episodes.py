"""Times the feeder's reactions, as docs/plant.md defines them. Times are microseconds."""

CALM = 2_000_000
UNANSWERED = 3_000_000


class Episodes:
    def __init__(self, feeder):
        self.feeder = feeder
        self.over, self.last_over = set(), -CALM
        self.all = []
        # Each with the inverters that it still waits for.
        self.open = []

    def note_voltage(self, now, bus, is_over):
        """Returns whether it breaks a calm."""
        if is_over:
            self.over.add(bus)
            was_calm, self.last_over = now - self.last_over >= CALM, now
            return was_calm
        if bus in self.over:
            self.over.remove(bus)
            for episode, _ in [] if self.over else self.open:
                episode.setdefault("back_within_limit", now)
        return False

    def start(self, now, awaited, left_out):
        self.all.append({"feeder": self.feeder, "start": now, "inverters": len(awaited), "left_out": left_out})
        self.open.append((self.all[-1], awaited))

    def note_cut(self, now, inverter):
        for _, awaited in self.open:
            awaited.discard(inverter)
        self._close(now)

    def review(self, now, can_answer):
        for episode, awaited in self.open:
            gone = {inverter for inverter in awaited if not can_answer(inverter)}
            awaited -= gone
            episode["inverters"] -= len(gone)
            episode["left_out"] += len(gone)
        self._close(now)

    def timed(self):
        return [episode for episode in self.all if episode["inverters"]]

    def _close(self, now):
        self.open = [(episode, awaited) for episode, awaited in self.open if now - episode["start"] <= UNANSWERED]
        for episode, awaited in self.open:
            if not awaited:
                episode["end"] = now
        self.open = [(episode, awaited) for episode, awaited in self.open if awaited]
