"""What is done to the cluster. Readings change five times a second, except in a lull."""

from time import sleep

from desk import Desk
from rig.waiting import now
from stage import EVERYONE, GATEWAYS, KEEPERS, POLES, Stage


def controllers_fail(cluster, desk):
    """Poles and a feeder head die and hang, sleep through a deploy, and come back with bad disks."""
    cluster.take_image("p3", "b2", *KEEPERS)
    desk.mark("f1")
    cluster.kill("p1")
    cluster.pause("p2")
    sleep(1)
    desk.deploy()
    sleep(1.5)
    cluster.wipe("p1")
    cluster.start("p1")
    cluster.resume("p2")
    cluster.kill("p3", "s1")
    sleep(2.5)
    cluster.restore_image("p3")
    cluster.start("p3", "s1")
    desk.mark("f2")
    # With every controller gone for longer than a lease, only the gateways can write the fail-safe.
    cluster.pause(*KEEPERS, *POLES)
    sleep(cluster.seen.lease_s + 1.5)
    cluster.resume(*KEEPERS, *POLES)


def gateways_fail(cluster, desk):
    """Gateways restart with their own disk, an old one and an empty one, and one hangs through a deploy."""
    cluster.kill("b1", "b2")
    cluster.start("b1", "b2")
    sleep(3.5)
    cluster.kill("b2", "b4")
    cluster.pause("b5")
    desk.deploy()
    sleep(2.5)
    cluster.restore_image("b2")
    cluster.wipe("b4")
    cluster.start("b2", "b4")
    cluster.resume("b5")


def keepers_fail(cluster, desk):
    """The leader hangs, and the next one dies just after a save and comes back with an old disk."""
    cluster.pause(leader := desk.leader())
    desk.mark("f1")
    cluster.resume(leader)
    desk.mark("f2")
    leader = desk.leader()
    desk.deploy()
    cluster.kill(leader)
    desk.mark("f1")
    cluster.restore_image(leader)
    cluster.start(leader)


def power_fails(cluster, desk):
    """Every process dies the moment that a change has been saved."""
    desk.mark("f2")
    cluster.kill(*EVERYONE)
    cluster.start(*EVERYONE)


def gateways_are_upgraded(cluster: Stage, desk: Desk) -> None:
    """Each gateway in turn is stopped cleanly and started again, and then all are."""
    start = now()
    for names in [[name] for name in GATEWAYS] + [GATEWAYS]:
        cluster.stop(*names)
        cluster.start(*names)
        sleep(1.5)
    sleep(3)
    cluster.seen.upgrades.append((start, now()))


def every_disk_fails(cluster, desk):
    """This is more than the promises cover, so the checker must fail: saves are lost, and versions start again."""
    desk.mark("f1")
    cluster.kill(*EVERYONE)
    cluster.wipe(*EVERYONE)
    cluster.start(*EVERYONE)
    desk.deploy()


WITHIN_THE_PROMISES = [controllers_fail, gateways_fail, keepers_fail, power_fails]
UNDER_A_LONG_LEASE = [gateways_are_upgraded]
BEYOND_THE_PROMISES = [every_disk_fails]
