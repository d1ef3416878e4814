"""What operators do, by the manual's steps."""

import csv
import re
from pathlib import Path
from time import sleep

from rig.files import write
from rig.waiting import now

from . import model
from .faults import Faults
from .field import INVERTERS, KEEPERS, PLACES, SWITCHES

# Only a failing check ever waits this long.
PATIENCE_S = 90


class Changes(Faults):
    number = edition = revision = 0
    may_roll_back = False
    # The position of each switch's order in the backup.
    backed_up: dict[str, int | None]

    def command(self, line: str) -> None:
        self.revive(*KEEPERS)
        self.field.say(f"poletop {line}")
        said = self.field.must(f"{line} --timeout {PATIENCE_S}s")
        if saved := re.search(r"Saved as revision (\d+)", said):
            self.revision = int(saved[1])

    def deploy(self, homes: dict[str, str], has_latch: bool = True) -> None:
        self.rehome(homes)
        write("program.rules", self.field.program.text(self.edition, has_latch))
        self.command("deploy program.rules --grid grid --yes")
        self.may_roll_back = True

    def rehome(self, homes: dict[str, str]) -> None:
        before = self.field.homes
        if moves := [f"{it} to {homes.get(it)}" for it in INVERTERS + SWITCHES if homes.get(it) != before.get(it)]:
            self.field.say(f"move {', '.join(moves)}")
        for gateway in [it for it in PLACES if it in homes.values() and it not in self.gateways]:
            self.gateways.append(gateway)
            self.revive(gateway)
            # The manual has it running before the deploy.
            sleep(3)
        self.field.unplugged -= {(gateway, device) for device, gateway in homes.items()}
        self.field.place(homes)

    def follow_the_keepers(self) -> None:
        self.command("grid get --out got --replace")
        tables = {it: csv.DictReader(Path(f"got/{it}.csv").read_text().splitlines()) for it in ("inverter", "switch")}
        self.rehome({f"{table}/{row['id']}": row["gateway"] for table, rows in tables.items() for row in rows})

    def order(self) -> None:
        for switch in self.rng.sample(SWITCHES, 2):
            commands, self.number = self.field.commands[switch, "ordered"], self.number + 1
            position = commands.wanted if self.rng.random() < 0.4 and commands.wanted else self.number
            if switch in self.field.homes:
                commands.give(position, now())
                self.command(f"put order switch={switch[7:]} position={position} n={self.number} --no-wait")

    def edit(self) -> None:
        self.edition += 1
        self.deploy(self.field.homes)

    def move(self) -> None:
        devices, gateway = self.rng.sample(INVERTERS, 5) + [self.rng.choice(SWITCHES)], self.rng.choice(list(PLACES))
        self.deploy(self.field.homes | dict.fromkeys(devices, gateway))

    def remove(self) -> None:
        devices = self.rng.sample(INVERTERS, 6)
        self.deploy({it: gateway for it, gateway in self.field.homes.items() if it not in devices})

    def roll_back(self) -> None:
        if not self.may_roll_back:
            self.rng.choice((self.move, self.remove))()
            sleep(self.rng.choice((0, 1, 3)))
        self.command("rollback --yes")
        self.follow_the_keepers()

    def release(self) -> None:
        """A gateway dies, and is given up. The manual asks that its hosts are brought back first."""
        old, new = self.rng.sample(self.gateways, 2)
        self.end(old)
        self.revive(*self.field.poles)
        self.deploy({it: new if gateway == old else gateway for it, gateway in self.field.homes.items()})
        sleep(3)
        if held := [it["device"] for it in self.field.ask("status --timeout 60s")["held"] if it["holder"] == old]:
            self.field.unplugged |= {(old, it) for it in held}
            self.forget(model.GATEWAY, held)
            self.command(f"release {' '.join(held)}")

    def back_up(self) -> None:
        Path("night.backup").unlink(missing_ok=True)
        self.command("backup night.backup")
        self.backed_up = {it: self.field.commands[it, "ordered"].wanted for it in SWITCHES}

    def restore(self) -> None:
        for switch, position in self.backed_up.items():
            self.field.commands[switch, "ordered"].restore(position)
        self.command("restore night.backup --yes")
        self.follow_the_keepers()
        self.may_roll_back = False

    def lose_keepers(self) -> None:
        field = self.field
        if self.may_lose(model.KEEPERS):
            self.end(*KEEPERS)
            field.say("the keepers lose their disks")
            field.wipe(*KEEPERS)
            self.forget(model.KEEPERS, INVERTERS)
            # Only the keepers are sure to remember a device that has no writer.
            writers = {it: told.gateway for (it, _), told in list(field.told.items()) if told.is_computed}
            for disk in model.GATEWAY, model.HOSTS:
                self.forget(disk, [it for it in INVERTERS if writers.get(it, "") != field.homes.get(it)])
            self.restore()

    def upgrade(self, poletop: str) -> None:
        """By the changelog's steps. Release 0.6.0 has its records on no host's disk, and its timers' only at gateways."""
        self.end(*self.gateways, cleanly=True)
        self.end(*self.field.controllers, cleanly=True)
        self.forget(model.HOSTS, INVERTERS)
        for timer in self.field.trips.values():
            timer.copies.discard(model.KEEPERS)
        self.field.poletop = poletop
        self.revive(*self.field.controllers)
        self.command("facts")
        self.revive(*self.gateways)

    def drop_the_latch(self) -> None:
        """All must be well. It is then declared again, and starts afresh."""
        with self.field.lock:
            for latch in self.field.latches.values():
                latch.drop()
        self.deploy(self.field.homes, has_latch=False)
        sleep(self.rng.choice((0, 2)))
        if self.rng.random() < 0.5:
            self.command("rollback --yes")
        else:
            self.deploy(self.field.homes)
        for latch in self.field.latches.values():
            latch.declared = self.revision
        self.may_roll_back = False
