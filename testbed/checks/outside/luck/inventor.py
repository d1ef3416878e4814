"""Random programs, in which rules that one gateway could run alone are mixed with those that need a feeder or the whole grid."""
import random
from collections.abc import Callable

HEAD = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table line(to_bus: bus; from_bus: bus) at to_bus.
table inverter(id; bus, rated: number) at bus.
table tie(id; near: bus, far: bus) at near.
fact closed(tie; n: number) at tie.
fact top(feeder; n: number) at feeder.
fact tag(inverter; n: number) at inverter.
fact cap(; n: number) everywhere.
input voltage(bus; x: -10..10) at bus.
input load(bus; x: number) at bus optional.
input power(inverter; x: number) at inverter optional.
input heat(inverter; x: 1..7) at inverter optional.
input flow(feeder; x: -7..0) at feeder optional.
"""
INPUTS = {"voltage": "bus", "load": "bus", "power": "inverter", "heat": "inverter", "flow": "feeder"}
# Every program has the same outputs, so that none is dropped. Those that begin with `h` are declared `hold`.
OUTPUTS = {f"{'h' if n == 3 else 'o'}_{kind}{n}": kind for kind, count in (("inverter", 6), ("bus", 5), ("feeder", 2)) for n in range(count)}
ROW = {"inverter": "inverter(K, _, _)", "bus": "bus(K, _, _)", "feeder": "feeder(K, _)"}
# A kind of row K, a kind of row Up that it belongs to, and how.
BELONGS = [("inverter", "bus", "inverter(K, Up, _)"), ("bus", "feeder", "bus(K, Up, _)"), ("inverter", "feeder", "inverter(K, Via, _), bus(Via, Up, _)")]
FORMS = ["X + Y", "X - Y", "Y - X", "X * Y", "X / Y", "X / (abs(Y) + 1)", "min(X, Y)", "max(X, Y)", "clamp(X, -2, Y)", "mod(X, 3) + Y", "mod(X, -2) * Y",
         "floor(X / 2) - Y", "sqrt(abs(X)) + Y", "-X * 0.333333 + Y", "abs(X - Y)", "X * X - Y"]


class Inventor:
    """Each view has a key and a number. With `is_whole` some span the grid, and with `remembers` there are a state and a timer."""

    def __init__(self, dice: random.Random, is_whole: bool, remembers: bool) -> None:
        self.dice, self.lines = dice, [HEAD]
        self.views = {kind: [name for name, of in INPUTS.items() if of == kind] for kind in ROW}
        shapes: list[Callable[[str], tuple[str, str]]] = [self.join, self.total, self.total, self.share, self.share, self.default, self.fact, self.neighbour,
                                                          self.distinct, self.best, self.rank, self.sweep, self.beyond, self.tied, self.island, *[self.whole] * (2 * is_whole)]
        for n in range(dice.randint(6, 16)):
            kind, text = (self.timer if remembers and n == 3 else dice.choice(shapes))(f"v{n}")
            self.lines.append(text)
            self.views[kind].append(f"v{n}")
        self.lines.append("output shown(bus; x: number) at bus.\nfailsafe shown(K, -99) if bus(K, _, _).")
        if remembers:
            self.lines.append(f"state memo(bus; x: -9..9 starts 0) at bus{dice.choice(['', ' kept'])}.\nshown(K, X) if memo(K, X).\n"
                              f"next memo(K, clamp(X, -9, 9)) if {self.view('bus')}(K, X).")
            self.views["bus"].append("memo")
            kind, text = dice.choice([self.total, self.neighbour])("after")
            self.lines.append(text)
            self.views[kind].append("after")
        for name, kind in OUTPUTS.items():
            self.output(name, kind)
        self.text = "\n".join(self.lines)

    def output(self, name: str, kind: str) -> None:
        take, number = self.dice.choice(["", " take min", " take max"]), self.dice.choice(["number"] * 4 + ["-50..50"])
        self.lines.append(f"output {name}({kind}; x: {number}) at {kind}{take}" + (" hold." if name[0] == "h" else f".\nfailsafe {name}(K, 42.5) if {ROW[kind]}."))
        self.lines += [f"{name}(K, X) if {ROW[kind]}, {self.view(kind)}(K, X)." for _ in range(self.dice.randint(1, 1 + bool(take)))]
        if take and kind == "inverter" and self.dice.random() < 0.5:
            self.lines.append(f"{name}(K, N) if tag(K, N).")

    def view(self, kind: str) -> str:
        return self.dice.choice(self.views[kind] + self.views[kind][-2:] * 2)

    def form(self) -> str:
        return self.dice.choice(FORMS)

    def test(self) -> str:
        return self.dice.choice(["", "", "", "", ", X > Y", ", X <= Y", ", X != Y", ", X > 1", ", Y < 3", ", Y != 0"])

    def aggregate(self) -> str:
        return self.dice.choice(["sum X", "sum X", "avg X", "min X", "max X", "count", "sum X * X", "sum 1 / X", "avg 2 - X", "max 0 - X", "sum mod(X, -3)", "min floor(X / 3)"])

    def join(self, name: str) -> tuple[str, str]:
        kind = self.dice.choice(list(ROW))
        unless = self.dice.choice(["", "", f", not {self.view(kind)}(K, X)", f", not {self.view(kind)}(K, 2)"])
        return kind, f"{name}(K, {self.form()}) if {self.view(kind)}(K, X), {self.view(kind)}(K, Y){self.test()}{unless}."

    def total(self, name: str) -> tuple[str, str]:
        low, high, how = self.dice.choice(BELONGS)
        aggregate = self.aggregate()
        return high, "\n".join(f"{name}(Up, {aggregate}) if {how}, {self.view(low)}(K, X){self.dice.choice(['', '', ', X > 1'])}." for _ in range(self.dice.choice([1, 1, 2])))

    def share(self, name: str) -> tuple[str, str]:
        low, high, how = self.dice.choice(BELONGS)
        return low, f"{name}(K, {self.form()}) if {how}, {self.view(low)}(K, X), {self.view(high)}(Up, Y){self.test()}."

    def default(self, name: str) -> tuple[str, str]:
        kind = self.dice.choice(list(ROW))
        view = self.view(kind)
        return kind, f"{name}(K, X) if {view}(K, X).\n{name}(K, 11) if {ROW[kind]}, not {view}(K, _)."

    def fact(self, name: str) -> tuple[str, str]:
        kind, how = self.dice.choice([("inverter", "tag(K, Y)"), ("inverter", "inverter(K, _, Y), not tag(K, _)"), ("bus", "bus(K, F, _), top(F, Y)"), ("bus", "cap(Y)")])
        return kind, f"{name}(K, {self.form()}) if {self.view(kind)}(K, X), {how}{self.test()}."

    def neighbour(self, name: str) -> tuple[str, str]:
        line = self.dice.choice(["line(K, Other)", "line(Other, K)"])
        return "bus", f"{name}(K, {self.form()}) if {line}, {self.view('bus')}(K, X), {self.view('bus')}(Other, Y){self.test()}."

    def distinct(self, name: str) -> tuple[str, str]:
        low, high, how = self.dice.choice(BELONGS)
        return high, (f"{name}a(Up, floor(X), {self.dice.choice(['count', '1'])}) if {how}, {self.view(low)}(K, X).\n"
                      f"{name}(Up, sum {self.form()}) if {name}a(Up, X, Y).")

    def best(self, name: str) -> tuple[str, str]:
        low, _, how = self.dice.choice(BELONGS)
        view = self.view(low)
        return low, (f"{name}a(Up, max X) if {how}, {view}(K, X).\n{name}b(Up, min K) if {name}a(Up, X), {how}, {view}(K, X).\n"
                     f"{name}(K, 5) if {how}, {name}b(Up, K).\n{name}(K, 2) if {how}, not {name}b(Up, K).")

    def rank(self, name: str) -> tuple[str, str]:
        low, _, how = self.dice.choice(BELONGS)
        return low, f"{name}a(K, Up, X) if {how}, {self.view(low)}(K, X).\n{name}(K, {self.dice.choice(['count', 'sum Y'])}) if {name}a(K, Up, X), {name}a(_, Up, Y), Y <= X."

    def sweep(self, name: str) -> tuple[str, str]:
        line = self.dice.choice(["line(K, Other)", "line(Other, K)"])
        return "bus", f"{name}(K, sum X) if {self.view('bus')}(K, X).\n{name}(K, sum X{self.dice.choice(['', ' / 2'])}) if {line}, {name}(Other, X)."

    def beyond(self, name: str) -> tuple[str, str]:
        return "bus", (f"{name}a(K) if {self.view('bus')}(K, X), X > 2.\n{name}a(K) if {name}a(Other), line(K, Other).\n"
                       + self.dice.choice(["", f"{name}a(K) if {name}a(Other), line(Other, K), load(K, X), X > 0.\n"])
                       + f"{name}(K, 3) if {name}a(K).\n{name}(K, 1) if bus(K, _, _), not {name}a(K).")

    def tied(self, name: str) -> tuple[str, str]:
        tie = self.dice.choice(["tie(T, K, Other)", "tie(T, Other, K)"])
        position = self.dice.choice(["closed(T, _)", "closed(T, N), N > 2", "not closed(T, _)"])
        near, far = self.view("bus"), self.view("bus")
        return "bus", self.dice.choice([
            f"{name}(K, sum X) if {near}(K, X).\n{name}(K, sum X) if {tie}, {position}, {far}(Other, X).",
            f"{name}a(K) if {tie}, {position}, not {far}(Other, 2).\n{name}(K, X) if {near}(K, X), not {name}a(K).",
            f"{name}(K, sum X) if {near}(K, X).\n{name}(K, sum X) if {tie}, {position}, inverter(_, Other, X).",
            f"{name}(K, sum X) if {near}(K, X).\n{name}(K, sum 7) if {tie}, {position}, bus(Other, F, _), not top(F, _)."])

    def island(self, name: str) -> tuple[str, str]:
        return "bus", (f"{name}a(K, F) if bus(K, F, _), not line(K, _).\n{name}a(K, F) if {name}a(Other, F), line(K, Other).\n"
                       f"{name}a(K, F) if {name}a(Other, F), tie(T, Other, K), closed(T, _).\n"
                       f"{name}b(F, {self.aggregate()}) if {name}a(K, F), {self.view('bus')}(K, X).\n{name}(K, max X) if {name}a(K, F), {name}b(F, X).")

    def whole(self, name: str) -> tuple[str, str]:
        kind = self.dice.choice(list(ROW))
        return kind, f"{name}a({self.aggregate()}) if {self.view(self.dice.choice(list(ROW)))}(_, X).\n{name}(K, {self.form()}) if {self.view(kind)}(K, X), {name}a(Y)."

    def timer(self, name: str) -> tuple[str, str]:
        return "bus", (f"hot(K) if {self.view('bus')}(K, X), X > 1.\n{name}a(K) if bus(K, _, _), hot(K) for 1 s.\n"
                       f"{name}(K, 6) if {name}a(K).\n{name}(K, 1) if bus(K, _, _), not {name}a(K).")
