"""An OPC UA front end gives a `StatusCode` only when a value is not good, as that standard's JSON does.

(https://github.com/Azure/iot-edge-opc-publisher-v1/issues/296, https://github.com/locka99/opcua/issues/198.) The operator writes `valid.StatusCode = 0`, which is Good.
The manual says that "any other" quality makes the input missing. The driver also takes no quality for a bad one, so every good message withdraws
the reading. It logs nothing and ignores nothing, and `--print`, which is to show "why there is none", says only "no pu".
No mapping can both take these readings and refuse the bad ones.

Right: the voltage is read, or the log and `--print` say that the message has no `StatusCode`.
--without: the message has a `StatusCode` of 0.
"""

import time

from common import Meters, Publisher
from rig.story import WITHOUT, main, until

KEYS = 'topic = "opcua/{id}"\ntime = "SourceTimestamp"\nvalid.StatusCode = 0\ncolumns.pu = { field = "Value", per = "nominal_v" }'


def story(poletop):
    meters, meter = Meters(poletop, KEYS), Publisher()
    meters.start_driver()
    meters.start_driver("print", "--print", is_awaited=False)
    time.sleep(2)

    def is_read():
        stamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        meter.publish("opcua/b0", {"Value": 253, "SourceTimestamp": stamp} | ({"StatusCode": 0} if WITHOUT else {}))
        return meters.pu()

    if not until(is_read, 8, 1) and "StatusCode" not in meters.log("driver") + meters.log("print"):
        return f"eight good messages give no reading, the log has no cause, and `--print` says: {meters.log('print').splitlines()[-1]}"


main(story)
