"""The broker restarts, and takes the driver's connection a moment before it can grant subscriptions.

Brokers then answer with the code for failure, and expect another try (https://github.com/thingsboard/tbmq/pull/339,
https://github.com/eclipse-hono/hono/pull/3251; see also https://github.com/vernemq/vernemq/issues/2453). The driver logs one line that blames
its rights, and keeps the connection. It never subscribes again, so it gives no reading until someone restarts it.
The manual says that it "reconnects by itself", and that "an outage costs only the messages that were missed".

Here a relay in front of Mosquitto drops the connection, and for the next 3 s refuses each subscription.
Right: readings return within seconds.
--without: for those 3 s the relay refuses connections instead.
"""

import socket
import time

from common import Meters, Publisher
from rig.story import WITHOUT, background, main, needs, until

KEYS = 'topic = "meters/{id}"\ntime = "ts"\ncolumns.pu = { field = "volts", per = "nominal_v" }'
SUBSCRIBE = 0x82


class Relay:
    def __init__(self):
        self.ready_at, self.links = 0, []
        background(self.accept, socket.create_server(("127.0.0.1", 1884)))

    def accept(self, listener):
        while True:
            near = listener.accept()[0]
            if WITHOUT and time.time() < self.ready_at:
                near.close()
                continue
            far = socket.create_connection(("127.0.0.1", 1883))
            self.links.append(near)
            background(self.carry, near, far, True)
            background(self.carry, far, near, False)

    def carry(self, source, sink, is_up):
        try:
            while data := source.recv(4096):
                if is_up and data[0] == SUBSCRIBE and time.time() < self.ready_at:
                    source.sendall(b"\x90\x03" + data[2:4] + b"\x80")
                else:
                    sink.sendall(data)
        except OSError:
            pass


def story(poletop):
    meters, relay, meter = Meters(poletop, KEYS, 'address = "mqtt://127.0.0.1:1884"'), Relay(), Publisher()
    meters.start_driver()

    def is_read(volts):
        meter.publish("meters/b0", {"ts": time.time(), "volts": volts})
        return meters.pu() == round(volts / 230, 6)

    needs(lambda: is_read(230), "the first reading", gap=0.5)
    relay.ready_at = time.time() + 3
    relay.links[-1].shutdown(socket.SHUT_RDWR)
    time.sleep(3)
    if not until(lambda: is_read(253), 45, 1):
        print(meters.log("driver"))
        return f"45 s after the broker was ready, the meter says 1.1 each second and the rules still have {meters.pu()}"


main(story)
