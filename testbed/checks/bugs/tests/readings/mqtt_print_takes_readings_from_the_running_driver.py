"""The broker wants a `client_id`. An operator runs `poletop mqtt mqtt.toml --print` beside the running driver, to look at the readings.

The manual says only that this "tells no gateway". But it connects under the same id, and a broker drops the older of two such clients
(https://github.com/allangood/rtlamr2mqtt/issues/312, https://github.com/Edubits/Zway-MQTT/issues/49). The two throw each other off twice a second,
and the driver misses about half of all messages. A meter that reports every five minutes and misses twice is then missing. Neither names the cause.

Right: the driver misses nothing, or `--print` refuses, and says why.
--without: the file has no `client_id`.
"""

import time

from common import Meters, Publisher
from rig.story import WITHOUT, main

COUNT = 60
KEYS = 'topic = "meters/{id}"\ntime = "ts"\ncolumns.pu = { field = "volts", per = "nominal_v" }'


def story(poletop):
    meters = Meters(poletop, KEYS, 'address = "mqtt://127.0.0.1:1883"\n' + 'client_id = "control-room"' * (not WITHOUT), COUNT)
    meters.start_driver()
    meters.start_driver("print", "--print", is_awaited=False)
    meter = Publisher()
    time.sleep(2)
    for n in range(COUNT):
        meter.publish(f"meters/b{n}", {"ts": time.time(), "volts": 253})
        time.sleep(0.13)
    time.sleep(3)
    print(*meters.log("driver").splitlines()[-3:], sep="\n")
    if missed := COUNT - len(meters.rows("voltage")):
        return f"while `--print` ran, the driver missed {missed} of {COUNT} meters' messages"


main(story)
