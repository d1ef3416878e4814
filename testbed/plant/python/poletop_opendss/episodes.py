"""Times the feeder's reactions, as docs/plant.md defines them. Times are microseconds."""

CALM = 2_000_000
DEADLINE = 1_000_000
UNANSWERED = 3_000_000


class Episodes:
    def __init__(self, feeder):
        self.feeder = feeder
        self.over, self.last_over = set(), -CALM
        self.all = []
        # Each with the inverters that it still waits for, and those that have not even had a limit below their reading.
        self.open = []

    def note_voltage(self, now, bus, is_over):
        """Returns whether it breaks a calm."""
        if is_over:
            self.over.add(bus)
            was_calm, self.last_over = now - self.last_over >= CALM, now
            return was_calm
        if bus in self.over:
            self.over.remove(bus)
            for episode, _, _ in [] if self.over else self.open:
                episode.setdefault("back_within_limit", now)
        return False

    def start(self, now, awaited, left_out, not_in_model):
        counts = {"inverters": len(awaited), "left_out": left_out, "not_in_model": not_in_model, "remodelled": 0}
        self.all.append({"feeder": self.feeder, "start": now} | counts)
        self.open.append((self.all[-1], awaited, set(awaited)))

    def note_cut(self, now, inverter, is_below_output):
        for _, awaited, unasked in self.open:
            unasked.discard(inverter)
            if is_below_output:
                awaited.discard(inverter)
        self._close(now)

    def review(self, now, can_answer):
        for episode, awaited, unasked in self.open:
            episode["left_out"] += _keep_only(can_answer, episode, awaited, unasked)
        self._close(now)

    def remodel(self, now, members, joined):
        for episode, awaited, unasked in self.open:
            episode["remodelled"] += joined
            # A new model must not excuse a cut that is already late.
            if now - episode["start"] <= DEADLINE:
                episode["remodelled"] += _keep_only(members.__contains__, episode, awaited, unasked)
        self._close(now)

    def timed(self):
        return [it for it in self.all if it["inverters"] or it["not_in_model"] or it["remodelled"]]

    def _close(self, now):
        self.open = [(episode, *rest) for episode, *rest in self.open if now - episode["start"] <= UNANSWERED]
        for episode, awaited, unasked in self.open:
            if not unasked:
                episode.setdefault("below_readings", now)
            if not awaited:
                episode["end"] = now
        self.open = [(episode, awaited, unasked) for episode, awaited, unasked in self.open if awaited]


def _keep_only(keep, episode, awaited, unasked):
    """Returns how many it stops waiting for."""
    gone = {inverter for inverter in awaited if not keep(inverter)}
    awaited -= gone
    unasked -= gone
    episode["inverters"] -= len(gone)
    return len(gone)
