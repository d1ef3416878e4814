"""Each keeper has `memory_mb = 500`, and there are 38,000 rows of facts. A client with the role `view` asks for
/v1/facts on 100 connections, and reads none of the answers. The leader should stay within its memory, and operators
should still save. With --without, the client reads its answers.
"""

import http.client
import time

from rig.api import Api
from rig.equipment import Bus
from rig.grids.farm import PROGRAM, Farm
from rig.story import WITHOUT, main, needs, write

RULES = PROGRAM + "fact tag(inverter, k: number; why: text) at inverter.\n"
MEMORY_MB, CLIENTS = 500, 100


def story(poletop):
    c = Farm(poletop)
    c.init(bus=["id,controller", "b0,p1"], inverter=["id,bus,rated_kw", "i0,b0,5", "i1,b0,5"])
    for config in (c.folder(it) / "node.toml" for it in c.keepers):
        config.write_text(f"memory_mb = {MEMORY_MB}\ncompile_memory_mb = 1000\n" + config.read_text())
    c.start(*c.keepers, *c.poles, "bus/b0")
    c.equipment = [Bus(c, "bus/b0", ["inverter/i0", "inverter/i1"])]
    c.deploy(RULES)
    write("t.csv", "inverter,k,why", *(f"i0,{k},order {k}: " + "a crew is at work. " * 10 for k in range(38000)))
    c.must("put tag --from t.csv")
    needs(lambda: c.all_hold(5), "every inverter at 5")
    leader, api, links = c.ask("status")["leader"], Api("view"), []
    host, port = api.addresses[c.keepers.index(leader)]
    print(f"the leader, {leader}, uses {c.rss(leader)} MB")
    for _ in range(CLIENTS):
        link = http.client.HTTPSConnection(host, int(port), context=api.tls, timeout=60)
        link.request("GET", "/v1/facts")
        answer = link.getresponse()
        if WITHOUT:
            answer.read()
        links.append((link, answer))
    shown = False
    for wait in (2, 60):
        time.sleep(wait)
        used = c.rss(leader)
        print(f"{wait} s later it uses {used} MB, and may use {MEMORY_MB}")
        saved = c.show(f"put cap inverter=i{int(wait > 2)} kw=2", "operate").returncode == 0
        shown = used > MEMORY_MB or not saved
        if not shown:
            break
    c.show("stop", "operate")
    return shown


main(story)
