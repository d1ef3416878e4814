"""A client says in its DERCapability and DERSettings that it has only the limits on export and generation. A program gives it an import limit too.

open-dynamic-export declares just those two (src/sep2/helpers/der.ts), in CSIP-AUS's `doeModesSupported` and `doeModesEnabled`. The server checks and
stores both fields, and never reads them. One control carries every output, so the client's "started" counts for all. `watch`, which "shows
what is in force at each device", shows the import limit, and `status` lists nothing.

Right: that output is `unwritten` or unsupported, as for a SunSpec inverter that lacks a control.
--without: the client declares all four limits.
"""

import time

from common import NS, Homes
from rig.story import WITHOUT, main, needs, until

RULES = """fact order(home; kw: number) at home.
output export_limit(home; kw: number) at home take min stop 0.
output import_limit(home; kw: number) at home take min stop none.
failsafe export_limit(H, 1.5) if home(H, _, _).
failsafe import_limit(H, 10) if home(H, _, _).
export_limit(H, 1) if home(H, _, _).
import_limit(H, Kw) if order(H, Kw).
"""
EXPORT, IMPORT, GENERATION, LOAD = 1, 2, 4, 8


def story(poletop):
    homes = Homes(poletop, RULES)
    (client,) = homes.clients
    modes, watts = f"{EXPORT | GENERATION | (IMPORT | LOAD) * WITHOUT:02X}", "<multiplier>0</multiplier><value>5000</value>"
    able = f"<modesSupported>0000000C</modesSupported><rtgMaxW>{watts}</rtgMaxW><type>4</type>"
    able += f"<csipaus:doeModesSupported>{modes}</csipaus:doeModesSupported>"
    chosen = f"<setGradW>27</setGradW><setMaxW>{watts}</setMaxW><updatedTime>{int(time.time())}</updatedTime>"
    chosen += f"<csipaus:doeModesEnabled>{modes}</csipaus:doeModesEnabled>"
    client.must("PUT", "der/1/dercap", f"<DERCapability {NS}>{able}</DERCapability>")
    client.must("PUT", "der/1/derg", f"<DERSettings {NS}>{chosen}</DERSettings>")
    client.go_on_polling()
    homes.must("put order home=h1 kw=2")
    needs(lambda: client.started, "a control")
    time.sleep(6)

    def is_shown():
        return homes.rows("import_limit").get("h1") == [2, "rule"] and "home/h1" not in homes.run("status").said

    if WITHOUT:
        needs(is_shown, "the limit that it has", gap=0.5)
    elif not until(lambda: not is_shown(), 8, 0.5):
        return "`watch` shows an import limit of 2 kW in force at a device that has twice said that it has none"


main(story)
