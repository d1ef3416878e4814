"""Proofs that a cut has no older reading, played on random runs. See ../a-proof-of-order.md.

    python3 journal/models/order.py SEEDS [DESIGN ...]

Times are in ms, and a reading is the time at which it was taken. The judge compares each write, and each frame that a
monotone host takes, with the true readings of every earlier one.
It exits with 1 if a sound design goes back, or if an unsound one is not caught.
"""

from __future__ import annotations

import heapq
import random
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial

TWINS, BEAT, BATCH, ECHO, GIVE_UP, LEASE, PAUSE, START, END = 3, 200, 50, 275, 1245, 2000, 120, 1000, 7000
MISSING = -1
Clock = dict[int, int]  # For each route, the last frame that has been passed. A monotone host has one route.


@dataclass(frozen=True)
class Design:
    is_monotone: bool = False
    pushes: bool = True  # Courses or marks go with mirrors, unasked.
    only_with_news: bool = False
    settles: bool = False
    most_passed: int = 16
    proof: str = "floor"
    flaw: str = ""


MARKS = Design(is_monotone=True, settles=True)
DESIGNS = {
    "vector": Design(pushes=False, proof="vector"),
    "routes-16": Design(),
    "routes-64": Design(most_passed=64),
    "shared-stamps": Design(pushes=False, proof="shared"),
    "fetched": replace(MARKS, pushes=False),
    "marks-oldest": replace(MARKS, settles=False),
    "marks": MARKS,
    "marks-on-news": replace(MARKS, only_with_news=True),
    "bad-news": Design(pushes=False, proof="news", flaw="sums of news"),
    "bad-return": replace(MARKS, flaw="a missing child has no floor"),
    "bad-restart": replace(MARKS, flaw="a new start speaks for the last"),
}


@dataclass(frozen=True)
class Weather:
    shape: tuple[int, ...] = (16, 3)
    loss: float = 0.02
    late: float = 0.01  # The share of packets that are held for up to 900 ms.
    news_per_s: int = 12
    dark: bool = False
    deaths: bool = False
    plans: bool = False
    cuts: bool = False  # A host is cut off from its twins and from some of its children.


WEATHERS = {
    "steady": Weather(late=0, loss=0, news_per_s=0),
    "twins": Weather(),
    "dark": Weather(dark=True),
    "deaths": Weather(deaths=True),
    "both": Weather(dark=True, deaths=True),
    "deep": Weather(shape=(4, 4, 3), dark=True, deaths=True),
    "wide": Weather(shape=(40, 2), news_per_s=40, dark=True),
    "plans": Weather(dark=True, plans=True),
    "cruel": Weather(shape=(2, 2), loss=0.3, late=0.5, dark=True, deaths=True, cuts=True),
    "cruel-deep": Weather(shape=(1, 2, 1), loss=0.3, late=0.5, dark=True, deaths=True, plans=True, cuts=True),
}
CRUEL = ["cruel", "cruel-deep"]


@dataclass(frozen=True)
class Frame:
    sender: Host | Gateway
    route: int
    id: int
    passed: Clock
    made: int
    settled: int  # It has no older reading than any frame that its part had made by then.
    oldest: int
    news: int
    cut: tuple[int, ...]  # The truth. Of the proofs, only "vector" and "shared" read single readings.


@dataclass(frozen=True)
class Floor:
    """A frame's name, and a date that proves as much. Route 0 leaves only the date."""

    route: int = 0
    id: int = 0
    by: int = -1
    after: int = -1  # Routes only: a gateway that the frame lacked must come back later than this.

    def is_passed_by(self, frame: Frame) -> bool:
        return self.route != 0 and frame.passed.get(self.route, -1) >= self.id

    def is_met_by(self, frame: Frame) -> bool:
        return frame.settled > self.after and (self.is_passed_by(frame) or frame.settled > self.by)

    def raised_to(self, frame: Frame, design: Design) -> Floor:
        if design.is_monotone:
            return Floor(frame.route, frame.id, frame.made)
        after = self.after if self.is_passed_by(frame) else max(self.after, self.by)
        return Floor(frame.route, frame.id, max(self.by, *frame.cut), after if MISSING in frame.cut else -1)


@dataclass(frozen=True)
class Mark:
    """What a host's frames have been made from. Today's is called a course."""

    passed: Clock
    floors: list[Floor]
    made: int
    speaks_for_earlier_starts: bool = False


@dataclass
class Part:
    parent: Part | None
    place: int
    widths: list[int] = field(default_factory=list)
    children: list[Part | Gateway] = field(default_factory=list)
    hosts: list[Host] = field(default_factory=list)

    def used(self, now: int) -> Host:
        return next((it for it in self.hosts if now < it.died + ECHO and now >= it.serves_from), self.hosts[0])


class World:
    def __init__(self, design: Design, weather: Weather, seed: int) -> None:
        self.design, self.weather, self.now, self.serial = design, weather, 0, 0
        self.faults, self.luck = random.Random(seed), random.Random(-seed - 1)
        self.queue: list[tuple[int, int, Callable[[], None]]] = []
        self.count: Counter[str] = Counter()
        self.made: dict[int, int] = {}
        self.waits: list[int] = []
        self.reactions: list[int] = []
        self.gateways: list[Gateway] = []
        self.parts: list[Part] = []
        self.root = self.grow(None, 0, weather.shape)
        self.outputs = [Output(self) for _ in range(3)]
        self.every(1000 // weather.news_per_s if weather.news_per_s else END * 2, self.bring_news)
        for is_on, gap, fault in [
            (weather.dark, 700, self.darken),
            (weather.deaths, 500, self.kill),
            (weather.plans, 2500, self.change_plan),
            (weather.cuts, 700, self.cut_off),
        ]:
            if is_on:
                self.after(START, partial(self.every, gap, fault))

    def grow(self, parent: Part | None, place: int, shape: tuple[int, ...]) -> Part:
        part = Part(parent, place)
        for at in range(shape[0]):
            before = len(self.gateways)
            part.children.append(self.grow(part, at, shape[1:]) if shape[1:] else Gateway(self, part, at))
            part.widths.append(len(self.gateways) - before)
        part.hosts = [Host(self, part, rank, 0) for rank in range(TWINS)]
        self.parts.append(part)
        return part

    def number(self) -> int:
        self.serial += 1
        return self.serial

    def after(self, delay: int, action: Callable[[], None]) -> None:
        heapq.heappush(self.queue, (self.now + delay, self.number(), action))

    def every(self, gap: int, action: Callable[[], None]) -> None:
        def repeat() -> None:
            action()
            self.after(gap, repeat)

        self.after(self.faults.randrange(gap), repeat)

    def send(self, action: Callable[[], None]) -> None:
        if self.luck.random() >= self.weather.loss:
            self.after(self.luck.randint(10, 900 if self.luck.random() < self.weather.late else 50), action)

    def send_up(self, part: Part, place: int, frame: Frame, to_all: bool) -> None:
        # A lost echo sends a frame to every host.
        for host in part.hosts if to_all or self.luck.random() < self.weather.loss else [part.used(self.now)]:
            if not (self.now < host.cut_until and place == 0):
                self.send(partial(host.hear, place, frame))

    def bring_news(self) -> None:
        index = self.faults.randrange(len(self.gateways))
        gateway = self.gateways[index]
        if self.weather.news_per_s and self.now >= gateway.dark_until:
            gateway.news += 1
            gateway.offer(True)
            if START < self.now < END - LEASE:
                for output in self.outputs:
                    output.awaited.append((index, self.now))

    def darken(self) -> None:
        self.faults.choice(self.gateways).dark_until = self.now + self.faults.randint(400, 2500)

    def cut_off(self) -> None:
        self.faults.choice(self.faults.choice(self.parts).hosts).cut_until = self.now + self.faults.randint(400, 2500)

    def kill(self) -> None:
        """The host in use dies, with whatever it has not mirrored, and starts again empty."""
        part = self.root if self.faults.random() < 0.3 else self.faults.choice(self.parts)
        host, down = part.used(self.now), self.faults.choice([20, 600, 1500])
        if all(it.died > self.now for it in part.hosts):
            host.died = self.now
            self.after(down, partial(self.restart, part, host.rank, self.now + down + 2 * BEAT))

    def restart(self, part: Part, rank: int, serves_from: int) -> None:
        part.hosts[rank].died = min(part.hosts[rank].died, self.now)
        part.hosts[rank] = Host(self, part, rank, serves_from)

    def change_plan(self) -> None:
        """Every route and mark is lost at once. The frames are kept, as if both plans had been fed."""
        for part in self.parts:
            for rank, old in enumerate(part.hosts):
                self.restart(part, rank, 0)
                for place, frame in enumerate(old.table):
                    if frame:
                        part.hosts[rank].take(place, frame)

    def judge(self, highest: list[int], taken: Frame) -> list[int]:
        pairs = list(zip(highest, taken.cut, strict=True))
        self.count["back"] += any(MISSING < new < old for old, new in pairs)
        return [max(pair) for pair in pairs]

    def run(self) -> World:
        while self.now < END:
            self.now, _, action = heapq.heappop(self.queue)
            action()
        self.reactions += [END - at for output in self.outputs for _, at in output.awaited]
        return self


class Gateway:
    def __init__(self, world: World, part: Part, place: int) -> None:
        self.world, self.part, self.place = world, part, place
        self.route, self.news, self.dark_until = world.number(), 0, 0
        world.gateways.append(self)
        world.every(BEAT, partial(self.offer, False))

    def read(self) -> Frame:
        now = self.world.now
        return Frame(self, self.route, now, {self.route: now}, now, now, now, self.news, (now,))

    def offer(self, to_all: bool) -> None:
        if self.world.now >= self.dark_until:
            self.world.send_up(self.part, self.place, self.read(), to_all)

    def ask(self, _: Floor) -> None:
        self.world.count["asks"] += 1
        self.offer(True)


class Host:
    def __init__(self, world: World, part: Part, rank: int, serves_from: int) -> None:
        self.world, self.design, self.part, self.rank = world, world.design, part, rank
        self.route, self.born, self.died, self.serves_from = world.number(), world.now, END * 2, serves_from
        self.table: list[Frame | None] = [None] * len(part.children)
        self.floors = [Floor()] * len(part.children)
        self.highest = [[MISSING] * width for width in part.widths]  # For the judge.
        self.passed: Clock = {}
        self.settled = self.asked = self.cut_until = -PAUSE
        self.twins_passed = [-1] * TWINS  # When the last mark that it has passed was made.
        self.slots: dict[int, int] = {}  # Each twin's latest route.
        self.marks: dict[int, tuple[int, Mark]] = {}
        self.routes: list[tuple[int, Mark]] = []
        self.courses: list[Mark] = []
        self.unmirrored: set[int] = set()
        self.owed: list[Mark] = []
        self.wanted: Floor | None = None
        self.news_told, self.is_due = 0, False
        world.after(world.luck.randrange(BEAT), self.beat)

    def is_alive(self) -> bool:
        return self.world.now < self.died

    def beat(self) -> None:
        if self.is_alive():
            if self.part.used(self.world.now) is self:
                self.tell(self.make(), False)
            for delay in range(BATCH // 2, BEAT, BATCH):
                self.world.after(delay, self.mirror)
            self.world.after(BEAT, self.beat)

    def take(self, place: int, new: Frame) -> bool:
        held, floor, now = self.table[place], self.floors[place], self.world.now
        if now - new.made > GIVE_UP or held and held.sender is new.sender and held.id >= new.id:
            return False
        is_better = not held or held.sender is new.sender or now - held.made > 2 * BEAT or merit(new) > merit(held)
        if self.design.is_monotone:
            if not floor.is_met_by(new):
                if is_better and isinstance(new.sender, Host):
                    self.world.count["refused"] += 1
                    self.world.send(partial(new.sender.ask, floor))
                return False
            self.floors[place] = floor.raised_to(new, self.design)
            self.highest[place] = self.world.judge(self.highest[place], new)
        elif not is_better:
            return False
        self.table[place] = new
        return True

    def hear(self, place: int, frame: Frame) -> None:
        if self.is_alive() and self.take(place, frame):
            self.unmirrored.add(place)
            self.stir()

    def stir(self) -> None:
        if not self.is_due and (self.wanted or sum(it.news for it in self.table if it) > self.news_told):
            self.is_due = True
            self.world.after(5, self.push)

    def push(self) -> None:
        self.is_due = False
        if self.is_alive():
            frame = self.make()
            is_wanted = self.wanted is not None and self.wanted.is_met_by(frame)
            if is_wanted or frame.news > self.news_told:
                self.wanted = None if is_wanted else self.wanted
                self.tell(frame, True)

    def tell(self, frame: Frame, to_all: bool) -> None:
        world, now = self.world, self.world.now
        # A host that has just started waits until it has heard everyone, or could have.
        if now < self.born + GIVE_UP and None in self.table:
            return
        self.news_told = frame.news
        if not self.design.is_monotone:
            self.owed = [self.routes[0][1], *self.owed[:4]]
        elif to_all or not self.design.only_with_news:
            self.owed = [self.mark()]
        if self.part.parent:
            world.send_up(self.part.parent, self.part.place, frame, to_all)
        else:
            for output in world.outputs:
                output.count_bytes(frame, to_all)
                world.send(partial(output.hear, frame))

    def make(self) -> Frame:
        now, number = self.world.now, self.world.number()
        self.table = [it if it and now - it.made <= GIVE_UP else None for it in self.table]
        frames = [it for it in self.table if it]
        oldest = min((it.oldest for it in frames), default=now - GIVE_UP)
        if self.design.is_monotone:
            self.pass_marks()
            self.settle(min((it.settled for it in frames), default=now - GIVE_UP))
            self.passed[self.route] = number
            route, passed, settled = self.route, dict(self.passed), self.settled
        else:
            (route, passed), settled = self.extend_a_route(number, oldest), oldest
        pairs = zip(self.table, self.part.widths, strict=True)
        cut = tuple(reading for it, width in pairs for reading in (it.cut if it else (MISSING,) * width))
        return Frame(self, route, number, passed, now, settled, oldest, sum(it.news for it in frames), cut)

    def meets(self, floors: list[Floor]) -> bool:
        return all(not frame or floor.is_met_by(frame) for floor, frame in zip(floors, self.table, strict=True))

    def bar_the_missing(self, dates: list[int]) -> None:
        for place, date in enumerate(dates):
            if not self.table[place]:
                date = max(date, self.floors[place].by)
                self.floors[place] = Floor(by=-1 if self.design.flaw == DESIGNS["bad-return"].flaw else date)

    def pass_marks(self) -> None:
        for rank, (route, mark) in list(self.marks.items()):
            if self.meets(mark.floors):
                del self.marks[rank]
                self.bar_the_missing([it.by for it in mark.floors])
                self.slots[rank] = max(route, self.slots.get(rank, 0))
                known = {it: max(self.passed.get(it, -1), mark.passed.get(it, -1)) for it in self.slots.values()}
                self.passed = {**known, self.route: self.passed.get(self.route, -1)}
                if mark.speaks_for_earlier_starts:
                    self.twins_passed[rank] = max(self.twins_passed[rank], mark.made)

    def speaks_for_earlier_starts(self) -> bool:
        return self.settled > self.born or self.design.flaw == DESIGNS["bad-restart"].flaw

    def settle(self, by_children: int) -> None:
        self.settled = max(self.settled, by_children)
        if self.design.settles and self.speaks_for_earlier_starts():
            by_twins = min(at for rank, at in enumerate(self.twins_passed) if rank != self.rank)
            self.settled = max(self.settled, by_twins)
        self.bar_the_missing([by_children - 1] * len(self.table))

    def mark(self) -> Mark:
        return Mark(dict(self.passed), list(self.floors), self.world.now, self.speaks_for_earlier_starts())

    def extend_a_route(self, number: int, oldest: int) -> tuple[int, Clock]:
        """Today's routes.rs, with no digests. Frames are numbered as they are made, so ids order their ages."""
        now, most = self.world.now, self.design.most_passed
        fresh = (self.world.number(), Mark({}, [Floor()] * len(self.table), now))
        route, last = next((it for it in self.routes if self.meets(it[1].floors)), fresh)
        floors, passed = list(last.floors), dict(last.passed)
        self.routes = [it for it in self.routes if it[0] != route and now - it[1].made < LEASE]
        for other in [it for _, it in self.routes] + self.courses:
            if any(passed.get(key, -1) < at for key, at in other.passed.items()) and self.meets(other.floors):
                passed |= {key: at for key, at in other.passed.items() if at > passed.get(key, -1)}
                floors = [both(one, two) for one, two in zip(floors, other.floors, strict=True)]
        floors = [old.raised_to(it, self.design) if it else old for old, it in zip(floors, self.table, strict=True)]
        passed[route] = number
        self.world.made[number] = now
        recent = sorted(passed.items(), key=lambda it: -it[1])[: most + 1]
        self.routes = [(route, Mark(dict(recent), floors, now)), *self.routes[: most - 1]]
        return route, {key: at for key, at in recent if self.world.made[at] > oldest - 300}

    def twins(self) -> list[Host]:
        hosts = [it for it in self.part.hosts if self.world.now >= max(it.cut_until, self.cut_until)]
        return [it for it in hosts if it is not self]

    def mirror(self) -> None:
        marks = self.owed if self.design.pushes else []
        if self.is_alive() and (self.unmirrored or marks):
            for twin in self.twins():
                self.mirror_to(twin, sorted(self.unmirrored), marks)
        self.unmirrored, self.owed = set(), []

    def mirror_to(self, twin: Host, places: list[int], marks: list[Mark]) -> None:
        for mark in marks:
            each, fixed = (4, 3 * len(mark.passed)) if self.design.is_monotone else (8, 8 + 7 * len(mark.passed))
            self.world.count["twin bytes"] += fixed + each * len(mark.floors)
        frames = [(place, frame) for place in places if (frame := self.table[place])]
        self.world.send(partial(twin.hear_mirror, self, frames, marks))

    def hear_mirror(self, twin: Host, frames: list[tuple[int, Frame]], marks: list[Mark]) -> None:
        if self.is_alive():
            for place, frame in frames:
                self.take(place, frame)
            if self.design.is_monotone:
                for mark in marks:
                    self.marks[twin.rank] = (twin.route, mark)
                self.pass_marks()
            else:
                self.courses = [*marks, *self.courses][: 3 * self.design.most_passed]
            self.stir()

    def ask(self, floor: Floor) -> None:
        """Someone doubts its frames. A monotone host turns to its twins first, and to its children if that fails."""
        if not self.is_alive() or self.world.now < self.asked + PAUSE:
            return
        self.asked, self.wanted = self.world.now, floor
        self.stir()
        if self.design.is_monotone and (floor.route or self.design.settles):
            for twin in self.twins():
                self.world.send(partial(twin.catch_up, self))
            self.world.after(PAUSE, partial(self.ask_children, floor))
        else:
            self.ask_children(floor)

    def catch_up(self, twin: Host) -> None:
        if self.is_alive():
            self.make()
            self.world.count["fetches"] += 1
            self.mirror_to(twin, list(range(len(self.table))), [self.mark()])

    def ask_children(self, floor: Floor) -> None:
        if self.is_alive() and self.wanted:
            date = max(floor.by, floor.after)
            for child, frame in zip(self.part.children, self.table, strict=True):
                if frame and frame.settled <= date:
                    asked = child if isinstance(child, Gateway) else child.used(self.world.now)
                    self.world.send(partial(asked.ask, Floor(by=date)))


def merit(frame: Frame) -> tuple[int, int, int]:
    return -frame.cut.count(MISSING), frame.news, frame.oldest


def both(one: Floor, two: Floor) -> Floor:
    after, by = max(one.after, two.after), max(one.by, two.by)
    if one.route == two.route or min(one.by, two.by) < 0:
        return replace(max(one, two, key=lambda it: (it.by >= 0, it.id)), by=by, after=after)
    return Floor(by=by, after=after)


class Output:
    """A setpoint under a total: every new reading changes it."""

    def __init__(self, world: World) -> None:
        self.world, self.floor = world, Floor()
        self.last: Frame | None = None
        self.highest = [MISSING] * len(world.gateways)
        self.awaited: list[tuple[int, int]] = []
        self.doubted: int | None = None
        self.written = self.asked = 0

    def count_bytes(self, frame: Frame, to_all: bool) -> None:
        design, count = self.world.design, self.world.count
        count["answers"] += 1
        if design.proof == "vector":
            count["answer bytes"] += len(frame.cut)
        elif design.is_monotone:
            # It names its twins' frames when it answers out of turn, or when the child's floor is another's.
            is_same_path = not to_all and self.floor.route == frame.route
            count["answer bytes"] += 0 if is_same_path else 2 + 3 * (len(frame.passed) - 1)
        else:
            count["answer bytes"] += 7 * len(frame.passed) + (4 if design.proof == "shared" else 0)

    def is_proved(self, new: Frame) -> bool:
        proof, pairs = self.world.design.proof, zip(self.highest, new.cut, strict=True)
        if proof == "vector":
            return all(now == MISSING or now >= old for old, now in pairs)
        if proof == "news":
            return not self.last or new.news >= self.last.news
        if self.floor.is_met_by(new):
            return True
        # As if a digest always left out just the right frames: those that both share, and that have missed a beat.
        latest = max(self.highest)
        return proof == "shared" and all(
            now == MISSING or now > latest or old == now < new.made - 2 * BEAT for old, now in pairs
        )

    def hear(self, new: Frame) -> None:
        world, now, last = self.world, self.world.now, self.last
        if last and (last.sender is new.sender and last.id >= new.id or last.cut == new.cut):
            return
        # What is counted is an answer that brings news, or that comes when a move is overdue.
        matters = not last or last.sender is new.sender or new.news > last.news or now - self.written > BEAT + BATCH
        if not self.is_proved(new):
            if matters:
                self.doubted = self.doubted or now
                if now >= self.asked + PAUSE:
                    self.asked = now
                    world.send(partial(new.sender.ask, self.floor))
            return
        if now > START and (matters or self.doubted):
            world.count["changes"] += 1
            world.waits += [now - self.doubted] if self.doubted else []
        if last and now > START:
            world.count["lapsed"] += max(0, now - max(last.oldest + LEASE, self.written))
        self.highest = world.judge(self.highest, new)
        world.reactions += [now - at for index, at in self.awaited if new.cut[index] >= at]
        self.awaited = [(index, at) for index, at in self.awaited if new.cut[index] < at]
        self.floor, self.last, self.written = self.floor.raised_to(new, world.design), new, now
        self.doubted = None


def restart_before_a_mirror(design: Design) -> int:
    """Random runs miss this. A host answers on a reading that only it has, restarts, and then tells a twin its mark."""
    world = World(design, Weather(shape=(1,)), 0)
    gateway, hosts, output = world.gateways[0], world.root.hosts, world.outputs[0]
    for now, hearers in [(100, hosts), (200, hosts[:1])]:
        world.now = now
        for host in hearers:
            host.take(0, gateway.read())
            output.hear(host.make())
    world.now = 220
    world.restart(world.root, 0, 0)
    for twin in hosts[1].twins() if design.is_monotone else []:
        hosts[1].hear_mirror(twin, [], [twin.mark()])
    output.hear(hosts[1].make())
    return world.count["back"]


def centile(values: list[int], share: float) -> int:
    return sorted(values)[int(share * (len(values) - 1))] if values else 0


def report(name: str, weather: str, seeds: int) -> int:
    total: Counter[str] = Counter()
    waits: list[int] = []
    reactions: list[int] = []
    runs, parts, gateways = seeds * (20 if weather in CRUEL else 1), 0, 0
    for seed in range(runs):
        world = World(DESIGNS[name], WEATHERS[weather], seed).run()
        total.update(world.count)
        waits, reactions = waits + world.waits, reactions + world.reactions
        parts, gateways = len(world.parts), len(world.gateways)
    seconds = runs * END / 1000
    cells = [
        f"{name} | {weather} | {total['back']} | {total['changes']}",
        f"{100 - 100 * len(waits) / max(1, total['changes']):.1f}",
        f"{centile(waits, 0.5)}, {centile(waits, 0.99)}",
        f"{centile(reactions, 0.5)}, {centile(reactions, 0.9)}, {centile(reactions, 0.99)}",
        f"{100 * total['lapsed'] / (3 * runs * (END - START)):.2f}",
        f"{total['answer bytes'] / total['answers']:.1f} | {total['twin bytes'] / seconds / parts:.0f}",
        f"{total['fetches'] / seconds / parts:.2f} | {total['asks'] / seconds / gateways:.2f}",
    ]
    print("|", " | ".join(cells), "|", flush=True)
    return total["back"]


def main() -> int:
    print("| design | weather | back | changes | at once, % | wait p50, p99 | news p50, p90, p99 | lapsed, % ", end="")
    print("| B/answer | twins' B/s a part | fetches/s a part | asks/s a gateway |")
    is_wrong = False
    for name in sys.argv[2:] or DESIGNS:
        is_flawed = bool(DESIGNS[name].flaw)
        back = sum(report(name, it, int(sys.argv[1])) for it in (CRUEL if is_flawed else WEATHERS))
        scripted = restart_before_a_mirror(DESIGNS[name])
        print(f"| {name} | scripted restart | {scripted} |")
        back += scripted
        is_wrong |= is_flawed != (back > 0)
    return int(is_wrong)


if __name__ == "__main__":
    sys.exit(main())
