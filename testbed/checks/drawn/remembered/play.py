"""One seed: spells of trouble, after each of which all is mended, and every device must come to its value."""

from collections.abc import Collection
from random import Random
from time import sleep

from rig.waiting import now

from . import model
from .changes import PATIENCE_S, Changes
from .field import FIRST, INVERTERS, PLACES, SWITCHES, Field
from .program import CUT, FULL, Program

# Each is a method of `Changes`, with its weight.
STEPS = {"end_gateway": 2, "end_hosts": 1, "end_keepers": 1, "start_some": 1, "pause": 2}
STEPS |= {"lose_disk": 3, "lose_hosts": 1, "fill_disk": 1, "lose_keepers": 1}
STEPS |= {"order": 2, "edit": 1, "move": 3, "remove": 1, "roll_back": 2, "release": 2, "back_up": 1, "restore": 1}
# These are drawn apart, and can be left out too.
OTHERS = ("drop_the_latch", "heat")
# After so many in a row, half a second apart, all is well, and the keepers are taken to have every record.
GOOD_LOOKS = 5


class Play(Changes):
    def spell(self) -> None:
        steps = {name: weight for name, weight in STEPS.items() if name not in self.without}
        if self.rng.random() < 0.15 and "drop_the_latch" not in self.without:
            self.drop_the_latch()
        # Then only gateways and hosts hear of what trips.
        if self.rng.random() < 0.4 and "end_keepers" in steps:
            self.end_keepers()
        self.stir()
        for name in self.rng.choices(list(steps), list(steps.values()), k=self.rng.randint(2, 5)):
            getattr(self, name)()
            if self.rng.random() < 0.5:
                self.stir()
            sleep(self.rng.choice((0, 0.3, 1, 3)))

    def mend(self) -> None:
        field = self.field
        for gateway in self.gateways:
            self.free(gateway)
        self.revive(*field.controllers, *self.gateways)
        if len(field.homes) < len(INVERTERS + SWITCHES):
            self.deploy({it: self.rng.choice(FIRST) for it in INVERTERS} | field.homes)
        began, good_looks = now(), 0
        while good_looks < GOOD_LOOKS and not (field.wrong and now() > began + 8):
            astray = self.astray()
            good_looks = 0 if astray else good_looks + 1
            if astray and now() > began + PATIENCE_S:
                field.blame(*astray[0], f"control does not return: {len(astray)} outputs lack their values")
            sleep(0.5)
        with field.lock:
            for memory in (it for device in INVERTERS for it in field.memories(device)):
                memory.copies, memory.is_settled = {model.GATEWAY, model.HOSTS, model.KEEPERS}, True
        self.lost.clear()
        field.say("all is well")

    def astray(self) -> list[tuple[str, str]]:
        """The outputs that lack their values. It does what an operator would about them."""
        field, astray = self.field, self.answer_alarms()
        with field.lock:
            for device in INVERTERS:
                latch, trip = field.latches[device], field.trips[device]
                if not latch.is_there and latch.pu(now() + 1) == 1:
                    latch.drive(now(), 3)
                limit, derate = (field.in_force(device, output) for output in ("limit", "derate"))
                # Every disk that had it has been lost.
                if latch.is_there and not latch.copies and limit is not None:
                    latch.goal = int(limit)
                astray += [(device, "limit")] * (not latch.is_there or latch.pu(now()) != 1 or limit != latch.goal)
                astray += [(device, "derate")] * (derate != (CUT if trip.holds(now()) else FULL))
        return astray + [key for key, it in field.commands.items() if not it.is_done(field.operations(*key))]

    def answer_alarms(self) -> list[tuple[str, str]]:
        field = self.field
        status = field.ask(f"status --timeout {PATIENCE_S}s")
        if unaccounted := [it["device"] for it in status["held"] if it["holder"] not in PLACES]:
            field.say(f"poletop release {' '.join(unaccounted)}")
            field.run(["release", *unaccounted])
        doubts = {(it["device"], it["output"]): float(it["value"]) for it in status["commands_in_doubt"]}
        for key, position in doubts.items():
            commands, has_had = field.commands[key], [it for _, it in field.operations(*key)]
            # The alarm does not say which of several commands to one position it is about.
            verb = "send" if position == commands.wanted and position not in has_had else "dismiss"
            field.say(f"poletop command {verb} {' '.join(key)}")
            field.run(["command", verb, *key])
            if verb == "dismiss" and position == commands.wanted:
                commands.is_dismissed = True
        return list(doubts)


def play(poletop: str, seed: int, spells: int, without: Collection[str], before: str | None) -> list[str]:
    """Gives what was wrong. It ends with the first spell in which anything is."""
    rng = Random(seed)
    field = Field(before or poletop, Program.draw(rng))
    field.say(str(field.program))
    game = Play(field, rng, without)
    game.revive(*field.controllers, *game.gateways)
    game.deploy(field.homes)
    game.may_roll_back = False
    game.back_up()
    game.heat(INVERTERS[:7])
    if "order" not in without:
        game.order()
    game.mend()
    if rng.random() < 0.7:
        game.back_up()
    if before:
        game.stir()
        game.mend()
        game.take_images()
        game.upgrade(poletop)
    for _ in range(spells):
        if not field.wrong:
            game.take_images()
            game.spell()
            game.mend()
    return list(field.wrong.values())
