"""Times the command line, the API, what the console's pages ask for, and SCADA, on a new grid.

    python3 benches/keepers/interfaces.py 110000 --seed 7             # five real keepers, and the stand-in for depots
    python3 benches/keepers/interfaces.py 1200 --seed 7 --boards 30   # real controllers and gateways, by `poletop run`

Each line has wall time, the client's CPU, and what the servers used meanwhile, all in ms, and the answer's size. The servers
are the keepers and their compilers, or with `--boards` every controller. The line `idle` says what they use anyway.
"""

import argparse
import csv
import http.client
import json
import os
import re
import resource
import ssl
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[2] / "testbed/checks"))

from cluster import CONTROLLERS_IN_LAKESHORE, Cluster, Site
from processes import children_of, wait_until
from rig import dnp3
from rig.modbus import ModbusMaster
from rig.processes import ALONE, Processes
from steps import INVERTERS_IN_LAKESHORE, PROGRAM, Steps

IN_NAMESPACE = "POLETOP_BENCH_IN_NAMESPACE"
LIMIT_S = 60
FLOATS_IN_A_READ = 62
SCADA = """modbus = { listen = "127.0.0.1:5020" }
dnp3 = [{ listen = "127.0.0.1:20000" }]
[[command]]
name = "ceiling"
fact = "ceiling"
row = { feeder = "f3" }
column = "pu"
range = [1, 1.06]
modbus = 0
dnp3 = 0
"""


def cpu_s(pid: int) -> float:
    """With that of its children, living or not."""
    try:
        of_the_dead = sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[13:15]))
        # As `clock_getcpuclockid` gives it.
        own = time.clock_gettime(~pid << 3 | 2)
        return own + of_the_dead / os.sysconf("SC_CLK_TCK") + sum(map(cpu_s, children_of(pid)))
    except OSError:
        return 0


class Bench(Processes):
    """Each action gives its answer, and raises if it has none."""

    def __init__(self, poletop: Path, folder: Path, grid: Path) -> None:
        super().__init__(folder)
        self.poletop, self.grid, self.profile = poletop, grid, Path()
        self.servers: list[int] = []
        # The stand-in has no answer to `why`.
        self.has_boards = False

    def column(self, sheet: str) -> list[str]:
        with open(self.grid / f"{sheet}.csv") as file:
            return [row["id"] for row in csv.DictReader(file)]

    def _clocks(self) -> list[float]:
        waited_for = resource.getrusage(resource.RUSAGE_CHILDREN)
        clients = sum(cpu_s(self.processes[it].pid) for it in ("console", "scada") if it in self.processes)
        return [time.monotonic(), waited_for.ru_utime + waited_for.ru_stime + clients, sum(map(cpu_s, self.servers))]

    def time(self, name: str, action: Callable[[], bytes | None]) -> None:
        before, began = self._clocks(), time.monotonic()
        try:
            size = str(len(action() or b""))
        except (OSError, ValueError, subprocess.SubprocessError) as error:
            size = f"failed: {error}"[:200]
        wall_s, after = time.monotonic() - began, self._clocks()
        spent = [wall_s, after[1] - before[1], after[2] - before[2]]
        print(f"{name:44}" + "".join(f"{1000 * it:9.0f}" for it in spent) + f"  {size}", flush=True)

    def run(self, *words: str | Path) -> bytes:
        environment = os.environ | {"POLETOP_PROFILE": str(self.profile), "XDG_STATE_HOME": str(self.root)}
        done = subprocess.run(
            [self.poletop, *words], capture_output=True, env=environment, timeout=2 * LIMIT_S, check=False
        )
        if done.returncode:
            raise ValueError(done.stderr[-180:])
        return done.stdout

    def command(self, name: str, *words: str | Path) -> None:
        self.time(name, partial(self.run, *words))

    def alone(self) -> None:
        readings = self.root / "readings"
        readings.mkdir()
        voltages = (f"{it},{1 + at % 521 / 10_000}\n" for at, it in enumerate(self.column("bus")))
        (readings / "voltage.csv").write_text("bus,pu\n" + "".join(voltages))
        powers = (f"{it},{at % 47 / 10},5\n" for at, it in enumerate(self.column("inverter")))
        (readings / "power.csv").write_text("inverter,kw,limit_kw\n" + "".join(powers))
        (readings / "envelope.csv").write_text("inverter,kw\n")
        self.command("check", "check", PROGRAM)
        self.command("check --grid", "check", PROGRAM, "--grid", self.grid)
        self.command("explain", "explain", PROGRAM, "--grid", self.grid)
        self.command("eval", "eval", PROGRAM, "--grid", self.grid, "--readings", readings)

    def why(self, name: str, device: str) -> None:
        if self.has_boards:
            self.command(name, "why", device)

    def command_line(self) -> None:
        self.time("idle", partial(time.sleep, 1))
        for turn in ("first ", ""):
            self.command(turn + "status", "status")
            self.why(turn + "why", "f1i7")
            self.command(turn + "put", "put", "ceiling", "feeder=f2", f"pu=1.04{len(turn)}")
            self.command(turn + "history", "history")
        self.why("why, on another feeder", "f2i1")

    def deploy(self) -> None:
        edition = self.root / "edition.rules"
        edition.write_text(PROGRAM.read_text().replace("Top + 0.003", "Top + 0.0031"))
        self.command("deploy", "deploy", edition, "--yes")
        self.why("why, after a deploy", "f2i1")

    def api(self) -> None:
        """On a new connection each time."""
        tls = ssl.create_default_context(cafile=self.profile.parents[1] / "authority.pem")
        tls.load_cert_chain(self.profile)
        leader = json.loads(self.run("status", "--json"))["leader"]
        address = re.findall(rf'"{leader}"\naddress = "(.+)"', self.profile.read_text())[0]
        for path in [
            "status",
            "facts",
            "history",
            "rows/peak?key=f4",
            "rows/peak",
            "rows/limit",
            "devices",
            "model",
            "backup",
        ]:
            self.time(
                f"API {path}",
                partial(call, http.client.HTTPSConnection(address, timeout=LIMIT_S, context=tls), f"/v1/{path}"),
            )

    def console(self) -> None:
        """Through `poletop console`, with no browser."""
        self.launch("console", [self.poletop, "console", "--no-open", "--profile", self.profile])
        wait_until(lambda: "#login=" in self.log("console"), time.monotonic() + LIMIT_S)
        port, code = re.findall(r":(\d+)/#login=(\w+)", self.log("console"))[0]
        link = partial(http.client.HTTPConnection, "127.0.0.1", int(port), LIMIT_S)
        token = json.loads(call(link(), "/local/session", body={"code": code}))
        grid = ["devices?summed=true", "sites?troubled=true", "model?feeder_of=f5i1"]
        others = ["model?feeder=f1", "devices?of=feeder:f1", "sites", "relations", "programs", "deploys", "overrides"]
        for turn in ("first ", ""):
            for path in grid + others + ["why/f1i9"] * self.has_boards:
                self.time(f"{turn}page {path}", partial(call, link(), f"/v1/{path}", token))
            time.sleep(3)
        self.kill("console")

    def scada(self) -> None:
        """Each feeder has two points: its highest voltage, and its inverters' power."""
        points = [(it, key) for key in self.column("feeder") for it in (("peak", "max_v"), ("total", "sum_p"))]
        entries = (
            f'[[measurement]]\nname = "{at}"\nrelation = "{relation}"\nkey = ["{key}"]\ncolumn = "{column}"\nmodbus = {2 * at}\ndnp3 = {at}\n'
            for at, ((relation, column), key) in enumerate(points)
        )
        (file := self.root / "points.toml").write_text(SCADA + "".join(entries))
        self.command(f"scada --check, {len(points)} points", "scada", file, "--check")
        self.launch("scada", [self.poletop, "scada", file, "--profile", self.profile])
        wait_until(lambda: self.log("scada").count("Serving") >= 2, time.monotonic() + LIMIT_S)
        modbus, master = Master(len(points)), dnp3.Dnp3Master()
        self.time("scada, until all are valid", modbus.await_all)
        self.time("scada, 12 s of polling the grid", partial(time.sleep, 12))
        self.time("Modbus, all points", modbus.read_all)
        master.start_up()
        self.time("DNP3, all points", partial(master.call, dnp3.READ, dnp3.EVERYTHING))
        self.time("Modbus command", partial(modbus.set, 1.041))
        self.time("DNP3 command", lambda: confirmed(master.call(dnp3.DIRECT, dnp3.analog(0, 1.042))[-1]))
        self.kill("scada")


def call(link: http.client.HTTPConnection, path: str, token: str = "", body: object = None) -> bytes:
    headers = {"content-type": "application/json"} | ({"authorization": f"Bearer {token}"} if token else {})
    link.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
    response = link.getresponse()
    answer = response.read()
    link.close()
    if response.status != http.client.OK:
        raise ValueError(response.status, answer[:150])
    return answer


def confirmed(status: int) -> None:
    if status:
        raise ValueError(f"status {status}")


class Master(ModbusMaster):
    def __init__(self, points: int) -> None:
        super().__init__()
        self.points = points

    def read_all(self) -> bytes:
        spans = ((at, min(FLOATS_IN_A_READ, self.points - at)) for at in range(0, self.points, FLOATS_IN_A_READ))
        values = b"".join(self._call(struct.pack(">BHH", 4, 2 * at, 2 * count))[2:] for at, count in spans)
        if invalid := sum(not it >= 0 for it in struct.unpack(f">{self.points}f", values)):
            raise ValueError(f"{invalid} are invalid")
        return values

    def await_all(self) -> bytes:
        deadline = time.monotonic() + LIMIT_S / 3
        while time.monotonic() < deadline:
            with suppress(ValueError):
                return self.read_all()
            time.sleep(0.02)
        return self.read_all()

    def set(self, value: float) -> None:
        reply = self._call(struct.pack(">BHHBf", 16, 0, 2, 4, value))
        confirmed(reply[1] if reply[0] & 0x80 else 0)


@contextmanager
def keepers(bench: Bench, site: Site) -> Iterator[None]:
    cluster = Cluster(site)
    try:
        cluster.settle(LIMIT_S)
        bench.profile, bench.servers = site.profile, cluster.pids()
        bench.time("first deploy, until at depots", lambda: Steps(cluster, LIMIT_S).first_deploy().encode())
        cluster.settle(LIMIT_S)
        cluster.stop_watching()
        yield
    finally:
        cluster.stop()


@contextmanager
def boards(bench: Bench) -> Iterator[None]:
    (bench.root / "calm.toml").write_text(f'grid = "{bench.grid}"\nprogram = "{PROGRAM}"\nseconds = 120\nsun = 0.3\n')
    bench.launch("run", [bench.poletop, "run", "calm.toml", "--work", "work"])
    if not wait_until(lambda: bool(bench.log("run")), time.monotonic() + LIMIT_S) or bench.dead():
        raise SystemExit(bench.log("run"))
    started = children_of(bench.processes["run"].pid)
    bench.servers = [it for it in started if b"\0node\0" in Path(f"/proc/{it}/cmdline").read_bytes()]
    bench.has_boards = True
    bench.profile, bench.grid = bench.root / "work/operators/administer.toml", bench.root / "work/grid"
    try:
        yield
    finally:
        # The controllers follow it, and must have stopped writing before their folder is removed.
        bench.kill("run")
        wait_until(lambda: not any(Path(f"/proc/{it}/cwd").exists() for it in started), time.monotonic() + LIMIT_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("inverters", type=int)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--boards", type=int, help="how many real controllers to run")
    parser.add_argument("--alone", action="store_true", help="only the commands that need no cluster")
    parser.add_argument("--binaries", type=Path, default=Path(__file__).resolve().parents[2] / "target/release")
    args = parser.parse_args()
    if IN_NAMESPACE not in os.environ:
        os.execvpe(ALONE[0], [*ALONE, sys.executable, *sys.argv], os.environ | {IN_NAMESPACE: "1"})
    with tempfile.TemporaryDirectory(prefix="interfaces-") as folder:
        site = Site(args.binaries.resolve(), Path(folder) / "site")
        with Bench(site.binaries / "poletop", Path(folder), site.grid) as bench:
            if args.boards or args.alone:
                bench.grid = bench.root / "grid"
                controllers = args.boards or round(CONTROLLERS_IN_LAKESHORE * args.inverters / INVERTERS_IN_LAKESHORE)
                bench.run(
                    "generate",
                    "lakeshore",
                    f"--controllers={controllers}",
                    f"--inverters={args.inverters}",
                    f"--seed={args.seed}",
                    "--out",
                    bench.grid,
                )
            else:
                site.set_up(args.inverters / INVERTERS_IN_LAKESHORE, args.seed)
            print(
                len(bench.column("inverter")),
                "inverters,",
                len(bench.column("feeder")),
                "feeders,",
                len(bench.column("controller")),
                "controllers",
            )
            if args.alone:
                bench.alone()
                return
            with boards(bench) if args.boards else keepers(bench, site):
                for part in (bench.command_line, bench.console, bench.api, bench.scada, bench.deploy):
                    part()


main()
