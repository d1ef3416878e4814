"""A meter publishes its local time, and the driver has the documented `time_zone` for that. The clocks go back, here at 02:00 on 7 November 2027 in Chicago.
The driver takes each time of the repeated hour for the earlier of the two, although only the later can be right for a message that has just come.
So for a whole hour every message is "no newer than the last". The over-voltage that the meter then reports is ignored, and the inverter keeps its full
limit on the older reading while that is `fresh`. After that the input is missing for the rest of the hour.

Only the driver's calendar is faked, by faketime. Right: the over-voltage cuts the inverter at once.
With --without, it is the same time a day earlier.
"""

import json
import subprocess
import time
from datetime import datetime, timezone
from zoneinfo import ZoneInfo

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, write

PROGRAM = """lease 60 s.
table  bus(id; controller)      at controller.
input  voltage(bus; pu: number) at bus optional fresh 11 min.
output limit(bus; kw: number)   at bus take min.
failsafe limit(B, 1.5) if bus(B, _).
limit(B, 5) if voltage(B, _).
limit(B, 0) if voltage(B, V), V > 1.1.
"""
MAPPING = """trust_clock = true
grid = "cluster/grid"
gateways = "cluster/gateways"
broker.address = "mqtt://127.0.0.1:1883"

[[input]]
name = "voltage"
table = "bus"
topic = "meters/{id}"
time = "ts"
time_zone = "America/Chicago"
columns.pu = { field = "pu" }
"""
CHANGE = datetime(2027, 11, 6 if WITHOUT else 7, 7, tzinfo=timezone.utc).timestamp()


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b0,s1"])
    write("mqtt.toml", MAPPING)
    write("broker.conf", "listener 1883 127.0.0.1", "allow_anonymous true", "user root")
    cluster.spawn("broker", "-c broker.conf", program="mosquitto")
    cluster.start(*cluster.controllers, "bus/b0")
    equipment = Equipment(cluster, "bus/b0", ["bus/b0"], dict)
    cluster.deploy(PROGRAM)
    ahead = round(CHANGE - 15 - time.time())
    cluster.wrappers["driver"] = ["env", "DONT_FAKE_MONOTONIC=1", "faketime", "-f", f"{ahead:+d}"]
    cluster.spawn("driver", "mqtt mqtt.toml")

    def publish(pu):
        local = datetime.fromtimestamp(time.time() + ahead, ZoneInfo("America/Chicago")).strftime("%Y-%m-%dT%H:%M:%S")
        subprocess.run(["mosquitto_pub", "-h", "127.0.0.1", "-t", "meters/b0", "-m", json.dumps({"ts": local, "pu": pu})], check=False)
        return local

    needs(lambda: publish(1.0) and equipment.computed("bus/b0") == 5, "the limit", 14, 1)
    while time.time() + ahead < CHANGE + 1:
        publish(1.0)
        time.sleep(1)
    sent = []
    for _ in range(10):
        sent.append(publish(1.2))
        time.sleep(1)
    print(cluster.log("driver"))
    if equipment.held("bus/b0") != 0:
        yield f"ten over-voltages from {sent[0]} on were ignored, and the limit is {equipment.state('bus/b0')}"


main(story)
