"""2,000 overrides are given on 200 inverters, and half of the inverters' are then lifted. All the while, controllers and
gateways are paused, or killed and started with their own disks, old ones or none. The equipment's record must have no write
beyond an override between its confirmation and its lift, and no override may outlast its lift. With --without there are no faults.
"""

import contextlib
import json
import random
import shutil
import signal
import uuid
from concurrent.futures import ThreadPoolExecutor
from math import inf
from time import sleep

from rig.cluster import Cluster
from rig.equipment import Equipment, Readings
from rig.grids.capped import capped
from rig.story import WITHOUT, background, main, needs, now, until

BUSES, INVERTERS, LAYERS = 8, 200, 10


def save(c: Cluster, line: str) -> bool:
    """Says whether its devices have confirmed it."""
    line, codes = f"{line} --id {uuid.uuid4()}", []
    needs(lambda: codes.append(c.run(line, "operate").returncode) or codes[-1] in (0, 4), line, 120)
    return codes[-1] == 0


def upset(c: Cluster, node: str, how: str) -> None:
    data, old = c.folder(node) / "data", c.folder(node) / "old"
    if how == "pause":
        c.send(signal.SIGSTOP, node)
        sleep(3)
        return c.send(signal.SIGCONT, node)
    c.kill(node)
    if how == "copy":
        shutil.copytree(data, old, ignore=shutil.ignore_patterns("*.sock", "*.draft"), dirs_exist_ok=True)
    else:
        c.wipe(node)
    if how == "old":
        with contextlib.suppress(FileNotFoundError):
            shutil.copytree(old, data, dirs_exist_ok=True)
    return c.start(node)


def story(poletop: str) -> list[str]:
    c, gateways = Cluster(poletop), [f"bus/b{n}" for n in range(BUSES)]
    devices = [f"inverter/i{n}" for n in range(INVERTERS)]
    c.init(
        bus=["id,controller", *(f"b{n},p{n % 2 + 1}" for n in range(BUSES))],
        inverter=["id,bus", *(f"i{n},b{n % BUSES}" for n in range(INVERTERS))],
    )
    c.start(*c.controllers, *gateways)

    def measure(own: list[str]) -> Readings:
        return {(it, "power"): {"kw": 0, "limit_kw": c.record.held(it) or 0} for it in own}

    for n, gateway in enumerate(gateways):
        Equipment(c, gateway, devices[n::BUSES], lambda n=n: measure(devices[n::BUSES]))
    c.deploy(capped(failsafe_kw=1))
    needs(lambda: all(c.record.computed(it) == 100 for it in devices), "control")

    confirmed: dict[tuple[int, int], float] = {}
    lifted: dict[tuple[int, int], float] = {}
    is_over, faults = [WITHOUT], []

    def give(override: tuple[int, int]) -> None:
        n, kw = override
        if save(c, f"override wo-{n}-{kw} limit --at-most {kw} --on {devices[n]} --reason work"):
            confirmed[override] = now()

    def lift(override: tuple[int, int]) -> None:
        lifted[override] = now()
        save(c, "lift wo-{}-{}".format(*override))

    def make_faults() -> None:
        dice = random.Random(53)
        while not is_over[0]:
            node = dice.choice(gateways if len(faults) % 8 else list(c.controllers))
            for how in ("copy", "pause", "empty", "old"):
                upset(c, node, how)
                faults.append(node)
                sleep(1.5)

    overrides = [(n, 50 - layer) for layer in range(LAYERS) for n in range(INVERTERS)]
    troublemaker = background(make_faults)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(give, overrides))
        list(pool.map(lift, [it for it in reversed(overrides) if it[0] < INVERTERS // 2]))
    is_over[0] = True
    troublemaker.join()
    print(f"{len(confirmed)} of {len(overrides)} were confirmed, amid {len(faults)} faults")
    needs(lambda: len(confirmed) > len(overrides) // 2, "confirmations", 1)

    def wrong() -> list[str]:
        wanted = [100 if n < INVERTERS // 2 else 51 - LAYERS for n in range(INVERTERS)]
        held = zip(devices, map(c.record.computed, devices), wanted, strict=True)
        return [f"{device} ends at {kw} kW, and not at {due}" for device, kw, due in held if kw != due]

    until(lambda: not wrong(), 30)
    beyond = [
        f"{devices[n]} got {json.dumps(it)} under a confirmed override of {kw}"
        for (n, kw), since in confirmed.items()
        for it in c.record.of(devices[n])
        if since < it["at"] < lifted.get((n, kw), inf) and it["value"] > kw
    ]
    return (beyond + wrong())[:20]


main(story)
