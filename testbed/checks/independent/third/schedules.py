"""Fault schedules. Each function adds its events to a case."""
from cases import DISKS


def moments(c, start, end, gap):
    while start < end:
        yield start + c.rng.uniform(0, gap / 3)
        start += gap


def changes(c):
    """No faults: deploys, new grid models and a stream of facts must cause no fail-safe."""
    for at in moments(c, 2, 20, 6):
        c.deploy(at, remodel=c.rng.random() < 0.6)
    for at in moments(c, 1, 20, 2 if c.large else 0.4):
        c.fact(at, c.rng.choice(["tag", "bound"]))


def storm(c):
    """3% of the controllers, or more, fail at once, three times."""
    for at, how in zip(moments(c, 3, 24, 8), ["kill", None, None]):
        c.fail(at, c.some(c.everyone, 0.03 if c.large else 0.06), c.rng.uniform(0.2, 3), how)


def singles(c):
    """One controller of each area at a time, in every way."""
    for at in moments(c, 2, 30, 9):
        for area in c.areas:
            c.fail(at + c.rng.uniform(0, 2), [c.rng.choice(area[:6] if c.rng.random() < 0.5 else area)], c.rng.uniform(0.3, 7))


def neighbours(c):
    """Two controllers of one feeder in each area, the second just as the first is taken over."""
    for at in moments(c, 3, 20, 13):
        for area in c.areas:
            feeder = c.rng.choice([f for f in c.grid["feeder"] if f["controller"] in area] or c.grid["feeder"])
            poles = [b["controller"] for b in c.grid["bus"] if b["feeder"] == feeder["id"]]
            c.fail(at, [feeder["controller"]], 6)
            c.fail(at + c.rng.uniform(0, 0.8), [c.rng.choice(poles)], 6)


def flapping(c):
    for area in c.areas:
        for name in c.rng.sample(area, 2):
            how, period = c.rng.choice(["cut", "one_way", "pause", "island", "kill"]), c.rng.uniform(0.4, 2.5)
            for at in moments(c, 2, 18, period):
                c.fail(at, [name], period * c.rng.uniform(0.3, 0.6), how)


def substations(c):
    """All of a substation's boards, then a whole area, then a third of the grid cut off from the rest."""
    for area in c.some(c.areas, 0.15):
        c.fail(3, [name for name in area if name in c.substations] or area[:1], 5, "kill")
    c.fail(11, c.rng.choice(c.areas), 4)
    c.fail(18, c.some(c.everyone, 0.33), 4, c.rng.choice(["cut", "one_way"]))


def standbys(c):
    """A pole and its standbys, one after the other, with a deploy that they miss."""
    hosts = c.hosts()
    for at in 3, 15:
        for step, name in enumerate(hosts[c.rng.choice(sorted(set(hosts) - set(c.substations)))]):
            c.fail(at + step * c.rng.choice([0, 0.4, 1.5]), [name], 6, "kill" if at == 3 else None)
    c.deploy(19)


def blackout(c):
    """Everyone loses power just after a save; later all the poles come back with bad disks."""
    c.deploy(3)
    c.fail(3 + c.rng.uniform(0, 1.2), c.everyone, 2, "kill")
    c.fact(14, "tag")
    c.fail(16, sorted(set(c.everyone) - set(c.substations)), 1, "kill")


def keepers(c):
    """The leader fails in mid-save, with each kind of disk; then all keepers at once, and a pole meanwhile."""
    for at in 2, 9, 16:
        for step in range(4):
            c.fact(at + 0.12 * step)
        when = at + c.rng.uniform(0.02, 0.9 if c.large else 0.5)
        if c.rng.random() < 0.7:
            c.add(when, "kill", c.rng.uniform(0.2, 2), controllers="leader", disk=c.rng.choice(DISKS))
        else:
            c.fail(when, "leader", 2.5, c.rng.choice(["pause", "cut", "one_way"]))
    c.fact(23, "tag")
    c.add(23 + c.rng.uniform(0, 0.6), "kill", 5, controllers="keepers")
    c.fail(24.5, c.some(sorted(set(c.everyone) - set(c.substations)), 0.03), 1, "kill")
    c.fact(25, "bound")


def rollout(c):
    """Deploys and new grid models amid reboots, with a stream of facts."""
    for at in moments(c, 3, 20, 6):
        c.deploy(at, remodel=c.rng.random() < 0.7)
        c.fail(at + c.rng.uniform(-0.5, 1), c.some(c.everyone, 0.03 if c.large else 0.1), c.rng.uniform(0.3, 4))
    for at in moments(c, 1, 20, 2 if c.large else 0.7):
        c.fact(at, c.rng.choice(["tag", "bound"]))


def churn(c):
    """Voltages flicker about the limit in full sun, while packets are reordered and repeated, and clocks step."""
    c.links |= {"reorder": 0.2, "duplicate": 0.1}
    c.timely = False
    c.add(1, "sun", to=1.0)
    c.add(2, "oscillate", 16, buses=[b["id"] for b in c.some(c.grid["bus"], 0.05)], centre_pu=1.05, amplitude_pu=0.002, period=0.4)
    for at in moments(c, 3, 18, 5):
        c.fail(at, c.some(c.everyone, 0.03), 2)
        c.add(at, "clock", controllers=c.some(c.everyone, 0.3), offset=c.rng.choice([-86400, -3, 3, 10**7]))
    c.fact(9, "tag")


def clocks(c):
    """Stepped calendars alone must change nothing."""
    for at in moments(c, 2, 15, 2):
        c.add(at, "clock", controllers=c.some(c.everyone, 0.5), offset=c.rng.choice([-10**8, -5, 2.5, 10**8]))
        c.fact(at + 0.05)


def wide(c):
    """One aggregate over the whole grid, or over each area, amid reboots and a deploy."""
    c.scope, c.optional = "grid" if c.large else c.rng.choice(["grid", "grid", "area"]), c.rng.random() < 0.6
    c.fail(3, c.some(c.everyone, 0.03), 3, "kill")
    c.fail(12, c.some(c.substations, 0.05), 3)
    c.deploy(12.5)
    c.fail(17, c.some(c.everyone, 0.03), 1.5)


def silence(c):
    """Devices fall silent, some for good, while their controllers fail."""
    c.optional, c.timely = c.rng.random() < 0.5, False
    c.add(1, "sun", to=0.9)
    for at, lasting in (3, 1.3), (6, 4), (12, None):
        c.add(at, "mute", lasting, buses=[b["id"] for b in c.some(c.grid["bus"], 0.01)],
              inverters=[i["id"] for i in c.some(c.grid["inverter"], 0.01)])
        c.fail(at + 0.5, c.some(c.everyone, 0.08), 2)


def bad_links(c):
    """Harsh links, then worse, with faults and deploys; then standard links again."""
    c.timely = False
    c.add(2, "links", 8, delay_ms=200, jitter_ms=50, loss=0.1, burst=3, reorder=0.1)
    c.add(10, "links", 6, delay_ms=600, jitter_ms=900, loss=0.2, pole_kbit_s=50, controllers=c.some(c.everyone, 0.4))
    for at in moments(c, 3, 15, 4):
        c.deploy(at)
        c.fail(at, c.some(c.everyone, 0.06), 2)


def full_disks(c):
    """In simulation only: disks refuse writes during deploys and reboots."""
    c.add(2, "fill", 10, controllers=c.some(c.everyone, 0.3))
    c.add(7, "fill", 3, controllers="keepers")
    for at in moments(c, 3, 14, 2.5):
        c.deploy(at)
        c.fail(at + 1, c.some(c.everyone, 0.05), 1, "kill")


def lossy_devices(c):
    """A connection for each device, and lost readings, amid a storm."""
    c.devices |= {"link": "per-device", "loss": 0.02}
    storm(c)


def power_cuts(c):
    """All keepers lose power in mid-save, and the leader comes back with a bad disk."""
    for at in 2, 12, 22:
        for step in range(5):
            c.fact(at + 0.06 * step, c.rng.choice(["tag", "bound"]))
        when = at + c.rng.uniform(0.05, 0.5)
        c.add(when, "kill", c.rng.uniform(0.2, 3), controllers="leader", disk=c.rng.choice(DISKS[1:]))
        c.add(when + c.rng.choice([0, 0.05]), "kill", c.rng.uniform(0.2, 2), controllers="keepers")


def no_keepers(c):
    """The keepers are down for long, while poles reboot with bad disks."""
    c.deploy(1, remodel=True)
    c.add(7, "kill", 30, controllers="keepers")
    for at in moments(c, 9, 32, 7):
        c.fail(at, c.some(sorted(set(c.everyone) - set(c.substations)), 0.1), 1, "kill")


def sleepers(c):
    """Controllers sleep through several grid models, and wake while another is being rolled out."""
    for how in "pause", "island", "kill", "one_way":
        c.fail(c.rng.uniform(1, 3), c.some(c.everyone, 0.05), c.rng.uniform(18, 19), how)
    for at in 4, 8, 12, 20.5:
        c.deploy(at, remodel=True)


def medley(c):
    """Anything at any time."""
    for at in moments(c, 2, 22, 1):
        c.fail(at, c.some(c.everyone, c.rng.choice([0, 0.05, 0.15])), c.rng.uniform(0.1, 4))
        if c.rng.random() < 0.2:
            c.deploy(at + c.rng.uniform(-0.3, 0.3), remodel=c.rng.random() < 0.5)
        elif c.rng.random() < 0.5:
            c.fact(at, c.rng.choice(["tag", "bound"]))


ALL = {f.__name__: f for f in [changes, storm, singles, neighbours, flapping, substations, standbys, blackout, keepers,
                               rollout, churn, clocks, wide, silence, bad_links, full_disks, lossy_devices, power_cuts,
                               no_keepers, sleepers, medley]}
