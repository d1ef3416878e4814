"""The 2030.5 server's folder is thought to be stolen, so its profile is revoked. Its name is fixed. `init` and `rotate issue sep2-server` both report success, and
both leave it a profile under that revoked name, so the server never serves again. The manual has no steps for this, and does not give the limits that
a profile under another name would need.

Right: the tools give the server a key that works, or say that they cannot. With --without, the old key is retired and the name is not revoked.
"""

from common import Client, Utility
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 60 s.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if home(H, _).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    needs(lambda: Client(cluster, "h1").polled() == 5000, "the limit", gap=1)
    cluster.stop("server")
    cluster.must("rotate retire sep2-server --operator --below 2" if WITHOUT else "revoke sep2-server --operator")
    cluster.must("init grid --out cluster")
    cluster.must("rotate issue sep2-server --out cluster")
    cluster.spawn("server", "sep2 cluster/sep2/sep2.toml")
    if not until(lambda: cluster.log("server").count("Serving") == 2, 20):
        yield f"with a new key, the server serves nobody: {cluster.log('server').splitlines()[-1]}"


main(story)
