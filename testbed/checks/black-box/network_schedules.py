"""What is done to a cluster whose links are standard, but for the faults: 20 to 30 ms, with 1% loss, on both hops."""

from contextlib import contextmanager
from time import sleep

from rig.relay import STANDARD, Links
from rig.waiting import now
from stage import GATEWAYS, KEEPERS, POLES

HARSH = Links(delay_s=0.1, jitter_s=0.1, loss=0.1)
# Some packets come after the leases that they could grant have ended.
SHUFFLING = Links(delay_s=0.02, jitter_s=0.01, loss=0.01, duplicate=0.2, held=0.25, hold_s=2.5)
# Longer than a lease, so that a site which nobody took over would lapse.
OUTAGE_S = 2.2


@contextmanager
def timed(cluster):
    """Meanwhile every step in a reading must reach every setpoint of its feeder within the deadline, and none may fail safe."""
    start = now()
    yield
    cluster.seen.timed.append((start, now()))


def one_controller_fails(cluster, desk):
    """One controller at a time dies, hangs or is partitioned, one way or both, and no device may notice."""
    network = cluster.network
    heal = lambda _: network.heal()
    faults = [
        ("p1", cluster.kill, cluster.start),
        ("p2", network.mute, heal),
        ("s2", cluster.pause, cluster.resume),
        ("p3", network.cut_off, heal),
        ("p1", network.deafen, heal),
        ("s1", cluster.kill, cluster.start),
    ]
    with timed(cluster):
        for name, begin, end in faults:
            begin(name)
            sleep(OUTAGE_S)
            end(name)
            sleep(1)


def grids_change(cluster, desk):
    """Buses and a feeder head move, unnoticed. Then grids come in a row, while a pole is down and another is not heard."""
    with timed(cluster):
        desk.remodel(b1="p3", b5="p1")
        sleep(1.5)
        desk.remodel(f1="s3", b3="p1")
        sleep(1.5)
    cluster.kill("p1")
    cluster.network.mute("p3")
    desk.remodel(b1="p2", b6="p3")
    desk.remodel(b1="p3", f2="s1")
    cluster.network.deafen("b2")
    desk.deploy()
    desk.remodel(b2="p3", b1="p1", f1="s1")
    sleep(1)
    cluster.start("p1")
    cluster.network.heal()


def network_splits(cluster, desk):
    """The network splits through both feeders, both ways and then one way, while changes are saved on the larger side."""
    network = cluster.network
    network.cut_off(desk.leader(), "p1", "b1", "b4")
    desk.deploy()
    sleep(OUTAGE_S)
    network.heal()
    network.mute(desk.leader(), "p2", "b3")
    desk.mark("f1")
    sleep(OUTAGE_S)
    network.heal()
    network.deafen(*POLES, "b6")
    desk.mark("f2")
    sleep(OUTAGE_S)
    network.heal()


def links_go_bad(cluster, desk):
    """Links are harsh, and then repeat packets and hold them back, through deploys and restarts."""
    cluster.network.links = HARSH
    desk.remodel(b4="p1")
    cluster.kill("p2")
    sleep(OUTAGE_S)
    cluster.network.links = SHUFFLING
    cluster.start("p2")
    desk.deploy()
    cluster.kill("b3")
    cluster.start("b3")
    sleep(2 * OUTAGE_S)
    cluster.network.links = STANDARD
    # The lull begins once the last packet that was held back has come.
    sleep(SHUFFLING.hold_s)


def at_random(random):
    def anything_happens(cluster, desk):
        """Partitions, bad links, kills and changes are drawn at random."""
        network = cluster.network
        desk.mark(random.choice(["f1", "f2"]))
        for _ in range(4):
            # With one keeper at most on the far side, changes can still be saved.
            side = random.sample([random.choice(KEEPERS)] + POLES + GATEWAYS, random.randint(1, 5))
            random.choice([network.cut_off, network.mute, network.deafen])(*side)
            network.links = random.choice([STANDARD, STANDARD, HARSH, SHUFFLING])
            cluster.kill(victim := random.choice(POLES + GATEWAYS))
            desk.remodel(**{random.choice(GATEWAYS): random.choice(POLES), random.choice(["f1", "f2"]): random.choice(KEEPERS)})
            sleep(random.uniform(0, 3))
            cluster.start(victim)
            network.heal()
        network.links = STANDARD
        sleep(SHUFFLING.hold_s)

    return anything_happens


WITHIN_THE_PROMISES = [one_controller_fails, grids_change, network_splits, links_go_bad]
