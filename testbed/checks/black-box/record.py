"""What the equipment and the operator saw. Times are seconds on the clock that the gateways' socket uses."""

from dataclasses import dataclass, field
from decimal import Decimal

# Each feeder's buses at first, from the lowest place in the code of witness.rules to the highest.
FEEDERS = {"f1": ["b1", "b2", "b3"], "f2": ["b4", "b5", "b6"]}
FEEDER_OF = {bus: feeder for feeder, buses in FEEDERS.items() for bus in buses}
# A meter's column `high` steps at every eighth sample.
SAMPLES_IN_A_STEP = 8
USUAL_LEASE_S = 2


@dataclass
class Write:
    at: float
    value: Decimal
    source: str
    revision: int
    version: int
    failsafe: Decimal
    # When each grant of its lease came, and when it was to end: the first, and then each renewal.
    leases: list
    # False if the gateway said that it is no actuation.
    is_new: bool = True


@dataclass
class Save:
    """A change that the keepers called saved, and what the operator meant to be in force after it."""
    id: str
    revision: int
    edition: int
    marks: dict
    # As FEEDERS. Each new grid model changes the places, so that a setpoint shows which model it came from.
    feeders: dict


@dataclass
class Record:
    # As the program declares it.
    lease_s: float = USUAL_LEASE_S
    # For each bus: when each sample was taken, with its number; and what was written to it.
    samples: dict = field(default_factory=lambda: {bus: [] for bus in FEEDER_OF})
    writes: dict = field(default_factory=lambda: {bus: [] for bus in FEEDER_OF})
    # For each bus, the spells in which its gateway was dead or paused.
    outages: dict = field(default_factory=lambda: {bus: [] for bus in FEEDER_OF})
    # The start and end of each spell of still readings with every process running, and the last save before it.
    lulls: list = field(default_factory=list)
    # The spells in which reactions are held to the deadline.
    timed: list = field(default_factory=list)
    # The spells in which gateways were stopped cleanly and started again, under a long lease.
    upgrades: list = field(default_factory=list)
    # The spells in which the checker itself did not get the CPU, so that no packet moved and no write was seen.
    stalls: list = field(default_factory=list)
    saves: list = field(default_factory=list)
    # The keepers' word at the end: each request's id with its revision, and each feeder's mark.
    history: list = field(default_factory=list)
    marks: dict = field(default_factory=dict)
    end: float = 0.0
