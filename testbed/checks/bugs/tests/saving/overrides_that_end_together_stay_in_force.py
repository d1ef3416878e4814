"""When several hundred overrides end at the same time, many stay in force at the inverters, though the keepers list
none.

Each of 520 inverters gets an override of its own, with a --for that ends at one common moment. With --without there
are 200.
"""

from concurrent.futures import ThreadPoolExecutor
from time import sleep

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main, needs, now

COUNT = 200 if WITHOUT else 520


def story(poletop):
    c = Town(poletop, RATED, small_grid(buses=4, each=COUNT // 4)).up()
    end = now() + 60

    def give(inverter):
        c.must(
            f"override wo-{inverter} limit --at-most 0 --on inverter/{inverter} --for {round(end - now())}s --reason storm",
            "operate",
        )

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(give, c.inverters))
    needs(lambda: set(c.values().values()) == {0}, "all the overrides in force", 5)
    sleep(max(0, end - now()))
    needs(lambda: "No override" in c.run("overrides").stdout, "the keepers lift them")
    c.show("overrides")
    for wait in (10, 20, 30):
        sleep(wait)
        stuck = [it for it, value in c.values().items() if value != 5]
        print(
            f"{now() - end:.0f} s after they ended, {len(stuck)} of {COUNT} inverters are not back at 5 kW",
            [c.last(it) for it in stuck[:1]],
        )
        if not stuck:
            return False
    for line in (f"why {stuck[0]}", f"lift wo-{stuck[0]} --force", "status"):
        c.show(line)
    return True


main(story)
