"""Keys are rotated as the manual says, while a console's page polls. Once the old keys are retired, the page is told that it is
logged out. With --without they are not retired.
"""

import http.client
import json
import re
from time import sleep

from rig.grids.coop import bench
from rig.story import WITHOUT, main, needs


def call(method, path, token="", body=None):
    connection = http.client.HTTPConnection("127.0.0.1:8400", timeout=40)
    connection.request(method, path, body, {"Content-Type": "application/json", "Authorization": f"Bearer {token}"})
    return connection.getresponse()


def story(poletop):
    c, _ = bench(poletop)
    c.spawn("console", "console --no-open --port 8400", "operate")
    code = needs(lambda: re.search(r"#login=(\w+)", c.log("console")), "the link")[1]
    token = json.load(call("POST", "/local/session", body=json.dumps({"code": code})))

    def poll(times):
        return [sleep(0.5) or call("GET", "/v1/status", token).status for _ in range(times)]

    poll(2)
    c.must("rotate issue --all --out cluster")
    poll(20)
    if not WITHOUT:
        c.must("rotate retire --all --below 2")
    return 401 in poll(10) and "the page was told that it is logged out"


main(story)
