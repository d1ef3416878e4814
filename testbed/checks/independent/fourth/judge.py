"""Holds a record against each promise. promises.md says what each check means."""

from collections import Counter, defaultdict

import numpy as np

import reference
from record import ONE, micro
from reference import NONE, is_cut

FRESH = 2 * ONE
CLOCK_RATE = 2000  # Clocks may differ by 0.1%, which is this much of 2 s.
LAPSE_LAG = 100_000  # How late a real plant may note a lapse.
SLOT = 200_000
CHECKS = (
    "convergence", "fresh_witness", "fresh_limit", "one_cut", "one_version", "failsafe_value", "lapse",
    "save_kept", "save_order", "save_in_force", "order", "revision_order", "duplicate",
)  # fmt: skip


class Judge:
    def __init__(self, record):
        self.record, self.models = record, reference.models(record)
        self.held = {output: record.held(output) for output in record.writes}
        self.results = {check: {"checked": 0, "broken": 0, "examples": []} for check in CHECKS}

    def count(self, check, kept, describe):
        broken = np.flatnonzero(~np.asarray(kept, dtype=bool))
        result = self.results[check]
        result["checked"] += len(kept)
        result["broken"] += len(broken)
        result["examples"] += [describe(n) for n in broken[: 3 - len(result["examples"])]]

    def count_writes(self, check, output, rows, kept, note=""):
        def describe(n):
            return (
                f"{output} {self.record.devices[output][rows.device[n]]} = {rows.value[n] / ONE:.6f}, written at "
                f"{rows.at[n] / ONE:.6f}, revision {rows.revision[n]}, version {rows.version[n]}{note}"
            )

        self.count(check, kept, describe)

    def by_revision(self, rows):
        """Rows of a revision that nobody asked for are left to `one_version`."""
        for revision in np.unique(rows.revision):
            if revision in self.models:
                yield self.models[revision], rows.where(rows.revision == revision)

    def all(self):
        self.convergence()
        self.witnesses()
        self.fresh_limits()
        self.versions_and_failsafes()
        self.saves()
        self.order()
        return self.results

    # Promise 1

    def lull(self):
        """When convergence is due, and the readings that stand from then to the end."""
        record, still_since, values, heard = self.record, 0, {}, {}
        for name, rows in record.readings.items():
            rows = rows.where(rows.at < record.end)
            last = rows.latest(np.arange(len(record.names["bus" if name == "voltage" else "inverter"])), record.end)
            values[name], heard[name] = rows.value[last], (last >= 0) & (rows.at[last] > record.end - FRESH)
            changed = ~rows.follows() | (rows.value != np.roll(rows.value, 1))
            still_since = max(still_since, rows.at[changed].max(), rows.at[last[(last >= 0) & ~heard[name]]].max(initial=0))
        disturbances = [outage[3] for outage in record.outages()]
        disturbances += [int(micro(row["answered_s"])) for row in record.answers if row["answered_s"]]
        return max(still_since + 3 * ONE, max(disturbances) + 5 * ONE), values, heard

    def convergence(self):
        due, values, heard = self.lull()
        if due >= self.record.end:
            return
        model = self.models[max(self.models)]
        for output, (expected, computed) in model.evaluate(values, heard).items():
            held, names = self.held[output], self.record.devices[output]
            modelled = model.grid.present if output == "limit" else np.ones(len(names), dtype=bool)
            late = held.where(held.replaced > due)
            right = (late.value == expected[late.device]) & (late.computed == computed[late.device])
            kept = ~modelled | (held.latest(np.arange(len(names)), due + 1) >= 0)
            kept[late.device[np.where(modelled[late.device], ~right, late.computed)]] = False
            self.count("convergence", kept, lambda n: f"{output} {names[n]} is not {expected[n] / ONE:.6f} from {due / ONE:.3f} on")

    # Promise 2

    def witnesses(self):
        """The stamp in a witness was sent from its zone before it landed, and again within 2 s of its lease's end."""
        held, stamps = self.held["witness"], self.record.readings["stamp"]
        starts = np.flatnonzero(~stamps.follows() | (stamps.value != np.roll(stamps.value, 1)))
        last_sent = stamps.at[np.append(starts[1:], len(stamps.at)) - 1]  # A freeze repeats a stamp.
        stamps, indexes = stamps.where(starts), {}
        for model, rows in self.by_revision(held.where(held.computed)):
            layout = (model.grid, model.edition)
            if layout not in indexes:
                keys = model.zone[stamps.device] * 1000 * ONE + stamps.value
                order = np.lexsort((last_sent, keys))
                indexes[layout] = keys[order], order
            keys, order = indexes[layout]
            wanted = model.beacon_zone[rows.device] * 1000 * ONE + rows.value % (1000 * ONE)
            found = np.searchsorted(keys, wanted, side="right") - 1
            real = (keys[found] == wanted) & (rows.value % (1000 * ONE) <= rows.at)
            fresh = np.maximum(rows.at, rows.until) - last_sent[order[found]] <= FRESH + CLOCK_RATE
            self.count_writes("fresh_witness", "witness", rows, real & fresh)
            self.count_writes("one_cut", "witness", rows, rows.value < ONE * ONE)

    def ranges(self, name, table):
        """A function from a span of slots to each device's least and greatest reading in it, and whether it had any."""
        rows, count = self.record.readings[name], len(self.record.names[table])
        shape = (max(rows.at.max(), self.record.end) // SLOT + 1, count)
        least, greatest = np.full(shape, NONE), np.full(shape, -NONE)
        cells = rows.at // SLOT * count + rows.device
        np.minimum.at(least.ravel(), cells, rows.value)
        np.maximum.at(greatest.ravel(), cells, rows.value)

        def within(first, end):
            low, high = least[max(first, 0) : end].min(axis=0), greatest[max(first, 0) : end].max(axis=0)
            heard = low <= high
            return low * heard, high * heard, heard

        return within

    def fresh_limits(self):
        """Every 200 ms, each computed limit in force must be one that the last 2 s of readings could give."""
        voltage, power = self.ranges("voltage", "bus"), self.ranges("power", "inverter")
        held = self.held["limit"]
        held = held.where(held.computed)
        landed, ends = held.at // SLOT + 1, held.until - CLOCK_RATE
        for tick in range(1, self.record.end // SLOT + 1):
            in_force = (landed <= tick) & (ends > tick * SLOT)
            brief = (landed == tick) & ~in_force  # Gone before the tick, so it may be a slot older.
            for chosen, slots in ((in_force, FRESH // SLOT), (brief, FRESH // SLOT + 1)):
                window = voltage(tick - slots, tick), power(tick - slots, tick)
                for model, rows in self.by_revision(held.where(np.flatnonzero(chosen))):
                    kept = model.allows(rows.device, rows.value, *window)
                    self.count_writes("fresh_limit", "limit", rows, kept, f", at {tick * SLOT / ONE}")

    def versions_and_failsafes(self):
        for output, held in self.held.items():
            self.count_writes("one_version", output, held, np.isin(held.revision, list(self.models)), ": no such revision")
            for model, rows in self.by_revision(held):
                computed, safe = rows.where(rows.computed), rows.where(~rows.computed)
                mark = computed.value % 1000 if output == "limit" else computed.value // (1000 * ONE) % 1000
                self.count_writes("one_version", output, computed, mark == model.mark)
                self.count_writes("failsafe_value", output, safe, safe.value == model.failsafe[output][safe.device])
            leases = held.where(held.computed)
            self.count_writes("lapse", output, leases, leases.replaced <= leases.expires + LAPSE_LAG)

    # Promise 3

    def saves(self):
        record, history = self.record, defaultdict(list)
        for revision, request in record.history:
            history[request].append(revision)

        def agrees(row):
            found = history[row["request"]]
            if row["outcome"] == "saved":
                return found == [int(row["revision"])]
            return len(found) <= (row["outcome"] == "unknown")

        self.count("save_kept", [agrees(row) for row in record.answers], lambda n: str(record.answers[n]))
        saved = [row for row in record.answers if row["outcome"] == "saved"]
        pairs = [(a, b) for a in saved for b in saved if float(a["answered_s"]) < float(b["sent_s"])]
        self.count("save_order", [int(a["revision"]) < int(b["revision"]) for a, b in pairs], lambda n: str(pairs[n]))

        # The devices' word, not the keepers': each save has reached every inverter whose rules it changes.
        held, last = self.held["limit"], self.models[max(self.models)]
        final = held.latest(np.arange(len(last.zone)), record.end)

        def in_force(row):
            request = record.requests[row["request"]]
            concerned = last.grid.present & (final >= 0) & held.computed[final]
            if request["do"] != "deploy":
                after = self.models[int(row["revision"])]
                before = self.models[max((n for n in self.models if n < int(row["revision"])), default=int(row["revision"]))]
                concerned &= ((after.top != before.top) | (after.allowed != before.allowed))[last.grid.feeder]
            return (held.revision[final[concerned]] >= int(row["revision"])).all()

        self.count("save_in_force", [in_force(row) for row in saved], lambda n: str(saved[n]))

    # Promise 4

    def order(self):
        for output, writes in self.record.writes.items():
            sent = writes.where(~writes.lapse)
            first = ~sent.follows()
            self.count_writes("order", output, sent, first | (sent.version > np.roll(sent.version, 1)))
            self.count_writes("revision_order", output, sent, first | (sent.revision >= np.roll(sent.revision, 1)))
            held = self.held[output]
            repeats = held.follows() & ~np.roll(held.lapse, 1)
            for column in (held.value, held.computed, held.revision):
                repeats &= column == np.roll(column, 1)
            self.count_writes("duplicate", output, held.where(~held.lapse), ~repeats[~held.lapse])

    def failsafe_spells(self):
        held = self.held["limit"]
        return int((held.follows() & ~held.computed & np.roll(held.computed, 1) & (held.at > self.record.zero)).sum())


class Deadline:
    """Times each lasting over-voltage, from its first reading to the last inverter's cut."""

    OVER = 1_058_000  # Above every ceiling that a case sets.
    READINGS = 11  # An episode stays over for this many readings, which is 2 s.

    def __init__(self, judge):
        self.record, self.models, self.held = judge.record, judge.models, judge.held["limit"]
        self.cuts = self.held.where(self.held.computed & is_cut(self.held.value))
        self.cut_keys = self.cuts.device * 1000 * ONE + self.cuts.at
        self.outages = self.record.outages()
        self.area = {row["id"]: row["substation"] for row in self.record.grids["grid"]["controller"]}
        revisions = {request: revision for revision, request in self.record.history}
        self.saves = [
            (int(micro(row["sent_s"])), revisions[row["request"]], row["do"])
            for row in self.record.answers
            if row["request"] in revisions
        ]

    def episodes(self):
        rows = self.record.readings["voltage"]
        over = rows.value > self.OVER
        starts = over & ~np.roll(over, 1) & rows.follows() & (rows.at > self.record.zero)
        for n in range(1, self.READINGS):
            starts &= np.roll(over & rows.follows(), -n)
        return sorted(zip(rows.at[starts], rows.device[starts]))

    def possible_models(self, at):
        settled = max((revision for sent, revision, _ in self.saves if sent < at - 6 * ONE), default=min(self.models))
        recent = [revision for sent, revision, _ in self.saves if at - 6 * ONE <= sent < at + FRESH]
        return [self.models[revision] for revision in (settled, *recent)]

    def reaction(self, at, bus, models):
        """None if every inverter that must answer is cut already. Infinite if one has no cut in 2 s."""
        must = np.logical_and.reduce([model.grid.present & (model.zone == model.bus_zone[bus]) for model in models])
        inverters = np.flatnonzero(must)
        keys = inverters * 1000 * ONE + at
        following = np.searchsorted(self.cut_keys, keys)
        cut_already = (self.cuts.device[following - 1] == inverters) & (self.cuts.until[following - 1] >= at)
        waits = self.cut_keys[np.minimum(following, len(self.cut_keys) - 1)] - keys
        waits = np.where((waits >= 0) & (waits <= FRESH), waits / 1000, np.inf)[~cut_already]
        return waits.max() if len(waits) else None

    def circumstances(self, at, bus, models):
        """Whether a sensor of the zone was muted, whether a fault hit it, and which stated limits might apply."""
        names = self.record.names
        buses = np.logical_or.reduce([model.bus_zone == model.bus_zone[bus] for model in models])
        inverters = np.logical_or.reduce([model.zone == model.bus_zone[bus] for model in models])
        own = {names["controller"][n] for model in models for n in set(model.grid.bus_controller[buses])}
        area = self.area[min(own)]
        out = {
            (kind, controller)
            for kind, controller, start, end in self.outages
            if start < at + ONE and end > at - FRESH and self.area[controller] == area
        }
        muted, limits = False, []
        for event in self.record.events:
            if event["do"] in ("mute", "links"):
                start = self.record.time_of(event)
                if start < at + ONE and at - ONE < start + event.get("for", 1000) * ONE:
                    if event["do"] == "mute":
                        muted |= buses[names["bus"].numbers(event["buses"])].any()
                        muted |= inverters[names["inverter"].numbers(event["inverters"])].any()
                    else:
                        limits.append("harsh links" if "delay_ms" in event else "reordering links")
        if sum(kind == "cut" for kind, _ in out) > 1:
            limits.append("two or more of the area cut off")
        if len({controller for _, controller in out}) > 3:
            limits.append("four or more of the area out")
        recent = {do for sent, _, do in self.saves[1:] if at - 6 * ONE <= sent < at + ONE}
        if "deploy" in recent or (recent and out):
            limits.append("slices spreading")
        return muted, any(controller in own for _, controller in out), limits, sorted(map(" ".join, out))

    def summary(self):
        times, misses, left_out = {"healthy": [], "fault_hit": []}, [], Counter()
        for at, bus in self.episodes():
            models = self.possible_models(at)
            ms = self.reaction(at, bus, models)
            muted, hit, limits, out = self.circumstances(at, bus, models)
            if muted or ms is None:
                left_out["muted" if muted else "cut already"] += 1
                continue
            times["fault_hit" if hit else "healthy"].append(ms)
            if ms > 1000:
                second = round((at - self.record.zero) / ONE, 3)
                misses.append({"bus": self.record.names["bus"][bus], "second": second, "ms": finite(ms), "limits": limits, "out": out[:6]})
        summary = {
            kind: {"count": len(ms), "over_1s": int(sum(t > 1000 for t in ms))}
            | {name: finite(np.quantile(ms or [0], q, method="higher")) for name, q in (("p50", 0.5), ("p99", 0.99), ("max", 1))}
            for kind, ms in times.items()
        }
        return summary | {"left_out": dict(left_out), "misses": misses}


def finite(ms):
    return round(float(ms)) if np.isfinite(ms) else None


def judge(record):
    promises = Judge(record)
    return {"checks": promises.all(), "deadline": Deadline(promises).summary(), "failsafe_spells": promises.failsafe_spells()}
