"""The stop is in force. One gateway's link is cut. The stop is lifted, and 300 overrides on another gateway's inverter
are given and lifted one by one. The link heals. The gateway's inverters should run again within 5 s. With --without,
only 100 overrides are given and lifted, in a cut of the same length.
"""

import time

from rig.api import Api, override
from rig.grids.farm import Farm
from rig.links import drop, heal
from rig.story import WITHOUT, main, needs, now, time_until

PORT = 7600


def story(poletop):
    c = Farm(poletop)
    c.simple(buses=2, each=2)
    c.kill("bus/b0")
    config = c.folder("bus/b0") / "gateway.toml"
    config.write_text(f'listen = "127.0.0.1:{PORT}"\n' + config.read_text())
    c.start("bus/b0")
    time.sleep(4)
    needs(lambda: c.all_hold(5), "every inverter at 5")
    c.must("stop", "operate")
    needs(lambda: c.all_hold(0), "the stop")
    time.sleep(3)
    drop(f"udp dport {PORT}", f"udp sport {PORT}")
    began, api, length = now(), Api("operate"), 20
    c.must("lift stop", "operate")
    count = 100 if WITHOUT else 300
    for n in range(count):
        api.must(override(f"wo-{n}", 2, on=["inverter/i1_0"]))
        api.must({"do": "lift", "name": f"wo-{n}"})
        time.sleep(max(0, began + (length - 1) * n / count - now()))
    time.sleep(max(0, began + length - now()))
    heal()
    print(f"the link has healed after {now() - began:.0f} s")
    took = time_until(lambda: c.all_hold(5), 60)
    print(
        f"every inverter ran again after {took:.1f} s" if took else "60 s later:",
        {device: it.held(device) for it in c.equipment for device in it.devices},
    )
    if took is None:
        for line in ("overrides", "status", "why i0_0", "lift stop"):
            c.show(line, "operate")
    return took is None


main(story)
