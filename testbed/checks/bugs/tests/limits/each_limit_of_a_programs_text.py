"""Each limit that docs/language-details.md puts on a program's text is tried exactly, and one beyond. Each command has
1 GB of memory. What `check` passes must be deployed, and give an inverter the right value.
"""

import resource

from rig.grids.farm import PROGRAM, Farm
from rig.limits import tried
from rig.story import main, until, write

STATEMENTS = PROGRAM.count(".\n")


def of_bytes(count):
    return PROGRAM + "/" * (count - len(PROGRAM) - 1)


def of_bytes_in_two_files(count):
    """Their joined text has a line of 20 bytes that names the second."""
    first = PROGRAM + 'use "more.rules".\n'
    write("more.rules", "/" * (count - len(first) - 21))
    return first


def of_statements(count):
    return PROGRAM + "".join(f"step({n}).\n" for n in range(count - STATEMENTS))


def of_chained_views(count):
    last = count - STATEMENTS - 2
    views = "".join(f"v{n + 1}(B, V) if v{n}(B, V).\n" for n in range(last))
    rules = PROGRAM.replace("voltage(B, _)", f"v{last}(B, _)")
    return f"{rules}v0(B, V) if voltage(B, V).\n{views}step(0).\n"


def of_files(count):
    for n in range(1, count):
        write(f"f{n}.rules", f'use "f{n + 1}.rules".' if n + 1 < count else "")
    return PROGRAM + 'use "f1.rules".'


def limited_to(expression, tests=""):
    return PROGRAM.replace("limit(I, K) if", f"limit(I, {expression}) if voltage(B, V), {tests}")


def of_words(count):
    """The rule has 36 with no tests."""
    tests, signs = divmod(count - 36, 4)
    return limited_to("K", "V > -K, " * signs + "V < K, " * (tests - signs))


# Each has the most, a program of that size, a word of its refusal, and what the program adds to the cap.
LIMITS = [
    ("bytes", 1 << 20, of_bytes, "1048576", 0),
    ("bytes in two files", 1 << 20, of_bytes_in_two_files, "1048576", 0),
    ("statements", 10_000, of_statements, "statements", 0),
    ("files", 256, of_files, "256 files", 0),
    ("operations", 200, lambda count: limited_to("K" + " + V" * count), "deep", 200),
    ("statements in a chain", 10_000, of_chained_views, "statements", 0),
    # The head's own are one pair.
    ("brackets", 48, lambda count: limited_to("(V + " * (count - 1) + "K" + ")" * (count - 1)), "deep", 47),
    ("words", 4_000, of_words, "4000 words", 0),
    ("rows of a recursion", 2_000_000, lambda count: f"{PROGRAM}n(1).\nn(N + 1) if n(N), N < {count}.", "recursion", 0),
]


def story(poletop):
    resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 4 << 30))
    c = Farm(poletop)
    c.simple(buses=1, each=1)
    c.stop(*c.keepers)
    for keeper in c.keepers:
        # It is not speed that is tried, on a machine that other stories share.
        c.configure(keeper, compile_deadline_s=200)
    c.start(*c.keepers)
    for cap, (what, most, program, refusal, added) in enumerate(LIMITS, 10):
        for count in (most, most + 1):
            write("tried.rules", program(count))
            for line in ("check tried.rules --grid cluster/grid", "deploy tried.rules --yes --timeout 200s"):
                yield from tried(c, f"{line.split()[0]} {count} {what}", f"{line} --insist", refusal * (count > most))
        c.must(f"put cap inverter=i0_0 kw={cap} --timeout 200s")
        if not until(lambda kw=cap + added: c.all_hold(kw), 30):
            yield f"with {most} {what}, the inverter has {c.equipment[0].held('inverter/i0_0')}"


main(story)
