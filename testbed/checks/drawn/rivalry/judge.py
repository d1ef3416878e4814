"""Holds the twins against each other. It has no deadline but its patience, since all that it asks must come to agree."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from math import inf
from time import sleep
from typing import Any

from rig import Void
from rig.waiting import now

from .first import INVERTERS, Meaning
from .pieces import CLAIMS
from .questions import Question, Unanswered
from .rival import Rival
from .twin import Twin


class Broken(Exception):
    pass


def _answer(question: Question, twin: Twin) -> Any:
    try:
        return question.ask(twin)
    except (Unanswered, OSError) as error:
        return Unanswered(str(error))


class Judge:
    def __init__(self, alone: Twin, beside: Twin, rival: Rival, patience_s: float) -> None:
        self.alone, self.beside, self.rival, self.patience_s = alone, beside, rival, patience_s
        self.meaning: Meaning = alone.meaning
        self.pool, self.answers = ThreadPoolExecutor(16), 0

    def on_both(self, work: Callable[[Twin], Any]) -> list[Any]:
        return list(self.pool.map(work, (self.alone, self.beside)))

    def await_equipment(self) -> None:
        """Each inverter comes to have what the first program means, or the other's claim if that is tighter."""
        end = now() + self.patience_s
        while any(wrong := [self._misplaced(self.alone), self._misplaced(self.beside)]):
            if now() > end:
                raise Void(f"alone, {wrong[0]}") if wrong[0] else Broken(f"EQUIPMENT: {wrong[1]}")
            sleep(0.05)

    def stays_off(self, inverters: set[str], since: float) -> None:
        for inverter in sorted(inverters):
            for write in self.beside.record.of(f"inverter/{inverter}"):
                if write["at"] > since and write["value"] > 0:
                    raise Broken(f"STARTED: {inverter}, which a crew holds at 0, by {write}")

    def compare(self, questions: list[Question]) -> None:
        end = now() + self.patience_s
        self.answers += len(questions)
        while questions:
            is_last = now() > end
            asked = [[self.pool.submit(_answer, it, twin) for twin in (self.alone, self.beside)] for it in questions]
            pairs = [
                (it, alone.result(), beside.result()) for it, (alone, beside) in zip(questions, asked, strict=True)
            ]
            unready = [(it, alone) for it, alone, _ in pairs if isinstance(alone, Unanswered) or not it.is_ready(alone)]
            unlike = [(it, alone, beside) for it, alone, beside in pairs if alone != beside]
            if is_last and unready:
                raise Void(f"alone, {[(it.name, alone) for it, alone in unready]}")
            if is_last and unlike:
                raise Broken(
                    "\n".join(f"ANSWER: {it.name}: {one!r} alone, and else {two!r}" for it, one, two in unlike)
                )
            questions = [it for it in questions if any(it is other[0] for other in [*unready, *unlike])]
            sleep(0.3 * bool(questions))

    def _misplaced(self, twin: Twin) -> list[str]:
        wrong = []
        for inverter in INVERTERS:
            claims = [inf, *CLAIMS] if twin is self.beside and inverter in self.rival.inverters else [inf]
            if (kw := twin.limit(inverter)) not in [self.meaning.limit(inverter, it) for it in claims]:
                wrong.append(f"{inverter} has {kw}, and not {self.meaning.limit(inverter)}")
        return wrong
