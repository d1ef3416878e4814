"""What a schedule's saves give for each second is in force then, whatever befalls the keepers, the gateways and their disks."""
import os
import random
import time
from collections import Counter
from dataclasses import dataclass, field
from math import inf

from .bench import Case, Findings, Write, needs, now, until, write
from .overrides import KEEPERS, Overridden

UNBOUND = 9999
RULES = f"""schedule envelope(inverter; kw: number) at inverter optional.
output export(inverter; kw: number) at inverter.
failsafe export(I, -1) if inverter(I, _).
export(I, Kw) if envelope(I, Kw).
export(I, {UNBOUND}) if inverter(I, _), not envelope(I, _).
"""
LEASE_S = 2


@dataclass
class Save:
    sent: float
    answered: float = inf
    obeyed: float = inf  # when every inverter was seen to have it
    rows: dict[tuple[str, int], int] = field(default_factory=dict)  # by inverter and second


class Scheduled(Overridden):
    def __init__(self, poletop: str, seed: int) -> None:
        self.saves: list[Save] = []
        self.starts: list[tuple[str, float]] = []
        self.to_unix = time.time() - now()
        super().__init__(poletop, seed)

    def deploy(self, program: str, flags: str = "--grid cluster/grid --yes") -> str:
        return super().deploy(program + RULES, flags)

    def start(self, *nodes: str) -> None:
        for node in nodes:
            if self.is_gateway(node) and "trust_clock" not in self.config(node).read_text():
                self.configure(node, trust_clock=True)
            self.starts.append((node, now()))
        super().start(*nodes)

    def schedule(self) -> None:
        dice, save, lines = self.dice, Save(now()), ["inverter,from,until,kw"]
        for inverter in dice.sample(sorted(self.inverters), dice.choice([2, len(self.inverters)])):
            begins = int(time.time()) + dice.randint(-5, 5)
            for _ in range(dice.randint(1, 12)):
                ends, kw = begins + dice.choice([4, 4, 9, 30]), dice.choice([UNBOUND, *dice.sample(range(1000), 7)])
                span = ",".join(time.strftime("%F %T", time.gmtime(it)) for it in (begins, ends))
                lines.append(f"{inverter},{span},{'none' if kw == UNBOUND else kw}")
                save.rows |= {(inverter, second): kw for second in range(begins, ends)}
                begins = ends + dice.choice([0, 0, 5])
        write("day.csv", *lines)
        self.saves.append(save)
        self.save("schedule envelope --from day.csv --zone UTC --no-wait")
        save.answered = now()

    def lose_the_keepers(self) -> None:
        self.schedule()
        self.back_up()
        self.kill(*KEEPERS)
        self.wipe(*KEEPERS)
        self.start(*KEEPERS)
        self.save("restore night.backup --yes")
        needs(lambda: self.run("status").stdout.count("is following") == 2, "the keepers")
        self.disks |= {keeper: self.copy_disk(keeper) for keeper in KEEPERS}

    def given(self, inverter: str, second: int, count: int) -> int:
        """By the first so many saves."""
        return next((it.rows[inverter, second] for it in reversed(self.saves[:count]) if (inverter, second) in it.rows), UNBOUND)

    def behind(self) -> list[str]:
        held = {it: self.clients[f"bus/{bus}"].held(f"inverter/{it}", "export") for it, bus in self.inverters.items()}
        return [f"{it} has {kw}" for it, kw in held.items() if kw != self.given(it, int(time.time()), len(self.saves))]

    def allows(self, gateway: str, inverter: str, written: Write) -> bool:
        started = max(at for node, at in self.starts if node == gateway and at < written.at)
        fewest = sum(it.answered < started or it.obeyed + LEASE_S < written.at for it in self.saves)
        counts, second = range(fewest, sum(it.sent < written.at for it in self.saves) + 1), int(written.at + self.to_unix)
        return any(written.value == self.given(inverter, second - ago, count) for count in counts for ago in range(LEASE_S + 1))


def at_random(poletop: str) -> Findings:
    seed = int(os.environ.get("SEED", random.randrange(10**6)))
    bench, end, counts = Scheduled(poletop, seed), now() + 150, Counter[str]()
    while now() < end:
        if bench.dice.random() < 0.12:
            steps, (harm, mend) = [bench.lose_the_keepers], ("nothing", bench.network.heal)
        else:
            steps = bench.dice.choices([bench.schedule, bench.new_grid, bench.new_program, bench.restore], [5, 3, 1, 1], k=2)
            harm, mend = bench.harm()
        what = f"seed {seed}, at {now():.3f}: {[step.__name__ for step in steps]} amid {harm}"
        for step in steps:
            step()
        counts.update(step.__name__ for step in steps)
        mend()
        time.sleep(5)
        if not until(lambda: not bench.behind(), 5):
            yield what, False, f"{bench.behind()} {bench.run('schedule').stdout} {bench.run('status').stdout}"
            break
        for save in bench.saves:
            save.obeyed = min(save.obeyed, now())
        needs(lambda: bench.run("status").stdout.count("is following") == 2, "the keepers")
    computed = [(gateway, device.removeprefix("inverter/"), it) for gateway, client in bench.clients.items()
                for (device, output), writes in list(client.writes.items()) if output == "export" for it in writes if it.source == "rule"]
    wrong = [case for case in computed if not bench.allows(*case)]
    yield f"seed {seed}: each computed value is a row that was saved, and no save is lost", bool(computed) and not wrong, f"{len(wrong)} of {len(computed)} {wrong[:3]}; {dict(counts)}"


CASES: dict[str, Case] = {"schedule_random": at_random}
