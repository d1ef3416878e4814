"""An inverter's limit is written and read back by a register map, and its `power` comes from its meter by MQTT. It takes the stop's 0 into its register,
and goes on making 5 kW, as `watch power` shows every second. A device confirms a stop only if "its power agrees to within 2% of its size".
But only a power that comes with the driver of the output is held against it, and never one that is `observed`. So `poletop stop` says that it has confirmed,
and exits with 0. Nor is it listed as DISOBEYS after 30 s.

Right: it is contradicted, and the command exits with 4.
With --without, the same power is read by the register map.
"""

import json
import subprocess
import time

from rig.cluster import Cluster
from rig.modbus import Device, mapped
from rig.story import WITHOUT, background, main, needs, write

PROGRAM = """table  bus(id; controller)         at controller.
table  inverter(id; bus)           at bus.
input  power(inverter; kw: number) at inverter fresh 30 s.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _).
limit(I, 6) if power(I, _).
"""
MAP = "output.limit = { address = 0, scale = 0.001 }\n" + "input.power.kw = { address = 1, scale = 0.001 }\n" * WITHOUT
MAPPING = """trust_clock = true
grid = "cluster/grid"
gateways = "cluster/gateways"
broker.address = "mqtt://127.0.0.1:1883"

[[input]]
name = "power"
table = "inverter"
topic = "meters/{id}"
time = "ts"
columns.kw = { field = "kw" }
"""


def story(poletop):
    cluster, inverter = Cluster(poletop, poles=[]), Device({0: 9000, 1: 5000})
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus", "i1,b"])
    cluster.wire("bus/b", mapped("i1", inverter.place, MAP))
    write("mqtt.toml", MAPPING)
    write("broker.conf", "listener 1883 127.0.0.1", "allow_anonymous true", "user root")
    cluster.spawn("broker", "-c broker.conf", program="mosquitto")
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)

    def publish():
        while True:
            message = json.dumps({"ts": time.time(), "kw": 5})
            subprocess.run(["mosquitto_pub", "-h", "127.0.0.1", "-t", "meters/i1", "-m", message], check=False)
            time.sleep(0.5)

    if not WITHOUT:
        cluster.spawn("driver", "mqtt mqtt.toml")
        background(publish)
    needs(lambda: inverter.registers[0] == 6000, "the limit")
    cluster.show("stop")
    time.sleep(35)
    cluster.show("watch power --once")
    cluster.show("status")
    if cluster.show("overrides stop").returncode == 0:
        yield f"35 s on, the stop is confirmed, while the inverter's power is {cluster.rows('power')['i1'][0]} kW"


main(story)
