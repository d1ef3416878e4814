"""A dead sensor raises an inverter above its envelope of 0, and `check` does not warn of that."""

from rig.cluster import Cluster
from rig.grids.coop import RULES
from rig.story import main, write


def story(poletop):
    c = Cluster(poletop)
    write("coop.rules", RULES)
    write("grid/controller.csv", "id,substation,kind\ns1,a,substation\n")
    write("grid/feeder.csv", "id,controller\nf1,s1\n")
    write("grid/bus.csv", "id,feeder,controller\nb1,f1,s1\n")
    write("grid/inverter.csv", "id,bus,rated_kw\ni1,b1,100\n")
    write("now/envelope.csv", "inverter,kw\ni1,0\n")
    check, out = c.show("check coop.rules --grid grid"), c.checked("eval coop.rules --grid grid --readings now")
    if "limit,i1,25.0" in out.said and "envelope" not in check.said:
        return "the envelope is known and is 0, the limit is 25 kW, and check did not warn"


main(story)
