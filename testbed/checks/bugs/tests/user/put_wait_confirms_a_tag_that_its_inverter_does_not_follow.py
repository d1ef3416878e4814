"""A crew tags five inverters in turn with `put --wait`, and each is called "In force". The first is sound. The second reads its limit back and
goes on producing, the third keeps its old limit, the fourth is slow, and an `--at-least` holds the fifth up. Their limits move all the time.

The first and the fourth should be confirmed, each only once it is at 0. For the others the command should exit with 4.
--without: all five are sound.
"""

from common import TABLES, street
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, now

RULES = """input voltage(bus; pu: number) at bus.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, 4 * V) if inverter(I, B, _), voltage(B, V).
limit(I, 0) if tag(I).
"""
FLAWS = {1: None, 2: "produces", 3: "keeps", 4: "slow", 5: "raised"}


def equip(cluster, n, flaw, powers):
    device, history = f"inverter/i{n}", []

    def measure():
        sent = cluster.record.held(device)
        history.append((now(), 4 if sent is None or sent == 0 and flaw == "keeps" else sent))
        limit = next((kw for at, kw in reversed(history) if at <= now() - 1.5 * (flaw == "slow")), 4)
        powers[n] = 3 if flaw == "produces" else min(3, limit)
        return {(device, "power"): {"kw": powers[n], "limit_kw": limit}, (f"bus/b{n}", "voltage"): {"pu": 1 + now() % 3 / 20}}

    cluster.start(f"bus/b{n}")
    Equipment(cluster, f"bus/b{n}", [device, f"bus/b{n}"], measure)


def story(poletop):
    cluster, powers, flaws = street(poletop, len(FLAWS)), {}, dict.fromkeys(FLAWS) if WITHOUT else FLAWS
    for n, flaw in flaws.items():
        equip(cluster, n, flaw, powers)
    cluster.deploy(TABLES + RULES)
    needs(lambda: all(cluster.record.computed(f"inverter/i{n}") for n in flaws), "control")
    for n, flaw in flaws.items():
        if flaw == "raised":
            cluster.must(f"override support limit --at-least 2 --on inverter/i{n} --reason voltage")
        is_obeyed = flaw in (None, "slow")
        done = cluster.show(f"put tag inverter=i{n} --wait {30 if is_obeyed else 3}s")
        if done.returncode == 0 and powers[n] > 0:
            yield f"the tag on i{n} was confirmed while it made {powers[n]} kW"
        elif done.returncode != (0 if is_obeyed else 4):
            yield f"the wait for the tag on i{n} exited with {done.returncode}"
    done = cluster.show("delete tag inverter=i1 --wait 30s")
    if done.returncode != 0 or powers[1] == 0:
        yield f"the wait for a delete exited with {done.returncode}, and i1 makes {powers[1]} kW"


main(story)
