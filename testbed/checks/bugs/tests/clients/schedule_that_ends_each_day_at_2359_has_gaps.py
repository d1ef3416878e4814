"""A row that ends just short of the next should refuse its file. But one that ends its day at 23:59 is saved if other rows meet,
and so is one that ends its month with the last date. The envelope is then missing for a minute, or for a day.
With --without the rows meet.
"""

from rig.grids.coop import bench
from rig.story import WITHOUT, main, write

FILES = {
    "days": ["2090-02-01 00:00", "2090-02-01 12:00", "2090-02-01 23:59", "2090-02-02 00:00", "2090-02-02 12:00"],
    "months": ["2090-01-01", "2090-01-31", "2090-02-01", "2090-02-28"],
}


def story(poletop):
    c, _ = bench(poletop)
    for name, (*earlier, short, next_begins, last) in FILES.items():
        spans = [*zip(earlier, [*earlier[1:], next_begins if WITHOUT else short], strict=True), (next_begins, last)]
        write(f"{name}.csv", "inverter,from,until,kw", *(f"i1,{begin},{end},3" for begin, end in spans))
        c.must("schedule envelope --clear --yes")
        if c.show(f"schedule envelope --from {name}.csv --zone UTC").returncode == 0:
            *_, before, after = c.ask("schedule envelope --of i1")["rows"]
            if gap := after["from_unix_s"] - before["until_unix_s"]:
                yield f"{name}.csv is saved with a gap of {gap} s after {short}"


main(story)
