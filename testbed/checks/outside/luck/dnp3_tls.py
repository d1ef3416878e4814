"""DNP3 over TLS, with OpenSSL at the master's end: who is let in, commands as keepers fail, and unsolicited reports."""
import contextlib
import socket
import ssl
import struct
import subprocess
from functools import partial
from pathlib import Path

from rig import Void
from rig.dnp3 import DIRECT, ENABLE, READ, UNSOLICITED, Dnp3Master, analog, relay

from .bench import Case, Findings, needs, now, until, write
from .saving import Street

MANY = 3000
POINTS = """dnp3 = [{ listen = "127.0.0.1:19999", tls = { certificate = "station.pem", key = "station.key", trust = "trust.pem" } }]
poll_s = 1
command = [{ name = "cap", fact = "cap", row = { inverter = "i1" }, column = "kw", range = [0, 100], dnp3 = 0 }]
stop = [{ name = "stop", dnp3 = 2 }]
"""
CURVE, RSA = "ec -pkeyopt ec_paramgen_curve:P-256", "rsa:2048"


def certify(name: str, signer: str = "", key: str = CURVE, days: int = 9, is_authority: bool = False) -> None:
    write("extensions", f"basicConstraints = critical, CA:{is_authority}".replace("True", "TRUE").replace("False", "FALSE"))
    signing = f"-CA {signer}.pem -CAkey {signer}.key" if signer else f"-signkey {name}.key"
    for line in (f"req -new -newkey {key} -nodes -keyout {name}.key -subj /CN={name} -out request", f"x509 -req -in request {signing} -days {days} -extfile extensions -out {name}.pem"):
        subprocess.run(["openssl", *line.split()], check=True, capture_output=True)


def connect(name: str, version: ssl.TLSVersion = ssl.TLSVersion.TLSv1_3) -> Dnp3Master:
    context = ssl.create_default_context(cafile="authority.pem")
    context.check_hostname, context.maximum_version = False, version
    if name:
        context.load_cert_chain(f"{name}.pem", f"{name}.key")
    return Dnp3Master(link=context.wrap_socket(socket.create_connection(("127.0.0.1", 19999), 14)))


def sets(name: str, kw: int, version: ssl.TLSVersion) -> bool:
    try:
        master = connect(name, version)
        return master.call(DIRECT, analog(0, kw))[-1] == 0
    except (OSError, Void):
        return False


def hears(master: Dnp3Master, kw: float) -> bool:
    """Confirms reports until one has that value."""
    with contextlib.suppress(OSError):
        while fragment := master.fragment(now() + 14):
            if fragment[1] == UNSOLICITED and struct.pack("<Bf", 1, kw) in fragment:
                return True
    return False


def tls(poletop: str) -> Findings:
    street = Street(poletop)
    for name in ("authority", "other", "listed_authority"):
        certify(name, is_authority=True)
    certify("station", "authority", RSA)
    certify("signed", "authority")
    certify("signed_rsa", "authority", RSA)
    certify("expired", "authority", days=-1)
    certify("foreign", "other")
    certify("listed_foreign", "other")
    certify("listed")
    certify("signed_by_listed", "listed")
    write("trust.pem", *(Path(f"{name}.pem").read_text() for name in ("authority", "listed", "listed_foreign", "listed_authority")))
    write("points.toml", POINTS, *(f'[[measurement]]\nname = "m{n}"\nrelation = "limit"\nkey = ["i{2 if n else 3}"]\ncolumn = "kw"\ndnp3 = {n}' for n in range(MANY)))
    street.spawn("scada", "scada points.toml --profile cluster/operators/operate.toml")
    needs(lambda: "Serving" in Path("scada.log").read_text(), "the outstation")
    kw = 0
    for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
        for name in ("signed", "signed_rsa", "listed", "listed_foreign", "listed_authority"):
            yield f"{version.name}: `{name}` is obeyed", sets(name, kw := kw + 1, version) and street.settles(1, kw), street.limit(1)
        for name in ("", "expired", "foreign", "signed_by_listed"):
            yield f"{version.name}: `{name}` is not", not sets(name, kw := kw + 1, version) and f"kw={kw}" not in street.must("facts"), ""
    with socket.create_connection(("127.0.0.1", 19999)) as plain:
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        Dnp3Master(link=plain).send(DIRECT, analog(0, 99))
        yield "nor is a master with no TLS", not until(lambda: street.limit(1) == 99, 2), ""
    master = connect("signed")
    yield "a long response has every point", (count := master.call(READ, bytes([30, 1, 6])).count(struct.pack("<Bi", 1, 100))) == MANY, count
    master.call(ENABLE, bytes([60, 3, 6]))
    street.must("put cap inverter=i3 kw=33")
    yield "a change is reported unasked", hears(master, 33), ""
    master.link.shutdown(socket.SHUT_RDWR)
    second = connect("listed")
    second.address += 1

    def shows(kw: int) -> bool:
        return second.call(READ, bytes([30, 1, 0, 0, 0])).endswith(struct.pack("<i", kw))

    for kw in (34, 35):
        street.must(f"put cap inverter=i3 kw={kw}")
        needs(partial(shows, kw), "the outstation read it")
    master = connect("signed")
    events = master.call(READ, bytes([60, 3, 6]))
    yield "events are kept between connections", all(struct.pack("<Bf", 1, it) in events for it in (34, 35)), events.hex()[:200]
    for kw, keeper in enumerate(street.keepers, 50):
        street.kill(keeper)
        began, status = now(), master.call(DIRECT, analog(0, kw))[-1]
        yield f"a status is true as {keeper} dies", (status == 0) == street.settles(1, kw), f"{status} after {now() - began:.1f} s"
        street.start(keeper)
        needs(lambda: street.run("status").stdout.count("is following") == 2, "the keepers")
    idle = [socket.create_connection(("127.0.0.1", 19999)) for _ in range(40)]
    yield "connections that never shake hands disturb no master", master.call(DIRECT, relay(2, 3))[-1] == 0 and street.settles(1, 0), len(idle)
    began = now()
    yield "and do not keep one out for good", until(lambda: sets("signed", 60, ssl.TLSVersion.TLSv1_3), 40), f"{now() - began:.1f} s"


CASES: dict[str, Case] = {"saving_tls": tls}
