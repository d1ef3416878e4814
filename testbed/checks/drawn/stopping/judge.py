"""Judges the equipment's logs by the ledger. It looks at order and values, and never at how long anything took."""

from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from itertools import combinations
from math import inf

from .equipment import Device
from .ledger import Bound, Confirmation, Ledger
from .programs import Range

# A SunSpec inverter rounds its limit.
SLACK = 0.01


def is_within(value: float, allowed: Range) -> bool:
    return allowed[0] - SLACK <= value <= allowed[1] + SLACK


def together(bounds: Sequence[Bound]) -> Range:
    """A stop wins over an `--at-most`, and that over an `--at-least`, and that over a fact which yields to it."""
    overrides, stops = ([it for it in bounds if it.kind == kind] for kind in ("override", "stop"))
    most = inf
    for fact in (it for it in bounds if it.kind == "fact"):
        most = min(most, max([fact.allowed[1], *(it.allowed[0] for it in overrides if it.name in fact.yields_to)]))
    most = min([most, *(it.allowed[1] for it in overrides)])
    least = min(most, max([-inf, *(it.allowed[0] for it in overrides)]))
    for low, high in (it.allowed for it in stops):
        least, most = (min(max(end, low), high) for end in (least, most))
    return least, most


def widest(ledger: Ledger, device: str, first: int, at: float, sure_from: int) -> Range:
    """What the device may hold at that time, if it has come at least as far as the change `first`.

    It may lack the bounds that were saved before the change `sure_from`, since a stop or an override waits for nothing.
    """
    ranges, own = [], [it for it in ledger.bounds if it.device == device and it.binds]
    for change in range(first, bisect_right(ledger.changes, at)):
        bounds = [it for it in own if it.saved_by <= change < it.ended_by]
        sure = [it for it in bounds if it.saved_by >= sure_from and at < it.unsure_from]
        unsure = [it for it in bounds if it not in sure]
        # One bound sets an end, and at most one other can be needed to put that in force.
        ranges += [together([*sure, *some]) for count in range(3) for some in combinations(unsure, count)]
    return min(it[0] for it in ranges), max(it[1] for it in ranges)


def _is_true(it: Confirmation, device: Device) -> bool:
    is_over = it.bound.unsure_from < it.ended
    return is_over or any(is_within(value, it.bound.allowed) for _, value, _ in device.between(it.began, it.ended))


def breaches(ledger: Ledger, devices: Mapping[str, Device], zero: float) -> Iterator[str]:
    """A confirmation must be true. From then on, no change that frees the device may overtake one that binds it."""
    judged: set[Bound] = set()
    told: set[tuple[str, float]] = set()
    for it in ledger.confirmations:
        bound, device = it.bound, devices[it.bound.device]
        if not _is_true(it, device):
            value = device.between(it.ended)[0][1]
            yield f"FALSE WORD at {it.ended - zero:.2f}: `{it.command}` confirmed {bound}, and {device.name} held {value}"
        elif bound not in judged and bound.binds:
            judged.add(bound)
            for at, value, why in device.between(it.ended):
                allowed = widest(ledger, device.name, bound.saved_by, at, bound.saved_by)
                if not is_within(value, allowed) and (device.name, at) not in told:
                    told.add((device.name, at))
                    yield (
                        f"OUT OF BOUNDS at {at - zero:.2f}: {device.name} held {value} by {why}, and may have"
                        f" {allowed[0]} to {allowed[1]}. At {it.ended - zero:.2f} it had confirmed {bound}"
                    )
                    break


def lacking(ledger: Ledger, devices: Mapping[str, Device], at: float) -> list[str]:
    """The devices that are not yet within all that has been saved."""
    ranges = {name: widest(ledger, name, len(ledger.changes) - 1, at, 0) for name in devices}
    return [
        f"{name} holds {devices[name].held()}, and may have {least} to {most}"
        for name, (least, most) in ranges.items()
        if not is_within(devices[name].held(), (least, most))
    ]
