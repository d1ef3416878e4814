"""At night a hybrid inverter takes 3 kW from the grid, says that nothing is available, and has its full limit. `report` gives
all that it drew as lost, at "inf" percent. With --without it draws nothing.
"""

import csv

from rig.equipment import Client
from rig.grids.street import rated, street
from rig.story import WITHOUT, main, needs


def story(poletop):
    c = street(poletop, 1)
    power = {"kw": 0 if WITHOUT else -3, "available_kw": 0}
    client = Client(c, "bus/b1", {("bus/b1", "voltage"): {"pu": 1}, ("inverter/i1", "power"): power})
    c.start(*c.controllers, "bus/b1")
    c.deploy(rated(0))
    needs(lambda: client.computed("inverter/i1") == 5, "control")
    c.historian()

    def assessed():
        return [it for it in csv.DictReader(c.must("report --by customer --csv").splitlines()) if it["lost_kwh"]]

    row = needs(assessed, "a report", gap=0.5)[0]
    return (row["lost_kwh"], row["lost_percent"]) != ("0.000", "0.0") and f"it was never curtailed: {row}"


main(story)
