"""The check's own programs. evaluator.py says in Python what each output means.

limit  a fair curtailment: a maximum and a sum up the feeder, and each share back down
alarm  live recursion along the lines, with negation
proof  spells out the oldest reading, the number of readings, the edition and the fact behind it,
       and is -2 if its two passes saw different readings or revisions
"""

HEAD = """
table controller(id; substation: text) at id.
table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table line(to_bus: bus; from_bus: bus) at to_bus.
table inverter(id; bus, rated_kw: number) at bus.
fact bound(feeder; pu: number) at feeder.
fact spared(inverter) at inverter.
fact tag(; n: number) everywhere.
input voltage(bus; pu: number) at bus.
member(I, F) if inverter(I, B, _), bus(B, F, _), not spared(I).
top(F, Pu) if bound(F, Pu).
top(F, 1.05) if feeder(F, _), not bound(F, _).
"""

LIMIT = """
input power(inverter; kw: number) at inverter optional.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, Rated / 8 + EDITION / 1000) if inverter(I, _, Rated).
peak(F, max V) if voltage(B, V), bus(B, F, _).
total(F, sum P) if power(I, P), member(I, F).
shed(F, (V - Top) * (2000 + 100 * EDITION) + 1) if peak(F, V), top(F, Top), V > Top.
limit(I, Rated) if inverter(I, _, Rated), spared(I).
limit(I, Rated) if member(I, F), inverter(I, _, Rated), not shed(F, _).
limit(I, clamp(P - Kw * P / max(Total, 1), 0, Rated - 0.01))
    if member(I, F), inverter(I, _, Rated), shed(F, Kw), total(F, Total), power(I, P).
"""

ALARM = """
output alarm(inverter; pu: number) at inverter.
failsafe alarm(I, -EDITION) if inverter(I, _, _).
high(B, V) if voltage(B, V), bus(B, F, _), top(F, Top), V > Top.
high(B, V) if high(A, V), line(B, A).
worst(B, max V) if high(B, V).
alarm(I, 10 * EDITION + V) if inverter(I, B, _), worst(B, V).
alarm(I, 10 * EDITION) if inverter(I, B, _), not worst(B, _).
"""

PROOF = """
input stamp(inverter; at_s: number) at inverter OPTIONAL.
output proof(inverter; code: number) at inverter.
failsafe proof(I, -10 - EDITION) if inverter(I, _, _).
mark(100 * EDITION + N) if tag(N).
mark(100 * EDITION) if not tag(_).
GROUP
first(G, min T, sum T, count, sum M) if stamp(I, T), group(I, G), mark(K), M = T - T + K.
second(G, sum D) if first(G, Old, _, _, _), stamp(I, T), group(I, G), mark(K), D = T - Old + K.
error(G, abs(D - (Sum - N * Old) - Marks) + abs(Marks - N * K), Old + 1000 * N, Marks / N)
    if first(G, Old, Sum, N, Marks), second(G, D), mark(K).
proof(I, Code + 100000000 * K) if error(G, E, Code, Theirs), group(I, G), mark(K), E + abs(Theirs - K) = 0.
proof(I, -2) if error(G, E, _, Theirs), group(I, G), mark(K), E + abs(Theirs - K) > 0.
"""

GROUPS = {
    "feeder": "group(I, F) if member(I, F).",
    "area": "group(I, A) if member(I, F), feeder(F, C), controller(C, A).",
    "grid": 'group(I, "all") if member(I, _).',
}


def text(program):
    """`program` has an edition (1 to 99), outputs, and for `proof` a scope and whether stamps are optional."""
    parts = {"limit": LIMIT, "alarm": ALARM, "proof": PROOF}
    source = HEAD + "".join(parts[output] for output in program["outputs"])
    return (source.replace("EDITION", str(program["edition"]))
            .replace(" OPTIONAL", " optional" if program["optional"] else "")
            .replace("GROUP", GROUPS[program["scope"]]))
