"""Plays one seed, in a folder and namespaces of its own."""

import os
import sys
import traceback
from random import Random

from rig.waiting import now

from .crew import Crew
from .first import First, Meaning
from .judge import Broken, Judge
from .known import is_known
from .questions import all_questions, file_of_points
from .rival import Rival
from .twin import Twin

BROKEN, VOID = 10, 1


class Play:
    def __init__(self, poletop: str, seed: int, patience_s: float, has_known: bool) -> None:
        self.rng, self.sampling, self.has_known = Random(seed), Random(seed), has_known
        self.meaning = Meaning(First.draw(self.rng))
        self.twins = [Twin(poletop, name, n, self.meaning) for n, name in enumerate(("alone", "beside"))]
        # What is refused depends on the build, and must not change the crews' draws.
        self.rival = Rival(Random(f"rival {seed}"), self.twins[1])
        self.judge = Judge(self.twins[0], self.twins[1], self.rival, patience_s)
        self.crew = Crew(self.rng, self.judge, self.look)

    def look(self, *names: str) -> None:
        self.judge.await_equipment()
        questions = all_questions(self.meaning, self.rival.name)
        # `why` takes seconds.
        sample = [it for it in questions if self.sampling.random() < 0.1 and not it.name.startswith("why")]
        questions = [it for it in questions if it.name.startswith(names) or it in sample]
        self.judge.compare([it for it in questions if self.has_known or not is_known(it.name, self.rival)])

    def run(self, steps: int) -> None:
        self.twins[0].say(f"{self.meaning.first}, and {self.rival.name}, which may claim {self.rival.inverters}")
        self.judge.on_both(lambda twin: twin.begin(self.rival.key, file_of_points(self.meaning)))
        self.rival.arrive()
        self.look("")
        for _ in range(steps):
            step = self.rival.act if self.rng.random() < 0.25 else self.crew.draw()
            holds, began = self.meaning.holds(), now()
            step()
            self.look(*[""] * (step == self.rival.act))
            if step != self.crew.floor:
                self.judge.stays_off({it for it, _ in holds & self.meaning.holds()}, began)
        self.look("")
        for twin in self.twins:
            if twin.dead():
                raise Broken(f"CRASHED: {twin.dead()}, {twin.name}")


def main(poletop: str, seed: str, steps: str, patience_s: str, *flags: str) -> None:
    status, play = VOID, Play(poletop, int(seed), float(patience_s), "--known" in flags)
    try:
        play.run(int(steps))
        status, said = 0, f"{len(play.rival.texts)} editions in force, and {play.judge.answers} answers alike"
    except Broken as wrong:
        status, said = BROKEN, str(wrong)
    finally:
        print("====", traceback.format_exc(-3) if status == VOID else said, sep="\n", flush=True)
        # The threads of the equipment never end.
        os._exit(status)


if __name__ == "__main__":
    main(*sys.argv[1:])
