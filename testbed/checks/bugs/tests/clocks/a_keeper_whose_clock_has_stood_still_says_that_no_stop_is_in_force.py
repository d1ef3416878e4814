"""A keeper that wakes from a pause says that no stop is in force, with no doubt, 5 s after a stop was saved and obeyed.

A screen polls a follower's `/v1/overrides`. That keeper's virtual machine is paused with its clock, and an operator stops the grid.
The screen asks again, and the keeper wakes. It answers by a leader's word from before the pause.

Right: it lists the stop, or says `not_current`.
`--without`: the keeper's clock runs on during the pause.
"""

import json
import ssl
from concurrent.futures import ThreadPoolExecutor
from time import sleep
from typing import Any
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

from rig.clocks import Clocks
from rig.equipment import equip
from rig.grids.capped import capped
from rig.grids.network import Network
from rig.story import WITHOUT, main, needs

KEEPERS = ["s1", "s2", "s3"]


def overrides_at(address: str) -> Any:
    tls = ssl.create_default_context(cafile="cluster/authority.pem")
    tls.check_hostname = False
    tls.load_cert_chain("cluster/operators/view.toml")
    return json.load(build_opener(ProxyHandler({}), HTTPSHandler(context=tls)).open(f"https://{address}/v1/overrides"))


def story(poletop: str) -> str:
    cluster = Network(poletop, dict.fromkeys(KEEPERS, "a,substation") | {"p1": "a,pole"})
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    clocks = Clocks(cluster, KEEPERS)
    cluster.start(*cluster.controllers, "bus/a")
    equipment = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(capped(failsafe_kw=0))
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    leader = cluster.leader()
    paused = next(it for it in KEEPERS if it != leader)
    address = cluster.addresses[paused]
    needs(lambda: not overrides_at(address).get("not_current"), "a reply", gap=1)
    machine = cluster if WITHOUT else clocks
    machine.pause(paused)
    # A machine that is paused takes in no packets.
    cluster.isolate([paused])
    cluster.must("stop --reason fire")
    needs(lambda: equipment.held("inverter/i1") == 0, "the stop")
    sleep(5)
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(overrides_at, address)
        sleep(0.2)
        cluster.network.heal()
        machine.resume(paused)
    print(answer := asked.result())
    is_wrong = not answer["overrides"] and not answer.get("not_current")
    return f"{paused} lists no override, and has no doubt" if is_wrong else ""


main(story)
