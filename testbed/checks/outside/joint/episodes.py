"""What is done to the grid. A lull follows each episode."""

import contextlib
import csv
import re
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator
from time import sleep

from rig.waiting import now

from .model import ON_INVERTERS
from .stage import Stage

DISKS = ("same", "same", "old", "empty")
Episode = Callable[[Stage], None]


def _some(s: Stage, names: list[str], share: float) -> list[str]:
    return s.rng.sample(names, max(1, round(share * len(names))))


def _everyone(s: Stage) -> list[str]:
    return s.controllers + s.gateways + s.services


@contextlib.contextmanager
def _amid_saves(s: Stage, pause: float = 2.5) -> Iterator[None]:
    """All is healed before the operators are waited for."""
    with s.teams.busy(pause) as rest:
        yield
        rest()
        s.heal()


def teams_arrive(s: Stage) -> None:
    s.open_control_room()
    s.add_teams()


def calm(s: Stage) -> None:
    with s.all_is_well(), s.teams.busy():
        sleep(20)


def stillness(s: Stage) -> None:
    """Its lull is exact, so it can last a whole lease."""
    with s.all_is_well():
        sleep(6)


def trespass(s: Stage) -> None:
    teams, feeder, refused = s.teams, s.rng.choice(list(s.model["feeder"])), {"must": ["P107", "without effect"]}
    own, other = teams.write("market")[1], teams.write("fleet")[1]
    teams.stop(must=["P86", "saved"])
    _back_up(s, "trespass.backup")
    inverter = next(iter(s.model["inverter"]))
    commands: list[list[object]] = [
        ["deploy", other, "--yes"],
        ["deploy", own, other, "--yes"],
        ["deploy", "--shadow", other],
        ["deploy", own, "--yes", "--insist"],
        ["deploy", own, "--yes", "--grid", s.work / "cluster/grid"],
        ["deploy", teams.write("main")[1], "--yes"],
        ["remove", "roofs", "--yes"],
        ["rollback", "--program", "main", "--yes"],
        ["rollback", "--grid", "--yes"],
        ["restore", s.work / "trespass.backup", "--yes"],
        ["put", "order_main", f"feeder={feeder}", "n=11111"],
        ["put", "tag", f"inverter={inverter}"],
        ["grid", "put", "inverter", f"id={inverter}", "rated_kw=1"],
        ["schedule", "envelope", "--clear", "--yes"],
        ["override", "mine", "limit", "--at-most", 5, "--on", f"feeder/{feeder}", "--reason", "work"],
        ["lift", "stop", "--force"],
        ["revoke", "--operator", "ann"],
    ]
    for words in commands:
        teams.change(*words, who="market", **refused)
    teams.lift("stop", must=["P86", "saved"])
    teams.change("stop", who="market", sets={"override/stop": ["all", 0]}, must=["P107", "saved"])
    teams.change("lift", "stop", who="market", sets={"override/stop": None}, must=["P107", "saved"])


def long_leases(s: Stage) -> None:
    """Every program gets a lease of a minute, and then a short one, while some gateways are cut off and others restart."""
    for name in s.teams.programs:
        s.teams.deploy(name, lease=60, must=["P37", "saved"])
    sleep(4)
    s.network.isolate(_some(s, s.gateways, 0.2))
    s.cluster.kill(_some(s, s.gateways, 0.1), signal.SIGTERM)
    s.crash(_some(s, s.gateways, 0.1), DISKS)
    sleep(3)
    s.cluster.start(s.gateways)
    for name in s.teams.programs:
        s.teams.deploy(name, lease=min(s.teams.leases[name]))
    sleep(6)
    s.world.silent = set(_some(s, list(s.model["bus"]), 0.1))
    sleep(4)


def minute_leases_in_chaos(s: Stage) -> None:
    for name in s.teams.programs:
        s.teams.deploy(name, lease=60, must=["P37", "saved"])
    leases, s.teams.leases = s.teams.leases, {it: [60] for it in s.teams.programs}
    chaos(s)
    s.teams.leases = leases


def silence(s: Stage) -> None:
    """Sensors and meters fall silent for longer than a reading lasts. The broker and its driver restart meanwhile."""
    s.teams.deploy("billing", lease=10, is_loose=False)
    s.world.silent = set(_some(s, list(s.model["bus"]), 0.15))
    for name in ("mqtt", "broker", "mqtt"):
        sleep(4)
        s.crash([name, *_some(s, s.gateways, 0.1)])
        sleep(4)
        s.cluster.start(_everyone(s))


def crashes(s: Stage) -> None:
    with _amid_saves(s):
        for _ in range(3):
            s.crash(_some(s, s.controllers, 0.3) + _some(s, s.gateways, 0.15) + _some(s, s.services, 0.2), DISKS)
            sleep(s.rng.choice([0.3, 2, 5]))
            s.cluster.start(_everyone(s))
            sleep(s.rng.choice([1, 4]))


def pauses(s: Stage) -> None:
    with _amid_saves(s):
        for seconds in s.rng.sample([0.6, 3, 13], 3):
            s.cluster.pause(_some(s, s.controllers, 0.4) + _some(s, s.gateways, 0.15) + _some(s, s.services, 0.4))
            sleep(seconds)
            s.heal()
            sleep(1.5)


def cuts(s: Stage) -> None:
    with _amid_saves(s):
        for victims, seconds in [(s.cluster.keepers, 5), (_some(s, list(s.addresses), 0.4), 13), (s.rooftops, 6)]:
            s.network.isolate(list(victims), both_ways=s.rng.random() < 0.6)
            sleep(seconds)
            s.heal()
            sleep(1.5)


def chaos(s: Stage) -> None:
    with _amid_saves(s):
        end = now() + 25
        while now() < end:
            victims = _some(s, _everyone(s), s.rng.choice([0.02, 0.1, 0.2]))
            harm = s.rng.choice(["crash", "crash", "pause", "cut", "start", "heal", "heal"])
            if harm == "crash":
                s.cluster.resume(victims)
                s.crash(victims, DISKS)
            elif harm == "pause":
                s.cluster.pause(victims)
            elif harm == "cut":
                s.network.isolate(_some(s, list(s.addresses), 0.2), both_ways=s.rng.random() < 0.5)
            elif harm == "heal":
                s.heal()
            else:
                s.cluster.start(_everyone(s))
            sleep(s.rng.uniform(0.3, 2.5))


def blackout(s: Stage) -> None:
    with _amid_saves(s, pause=1):
        sleep(3)
        s.crash(_everyone(s))
        sleep(3)
        for name in s.rng.sample(_everyone(s), len(_everyone(s))):
            s.cluster.start([name])
            sleep(0.1)
        sleep(4)


def handovers(s: Stage) -> None:
    """One program or the stop holds devices down, and another takes over. Some nodes miss it all, and a later change too."""
    teams = s.teams

    def hold(name: str) -> None:
        if name == "stop":
            return teams.stop()
        if f"program/{name}" not in s.saved():
            teams.deploy(name, is_loose=False)
        if s.saved().get(f"order_{name}/f0", 99_000) > 12_000:
            teams.order_all(name, 11)

    def release(name: str) -> None:
        if name == "stop":
            teams.lift("stop")
        elif name == "main" or s.rng.random() < 0.3:
            teams.order_all(name, 80)
        else:
            teams.remove(name)

    for name in teams.overrides():
        teams.lift(name)
    for name in ON_INVERTERS:
        teams.deploy(name, is_loose=False)
        teams.order_all(name, 80 if name == "main" else 11)
    holder = "fleet"
    for name in ("market", "billing"):
        teams.remove(name)
    for _ in range(5):
        s.lull()
        s.world.frozen = None
        heir = s.rng.choice([it for it in [*ON_INVERTERS, *ON_INVERTERS[1:], "stop"] if it != holder])
        absent = _some(s, s.gateways, 0.25) + _some(s, s.controllers[5:], 0.15)
        s.cluster.pause(absent)
        s.network.isolate(_some(s, s.gateways, 0.2), both_ways=s.rng.random() < 0.5)
        hold(heir)
        release(holder)
        sleep(s.rng.choice([0, 2]))
        teams.order_all(*(("main", 79) if heir == "stop" else (heir, 11)))
        sleep(s.rng.choice([0.5, 2]))
        holder = heir
    release(holder)


def moves(s: Stage) -> None:
    """Inverters go to and fro between two gateways, under long leases."""
    s.teams.is_moving = True
    s.rng.choice([chaos, minute_leases_in_chaos])(s)
    s.teams.is_moving = False


def restore(s: Stage) -> None:
    """A backup is put in force on running keepers, amid crashes."""
    revision = _back_up(s, "running.backup")
    with s.teams.busy(pause=1):
        sleep(6)
    s.crash(_some(s, s.controllers[7:] + s.gateways, 0.2), DISKS)
    _restore(s, "running.backup", revision)


def keepers_lost(s: Stage) -> None:
    """The steps of backups.md, after saves that the backup lacks. Some gateways restart meanwhile."""
    revision = _back_up(s, "lost.backup")
    with s.teams.busy(pause=1):
        sleep(5)
    s.teams.override()
    s.lull()
    s.world.frozen = None
    s.cluster.kill(s.cluster.keepers)
    for keeper in s.cluster.keepers:
        s.cluster.set_disk(keeper, "empty")
        # A copy of a disk from before the loss would be another history.
        while backups := s.cluster.nodes[keeper].backups:
            shutil.rmtree(backups.pop())
    s.events.add("lost", after=revision)
    s.crash(_some(s, s.gateways, 0.2))
    sleep(3)
    s.heal()
    _restore(s, "lost.backup", revision)
    s.teams.envelopes("--yes", everyone=True, must=["P92", "saved"])
    s.teams.plan("--yes")
    s.teams.deploys.clear()
    sleep(6)


def _back_up(s: Stage, name: str) -> int:
    return int(re.findall(r"revision (\d+)", s.command("backup", s.work / name))[0])


def _restore(s: Stage, name: str, revision: int) -> None:
    for _ in range(5):
        if s.teams.change("restore", s.work / name, "--yes", restores=revision):
            return
        sleep(3)
    s.expect("P92", "a backup is restored", False, s.events.changes[-1])


def a_past(s: Stage) -> None:
    """Under the earlier release, it leaves something in every store."""
    s.open_control_room()
    with s.teams.busy(pause=1):
        sleep(20)
    for name in s.teams.overrides():
        s.teams.lift(name)
    s.teams.override(must=["P84", "saved"])
    s.teams.envelopes(everyone=True, must=["P88", "saved"])
    s.teams.set("tag", "inverter", list(s.model["inverter"])[-1], True, must=["P3", "saved"])
    s.cluster.kill(s.gateways[-1:])
    sleep(20)


def upgrade(s: Stage) -> None:
    """The steps of the changelog, one controller at a time. One gateway is forgotten for a while."""
    revision = _back_up(s, "upgrade.backup")
    report, history = s.command("report", "--by", "customer", "--csv"), s.work / "historian/data"
    alarms = (history / "events.jsonl").read_text()
    forgotten = s.gateways[0]
    s.cluster.kill(s.gateways[1:], signal.SIGTERM)
    for name in s.controllers + s.gateways:
        s.cluster.nodes[name].command[0] = s.poletop
    s.cluster.poletop = s.operators.poletop = s.poletop
    poles = [it for it in s.controllers if it not in s.cluster.keepers]
    left = _some(s, poles, 0.4)
    for name in s.rng.sample(s.controllers, len(s.controllers)):
        if name not in left:
            s.cluster.kill([name], signal.SIGTERM)
            s.cluster.start([name])
            sleep(0.5)
    s.operators.read("facts", timeout=30, must=["P91", "saved"])
    while True:
        _status_lists(s, left)
        if not left:
            break
        for name in [left.pop() for _ in left[:2]]:
            s.cluster.kill([name], signal.SIGTERM)
            s.cluster.start([name])
    logs = "".join((s.folder / f"logs/{it}.log").read_text() for it in s.controllers)
    for who in (forgotten, "p"):
        lines = re.findall(rf".*{who}.* speaks .*", logs)
        s.expect("P125", "a log names a peer of another protocol", lines, lines[:1] or f"no line has {who}")
    s.cluster.kill([forgotten], signal.SIGTERM)
    s.equipment.offers_timers = True
    s.cluster.start(s.gateways)
    s.lull()
    s.cluster.kill(s.services, signal.SIGTERM)
    s.open_control_room()
    sleep(12)
    before, after = _energies(report), _energies(s.command("report", "--by", "customer", "--csv"))
    s.expect(
        "P91",
        "the historian's energies stay",
        before and all(after.get(it, 0) >= kwh for it, kwh in before.items()),
        (before, after),
    )
    s.expect(
        "P91", "the log of alarms stays", alarms and (history / "events.jsonl").read_text().startswith(alarms), alarms
    )
    s.world.frozen = None
    with s.teams.busy(pause=1):
        sleep(4)
    _restore(s, "upgrade.backup", revision)


def _status_lists(s: Stage, left: list[str]) -> None:
    since = now()
    while True:
        status = s.command("status")
        lines = re.findall(r"(?m)^UPGRADE.*(?:\n +.*)*", status)
        named = {it for it in s.controllers if re.search(rf"\b{it}\b", "".join(lines))}
        if named == set(left) or now() > since + 20:
            break
        sleep(1)
    s.expect("P125", "status lists the controllers that are left", named == set(left), f"{left} are left: {status}")
    s.events.add("note", text=f"With {left} left, status said {lines} after {now() - since:.0f} s.")


def _energies(report: str) -> dict[str, float]:
    return {row["customer"]: float(row["energy_kwh"] or 0) for row in csv.DictReader(report.splitlines())}


@contextlib.contextmanager
def _little_room(s: Stage, times: float) -> Iterator[None]:
    """All datagrams share one queue, with room for so many times the traffic of the last five seconds. With 0 there is no queue.

    The readings stand still, since each that crosses a threshold is a burst of its own."""
    s.world.frozen = s.world.stamp()
    sleep(3)
    began, before = now(), _datagrams()
    sleep(5)
    usual = (_datagrams() - before) / (now() - began)
    s.events.add("usual", since=began)
    queue = f"tbf rate {round(times * usual * 1500 * 8)} burst 150000 mpu 1500 limit {round(times * usual * 3 * 200)}"
    if times:
        subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", *queue.split()], check=True)
    yield
    s.events.add("relieved", room=times)
    sleep(25)
    s.events.add("watched")
    if times:
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)


def _datagrams() -> int:
    with open("/proc/net/snmp") as counters:
        return int([line for line in counters if line.startswith("Udp:")][1].split()[1])


def starved(s: Stage) -> None:
    with _little_room(s, 0), s.cluster.starved(s.controllers + s.gateways, nice=-13):
        sleep(10)


def delayed(s: Stage) -> None:
    with _little_room(s, 0):
        s.network.slow(s.controllers, 1.5)
        sleep(6)
        s.network.heal()


def paused_with_little_room(s: Stage) -> None:
    with _little_room(s, 3):
        s.cluster.pause(s.controllers)
        sleep(3)
        s.cluster.resume(s.controllers)


def delayed_with_little_room(s: Stage) -> None:
    with _little_room(s, 3):
        s.network.slow(s.controllers, 1.5)
        sleep(3)
        s.network.heal()


SCHEDULES: dict[str, list[Episode]] = {
    "teams": [teams_arrive, calm, trespass, handovers, crashes, restore, cuts, keepers_lost, chaos],
    "leases": [teams_arrive, long_leases, silence, pauses, minute_leases_in_chaos, moves, blackout, stillness],
    "upgrade": [a_past, upgrade, teams_arrive, crashes, keepers_lost, chaos],
    "chaos": [teams_arrive, *[chaos, minute_leases_in_chaos, moves] * 3],
    "overload": [starved, delayed, paused_with_little_room, delayed_with_little_room],
}
EPISODES = {it.__name__: it for episodes in SCHEDULES.values() for it in episodes}
