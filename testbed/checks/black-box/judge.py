"""Judges a record against docs/promises.md. Each check yields, for each case, None or what was wrong."""

from collections.abc import Iterator
from decimal import Decimal

from record import FEEDER_OF, FEEDERS, SAMPLES_IN_A_STEP, USUAL_LEASE_S, Record

# Beyond a lease.
CONVERGENCE_S = 3.0
DEADLINE_S = 1.0
# A lapse is seen only after the gateway and the checker have each had a turn on the CPU.
LAPSE_SEEN_WITHIN_S = 0.05


def elapsed(record, start, end):
    """The time between, less any in which the checker itself was held up. A busy machine is no fault of the system."""
    return end - start - sum(max(0, min(end, until) - max(start, since)) for since, until in record.stalls)


def encode(samples, edition, mark):
    """What witness.rules makes of one sample from each of a feeder's buses."""
    digits = sum((sample * 10 + edition) * 10000**place for place, sample in enumerate(samples))
    return digits + Decimal(mark) / 100 + Decimal(edition) / 1000


def samples_in(record, bus, write):
    """Each bus of the feeder, with the number of its sample that this setpoint was computed from."""
    save = save_of(record, write.revision)
    buses = (save.feeders if save else FEEDERS)[FEEDER_OF[bus]]
    return {other: int(write.value) // 10000**place % 10000 // 10 for place, other in enumerate(buses)}


def computed(record):
    return ((bus, write) for bus, writes in record.writes.items() for write in writes if write.source == "rule")


def save_of(record, revision):
    return next((save for save in record.saves if save.revision == revision), None)


def convergence(record):
    """Promise 1. From a lease and 3 s into a lull until its end, each bus holds what the last save makes of the last samples."""
    for start, end, save in record.lulls:
        for bus, writes in record.writes.items():
            feeder, due = FEEDER_OF[bus], start + record.lease_s + CONVERGENCE_S
            last = [[number for at, number in record.samples[other] if at < end][-1] for other in save.feeders[feeder]]
            expected = encode(last, save.edition, save.marks[feeder])
            held = [write for write in writes if write.at <= due][-1:] + [write for write in writes if due < write.at < end]
            is_right = held and held[0].at <= due and all(write.value == expected for write in held)
            is_leased = held and max(expires for _, expires in held[-1].leases) >= end
            yield None if is_right and is_leased else f"{bus} held {held} from {due:.3f}, not {expected}"


def stale(record):
    """Promise 2. Every sample behind a setpoint was really taken, and no more than the declared lease before its own ends."""
    for bus, write in computed(record):
        for granted, expires in write.leases:
            for other, number in samples_in(record, bus, write).items():
                taken = (at for at, it in record.samples[other] if it == number and at <= granted)
                is_fresh = any(expires - at <= record.lease_s for at in taken)
                yield None if is_fresh else f"{bus} may hold sample {number} of {other} until {expires:.3f}"


def mixed_revision(record):
    """Promise 2. Every part of a setpoint comes from the program and the facts of the revision that it names."""
    for bus, write in computed(record):
        save = save_of(record, write.revision)
        expected = save and encode(samples_in(record, bus, write).values(), save.edition, save.marks[FEEDER_OF[bus]])
        yield None if write.value == expected else f"{bus} got {write}, where that revision gives {expected}"


def failsafe(record):
    """Promise 2. The fail-safe is the declared one, and a running gateway writes it when a lease ends."""
    for bus, writes in record.writes.items():
        for write, next_at in zip(writes, [later.at for later in writes[1:]] + [record.end]):
            save = save_of(record, write.revision)
            is_declared = save and write.failsafe == -save.edition and (write.source == "rule" or write.value == write.failsafe)
            yield None if is_declared else f"{bus} got the wrong fail-safe in {write}"
            was_down = any(start < next_at and write.at < end for start, end in record.outages[bus])
            if write.source == "rule" and not was_down:
                is_ended = elapsed(record, max(expires for _, expires in write.leases), next_at) <= LAPSE_SEEN_WITHIN_S
                yield None if is_ended else f"{bus} was left with {write} until {next_at:.3f}"


def lost_save(record):
    """Promise 3. The keepers' history is the changes that they called saved, once each, and the last facts stand."""
    for save in record.saves:
        revisions = [revision for request, revision in record.history if request == save.id]
        yield None if revisions == [save.revision] else f"the history has {save} as revisions {revisions}"
    for request, revision in record.history:
        is_saved = any(save.id == request for save in record.saves)
        yield None if is_saved else f"{request} was refused, but is revision {revision}"
    meant = {feeder: mark for feeder, mark in record.saves[-1].marks.items() if mark}
    yield None if record.marks == meant else f"the marks are {record.marks}, not {meant}"


def order(record):
    """Promise 4. At each bus the versions rise, and the revision never falls. A lapse has no version of its own."""
    for bus, writes in record.writes.items():
        for earlier, later in zip(writes, writes[1:]):
            is_new = later.version > earlier.version or (later.source == "lapse" and later.version == earlier.version)
            yield None if is_new and later.revision >= earlier.revision else f"{bus} got {later} after {earlier}"


def duplicate(record):
    """Promise 4. A setpoint whose lease is still running is renewed, and not written again."""
    for bus, writes in record.writes.items():
        for earlier, later in zip(writes, writes[1:]):
            is_same = (earlier.value, earlier.source, earlier.revision) == (later.value, later.source, later.revision)
            is_running = later.at < max(expires for _, expires in earlier.leases)
            # A new start cannot know what is in force, and renews it under a version of its own.
            has_restarted = any(earlier.at < end and start < later.at for start, end in record.outages[bus])
            is_renewal = record.lease_s > USUAL_LEASE_S and has_restarted and not later.is_new
            yield f"{bus} got {later} while {earlier} held" if is_same and is_running and not is_renewal else None


def upgraded(record: Record) -> Iterator[str | None]:
    """A gateway that is stopped and started under a long lease leaves each setpoint in force throughout."""
    for start, end in record.upgrades:
        for bus, writes in record.writes.items():
            held = [write for write in writes if write.at <= start][-1:] + [write for write in writes if start < write.at < end]
            until = start
            for granted, expires in sorted(lease for write in held for lease in write.leases):
                until = max(until, expires) if granted <= until else until
            is_unbroken = until >= end and all(write.source == "rule" for write in held)
            yield None if is_unbroken else f"{bus} had {held} while its gateway restarted"


def reactions(record):
    """For each step in a timed spell and each bus of its feeder: how long until a setpoint came from that sample, or a later one."""
    for start, end in record.timed:
        for bus, writes in record.writes.items():
            setpoints = [(it.at, samples_in(record, bus, it)) for it in writes if it.source == "rule" and it.at > start]
            for meter in FEEDERS[FEEDER_OF[bus]]:
                for taken, number in (it for it in record.samples[meter] if start <= it[0] < end and it[1] % SAMPLES_IN_A_STEP == 0):
                    # Numbers go round at 1,000.
                    reached = (at for at, samples in setpoints if at > taken and (samples[meter] - number) % 1000 < 100)
                    yield bus, meter, taken, elapsed(record, taken, next(reached, float("inf")))


def deadline(record):
    """The target. While one controller at most has failed, every step reaches every setpoint of its feeder in 1 s."""
    for bus, meter, taken, took in reactions(record):
        yield None if took <= DEADLINE_S else f"{meter}'s sample of {taken:.3f} took {took:.3f} s to reach {bus}"


def undisturbed(record):
    """Neither one controller's failure nor a new grid model makes a device fail safe."""
    for start, end in record.timed:
        for bus, writes in record.writes.items():
            for write in (write for write in writes if start <= write.at < end):
                yield None if write.source == "rule" else f"{bus} got {write}"


CHECKS = [convergence, stale, mixed_revision, failsafe, lost_save, order, duplicate]
TIMED_CHECKS = [deadline, undisturbed]
