"""A meter's retained MQTT message is followed by one that is not retained, whose bad quality withdraws the reading.
When the driver restarted, the broker sent it the first again, and the reading was back, with its true age.

With --without the second message is retained too.
"""

import json
import subprocess
import time

from rig.cluster import Cluster
from rig.story import WITHOUT, main, needs, until, write

PROGRAM = """table  bus(id; controller)      at controller.
input  voltage(bus; pu: number) at bus optional fresh 10 min.
output limit(bus; kw: number)   at bus take min.
failsafe limit(B, 0) if bus(B, _).
limit(B, V) if voltage(B, V).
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
valid.quality = "good"
columns.pu = { field = "pu" }
"""


def publish(quality, is_retained):
    message = json.dumps({"ts": time.time(), "pu": 1.0625, "quality": quality})
    command = ["mosquitto_pub", "-h", "127.0.0.1", "-q", "1", "-t", "meters/b0", "-m", message]
    return subprocess.run(command + ["-r"] * is_retained, check=False, capture_output=True).returncode == 0


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", f"b0,{cluster.keepers[0]}"])
    write("mqtt.toml", MAPPING)
    write("broker.conf", "listener 1883 127.0.0.1", "allow_anonymous true", "user root")
    cluster.spawn("broker", "-c broker.conf", program="mosquitto")
    cluster.start(*cluster.controllers, "bus/b0")
    cluster.deploy(PROGRAM)
    cluster.spawn("driver", "mqtt mqtt.toml")

    def is_shown():
        return "1.0625" in cluster.run("watch voltage --once").said

    needs(lambda: publish("good", True) and is_shown(), "the reading", gap=0.3)
    needs(lambda: publish("bad", WITHOUT), "the broker")
    needs(lambda: not is_shown(), "its withdrawal", gap=0.3)
    cluster.kill("driver")
    cluster.spawn("driver", "mqtt mqtt.toml")
    if until(is_shown, 8, 0.3):
        yield "the withdrawn reading is back"


main(story)
