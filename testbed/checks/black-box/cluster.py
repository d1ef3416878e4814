"""Real controllers and gateways on loopback, set up as docs/operations.md and docs/gateway.md say."""

import re
import shutil
import signal
import subprocess

from record import FEEDERS, now

KEEPERS = ["s1", "s2", "s3"]
POLES = ["p1", "p2", "p3"]
FEEDER_HEADS = {"f1": "s1", "f2": "s2"}
# The pole p2 serves both feeders.
CONTROLLER_OF = {"b1": "p1", "b2": "p1", "b3": "p2", "b4": "p2", "b5": "p3", "b6": "s2"}
GATEWAYS = list(CONTROLLER_OF)


def write_tables(folder, **tables):
    folder.mkdir(exist_ok=True)
    for name, lines in tables.items():
        (folder / f"{name}.csv").write_text("\n".join(lines) + "\n")


def write_feeders(folder, feeders, controller_of):
    """`feeders` has each one's buses in order of place, and `controller_of` has every bus and feeder."""
    write_tables(
        folder,
        feeder=["id,controller"] + [f"{feeder},{controller_of[feeder]}" for feeder in feeders],
        bus=["id,feeder,controller,place"] + [
            f"{bus},{feeder},{controller_of[bus]},{10000 ** buses.index(bus)}"
            for feeder, buses in feeders.items() for bus in sorted(buses)],
    )


class Cluster:
    """A controller is known by its name, and a gateway by its bus's. All of them end if this process does."""

    def __init__(self, poletop, folder, record, network, gateway_link):
        self.poletop, self.folder, self.record, self.network = poletop, folder, record, network
        self.processes, self.out_since = {}, {}
        rows = [f"{name},a,{'pole' if name in POLES else 'substation'},{network.public(name)}" for name in KEEPERS + POLES]
        # With `local` gateways each pole computes a site, so every fault of the schedules hits one.
        write_tables(folder / "grid", controller=["id,substation,kind,address,gateway_link"] + [f"{row},{gateway_link}" for row in rows])
        write_feeders(folder / "grid", FEEDERS, FEEDER_HEADS | CONTROLLER_OF)
        subprocess.run([poletop, "init", "grid", "--out", "cluster"], cwd=folder, check=True, stdout=subprocess.DEVNULL)
        for name in network.names:
            config = self.home(name) / ("gateway.toml" if name in GATEWAYS else "node.toml")
            config.write_text(f'listen = "{network.private(name)}"\n' + re.sub(r"(?m)^listen = .*\n", "", config.read_text()))

    def home(self, name):
        return self.folder / "cluster" / ("gateways/bus" if name in GATEWAYS else "controllers") / name

    def start(self, *names):
        for name in names:
            kind = "gateway" if name in GATEWAYS else "node"
            command = [self.poletop, kind, f"{kind}.toml", "--exit-with-parent"]
            with open(self.folder / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(command, cwd=self.home(name), stdin=subprocess.PIPE, stderr=log)
            self.note_back(name)

    def kill(self, *names):
        for name in names:
            self.note_out(name)
            if (status := self.processes[name].poll()) is not None:
                raise RuntimeError(f"{name} had died unasked, with status {status}")
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).communicate()

    def terminate(self, *names: str) -> None:
        for name in names:
            self.note_out(name)
            self.processes[name].terminate()
        for name in names:
            if (status := self.processes[name].wait()) != 0:
                raise RuntimeError(f"{name} stopped with status {status}")
            self.processes.pop(name).communicate()

    def pause(self, *names):
        for name in names:
            self.note_out(name)
            self.processes[name].send_signal(signal.SIGSTOP)

    def resume(self, *names):
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)
            self.note_back(name)

    def empty_disks(self, *names):
        for name in names:
            shutil.rmtree(self.home(name) / "data")

    def back_up_disks(self, *names):
        for name in names:
            shutil.copytree(self.home(name) / "data", self.home(name) / "backup", ignore=shutil.ignore_patterns("*.sock"))

    def restore_disks(self, *names):
        self.empty_disks(*names)
        for name in names:
            (self.home(name) / "backup").rename(self.home(name) / "data")

    def note_out(self, name):
        self.out_since.setdefault(name, now())

    def note_back(self, name):
        if (since := self.out_since.pop(name, None)) and name in GATEWAYS:
            self.record.outages[name].append((since, now()))

    def stop(self):
        for process in self.processes.values():
            process.kill()
            process.communicate()
