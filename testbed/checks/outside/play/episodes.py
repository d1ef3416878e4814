"""What happens in a run. Each episode begins with a sound grid and moving readings, and is followed by a lull."""
import random
import signal
import socket
import threading
from time import sleep

from rig.waiting import now

from . import grid

ANY_DISK = ("same", "same", "old", "empty", "corrupt", "full")
LOST_DISK = ("old", "empty", "corrupt")


def _maybe_still(s):
    """Half of the time the readings stop before the fault, so that no later change can repair what it leaves."""
    if s.rng.random() < 0.5:
        s.equipment.tell({"still": True})
        sleep(0.5)


def _feeders_of(s, gateways):
    return {s.first_model["bus"][gateway[4:]]["feeder"] for gateway in gateways}


def _restart(s, names, disks=("same",), down=0.2):
    s.crash(names, disks)
    sleep(down)
    s.cluster.start(names)


# ---- Nothing fails but sensors

def healthy(s):
    with s.serving(fast="P5", steady="P37"), s.operators.busy():
        sleep(10)
    s.equipment.tell({"churn": s.some(list(s.model["feeder"]), 0.5)})
    with s.serving(fast="P5", steady="P12"):
        sleep(5)


def bad_sensors(s):
    _maybe_still(s)
    silent, broken, stopped, noisy = ([gateway] for gateway in s.rng.sample(s.gateways, 4))
    inverters = [f"inverter/{name}" for name, row in s.model["inverter"].items() if f"bus/{row['bus']}" in silent]
    with s.serving(fast="P5", steady="P12", spared=_feeders_of(s, silent + broken + stopped)), socket.socket(socket.AF_UNIX) as deaf:
        deaf.connect(s.cluster.socket(noisy[0]))
        deaf.sendall(b'{"type":"watch"}\n')
        s.equipment.tell({"silent": silent + inverters[:1], "broken": broken, "wrong": noisy})
        s.network.send_garbage(s.some(s.controllers, 0.2) + noisy)
        s.cluster.kill(stopped, signal.SIGTERM)
        sleep(5)
    s.lull()  # The fail-safes must be the reference's too.
    s.equipment.tell({"silent": [], "broken": []})


# ---- Crashes

def three_percent_reboot(s):
    for disks in (("same",), ("empty",)):
        victims = s.some(s.poles, 0.03 * len(s.controllers) / len(s.poles))
        with s.serving(fast="P6", steady="P19"), s.operators.busy():
            _restart(s, victims, disks, down=5)
            sleep(3)


def storm(s):
    _maybe_still(s)
    with s.operators.busy():
        for _ in range(3):
            victims = s.some(s.controllers, s.rng.choice([0.1, 0.3])) + s.some(s.gateways, 0.1)
            _restart(s, victims, ANY_DISK, down=s.rng.choice([0.1, 1, 3]))
            sleep(s.rng.choice([0.5, 2.5, 4]))
        s.cluster.free_disks()


def gateways_restart(s):
    """Only gateways fail, so every copy of a boot number at a controller survives and can be reached."""
    victims = s.some(s.gateways, 0.15)
    with s.operators.busy():
        for _ in range(4):
            _restart(s, victims, ANY_DISK)
            sleep(s.rng.choice([0.3, 2.2, 3.5]))
            s.cluster.free_disks()


def gateways_restart_with_no_host(s):
    """Their disks are sound, so they know their fail-safes."""
    victims = s.some(s.gateways, 0.1)
    s.cluster.kill(victims)
    s.network.isolate(victims)
    s.cluster.start(victims)
    sleep(5)


def pauses(s):
    _maybe_still(s)
    with s.operators.busy():
        for seconds in (0.7, 1.9, 5):
            victims = s.some(s.controllers, 0.15) + s.some(s.gateways, 0.05) + [s.leader()]
            s.cluster.pause(victims)
            sleep(seconds)
            s.cluster.resume(victims)
            sleep(1.5)


def hiccups(s, held=0.05):
    """A long lull. Four times a second one controller is held up for 50 ms, as a small board with other work may be."""
    def hold_up(rng):
        while not over.wait(4 * held):
            victim = [rng.choice(s.controllers)]
            s.cluster.pause(victim)
            sleep(held)
            s.cluster.resume(victim)

    over = threading.Event()
    worker = threading.Thread(target=hold_up, args=[random.Random(s.rng.random())], daemon=True)
    worker.start()
    s.lull(50)
    over.set()
    worker.join()


def tiny_hiccups(s):
    """The control for `hiccups`: as much time is lost, but 10 ms at once."""
    hiccups(s, held=0.01)


def full_disks(s):
    """Disks fill under running nodes, and then there are deploys and restarts."""
    victims = s.some(s.poles, 0.3) + s.some(s.gateways, 0.2) + [s.leader()]
    for name in victims:
        s.cluster.set_disk(name, "full")
    with s.operators.busy():
        s.operators.deploy(s.whole_grid)
        sleep(4)
        _restart(s, s.some(victims, 0.5))
        sleep(5)
        s.cluster.free_disks()


def overload(s):
    with s.operators.busy(), s.cluster.starved(s.controllers + s.gateways, nice=s.rng.choice([-8, -13, -18])):
        sleep(12)


def controllers_overloaded(s):
    with s.operators.busy(), s.cluster.starved(s.controllers, nice=-15):
        _restart(s, s.some(s.poles, 0.05), down=4)
        sleep(6)


# ---- A gateway loses its disk, and so must learn its boot number from its hosts

def _amnesiacs(s):
    """An area, and some of its gateways, which have started more than once."""
    area = grid.area_of(s.model, s.rng.choice(list(s.model["bus"])))
    victims = s.some(s.gateways_of(area), 0.4)
    _restart(s, victims)
    sleep(4)
    return area, victims


def amnesia_with_hosts_down(s):
    """The gateways start once while half of their area is down. Then all is down, they lose their disks, and that half returns first."""
    area, victims = _amnesiacs(s)
    hosts = s.rng.sample(s.area(area), len(s.area(area)))
    s.crash(hosts[::2])
    _restart(s, victims)
    sleep(4)
    s.crash(hosts[1::2])
    _restart(s, victims, LOST_DISK)
    for half in (hosts[::2], hosts[1::2]):
        sleep(3)
        s.cluster.start(half)
    sleep(3)


def amnesia_with_hosts_cut_off(s):
    """The gateways start once among half of their area, and then, with no disk, among the other half."""
    area, victims = _amnesiacs(s)
    hosts = s.rng.sample(s.area(area), len(s.area(area)))
    for half, disks in ((hosts[::2], ("same",)), (hosts[1::2], LOST_DISK)):
        s.network.heal()
        s.network.cut(victims, half)
        _restart(s, victims, disks)
        sleep(5)


def amnesia_with_hosts_wiped(s):
    area, victims = _amnesiacs(s)
    _restart(s, victims + s.area(area), ("empty",))
    sleep(6)


def amnesia_after_hosts_wiped_in_turn(s):
    """One board at a time is replaced, as operations.md describes. Later the gateways lose their disks."""
    area, victims = _amnesiacs(s)
    for host in s.area(area):
        _restart(s, [host], ("empty",))
        sleep(1.5)
    sleep(3)
    _restart(s, victims, ("empty",))
    sleep(4)


def amnesia_after_hosts_were_full(s):
    """The gateways start while their hosts' disks are full. Then the area loses its power, and only the gateways their disks."""
    area, victims = _amnesiacs(s)
    for host in s.area(area):
        s.cluster.set_disk(host, "full")
    _restart(s, victims)
    sleep(5)
    s.crash(s.area(area))
    s.cluster.free_disks()
    _restart(s, victims, ("empty",))
    s.cluster.start(s.area(area))
    sleep(5)


def amnesia_after_a_deploy(s, disk="empty"):
    """Gateways get disks from before a deploy. Their substation has lost its own, and the poles, which keep theirs, are 3 s late to answer."""
    area, victims = _amnesiacs(s)
    s.operators.deploy(s.whole_grid)
    sleep(3)
    poles = [name for name in s.area(area) if name in s.poles]
    substations = [name for name in s.area(area) if name not in s.poles]
    s.network.cut(poles, victims)
    s.network.cut(substations, s.controllers)
    s.crash(substations, (disk,))
    s.crash(victims, ("old",))
    s.cluster.start(substations + victims)
    sleep(3)
    s.network.heal()
    sleep(3)


def old_disks_after_a_deploy(s):
    """The control for that: the substation keeps its disk."""
    amnesia_after_a_deploy(s, disk="same")


def amnesia_half_way_through_a_deploy(s, disk="old"):
    """A deploy reaches some gateways by their substation alone. It and the keepers go down, and the gateways get their old disks."""
    area, victims = _amnesiacs(s)
    s.network.isolate([name for name in s.area(area) if name in s.poles])
    s.operators.deploy(s.whole_grid)
    sleep(4)
    s.crash([name for name in s.controllers if name not in s.poles])
    s.network.heal()
    _restart(s, victims, (disk,))
    sleep(6)


def restart_half_way_through_a_deploy(s):
    """The control for that: the gateways keep their disks."""
    amnesia_half_way_through_a_deploy(s, disk="same")


def amnesia_with_hosts_changed(s):
    area, victims = _amnesiacs(s)
    first = victims[::2]  # These are off during the deploy. The others lose their disks after it.
    s.crash(first, LOST_DISK)
    s.deploy_grid(grid.with_buses_rehomed(s.model, [gateway[4:] for gateway in victims], s.rng))
    sleep(3)
    s.crash(victims[1::2], LOST_DISK)
    s.crash([area + "a"])  # It is often a host both before and after.
    s.cluster.start(victims)
    sleep(5)


def amnesia_while_removed(s):
    """Buses leave the grid. Their gateways lose their disks, and some of their hosts restart. Then they come back."""
    before = s.model
    smaller = grid.without_devices(s.model, s.operators.exemptible, s.rng, buses=len(s.gateways) // 12)
    victims = [f"bus/{bus}" for bus in before["bus"] if bus not in smaller["bus"]]
    _restart(s, victims)
    sleep(4)
    s.deploy_grid(smaller)
    sleep(5)
    _restart(s, victims + s.some(s.poles, 0.3), ("same",))
    _restart(s, victims, LOST_DISK)
    sleep(3)
    s.deploy_grid(before)
    sleep(4)


# ---- Long outages, after which nodes may have given up on each other

def blackout(s):
    """Everything loses power at once, just after a deploy was saved."""
    _maybe_still(s)
    s.operators.deploy(s.whole_grid)
    s.crash(s.controllers + s.gateways)
    sleep(1)


def long_cut(s):
    area = f"s{s.rng.randrange(5)}"
    s.network.isolate(s.area(area) + s.gateways_of(area))
    s.network.isolate(s.some(s.poles, 0.1) + s.some(s.gateways, 0.05))
    with s.operators.busy(pause=3):
        sleep(10)
        s.operators.deploy(s.whole_grid)
        _maybe_still(s)
        sleep(30)


def long_outage(s):
    area = f"s{s.rng.randrange(5)}"
    s.crash(list(dict.fromkeys(s.area(area) + s.some(s.poles, 0.1))), ("same", "old", "empty"))
    with s.operators.busy(pause=3):
        sleep(10)
        s.operators.deploy(s.whole_grid)
        _maybe_still(s)
        sleep(30)


def keepers_cut_off_after_a_deploy(s):
    """The grid is half way from one edition to the next when it loses the keepers."""
    late = s.some(s.poles, 0.4)
    s.network.isolate(late)
    s.operators.deploy(s.whole_grid)
    sleep(1)
    s.crash(s.cluster.keepers)
    s.network.heal()
    _restart(s, s.some(s.gateways, 0.1) + s.some(s.poles, 0.1), ("same", "old"))
    sleep(15)


# ---- The network

def partitions(s):
    _maybe_still(s)
    with s.operators.busy():
        for _ in range(3):
            area = f"s{s.rng.randrange(5)}"
            s.rng.choice([lambda: s.network.isolate(s.area(area) + s.gateways_of(area)),
                          lambda: s.network.isolate(s.some(s.controllers, 0.3)),
                          lambda: s.network.isolate([s.leader()] + s.some(s.gateways, 0.1)),
                          lambda: s.network.cut(s.some(s.controllers, 0.5), s.some(s.controllers + s.gateways, 0.5))])()
            sleep(s.rng.choice([1.5, 3, 5]))
            s.network.heal()


def gateways_cut_off(s):
    """Nothing changes meanwhile, so a `hold` output has no cause to be written."""
    s.equipment.tell({"still": True})
    sleep(4)
    s.network.isolate(s.some(s.gateways, 0.5))
    sleep(4)


def poles_lose_their_gateways(s):
    """In each area, two poles of one feeder reach no gateway. Each site has a third host, which reaches everyone."""
    pairs = {}
    for feeder, row in s.model["feeder"].items():
        homes = [bus["controller"] for bus in s.model["bus"].values() if bus["feeder"] == feeder]
        poles = list(dict.fromkeys(home for home in homes if home in s.poles))
        if len(poles) == 2 or (len(poles) > 2 and row["controller"] not in pairs):
            pairs[row["controller"]] = poles[:2]
    if pairs:
        s.network.cut([pole for pair in pairs.values() for pole in pair], s.gateways)
        sleep(5)
        with s.serving(steady="P19"):
            sleep(4)


def one_way_cuts(s):
    _maybe_still(s)
    everyone = s.controllers + s.gateways
    with s.operators.busy():
        for percent in (100, 100, 40):
            few = s.some(s.controllers, 0.25) + s.some(s.gateways, 0.05) + [s.leader()]
            senders, receivers = s.rng.sample([list(dict.fromkeys(few)), everyone], 2)
            s.network.cut(senders, receivers, both_ways=False, percent=percent)
            sleep(4)
            s.network.heal()


def harsh_spell(s):
    s.network.set_links("harsh")
    with s.operators.busy():
        sleep(4)
        _restart(s, s.some(s.poles, 0.05), down=3)
        sleep(3)
        s.network.heal()


# ---- Deploys

def program_deploys(s):
    with s.serving(fast="P5", steady="P37"), s.operators.busy():
        first = s.operators.deploy(s.whole_grid, must=["P37", "saved"])
        sleep(3)
        stale = s.operators.shadow(s.whole_grid)
        promote = s.operators.shadow(s.whole_grid)
        sleep(2)
        stale(must=["P40", "refused"])
        promote(must=["P40", "saved"])
        s.operators.deploy(not s.whole_grid and s.links != "harsh")
        sleep(2)
        s.operators.roll_back(must=["P38", "saved"])
        s.operators.roll_back(first, must=["P38", "saved"])
        sleep(3)


def deploys_under_faults(s):
    _maybe_still(s)
    with s.operators.busy():
        s.network.isolate(s.some(s.poles, 0.2) + s.some(s.gateways, 0.05))
        s.operators.deploy(s.whole_grid)
        _restart(s, s.some(s.poles, 0.2) + s.some(s.gateways, 0.1), ("same", "old"))
        s.operators.deploy(s.whole_grid)
        s.network.heal()
        s.network.isolate(s.some(s.poles, 0.2))
        s.operators.roll_back()
        sleep(2)
        s.network.heal()


def devices_removed_and_added(s):
    _maybe_still(s)
    before = s.model
    with s.operators.busy():
        s.deploy_grid(grid.without_devices(s.model, s.operators.exemptible, s.rng))
    s.lull()
    s.equipment.tell({"still": False})
    s.deploy_grid(before)
    sleep(4)


def devices_moved(s):
    """Some inverters go to another gateway, and then come back."""
    _maybe_still(s)
    before = s.model
    s.deploy_grid(grid.with_inverters_moved(s.model, s.second_buses), must=["P39", "saved"])
    sleep(3)
    s.lull()
    s.deploy_grid(before, must=["P39", "saved"])
    sleep(3)


def devices_moved_under_faults(s):
    """The gateways that lose inverters are cut off during the deploy. When the inverters move back, those that lose them are dead."""
    _maybe_still(s)
    before, moved = s.model, grid.with_inverters_moved(s.model, s.second_buses)
    givers, takers = (sorted({f"bus/{model['inverter'][name]['bus']}" for name in s.second_buses if name in model["inverter"]})
                      for model in (before, moved))
    s.network.isolate(givers)
    s.deploy_grid(moved)
    sleep(s.rng.choice([0.5, 4]))
    s.lull()
    s.cluster.kill(takers)  # Unlike `crash`, this keeps no copy of the disk, which a later `old` could bring back.
    s.deploy_grid(before)
    sleep(4)


def standby_dropped_and_restored(s):
    """A pole is dead. The standby that serves its site leaves the grid, and is back a second later."""
    sites, before = (s.operators.read("sites", timeout=10) or {}).get("sites", []), s.model
    pairs = [site["hosts"][:2] for site in sites if site["gateways"] and len(set(site["hosts"][:2]) & set(s.poles)) == 2]
    if not pairs:
        return
    pole, standby = s.rng.choice(pairs)
    s.crash([pole])
    sleep(3)
    s.deploy_grid(grid.without_controller(before, standby))
    sleep(1)
    s.deploy_grid(before)
    sleep(5)
    with s.serving(steady="P19"):
        sleep(4)


def controllers_readdressed(s):
    """Each controller of an area in turn gets a new address, while one gateway is off. This comes last: old disks have old addresses."""
    area = grid.area_of(s.model, s.rng.choice(list(s.model["bus"])))
    s.cluster.kill([s.rng.choice(s.gateways_of(area))])
    for controller in reversed(s.area(area)):
        s.readdress(controller)
        sleep(2)
    sleep(3)


def buses_rehomed(s):
    """Buses go to other controllers, and a controller leaves the grid and comes back."""
    with s.serving(fast="P5", steady="P37"), s.operators.busy():
        s.deploy_grid(grid.with_buses_rehomed(s.model, s.some(list(s.model["bus"]), 0.2), s.rng))
        sleep(4)
        before = s.model
        s.deploy_grid(grid.without_controller(s.model, s.rng.choice(s.poles)))
        sleep(4)
        s.deploy_grid(before)
        sleep(4)


def grid_deploy_under_faults(s):
    _maybe_still(s)
    with s.operators.busy():
        s.network.isolate(s.some(s.gateways, 0.2) + s.some(s.poles, 0.1))
        down = s.some(s.gateways, 0.1) + s.some(s.poles, 0.1)
        s.crash(down)
        for _ in range(2):
            s.deploy_grid(grid.with_buses_rehomed(s.model, s.some(list(s.model["bus"]), 0.5), s.rng))
            sleep(2)
        s.network.heal()


# ---- Keepers

def many_saves(s):
    """Enough for the oldest records to go to the keepers' archive."""
    with s.operators.busy(pause=0.02):
        for _ in range(100):
            sleep(1)
            if (s.operators.read("facts") or {}).get("revision", 0) > 1100:
                break


def leaders_crash(s):
    with s.operators.busy(pause=0.15):
        for disk in s.rng.sample(ANY_DISK, 4):
            _restart(s, [s.leader()], (disk,), down=s.rng.choice([0.1, 2]))
            sleep(2)
            s.cluster.free_disks()
            s.await_keepers(30)


def leaders_cut_off(s):
    """A cut is between nodes only, so operators still reach the leader that is cut off."""
    with s.operators.busy(pause=0.15):
        for both_ways in (True, False):
            s.network.isolate([s.leader()], both_ways)
            sleep(5)
            if both_ways:
                s.operators.put_mark(timeout=10, must=["P28", "saved"])
            s.network.heal()
            sleep(1)
        leader = [s.leader()]
        s.cluster.pause(leader)
        sleep(5)
        s.cluster.resume(leader)
        sleep(1)


def quorums(s):
    leader = s.leader()
    keepers = [leader] + [name for name in s.rng.sample(s.cluster.keepers, 5) if name != leader]
    with s.operators.busy(pause=0.3):
        s.crash(keepers[:2])
        s.operators.put_mark(timeout=15, must=["P28", "saved"])
        s.crash(keepers[2:3])
        s.operators.put_mark(must=["P30", "not saved"], tries=1)
        s.cluster.start(keepers)
        s.operators.put_mark(timeout=15, must=["P28", "saved"])
        s.crash(keepers[1:])  # A power cut to all, in the midst of saves. The last leader loses its disk, and stays off.
        s.crash(keepers[:1], LOST_DISK)
    sleep(3)
    with s.serving(fast="P18"):
        _restart(s, s.some(s.poles, 0.01), down=1)
        sleep(5)
    s.cluster.start(keepers[1:])
    s.operators.put_mark(timeout=20, must=["P28", "saved"])


def keepers_restart_across_a_dead_link(s):
    """All five restart, and two cannot reach each other. Any four with only one of those two are enough."""
    one, other = s.rng.sample(s.cluster.keepers, 2)
    s.network.cut([one], [other])
    _restart(s, s.cluster.keepers)
    s.operators.put_mark(timeout=10, must=["P28", "saved"])


def lifetimes(s):
    for kills_leader in (False, True):
        s.operators.put_for_a_while(5)
        if kills_leader:
            sleep(1)
            _restart(s, [s.leader()])
        for _ in range(16):
            s.operators.read("facts")
            sleep(0.5)


def keeper_replaced(s):
    old = s.leader()
    new = next(name for name in s.controllers if name not in s.poles + s.cluster.keepers)
    with s.operators.busy(pause=0.15):
        sleep(1)
        if s.operators.change(["keeper", "replace", old, new], timeout=15, must=["P36", "saved"]):
            s.cluster.keepers = [new if name == old else name for name in s.cluster.keepers]
            s.awaited = [new]
            s.await_keepers(30)
        _restart(s, [old], ("empty",))
        sleep(2)


# ---- All at once

def chaos(s):
    """Faults of every kind overlap, while programs and grids are deployed. Gateways keep their disks: `amnesia` is for that."""
    def deploy(rng):
        while not over.wait(rng.uniform(1, 4)):
            rng.choice([lambda: s.operators.deploy(rng.random() < 0.5 and s.links != "harsh", timeout=5),
                        lambda: s.deploy_grid(grid.with_buses_rehomed(s.model, rng.sample(list(s.model["bus"]), 8), rng)),
                        s.operators.roll_back])()

    everyone, over = s.controllers + s.gateways, threading.Event()
    deployer = threading.Thread(target=deploy, args=[random.Random(s.rng.random())], daemon=True)
    with s.operators.busy():
        deployer.start()
        for step in range(50):
            if step % 15 == 0:
                s.cluster.resume(everyone)  # A node that is stuck for 15 s may abort, says operations.md.
            s.rng.choice([lambda: s.crash(s.some(s.controllers, 0.1), ANY_DISK),
                          lambda: s.crash(s.some(s.gateways, 0.05), ("same", "full")),
                          lambda: s.cluster.pause(s.some(everyone, 0.05)),
                          lambda: s.network.cut(s.some(s.controllers, 0.2), s.some(everyone, 0.7), s.rng.random() < 0.5, s.rng.choice([30, 100])),
                          lambda: s.equipment.tell({"still": s.rng.random() < 0.4}),
                          lambda: s.cluster.start(everyone), lambda: s.cluster.start(everyone),
                          lambda: s.cluster.resume(everyone), s.network.heal, s.cluster.free_disks])()
            sleep(s.rng.uniform(0, 0.8))
        over.set()
        s.cluster.resume(everyone)
        deployer.join()


# ---- Who may do what

def bad_changes(s):
    o, refused = s.operators, lambda promise: dict(must=[promise, "refused"])
    o.put_mark(who="view", **refused("P49"))
    o.deploy(s.whole_grid, who="ann", **refused("P49"))
    o.roll_back(1, who="ann", **refused("P49"))
    o.change(["revoke", s.poles[0]], who="ann", revokes=s.poles[0], **refused("P49"))
    o.put("mark", "f1", 1000, **refused("P66"))
    o.put("mark", "nowhere", 1, **refused("P66"))
    o.put("mark", "f1", "1e999", **refused("P66"))
    o.put_file(last=1000, **refused("P31"))
    o.put_file(must=["P31", "saved"])


def revocations(s):
    """All three go on running. This comes last in a schedule, since it is for good."""
    o, pole = s.operators, s.rng.choice(s.poles)
    area = s.first_model["controller"][pole]["substation"]
    gateway = s.rng.choice([g for g in s.gateways if g not in s.gateways_of(area)])  # Two thieves may talk to each other.
    o.put_mark(who="eve", must=["P49", "saved"])
    with o.busy():
        o.change(["revoke", "--operator", "eve"], must=["P50", "saved"])
        o.put_mark(who="eve", must=["P50", "without effect"])
        sleep(1)
        o.read("facts", who="eve", must=["P50", "refused"])
        o.change(["revoke", pole], revokes=pole, must=["P51", "saved"])
        o.change(["revoke", gateway], revokes=gateway, must=["P52", "saved"])
    s.lull()
    s.equipment.tell({"still": False})
    _restart(s, s.gateways_of(area) + s.some(grid.poles_of(s.model, area), 0.3), ("same", "old", "empty"))
    _restart(s, [s.leader()])
    o.put_mark(who="eve", timeout=15, must=["P50", "without effect"])
    sleep(4)


# ---- One node's link

def one_slow_pole(s, names=None):
    """One controller's link is slow, and at last holds packets back for longer than a lease. Its standbys are well."""
    for seconds in (0.15, 0.35, 0.7, 3):
        victim = [s.rng.choice(names or s.poles)]
        with s.serving(fast="P5", steady="P19"), s.operators.busy():
            s.network.slow(victim, seconds)
            sleep(6)
            s.network.heal()
            sleep(3)


def one_slow_substation(s):
    one_slow_pole(s, [name for name in s.controllers if name not in s.poles])


def slow_gateways(s):
    """Only their own feeders may suffer."""
    for seconds in (0.25, 0.5, 0.9, 3):
        victims = s.rng.sample(s.gateways, 2)
        with s.serving(fast="P5", steady="P12", spared=_feeders_of(s, victims)), s.operators.busy():
            s.network.slow(victims, seconds)
            sleep(5)
            s.network.heal()
            sleep(4)


def one_narrow_pole(s):
    """One pole's link carries too little. Its standbys are well."""
    for kbyte_s in (4, 1):
        with s.serving(fast="P5", steady="P19"), s.operators.busy():
            s.network.cap(s.rng.choice(s.poles), kbyte_s)
            sleep(7)
            s.network.heal()
            sleep(2)


def slow_nodes_restart(s):
    """Packets from before a restart, a deploy or a move arrive after it."""
    before = s.model
    for model in (grid.with_inverters_moved(before, s.second_buses), before):
        victims = s.some(s.gateways, 0.3) + s.some(s.poles, 0.2) + [s.leader()]
        s.network.slow(victims, s.rng.choice([2.5, 4]))
        sleep(1)
        s.network.heal()
        _restart(s, s.some(victims, 0.6), ("same", "old", "empty"))
        s.deploy_grid(model, must=["P39", "saved"])
        s.operators.deploy(s.whole_grid)
        sleep(6)
        s.await_keepers(30)


def replays(s):
    s.network.echo(0.3)
    with s.serving(fast="P5", steady="P53"), s.operators.busy():
        sleep(8)
    _restart(s, s.some(s.gateways, 0.2) + s.some(s.poles, 0.2), ("same", "old", "empty"))
    sleep(5)
    s.network.heal()
    sleep(4)


# ---- Deploys that change a program's shape, or a bus's area

def _deploy_spare(s, kind="leased", column="pulse", timer=1, timekeepers=False, **how):
    return s.operators.deploy(s.whole_grid, spare=dict(kind=kind, column=column, timer=timer, timekeepers=timekeepers), **how)


def _drop_spare(s):
    s.operators.deploy(s.whole_grid, flags=["--leave", "spare=unwritten"], must=["P41", "saved"])


def shapes_change(s):
    """An output is added. Its state and its timer are replaced, it becomes `hold` and is leased again, and it is dropped."""
    _deploy_spare(s, must=["P37", "saved"])
    sleep(4)
    with s.serving(fast="P5", steady="P37"), s.operators.busy():
        for change in (dict(timer=2), dict(column="last", timer=2), dict(kind="hold"), dict(kind="hold", column="last"), dict()):
            _deploy_spare(s, **change, must=["P37", "saved"])
            sleep(3.5)
        s.operators.roll_back(must=["P38", "saved"])
        sleep(3)
    s.lull()
    _deploy_spare(s, column="last", must=["P37", "saved"])  # while the readings stand still
    s.lull()
    s.operators.deploy(s.whole_grid, must=["P41", "refused"])
    _drop_spare(s)


def shapes_change_under_faults(s):
    relays = sorted({f"bus/{row['bus']}" for row in s.model["relay"].values()})
    for kinds in (("leased", "hold", "leased"), ("hold", "leased", "hold")):
        s.equipment.tell({"still": False})
        for kind in kinds:
            down = s.some(relays, 0.25) + s.some(s.poles, 0.1)
            s.network.isolate(s.some(relays, 0.25) + s.some(s.poles, 0.1))
            s.crash(down, ("same", "same", "old"))
            _deploy_spare(s, kind, s.rng.choice(["pulse", "last"]), s.rng.choice([1, 2]))
            sleep(s.rng.choice([0.5, 3]))
            s.network.heal()
            s.cluster.start(down)
            sleep(s.rng.choice([1, 4]))
        s.lull()
    _drop_spare(s)


def idle_gateways_get_work(s):
    """The feeders' own gateways have been running with nothing to do. A deploy gives them a timer, one takes it away, and one gives it back."""
    s.cluster.add_gateways(s.timekeepers)
    _deploy_spare(s, must=["P37", "saved"])
    sleep(8)
    for timekeepers in (True, False, True):
        s.equipment.tell({"still": False})
        with s.serving(fast="P5", steady="P37"):
            _deploy_spare(s, timekeepers=timekeepers, must=["P37", "saved"])
            s.equipment.tell({"still": True})
            s.lull(8.5 if timekeepers else 25)
    _drop_spare(s)


def buses_go_abroad(s):
    """Buses go to other areas and come back, with no fault."""
    before = s.model
    for model in (grid.with_buses_abroad(before, s.some(list(before["bus"]), 0.06), s.rng), before):
        s.equipment.tell({"still": False})
        sleep(1)
        with s.serving(fast="P5", steady="P37"):
            s.deploy_grid(model, must=["P39", "saved"])
            sleep(2)
            s.lull()


def buses_go_abroad_under_faults(s):
    """Their gateways are off meanwhile, and some lose their disks. On the way back they are cut off."""
    before, buses = s.model, s.some(list(s.model["bus"]), 0.06)
    victims, abroad = [f"bus/{bus}" for bus in buses], grid.with_buses_abroad(before, buses, s.rng)
    s.crash(victims, ("same", "old", "empty"))
    s.cluster.init(abroad)
    s.deploy_grid(abroad, must=["P39", "saved"])
    sleep(3)
    s.lull()
    s.network.isolate(victims)
    s.cluster.init(before)
    s.deploy_grid(before, must=["P39", "saved"])
    sleep(6)


# ---- More harm to keepers

def keepers_die_amid_saves(s):
    """Each save reaches every feeder, so one is often half delivered when the power goes."""
    def save():
        while not over.is_set():
            s.operators.put_file(timeout=1, tries=1)

    for _ in range(3):
        over = threading.Event()
        savers = [threading.Thread(target=save, daemon=True) for _ in range(3)]
        for saver in savers:
            saver.start()
        sleep(s.rng.uniform(1, 2))
        s.crash(s.cluster.keepers)
        over.set()
        sleep(2)
        with s.serving(fast="P18", steady="P18"):
            sleep(7)
        for saver in savers:
            saver.join()
        s.cluster.start(s.cluster.keepers)
        s.operators.put_mark(timeout=20, must=["P28", "saved"])
        sleep(2)


def quorums_of_three(s):
    leader = s.leader()
    keepers = [leader] + [name for name in s.cluster.keepers if name != leader]
    with s.operators.busy(pause=0.3):
        s.crash(keepers[:1])
        s.operators.put_mark(timeout=15, must=["P28", "saved"])
        s.crash(keepers[1:2])
        s.operators.put_mark(must=["P30", "not saved"], tries=1)
        s.cluster.start(keepers)
        s.operators.put_mark(timeout=15, must=["P28", "saved"])
        sleep(2)
        leader = s.leader()
        s.cluster.kill(keepers)  # A power cut to all, in the midst of saves. The last leader loses its disk.
        s.crash([leader], LOST_DISK)
        s.cluster.start(keepers)
        s.operators.put_mark(timeout=20, must=["P28", "saved"])


def keeper_revoked(s):
    """The leader is replaced and revoked, and goes on running. This comes last in a schedule, since it is for good."""
    o, old = s.operators, s.leader()
    new = next(name for name in s.controllers if name not in s.poles + s.cluster.keepers)
    with o.busy(pause=0.15):
        o.change(["revoke", old], revokes=old, must=["P36", "refused"])
        if not o.change(["keeper", "replace", old, new], timeout=15, must=["P36", "saved"]):
            return
        s.cluster.keepers = [new if name == old else name for name in s.cluster.keepers]
        s.awaited = [new]
        s.await_keepers(30)
        sleep(2)
        o.change(["revoke", old], revokes=old, timeout=15, must=["P51", "saved"])
        sleep(2)
    s.lull()
    s.equipment.tell({"still": False})
    with o.busy(pause=0.3):
        s.cluster.kill([old])  # It comes back with a disk on which it is still a keeper, as the others restart.
        s.cluster.set_disk(old, "old")
        _restart(s, s.cluster.keepers)
        s.cluster.start([old])
        _restart(s, s.gateways_of(s.model["controller"][old]["substation"]), ("same", "old", "empty"))
        o.put_mark(timeout=20, must=["P28", "saved"])
        sleep(4)


# ---- The faults behind known bugs

# A relay's samples: a lone dip between spells that are each too short, and then several dips before a long one.
FLICKER = [0] * 20 + [1] * 7 + [0] * 2 + [1] * 7 + [0] * 20 + ([1] * 3 + [0]) * 4 + [1] * 24


def relays_flicker(s):
    s.equipment.tell({"flicker": FLICKER})
    with s.serving(fast="P5", steady="P12"):
        sleep(25)


def relays_flicker_across_brief_cuts(s):
    s.equipment.tell({"flicker": FLICKER})
    for _ in range(12):
        s.network.isolate(s.gateways)
        sleep(0.6)
        s.network.heal()
        sleep(1.3)


def timers_amid_saves(s, save=lambda s: s.operators.put_file()):
    """No spell is under a second, and each long one follows two of those. Every feeder gets a new plan twice a second."""
    s.equipment.tell({"flicker": [1] * 5 + [0] * 5 + [1] * 28 + [0] * 5 + [1] * 5 + [0] * 28})
    sleep(4)
    with s.serving(fast="P5", steady="P37"):
        end = now() + 40
        while now() < end:
            save(s)
            sleep(0.4)


def timers_amid_rehoming(s):
    """The same, while a tenth of the buses go to other poles every two seconds."""
    def rehome(s):
        s.deploy_grid(grid.with_buses_rehomed(s.model, s.some(list(s.model["bus"]), 0.1), s.rng))
        sleep(1.3)

    timers_amid_saves(s, rehome)


def timers_as_readings_stop(s, deploys=True):
    """Spells of a second. Buses go to other areas, or come back, and two seconds later the readings stand still."""
    before = s.model
    for turn in range(10):
        s.equipment.tell({"flicker": [1] * 6 + [0] * 6, "still": False})
        sleep(3)
        with s.serving(fast="P5", steady="P37"):
            if deploys:
                s.deploy_grid(before if turn % 2 else grid.with_buses_abroad(before, s.some(list(before["bus"]), 0.06), s.rng))
            sleep(2)
            s.equipment.tell({"still": True})
            sleep(5.5)


def timers_as_readings_stop_with_no_deploy(s):
    """The control for that."""
    timers_as_readings_stop(s, deploys=False)


def timers_with_no_saves(s):
    """The control for that."""
    timers_amid_saves(s, lambda s: None)


def long_dips_across_cuts(s, cut=1.4):
    """Spells and dips are of a second each, so no timer may end. Gateways are cut off now and then."""
    s.equipment.tell({"flicker": [0] * 20 + ([1] * 5 + [0] * 5) * 4})
    sleep(5)
    for _ in range(8):
        if cut:
            s.network.isolate(s.gateways)
            sleep(cut)
        s.network.heal()
        sleep(1.7)


def cuts_as_long_as_a_timer_bears(s, least=1.2):
    """No reading changes. Gateways are cut off for about as long as it takes to start a timer again."""
    s.equipment.tell({"still": True})
    sleep(5)
    for turn in range(12):
        s.network.isolate(s.gateways)
        sleep(least + turn % 6 * 0.25)
        s.network.heal()
        sleep(5.5)


def cuts_longer_than_a_timer_bears(s):
    """The control for that."""
    cuts_as_long_as_a_timer_bears(s, least=4)


def long_dips_with_no_cuts(s):
    """The control for that."""
    long_dips_across_cuts(s, cut=0)


def keepers_die_half_way_through_a_save(s, keepers_die=True):
    """Some poles miss a save, by a cut from the substations that lasts until just after every keeper has died."""
    substations = [name for name in s.controllers if name not in s.poles]
    s.network.cut(substations, s.some(s.poles, 0.5), both_ways=False)
    s.operators.put_file(must=["P28", "saved"])
    sleep(0.3)
    s.crash(s.cluster.keepers * keepers_die)
    s.network.heal()
    sleep(3)
    with s.serving(fast="P18", steady="P18"):
        sleep(8)


def keepers_outlive_half_a_save(s):
    """The control for that."""
    keepers_die_half_way_through_a_save(s, keepers_die=False)


def gateways_lose_disks_with_no_keeper(s, disk="empty"):
    """Their hosts are well, and have their fail-safes."""
    s.crash(s.cluster.keepers)
    sleep(2)
    victims = s.some(s.gateways, 0.1)
    s.crash(victims, (disk,))
    since = now()
    s.cluster.start(victims)
    sleep(6)
    s.events.add("among hosts", nodes=victims, since=since)


def gateways_keep_disks_with_no_keeper(s):
    """The control for that."""
    gateways_lose_disks_with_no_keeper(s, disk="same")


def old_disks_after_a_move(s, disk="old"):
    """The gateways that gave inverters away start with disks from before, and reach nobody."""
    before = s.model
    givers = sorted({f"bus/{before['inverter'][name]['bus']}" for name in s.second_buses})
    s.deploy_grid(grid.with_inverters_moved(before, s.second_buses), must=["P39", "saved"])
    s.lull()
    s.network.isolate(givers)
    _restart(s, givers, (disk,))
    sleep(5)
    s.lull()
    s.deploy_grid(before, must=["P39", "saved"])
    sleep(3)


def same_disks_after_a_move(s):
    """The control for that."""
    old_disks_after_a_move(s, disk="same")


def devices_moved_amid_saves(s, saves=True):
    """Nothing fails. Inverters go to other gateways and come back, while every feeder's fact is being changed."""
    before = s.model
    for model in (grid.with_inverters_moved(before, s.second_buses), before) * 2:
        s.deploy_grid(model, must=["P39", "saved"])
        for _ in range(5 * saves):
            s.operators.put_file()
        sleep(4)


def devices_moved_with_no_saves(s):
    """The control for that."""
    devices_moved_amid_saves(s, saves=False)


def idle_gateways_go_abroad(s, abroad=True):
    """Buses leave the grid, and later come back in other areas."""
    before = s.model
    smaller = grid.without_devices(before, s.operators.exemptible, s.rng, buses=3)
    buses = [bus for bus in before["bus"] if bus not in smaller["bus"]]
    s.deploy_grid(smaller, must=["P39", "saved"])
    sleep(12)
    s.deploy_grid(grid.with_buses_abroad(before, buses * abroad, s.rng), must=["P39", "saved"])
    s.lull(22)
    s.deploy_grid(before, must=["P39", "saved"])
    sleep(3)


def idle_gateways_come_home(s):
    """The control for that."""
    idle_gateways_go_abroad(s, abroad=False)


def poles_die_behind_long_links(s, seconds=0.2):
    """Every gateway is over 400 ms from its hosts, there and back. One pole at a time dies."""
    s.network.slow(s.gateways, seconds)
    sleep(8)
    for _ in range(3):
        with s.serving(steady="P19"):
            _restart(s, [s.rng.choice(s.poles)], down=3)
            sleep(3)


def poles_die_behind_short_links(s):
    """The control for that."""
    poles_die_behind_long_links(s, seconds=0)


def last_host_serves(s):
    """All of a site's hosts but the last die in turn. They are no keepers, and every other site keeps a host too."""
    sites = (s.operators.read("sites", timeout=10) or {}).get("sites", [])
    choices = [site["hosts"][:-1] for site in sites if site["gateways"] and len(site["hosts"]) > 2]
    choices = [dead for dead in choices if not set(dead) & set(s.cluster.keepers) and all(set(site["hosts"]) - set(dead) for site in sites)]
    with s.serving(fast="P6", steady="P19"):
        for host in s.rng.choice(choices or [[]]):
            s.crash([host])
            sleep(3)
        sleep(4)


# ---- Links that queue, disks that forget, and everything at once

def one_queueing_pole(s, names=None):
    """One controller's link carries too little, and queues the rest. Its standbys are well."""
    for kbyte_s in (16, 8, 4, 1):
        with s.serving(fast="P5", steady="P19"), s.operators.busy():
            s.network.queue([s.rng.choice(names or s.poles)], kbyte_s)
            sleep(8)
            s.network.heal()
            sleep(4)


def one_queueing_substation(s):
    one_queueing_pole(s, [name for name in s.controllers if name not in s.poles])


def all_links_queue(s):
    for kbyte_s in (8, 2):
        s.equipment.tell({"still": False})
        s.network.queue(s.controllers, kbyte_s)
        with s.operators.busy():
            sleep(10)
        s.network.heal()
        sleep(4)  # The queues empty.
        s.lull()


def power_cuts(s):
    """The keepers, and two gateways with kept states, lose what they had not synced. This comes last in a schedule."""
    gateways = s.rng.sample(sorted({f"bus/{row['bus']}" for row in s.model["relay"].values()}), 2)
    cut_power = s.cluster.move_to_ext4(s.cluster.keepers + gateways)
    s.operators.put_mark(timeout=20, must=["P28", "saved"])
    with s.operators.busy(pause=0.02):
        for turn in range(14):
            sleep(s.rng.uniform(2.5, 4))
            victims = ([s.leader()] if turn % 3 == 2 else s.cluster.keepers) + gateways
            cut_power(victims)
            s.cluster.start(victims)
            s.operators.put_mark(timeout=20, must=["P28", "saved"])


def polite_restarts(s):
    """Each controller in turn is stopped by SIGTERM, as for an upgrade."""
    with s.serving(fast="P5", steady="P19"), s.operators.busy():
        for name in s.rng.sample(s.controllers, min(20, len(s.controllers))):
            s.cluster.kill([name], signal.SIGTERM)
            s.cluster.start([name])
            sleep(3)


def cuts_heal_together(s, gateways=2):
    """With an even seed: poles come back just as gateways elsewhere in the scope do."""
    for _ in range(16):
        s.network.isolate(s.some(s.poles, 0.2) + s.rng.sample(s.gateways, gateways))
        sleep(s.rng.uniform(2, 3))
        s.network.heal()
        sleep(2)


def cuts_of_poles_alone(s):
    """The control for that."""
    cuts_heal_together(s, gateways=0)


def all_feeders_churn(s):
    """For P20, which is read from the `load` events."""
    sleep(8)
    s.events.add("churn")
    s.equipment.tell({"churn": list(s.model["feeder"])})
    with s.serving(steady="P12"):
        sleep(20)


def saves_while_gateways_stay_away(s):
    """Buses leave the grid. Their gateways die, hang or are cut off, and stay so while a deploy brings them back and saves go on."""
    before = s.model
    smaller = grid.without_devices(s.model, s.operators.exemptible, s.rng, buses=max(3, len(s.gateways) // 10))
    absent = [f"bus/{bus}" for bus in before["bus"] if bus not in smaller["bus"]]
    s.deploy_grid(smaller)
    sleep(4)
    s.crash(absent[::3])
    s.cluster.pause(absent[1::3])
    s.network.isolate(absent[2::3])
    with s.operators.busy(pause=s.rng.choice([0.3, 3])):
        s.deploy_grid(before)
        sleep(8)
        s.operators.deploy(s.whole_grid)
        sleep(8)
    s.cluster.resume(absent)


def saves_while_poles_hear_no_keeper(s):
    """Some poles, and their standbys, go on computing. All the others have the new revisions."""
    area = grid.area_of(s.model, s.rng.choice(list(s.model["bus"])))
    s.network.cut(grid.poles_of(s.model, area)[1:], [name for name in s.controllers if name not in s.poles])
    with s.operators.busy():
        s.operators.deploy(s.whole_grid)
        sleep(14)


def poles_blink(s):
    """A third of the poles at a time lose their links for about a second, so that hosts take over each other's sites."""
    for _ in range(15):
        s.network.isolate(s.some(s.poles, 0.3))
        sleep(s.rng.choice([0.6, 1, 1.4]))
        s.network.heal()
        sleep(s.rng.uniform(0.5, 2))


def moves_in_chaos(s):
    """As `chaos`, but inverters move, buses go abroad, outputs change their kind, and gateways are stopped or lose their disks."""
    def deploy(rng):
        while not over.wait(rng.uniform(1, 3)):
            moves = {name: bus for name, bus in s.second_buses.items() if rng.random() < 0.5}
            model = grid.with_buses_abroad(grid.with_inverters_moved(before, moves), rng.sample(list(before["bus"]), rng.choice([0, 0, 3])), rng)
            if rng.random() < 0.6:
                s.deploy_grid(model)
            else:
                _deploy_spare(s, rng.choice(["leased", "hold"]), rng.choice(["pulse", "last"]), rng.choice([1, 2]))

    before, everyone, over = s.first_model, s.controllers + s.gateways, threading.Event()
    deployer = threading.Thread(target=deploy, args=[random.Random(s.rng.random())], daemon=True)
    with s.operators.busy():
        deployer.start()
        for step in range(50):
            if step % 15 == 0:
                s.cluster.resume(everyone)
            s.rng.choice([lambda: s.crash(s.some(s.controllers, 0.1), ANY_DISK),
                          lambda: s.crash(s.some(s.gateways, 0.1), ("same", "same", "empty", "full")),
                          lambda: s.cluster.kill([name for name in s.some(s.controllers, 0.1) if name not in s.cluster.paused], signal.SIGTERM),
                          lambda: s.cluster.pause(s.some(everyone, 0.05)),
                          lambda: s.network.cut(s.some(everyone, 0.15), s.some(everyone, 0.9), s.rng.random() < 0.5, s.rng.choice([30, 100])),
                          lambda: s.equipment.tell({"still": s.rng.random() < 0.4}),
                          lambda: s.cluster.start(everyone), lambda: s.cluster.start(everyone),
                          lambda: s.cluster.resume(everyone), s.network.heal, s.cluster.free_disks])()
            sleep(s.rng.uniform(0, 0.8))
        over.set()
        s.cluster.resume(everyone)
        deployer.join()


# ---- Keys. No episode that runs `init` may follow these, since the authority's folder is a copy.

def _retire(s, generation, name="--all", force=False, outcome="saved"):
    return s.operators.change(["rotate", "retire", name, "--below", str(generation), *["--force"] * force], timeout=15, must=outcome and ["P89", outcome])


def _new_keys(s, but=()):
    """Boards get theirs one by one, over two seconds."""
    generation, names = s.keys.issue(), [name for name in s.cluster.nodes if name not in but]
    s.events.add("old keys", nodes=but)
    for name in random.sample(names, len(names)):
        s.keys.install([name])
        sleep(2 / len(names))
    sleep(3)
    return generation


def keys_rotate(s):
    """Nothing fails."""
    with s.serving(fast="P5", steady="P89"), s.operators.busy():
        for _ in range(2):
            _retire(s, _new_keys(s))
            s.operators.put_mark(who="retired", tries=1, must=["P90", "without effect"])
            sleep(5)
            s.operators.read("facts", who="retired", must=["P90", "refused"])


def boards_enrol(s):
    names = [s.leader(), s.rng.choice(s.poles), s.rng.choice(s.gateways)]
    with s.serving(fast="P5", steady="P89"), s.operators.busy():
        generation = s.keys.enrol(names)
        _retire(s, generation, names[1], outcome="without effect")
        s.keys.install(names)
        sleep(3)
        for name in names:
            _retire(s, generation, name)
        sleep(6)


def keys_rotate_as_hosts_fail(s):
    """A pole is dead throughout, and the leader dies just after the save. Neither alone may cost a fail-safe."""
    with s.serving(fast="P5", steady="P89"):
        s.crash([s.rng.choice(s.poles)], ("same", "old"))
        generation, leader = _new_keys(s), s.leader()
        _retire(s, generation, force=True)
        s.crash([leader])
        sleep(7)
        s.cluster.start(s.controllers)
        sleep(4)


def keys_rotate_as_keepers_die(s):
    with s.serving(fast="P18", steady="P18"):
        _retire(s, _new_keys(s))
        sleep(s.rng.choice([0, 0.1, 0.3]))
        s.crash(s.cluster.keepers)
        sleep(6)
        _restart(s, [s.rng.choice(s.poles)])
        sleep(4)


def keys_rotate_before_a_blackout(s):
    _retire(s, _new_keys(s))
    sleep(s.rng.choice([0, 0.2, 1]))
    s.crash(s.controllers + s.gateways, ("same", "same", "same", "old", "empty"))
    sleep(1)


def old_keys_stay(s):
    """A pole and a gateway go on running with retired keys, and then get new ones."""
    pole = s.rng.choice([site["hosts"][0] for site in (s.operators.read("sites", timeout=10) or {}).get("sites", []) if site["gateways"] and site["hosts"][0] in s.poles] or s.poles)
    left = [pole, s.rng.choice([g for g in s.gateways if g not in s.gateways_of(s.model["controller"][pole]["substation"])])]
    generation = _new_keys(s, but=left)
    _retire(s, generation, outcome="without effect")
    if _retire(s, generation, force=True):
        since = now() + 5
        sleep(9)
        s.events.add("shut out", nodes=left, since=since)
    s.keys.install(left)
    sleep(2)  # A daemon takes it up "within a second or so".


def keys_rotate_in_chaos(s, episode=chaos):
    def rotate():
        while not over.is_set():
            _retire(s, _new_keys(s), force=True, outcome=None)

    over = threading.Event()
    rotator = threading.Thread(target=rotate, daemon=True)
    rotator.start()
    episode(s)
    over.set()
    s.network.heal()
    s.cluster.free_disks()
    s.cluster.start(s.cluster.nodes)
    rotator.join()


def keys_rotate_amid_moves(s):
    keys_rotate_in_chaos(s, moves_in_chaos)


# ---- An upgrade from the build that `--before` names

def a_past(s):
    """Leaves facts, a timed row, a shadow, a revocation and moved devices on the disks."""
    with s.operators.busy(pause=0.2):
        s.operators.deploy(s.whole_grid)
        s.operators.change(["revoke", "--operator", "eve"], must=["P50", "saved"])
        s.deploy_grid(grid.with_inverters_moved(s.model, s.second_buses), must=["P39", "saved"])
        s.operators.put_for_a_while(3600)
        s.promote = s.operators.shadow(s.whole_grid)
        sleep(5)


def upgrade(s):
    """The three steps of operations.md. It follows `a_past`."""
    s.cluster.kill(s.gateways, signal.SIGTERM)
    s.cluster.kill(s.controllers, signal.SIGTERM)
    s.cluster.back_up(s.cluster.nodes)
    s.cluster.install(s.poletop)
    s.operators.poletop, s.operators.knows_stop = s.poletop, True
    s.cluster.start(s.controllers)
    s.operators.read("facts", timeout=30, must=["P91", "saved"])
    s.lull(12)
    s.operators.put_mark(who="eve", must=["P91", "without effect"])
    s.promote(must=["P91", "saved"])
    s.operators.roll_back(must=["P91", "saved"])
    s.operators.exports = s.dispatch
    for _ in range(2):  # A later rollback must not drop the dispatcher's output.
        s.operators.deploy(s.whole_grid, must=["P91", "saved"])
    s.deploy_grid(s.first_model, must=["P91", "saved"])


# ---- One node fails, in a way that is not a clean death

def _one_at_a_time(s, names, harms):
    """Each harm is done to one controller, whose twins are well, and is then ended."""
    for harm in harms:
        victim = [s.rng.choice(names)]
        with s.serving(fast="P5", steady="P19"):
            harm(victim)
            sleep(s.rng.choice([0.7, 1.5, 4]))
            s.network.heal()
            s.cluster.resume(victim)
            s.cluster.start(victim)
            sleep(3)


def _half_deaths(s):
    def crash_loop(victim):
        for _ in range(5):
            _restart(s, victim, ("same", "empty") if victim[0] in s.poles else ("same",), down=0.1)
            sleep(s.rng.uniform(0.2, 0.9))

    everyone = s.controllers + s.gateways
    return [s.cluster.pause, crash_loop,
            lambda victim: s.network.cut(victim, everyone, both_ways=False),
            lambda victim: s.network.cut(everyone, victim, both_ways=False),
            lambda victim: s.network.cut(victim, s.controllers),
            lambda victim: s.network.cut(victim, s.controllers, both_ways=False),
            lambda victim: s.network.cut(s.controllers, victim, both_ways=False),
            lambda victim: s.network.cut(victim, s.gateways, both_ways=False),
            lambda victim: s.network.cut(s.gateways, victim, both_ways=False),
            lambda victim: s.network.cut(victim, s.some(everyone, 0.5)),
            lambda victim: s.network.cut(victim, everyone, percent=50)]


def one_pole_half_dies(s):
    _one_at_a_time(s, s.poles, _half_deaths(s))


def one_substation_half_dies(s):
    _one_at_a_time(s, [name for name in s.controllers if name not in s.poles], _half_deaths(s))


def one_gateway_fails(s):
    """Only its own feeder may suffer."""
    everyone = s.controllers
    for harm in (s.cluster.pause, s.crash, lambda it: s.crash(it, ("empty",)), lambda it: s.cluster.kill(it, signal.SIGTERM),
                 lambda it: s.network.cut(it, everyone, both_ways=False), lambda it: s.network.cut(everyone, it, both_ways=False),
                 lambda it: s.network.cut(it, everyone, percent=60)):
        victim = [s.rng.choice(s.gateways)]
        with s.serving(fast="P5", steady="P12", spared=_feeders_of(s, victim)):
            harm(victim)
            sleep(s.rng.choice([0.7, 1.5, 4]))
            s.network.heal()
            s.cluster.resume(victim)
            s.cluster.start(victim)
            sleep(5)


# ---- The benchmark's bad day

def _cellular(s, weak, slowed=()):
    """Gateways are 65 ms from their hosts and lose 3%. Weak ones are 150 ms away and lose 5%."""
    s.network.heal()
    s.network.slow_each({name: (0.125 if name in weak else 0.04) + 0.2 * (name in slowed) for name in s.gateways})
    for names in (s.gateways, weak):
        s.network.cut(names, s.controllers, percent=2)


def bad_day(s):
    """Four troubles of 15 s each. In each, one gateway is dark and another stalls. Only their feeders, and those with no host, may be slow."""
    weak, areas = s.some(s.gateways, 0.1), s.rng.sample([f"s{n}" for n in range(5)], 4)
    poles = grid.poles_of(s.model, areas[0])
    blacked_out = [name for area in areas[2:] for name in s.area(area) + s.gateways_of(area)]
    _cellular(s, weak)
    for down, slowed, lost in ((poles[:round(0.3 * len(s.area(areas[0])))], [], []), (s.area(areas[1]), [], areas[1:2]), ([], s.some(s.gateways, 0.5), []), (blacked_out, [], areas[2:])):
        sleep(10)
        dark, stalled = s.rng.sample(s.gateways, 2)
        with s.serving(fast="P5", spared=_feeders_of(s, [dark, stalled, *(name for area in lost for name in s.gateways_of(area))])):
            _cellular(s, weak, slowed)
            s.network.isolate([dark, *down])  # A power cut closes no socket.
            s.crash(down)
            s.cluster.pause([stalled])
            sleep(s.rng.uniform(0.3, 1))
            s.cluster.resume([stalled])
            sleep(14)
        _cellular(s, weak)
        s.cluster.start(down)
    s.network.cut(blacked_out, s.controllers + s.gateways, percent=10)
    sleep(10)


SCHEDULES = {
    "basic": [healthy, bad_sensors, three_percent_reboot, program_deploys, lifetimes, bad_changes, revocations],
    "crashes": [gateways_restart, gateways_restart_with_no_host, storm, pauses, full_disks, storm, three_percent_reboot],
    "amnesia": [amnesia_with_hosts_down, amnesia_with_hosts_cut_off, amnesia_with_hosts_changed,
                amnesia_after_hosts_wiped_in_turn, amnesia_with_hosts_wiped, amnesia_after_hosts_were_full, amnesia_after_a_deploy,
                amnesia_half_way_through_a_deploy, amnesia_while_removed],
    "outages": [blackout, long_cut, long_outage, keepers_cut_off_after_a_deploy],
    "network": [partitions, one_way_cuts, harsh_spell, deploys_under_faults, gateways_cut_off, poles_lose_their_gateways,
                partitions, one_way_cuts],
    "overload": [overload, controllers_overloaded, overload, healthy],
    "grid": [devices_removed_and_added, devices_moved, devices_moved_under_faults, buses_rehomed, standby_dropped_and_restored,
             grid_deploy_under_faults, gateways_restart, controllers_readdressed],
    "keepers": [leaders_crash, leaders_cut_off, many_saves, quorums, keepers_restart_across_a_dead_link, lifetimes,
                keeper_replaced, leaders_crash],
    "chaos": [chaos] * 5,
    "tour": [healthy, bad_sensors, three_percent_reboot, gateways_restart, devices_moved, program_deploys, quorums, lifetimes,
             keeper_replaced, bad_changes, revocations],  # has a case for every row of the table
    "harsh": [healthy, three_percent_reboot, deploys_under_faults, storm, partitions, leaders_crash, hiccups],
}
CONTROLS = [cuts_of_poles_alone, tiny_hiccups, old_disks_after_a_deploy, restart_half_way_through_a_deploy, keepers_outlive_half_a_save,
            gateways_keep_disks_with_no_keeper, same_disks_after_a_move, idle_gateways_come_home, poles_die_behind_short_links,
            timers_with_no_saves, long_dips_with_no_cuts, devices_moved_with_no_saves, timers_as_readings_stop_with_no_deploy,
            cuts_longer_than_a_timer_bears]  # for reproductions
# What `mixed` draws from. It is fixed, so that a seed keeps its meaning.
MIXED = [episode for episode in dict.fromkeys(sum(SCHEDULES.values(), [])) if episode not in (revocations, controllers_readdressed)]
SCHEDULES |= {
    "slow": [one_slow_pole, one_slow_substation, slow_gateways, one_narrow_pole, replays, slow_nodes_restart],
    "shapes": [shapes_change, shapes_change_under_faults, buses_go_abroad, buses_go_abroad_under_faults, idle_gateways_get_work],
    "known": [keepers_die_half_way_through_a_save, gateways_lose_disks_with_no_keeper, last_host_serves, poles_die_behind_long_links,
              old_disks_after_a_move, devices_moved_amid_saves, idle_gateways_go_abroad],
    "timers": [relays_flicker, relays_flicker_across_brief_cuts, timers_amid_saves, timers_amid_rehoming, timers_as_readings_stop,
               long_dips_across_cuts, cuts_as_long_as_a_timer_bears],
    "queues": [one_queueing_pole, one_queueing_substation, all_links_queue],
    "power": [polite_restarts, power_cuts],
    "wild": [moves_in_chaos] * 5,
    "returns": [all_feeders_churn, cuts_heal_together],
    "absent": [saves_while_gateways_stay_away, poles_blink, saves_while_poles_hear_no_keeper, saves_while_gateways_stay_away],
    "keys": [keys_rotate, boards_enrol, keys_rotate_as_hosts_fail, old_keys_stay, keys_rotate_as_keepers_die, keys_rotate_before_a_blackout,
             keys_rotate_in_chaos, keys_rotate_amid_moves],
    "upgraded": [a_past, upgrade, healthy, storm, leaders_crash, keys_rotate, boards_enrol, gateways_restart],
    "day": [bad_day],
    "halves": [one_pole_half_dies, one_substation_half_dies, one_gateway_fails],
    "seats": [keepers_die_amid_saves, keeper_revoked],
    "three": [leaders_crash, leaders_cut_off, quorums_of_three, keepers_die_amid_saves, lifetimes, keeper_revoked],
}
EPISODES = {episode.__name__: episode for episodes in [*SCHEDULES.values(), CONTROLS] for episode in episodes}


def schedule(name, rng):
    """A schedule by its name; `mixed`, which is eight episodes of any kind; or several schedules and episodes, with commas between."""
    if name == "mixed":
        return rng.sample(MIXED, 8)
    return [episode for word in name.split(",") for episode in (SCHEDULES.get(word) or [EPISODES[word]])]
