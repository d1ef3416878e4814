"""The critical alert KeeperAlarm does not fire for an alarm that a keeper raises as it starts, such as that its store
is damaged.

The counter is 1 at the first scrape. If Prometheus has no sample of it in the last 15 minutes, as after the long
power cut that damaged the store, `increase` is 0 for ever. The dashboard's count of alarms has the same flaw, with
an hour.

The alert should fire, as by `or (poletop_keeper_alarms_total > 0 and poletop_uptime_seconds < 900)`.
"""

import json
import subprocess
import time
import urllib.request
from pathlib import Path

from rig.grids.yard import CAPPED, Yard
from rig.modbus import free_port
from rig.story import PROJECT, WITHOUT, main, needs, until


def fetch(port, path):
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:{port}{path}", timeout=5)
            .read()
            .decode()
        )
    except OSError:
        return ""


def story(poletop):
    rules = PROJECT / "deploy/alerts.yml"
    cluster = Yard(poletop, {"pv1": ""}, CAPPED)
    metrics, web, file = free_port(), free_port(), Path("cluster/controllers/s1/node.toml")
    file.write_text(f'metrics = "127.0.0.1:{metrics}"\n' + file.read_text())

    def restart(is_damaged):
        cluster.processes["s1"].kill()
        cluster.processes["s1"].wait()
        if is_damaged:
            (file.parent / "data/keeper.redb").write_bytes(bytes(65536))
        cluster.spawn("s1", ["node", str(file)])
        needs(
            lambda: f"poletop_keeper_alarms_total {int(is_damaged)}" in fetch(metrics, "/metrics"),
            "the counter",
            gap=0.2,
        )

    def ask(query):
        return json.loads(fetch(web, f"/api/v1/query?query={query}") or '{"data": {"result": []}}')["data"]["result"]

    restart(not WITHOUT)
    job = {"job_name": "poletop", "static_configs": [{"targets": [f"127.0.0.1:{metrics}"]}]}
    settings = {
        "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
        "rule_files": [str(rules)],
        "scrape_configs": [job],
    }
    Path("prometheus.yml").write_text(json.dumps(settings))
    command = ["prometheus", f"--web.listen-address=127.0.0.1:{web}"]
    cluster.processes["prometheus"] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    needs(lambda: ask("poletop_keeper_alarms_total"), "a scrape", gap=0.2)
    if WITHOUT:
        time.sleep(3)
        restart(True)
    if not until(lambda: any(it["metric"]["alertname"] == "KeeperAlarm" for it in ask("ALERTS")), 30, 0.2):
        return "a keeper started with a damaged store and raised its alarm, and KeeperAlarm did not fire"


main(story)
