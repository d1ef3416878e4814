"""800 meters each retain a message of 1 kB, and the broker is behind a link of 512 kbit/s, which is twenty times what reports every five minutes need.

The retained messages take 13 s to arrive, and the answer to the driver's ping waits behind them. rumqttc pings every 5 s whatever
it is receiving, and hangs up at the second (https://github.com/bytebeamio/rumqtt/issues/98). The driver connects again, is sent the same
messages, and so on for ever. It never gives a reading, though it would have thrown all those messages away. No setting changes the 5 s.

Right: readings, once the retained messages have passed.
--without: the messages are not retained.
"""

import socket
import time

from common import Meters, Publisher
from rig.story import WITHOUT, background, main, until

BYTES_PER_S, COUNT = 64_000, 800
KEYS = 'topic = "meters/{id}"\ntime = "ts"\ncolumns.pu = { field = "volts", per = "nominal_v" }'


def carry(source, sink):
    try:
        while data := source.recv(3200):
            sink.sendall(data)
            time.sleep(len(data) / BYTES_PER_S)
    except OSError:
        pass
    source.close()
    sink.close()


def link(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", 1883))
        background(carry, near, far)
        background(carry, far, near)


def story(poletop):
    meters = Meters(poletop, KEYS, 'address = "mqtt://127.0.0.1:1884"', COUNT)
    background(link, socket.create_server(("127.0.0.1", 1884)))
    meter = Publisher()
    for n in range(COUNT):
        meter.publish(f"meters/b{n}", {"ts": time.time(), "volts": 230, "others": "x" * 950}, not WITHOUT)
    time.sleep(1)
    meters.start_driver()

    def is_read():
        meter.publish("meters/b0", {"ts": time.time(), "volts": 253})
        return meters.pu()

    if not until(is_read, 50, 1):
        print(meters.log("driver")[-1200:])
        return f"no reading in 50 s of one message a second; it subscribed {meters.log('driver').count('subscribed')} times"


main(story)
