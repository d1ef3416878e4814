"""The parts of which the other team's program is made. Each function draws the text of one slot."""

from collections.abc import Callable
from random import Random

from .first import FACTS, ON, PRIVATE, TOPOLOGY

# All that it ever claims, whether by a rule or as its fail-safe. The first program gives only whole numbers.
CLAIMS = (2.25, 4.25, 7.25)
NAMES = (*FACTS, *PRIVATE, *PRIVATE, "voltage", "power", "power", "ceiling", "ceiling", "limit", "meter", "own")
# How a rule counts the rows of each fact that the program may read.
COUNTED = {"tag": "tag(_)", "isolated": "isolated(_)", "cap": "cap(_, _)", "fed_from": "fed_from(_, _)"}
COUNTED |= {"enrolled": "enrolled(_)", "offer": "offer(_, _)"}
RANGES = ("number", "number", "0.9..1.1", "0..1", "1..10", "0..1000", "-5..0")


def bus(rng: Random) -> str:
    columns = ["feeder", "feeder: text", "backup: feeder", "backup: feeder", "backup: text"]
    return f"table bus(id; {rng.choice(columns)}, controller) at controller."


def inverter(rng: Random) -> str:
    column = rng.choice(["rated_kw: 5..10", "rated_kw: text", "supply: feeder", "supply: text", "tie: bus"])
    return f"table inverter(id; bus, {column}) at bus{rng.choice([''] * 5 + [' as battery'])}."


def limit(rng: Random) -> str:
    name, kind = rng.choice(["kw", "kw", "watts"]), rng.choice(["number", "1..10", "2..8", "0..1000", "-5..8"])
    return f"output limit(inverter; {name}: {kind}) at inverter take min."


def topology(rng: Random) -> str:
    usual = "on(B, F) if bus(B, F, _).\n"
    rules = rng.choice(
        [ON, ON, ON, ON, usual, 'on(B, "f1") if bus(B, _, _).\n', ON.replace("fed_from(B, _)", "isolated(B)")]
    )
    return rng.choice([*[TOPOLOGY + rules] * 4, rules, (TOPOLOGY + usual).replace("on(", "wired(")])


def _input(rng: Random, name: str, device: str, columns: list[str], body: str) -> str:
    read = rng.sample(columns, rng.randint(1, 2))
    typed = ", ".join(f"{it}: {rng.choice(RANGES)}" for it in read)
    own = rng.choice([name, name, name, f"my_{name}"])
    more = rng.choice(["", " optional"]) + rng.choice(["", " fresh 1 h"]) + f" as {name}" * (own != name)
    rule = f"limit(I, {rng.choice(CLAIMS)}) if mine(I), {body}, {own}(D, X{', _' * (len(read) - 1)}), X > 1.03."
    return f"input {own}({device}; {typed}) at {device}{more}.\n{rule}"


def voltage(rng: Random) -> str:
    return _input(rng, "voltage", "bus", ["pu", "lowest_pu", "volts"], "inverter(I, D, _)")


def power(rng: Random) -> str:
    return _input(rng, "power", "inverter", ["kw", "available_kw", "watts"], "inverter(D, _, _), D = I")


def namesake(rng: Random) -> str:
    """Something of any kind, under a name that the first program or the tools may have."""
    name, claim = rng.choice(NAMES), f"limit(I, {rng.choice(CLAIMS)}) if mine(I)"
    table, atom = rng.choice([("bus", "bus(D, _, _)"), ("inverter", "inverter(D, _, _)")])
    head = f"{name}({table}; {rng.choice(['pu', 'kw'])}: 0..9"
    stop = rng.choice([" stop 0", " stop none", ""])
    return rng.choice(
        [
            f"fact {head}) at {table}.\n{claim}, {name}(_, _).",
            f"fact {name}({table}) at {table}.",
            f"fact {name}(feeder) at feeder.",
            f"{name}(D, 2) if feeder(D, _).\n{claim}, {name}(_, _).",
            f"schedule {head}) at {table} optional.\n{claim}, {atom}, {name}(D, _).",
            f"input {head}) at {table} optional.\n{claim}, {atom}, {name}(D, _).",
            f"state {head} starts 2) at {table}{rng.choice(['', ' kept'])}.\nnext {name}(D, 2) if {atom}.",
            f"view {head.replace(';', ',')}) at {table}.\n{name}(D, 2) if {atom}.",
            f"{name}(D) if {atom}.\n{claim}, {name}(_).",
            f"alarm {name}({table}, pu: number) at {table}.\n{name}(D, 2) if {atom}.",
            f"output {head}) at {table}{stop}.\nfailsafe {name}(D, 0) if {atom}.\n{name}(D, 2) if {atom}.",
            f"output {head}) at {table} hold.\n{name}(D, 2) if {atom}.",
        ]
    )


def meters(rng: Random) -> str:
    """One of them has an inverter's id."""
    table = f"table meter(id; bus) at bus{rng.choice(['', '', ' as inverter', ' as battery'])}.\n"
    output = "output feed(meter; kw: number) at meter.\nfailsafe feed(M, 0) if meter(M, _).\nfeed(M, 5) if meter(M, _)."
    return table + rng.choice(["input site(meter; kw: number) at meter optional as power.", output])


def fault(rng: Random) -> str:
    """It is sound but for while some fact has a certain number of rows."""
    own, rows, kw = f"x{rng.randrange(1000)}", rng.choice([0, 1, 1, 1, 2]), rng.choice(CLAIMS)
    count = f"{own}(sum 0) if feeder(_, _).\n{own}(sum 1) if {rng.choice(list(COUNTED.values()))}.\n"
    when, divides = f"{own}(N), N = {rows}", f"{own}(N), X = 1 / (N - {rows}), X < 9"
    view = f"view {own}_v(feeder, n: 0..5).\n{own}_v(F, 1) if feeder(F, _), {own}(N), N != {rows}.\n"
    reads, dial = f"\nlimit(I, {kw}) if mine(I), {own}_v(_, _).", f"output {own}_o(bus; n: 0..5) at bus"
    return count + rng.choice(
        [
            f"limit(I, {kw}) if mine(I), {divides}.",
            f"failsafe limit(I, {kw}) if mine(I), {when}.",
            f"{view}{own}_v(F, N + 6) if feeder(F, _), {when}.{reads}",
            f"{own}_v(F, sum 900000000000) if feeder(F, _), bus(_, _, _), {when}.{reads}",
            f"alarm {own}_v(feeder, n: number) at feeder.\n{own}_v(F, X) if feeder(F, _), {divides}.",
            f"{dial}.\nfailsafe {own}_o(B, N) if bus(B, _, _), {own}(N).\n{own}_o(B, 0) if bus(B, _, _).",
            f"{dial} hold.\n{own}_o(B, 1) if bus(B, _, _), {divides}.",
            f"state {own}_s(bus; n: 0..5 starts 0) at bus.\nnext {own}_s(B, 1) if bus(B, _, _), {divides}.",
            f"{own}_v(0, 0) if {when}.\n{own}_v(A + 1, 0) if {own}_v(A, _), X = 1 / (A - 50), X < 9.{reads}",
        ]
    )


def orders(rng: Random) -> str:
    """Rules on its own rows, of which there may be many."""
    claim = f"limit(I, {rng.choice(CLAIMS)}) if mine(I)"
    return rng.choice(
        [
            f"{claim}, offer(I, _).",
            f"{claim}, forecast(I, _).",
            f"total(sum Kw) if bulk(_, Kw).\n{claim}, total(_).",
            f"{claim}, not tag(I).",
            f"{claim}, envelope(I, _).",
            f"offered(I) if offer(I, _), forecast(I, _).\n{claim}, offered(I) for 2 s.",
        ]
    )


SLOTS: dict[str, Callable[[Random], str]] = {it.__name__: it for it in (bus, inverter, limit, topology, voltage, power)}
SLOTS |= {it.__name__: it for it in (meters, orders, namesake, fault)}
SLOTS |= {"another namesake": namesake, "a third namesake": namesake, "another fault": fault}
