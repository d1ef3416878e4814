"""Starts a cluster with an IEEE 2030.5 server on this machine, and takes a real py20305 client through a day in two minutes."""

import argparse
import hashlib
import json
import os
import shlex
import shutil
import ssl
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

HERE = Path(__file__).resolve().parent
KEEPERS = ["s1", "s2", "s3"]
PATIENCE_S = 120
# As in rooftops.rules.
LEASE_S, DEFAULT_W = 40, 1500


class Demo:
    def __init__(self, poletop: Path, port: int) -> None:
        self.poletop, self.port = poletop, port
        self.cluster: list[subprocess.Popen[str]] = []
        self.client: subprocess.Popen[str] | None = None

    def run(self, words: str, *, shows: bool = True) -> int:
        if shows:
            print(f"$ poletop {words}", flush=True)
        output = None if shows else subprocess.DEVNULL
        return subprocess.call([self.poletop, *shlex.split(words)], stdout=output, stderr=output)

    def start(self, name: str, words: str) -> "subprocess.Popen[str]":
        with Path(f"{name}.log").open("w") as log:
            pipe = subprocess.PIPE
            process = subprocess.Popen([self.poletop, *words.split()], stdin=pipe, stdout=pipe, stderr=log, text=True)
        self.cluster.append(process)
        return process

    def start_the_cluster(self, lfdi: str) -> str:
        """Gives the server's address."""
        Path("grid").mkdir()
        Path("grid/controller.csv").write_text("id,substation,kind\n" + "".join(f"{it},{it},substation\n" for it in KEEPERS))
        Path("grid/feeder.csv").write_text("id,controller\nf1,s1\n")
        Path("grid/bus.csv").write_text("id,feeder,controller,nominal_v\nb1,f1,s1,230\n")
        Path("grid/home.csv").write_text(
            f"id,bus,rated_kw,gateway,sep2,poll_s,post_s,clock_error_s\nh1,b1,5,rooftops-f1,{lfdi},10,10,2\n"
        )
        shutil.copy(HERE / "rooftops.rules", ".")
        require(self.run(f"init grid --first-port {self.port}") == 0, "init has failed")
        for name in ["server.pem", "server.key"]:
            shutil.move(name, "cluster/sep2")
        Path("cluster/sep2/sep2.toml").write_text(f'listen = "127.0.0.1:{self.port + 20}"\n')
        for name in KEEPERS:
            self.start(name, f"node cluster/controllers/{name}/node.toml --exit-with-parent")
        require(self.run("deploy rooftops.rules --grid cluster/grid --yes") == 0, "the deploy has failed")
        self.start("historian", f"historian history --listen {os.environ['POLETOP_HISTORIAN']}")
        print("$ poletop sep2 cluster/sep2/sep2.toml")
        output = self.start("sep2", "sep2 cluster/sep2/sep2.toml --exit-with-parent").stdout
        line = output.readline().strip() if output else ""
        require(line.endswith("/dcap"), "the server has not started")
        print(line)
        return line.split()[-1].removesuffix("/dcap")

    def start_the_client(self, url: str, lfdi: str) -> None:
        settings = {
            "server": {"url": url},
            "tls": {"client_cert": "h1.pem", "client_key": "h1.key", "ca_cert": "root.pem"},
            "devices": [{"type": "custom", "class_path": "inverter.Inverter", "lfdi": lfdi}],
            "registration_pins": {lfdi: 111115},
            "telemetry": {"post_rate_seconds": 10},
            "discovery": {"enabled": False},
        }
        Path("client.json").write_text(json.dumps(settings))
        command = [str(Path(sys.executable).with_name("py20305")), "-c", "client.json", "--multicast-transport", "off"]
        with Path("client.log").open("w") as log:
            paths = {"PYTHONPATH": str(HERE), "PYTHONDONTWRITEBYTECODE": "1"}
            self.client = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | paths, text=True)

    def kill(self, *, client_too: bool) -> None:
        for process in self.cluster + ([self.client] if self.client and client_too else []):
            process.kill()
            process.wait()


def require(holds: bool, otherwise: str) -> None:
    if not holds:
        sys.exit(f"error: {otherwise}. The logs are in {Path.cwd()}")


def wait_until(has_come: Callable[[], bool], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not has_come():
        require(time.monotonic() < deadline, f"{what} never came")
        time.sleep(0.5)


def wait_for_limit(watts: int) -> float:
    """Says when the inverter was given it."""

    def last() -> list[str]:
        return Path("limits").read_text().split()[-2:]

    wait_until(lambda: last()[1:] == [str(watts)], f"a limit of {watts} W")
    print(f"The inverter's export limit is now {watts} W.")
    return float(last()[0])


def certify(name: str, *more: str) -> str:
    """Makes a key and a certificate, and gives its LFDI."""
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", f"{name}.key"]
    command = ["openssl", "req", "-x509", *key, "-subj", f"/CN={name}", "-out", f"{name}.pem", *more]
    subprocess.run(command, check=True, capture_output=True)
    return hashlib.sha256(ssl.PEM_cert_to_DER_cert(Path(f"{name}.pem").read_text())).hexdigest()[:40].upper()


def heading(text: str) -> None:
    print(f"\n==== {text}", flush=True)


def play(demo: Demo, *, pauses: bool) -> None:
    heading("Three controllers and the server start. The grid has one home, which it knows by its certificate's LFDI.")
    certify("root", "-addext", "keyUsage=critical,keyCertSign")
    signed = ["-CA", "root.pem", "-CAkey", "root.key", "-addext", "basicConstraints=CA:FALSE"]
    certify("server", *signed, "-addext", "subjectAltName=IP:127.0.0.1")
    lfdi = certify("h1", *signed)
    url = demo.start_the_cluster(lfdi)

    heading("The client enrols, and reports 235 V.")
    Path("limits").touch()
    Path("volts").write_text("235")
    demo.start_the_client(url, lfdi)
    wait_for_limit(5000)
    demo.run("facts sep2_registered")

    heading("Its voltage rises to 248.4 V, which is 1.08 per unit, and the program curtails it.")
    Path("volts").write_text("248.4")
    wait_for_limit(2500)
    demo.run("why h1")

    heading("An operator gives the stop. It is only sent, until the client has polled, responded and reported.")
    demo.run('stop --reason "a demonstration"')
    wait_for_limit(0)
    wait_until(lambda: demo.run("overrides stop", shows=False) == 0, "the stop's confirmation")
    demo.run("overrides stop")
    demo.run("lift stop")
    wait_for_limit(2500)

    if pauses:
        heading("Look around from another terminal, and press Enter here to go on.")
        print(f"cd {Path.cwd()}")
        print("export", *(f"{name}={os.environ[name]}" for name in ["POLETOP_PROFILE", "POLETOP_HISTORIAN"]))
        for words in ["console", "watch power", 'why h1 --at "1m ago"', "report"]:
            print(demo.poletop, words)
        input("echo 251 >volts\n")

    heading("The controllers and the server are killed. The client is left on its default control.")
    demo.kill(client_too=False)
    died = time.time()
    seconds = wait_for_limit(DEFAULT_W) - died
    require(seconds <= LEASE_S, "the control has outlasted its lease")
    print(f"That took {seconds:.0f} s, of a lease of {LEASE_S} s.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("poletop", type=Path)
    parser.add_argument("folder", type=Path, help="a new folder, for the keys and the logs")
    parser.add_argument("--port", type=int, default=7600, help="the first of some 20 on loopback")
    options = parser.parse_args()
    demo = Demo(options.poletop.resolve(), options.port)
    options.folder.mkdir(parents=True)
    os.chdir(options.folder)
    os.environ["POLETOP_PROFILE"] = "cluster/operators/administer.toml"
    os.environ["POLETOP_HISTORIAN"] = f"127.0.0.1:{options.port + 21}"
    try:
        play(demo, pauses=sys.stdin.isatty())
    except KeyboardInterrupt:
        sys.exit(130)
    finally:
        demo.kill(client_too=True)


if __name__ == "__main__":
    main()
