"""The three ways in which a change is sent. Each learns its outcome, and ends every fault if it must."""

import contextlib
import json
import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from random import Random
from typing import Any

from rig import Void
from rig.api import Api, Change
from rig.modbus import ModbusMaster
from rig.waiting import now

from .faults import Faults
from .world import World

# Only a failing check ever waits this long.
PATIENCE_S = 120
UNKNOWN, UNCONFIRMED = 3, 4
MODBUS_UNKNOWN = 11


@dataclass
class Reply:
    command: str
    began: float
    ended: float
    status: int
    said: str
    json: Any


@dataclass
class Outcome:
    began: float
    is_saved: bool
    replies: list[Reply] = field(default_factory=list)
    # What the operator was asked, and went ahead with.
    questions: str = ""
    is_sure: bool = True

    def named(self, fact: str) -> bool:
        return bool(re.search(rf"\b{fact}\b", self.questions))

    def revision(self) -> int:
        return int(self.replies[-1].json["revision"])


class Desk:
    def __init__(self, world: World, faults: Faults) -> None:
        self.world, self.faults = world, faults

    def ask(self, line: str, key: str) -> Reply:
        began, done, parsed = now(), self.world.run(f"{line} --json", key), {}
        with contextlib.suppress(ValueError):
            parsed = json.loads(done.stdout)
        self.world.say(f"{key}: {line}  [exit {done.returncode}, {now() - began:.1f} s]")
        return Reply(line, began, now(), done.returncode, done.said, parsed)

    def by_command(self, line: str, key: str) -> Outcome:
        replies = [self.ask(f"{line} --timeout 7s", key)]
        while replies[-1].status == UNKNOWN:
            if now() > replies[0].began + PATIENCE_S:
                raise Void(f"the outcome of `{line}` stayed unknown")
            self.faults.end_all()
            replies.append(self.ask(f"{line} --id {replies[0].json['id']}", key))
        if replies[-1].status not in (0, 1, UNCONFIRMED):
            raise Void(f"`{line}` ended with {replies[-1].status}: {replies[-1].said}")
        return Outcome(replies[0].began, replies[-1].status != 1, replies)

    def by_questions(self, rng: Random, line: str, key: str, answers: Sequence[str]) -> Outcome:
        """Tries each of these flags in turn, for as long as it is refused and the operator cares to go on."""
        questions = ""
        for flags in answers:
            outcome = self.by_command(f"{line} {flags}".strip(), key)
            if outcome.is_saved or rng.random() < 0.15:
                break
            questions += outcome.replies[-1].said
        outcome.questions = questions
        return outcome

    def by_api(self, change: Change, key: str) -> Outcome:
        api, began = Api(key), now()
        name = f"api-{began}"
        status, answer = api.change(change, 3, name)
        if status in (0, 503, 504):
            self.faults.end_all()
            status, answer = api.change(change, PATIENCE_S, name)
        self.world.say(f"{key}: POST {json.dumps(change)}  [{status}]")
        if status in (0, 503, 504):
            raise Void(f"the outcome of {change} stayed unknown")
        return Outcome(began, status == 200, [Reply("POST", began, now(), status, str(answer), answer)])

    def by_scada(self, coil: int, is_on: bool) -> Outcome:
        began = now()
        try:
            exception = ModbusMaster().set_coil(coil, is_on)
        except TimeoutError:
            exception = MODBUS_UNKNOWN
        self.world.say(f"SCADA: coil {coil} {'on' if is_on else 'off'}  [exception {exception}]")
        return Outcome(began, exception in (0, MODBUS_UNKNOWN), is_sure=exception != MODBUS_UNKNOWN)
