"""A pole loses its link to its gateways, and a standby takes them over with no fail-safe. Three inverters report 4 kW
all the while, as optional readings. For a moment `watch` shows no total with nothing in doubt, and SCADA shows their
alarm rows as off and valid. With --without no link is cut.
"""

import random
from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.links import drop, heal
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs, now, write

PROGRAM = (
    STREET
    + """input power(inverter; kw: number) at inverter optional.
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
total(F, sum Kw) if inverter(I, B, _), bus(B, F, _), power(I, Kw).
alarm bright(inverter, kw: number) at inverter.
bright(I, Kw) if power(I, Kw), Kw > 3.
"""
)


def story(poletop):
    c, numbers, wrong = street(poletop, 3), (1, 2, 3), []
    for n in numbers:
        kept = [line for line in c.config(f"bus/b{n}").read_text().splitlines() if not line.startswith("listen")]
        write(c.config(f"bus/b{n}"), f'listen = "127.0.2.{n}:7400"', *kept)
    clients = [
        Client(c, f"bus/b{n}", {(f"bus/b{n}", "voltage"): {"pu": 1}, (f"inverter/i{n}", "power"): {"kw": 4}})
        for n in numbers
    ]
    c.start(*c.controllers, *(f"bus/b{n}" for n in numbers))
    c.deploy(PROGRAM)
    needs(lambda: list(c.rows("limit").values()) == [[5, "rule"]] * 3, "control", gap=0.3)
    pole = max(c.ask("sites")["sites"], key=lambda site: site["gateways"])["name"]
    c.scada(
        'modbus = { listen = "127.0.0.1:5020" }',
        *(f'[[indication]]\nname = "i{n}"\nrelation = "bright"\nkey = ["i{n}"]\nmodbus = {n}' for n in numbers),
    )
    first_poll, master, cuts, written = now(), ModbusMaster(), 0, sum(len(it.writes) for it in clients)
    rules = [
        f"ip saddr {c.hosts[pole]} ip daddr 127.0.2.0/24 ip protocol udp",
        f"ip saddr 127.0.2.0/24 ip daddr {c.hosts[pole]} ip protocol udp",
    ]
    end = now() + (60 if WITHOUT else 230)
    while now() < end and len(wrong) < 6:
        # The outstation polls every 4 s. Each cut comes shortly before a poll, and `watch` asks at the same time.
        sleep(2.5)
        lead = random.uniform(0.1, 1)
        sleep((first_poll - lead - now()) % 4)
        if not WITHOUT:
            drop(*rules)
        cuts += 1
        sleep(lead)
        shown = c.ask("watch total --once")
        if shown["table"]["rows"] != [["f1", 12]] and not shown.get("doubtful"):
            wrong.append(
                f"{lead:.1f} s after cut {cuts}, watch total gave {shown['table']['rows']} with nothing in doubt"
            )
        sleep(0.5)
        if 0 in (values := [master.indication(n) for n in numbers]):
            wrong.append(f"after cut {cuts}, SCADA gave the alarm rows as {values}, valid")
        heal()
    print(
        f"{cuts} cuts of {pole} from its gateways; the inverters were written {sum(len(it.writes) for it in clients) - written} times meanwhile"
    )
    return wrong


main(story)
