"""Ann and Bob each give the stop, with the number of one work order as --id. Each is told "Saved". Ann lifts hers. The
inverters should stay stopped, or Bob should have been refused. With --without, the ids differ.
"""

from rig.grids.farm import Farm
from rig.story import WITHOUT, main, time_until


def story(poletop):
    c = Farm(poletop)
    c.simple(flags="--operator ann=operate --operator bob=operate")
    c.show("stop --id wo-12", "ann")
    if c.show(f"stop --id wo-{13 if WITHOUT else 12}", "bob").returncode not in (0, 4):
        return False
    c.show("lift stop", "ann")
    took = time_until(lambda: c.all_hold(5), 6)
    print("every inverter is running" if took else "every inverter is still stopped")
    c.show("overrides")
    return took is not None


main(story)
