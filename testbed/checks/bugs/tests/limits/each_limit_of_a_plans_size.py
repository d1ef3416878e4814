"""Each limit that docs/language-details.md puts on rows, files and plans is tried from both sides, in the 4 GB that a
keeper gives its compiler.
"""

import os
import resource

from rig.grids.farm import PROGRAM, Farm
from rig.limits import tried
from rig.story import main, write

CHECK, EVAL = "check tried.rules --grid grid --insist", "eval tried.rules --grid grid --readings readings"


def counting(name, count):
    return f"{name}(1).\n{name}(N + 1) if {name}(N), N < {count}.\n"


def static_rows(thousands):
    return counting("a", thousands) + counting("b", 1000) + "pair(A, B) if a(A), b(B).\n"


def visits(ten_thousands):
    return counting("a", ten_thousands) + counting("b", 10_000) + "odd(A) if a(A), b(B), A * B < 0.\n"


def derivations(thousands):
    total = "total(B, sum V * X * Y) if voltage(B, V), a(X), b(Y).\n"
    output = "output tap(bus; n: number) at bus.\nfailsafe tap(B, 0) if bus(B, _).\ntap(B, T) if total(B, T).\n"
    return counting("a", thousands) + counting("b", 1000) + total + output


def story(poletop):
    resource.setrlimit(resource.RLIMIT_DATA, (4 << 30, 4 << 30))
    c = Farm(poletop)
    c.init(bus=["id,controller", "b0,p1"], inverter=["id,bus,rated_kw", "i0,b0,5"])
    write("readings/voltage.csv", "bus,pu", "b0,1")
    for rules, count, line, refusal in [
        (static_rows, 7_990, EVAL, ""),
        (static_rows, 8_001, EVAL, "rows"),
        (visits, 9_990, EVAL, ""),
        (visits, 10_001, EVAL, "rows"),
        # No gateway could be sent so many, which is found only once they are planned.
        (derivations, 5_990, CHECK, "gateway"),
        (derivations, 6_050, CHECK, "6000000"),
    ]:
        write("tried.rules", PROGRAM + rules(count))
        yield from tried(c, f"{rules.__name__}({count})", line, refusal)
    write("tried.rules", PROGRAM)
    for size in (1 << 30, (1 << 30) + 1):
        with open("grid/inverter.csv", "w") as file:
            file.write("id,bus,rated_kw,notes\n")
            file.writelines(f"i{n},b0,5,{'x' * 1_000_000}\n" for n in range(1_073))
            file.write("last,b0,5,".ljust(size - file.tell(), "x"))
        yield from tried(c, f"a file of {size} bytes", CHECK, "large" * (size > 1 << 30))
    os.remove("grid/inverter.csv")


main(story)
