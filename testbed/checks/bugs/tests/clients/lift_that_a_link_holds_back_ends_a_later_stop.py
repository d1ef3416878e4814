"""An administrator lifts ann's stop by force, and a link holds that request back for 2 s. A second after it has left, bob
gives a stop, which is saved. The lift then ends bob's stop too, with no warning. With --without it is not held back.
"""

import contextlib
import socket
from pathlib import Path
from time import sleep

from rig.grids.coop import bench
from rig.story import WITHOUT, background, main, needs, until, write

# A client sends less than this for a handshake and a question, and more for a signed change.
CHANGE_BYTES = 1200


def carry(source, sink, sent):
    count = 0
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            count += len(data)
            if sent == [] and count > CHANGE_BYTES:
                sent.append(count)
                sleep(0 if WITHOUT else 2)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def serve(listener, port, sent):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        background(carry, near, far, sent)
        background(carry, far, near, None)


def story(poletop):
    c, units = bench(poletop)
    c.must("stop --reason 'a storm'", "ann")
    address, sent = c.addresses[c.leader()], []
    background(serve, socket.create_server(("127.0.0.1", 9400)), int(address.split(":")[1]), sent)
    profile = Path("cluster/operators/administer.toml")
    write(profile, profile.read_text().replace(address, "127.0.0.1:9400"))
    profile.chmod(0o600)
    lift = background(c.show, "lift stop --force")
    needs(lambda: sent, "the lift on its way")
    sleep(1)
    c.show("stop --reason 'a line is down'", "bob")
    lift.join()
    sleep(2)
    return not until(lambda: units["i1"].kw == 0, 3) and f"bob's later stop is gone, and i1 has {units['i1'].kw} kW"


main(story)
