"""A home polls by IEEE 2030.5 under a lease of 15 minutes, and has a control of 5 kW. Its internet then goes down, and a crew tags it.
`watch` shows its limit as 0, by rule and with no doubt, as the console's tables and SCADA's points do. The home has not polled since,
and exports 5 kW for the rest of that control.

Right: `watch` shows what the home has, or says that the 0 is not confirmed.
--without: the home polls.
"""

from common import Client, Utility
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 15 min.
table  home(id; controller)           at controller.
fact   tag(home)                      at home.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if home(H, _).
export_limit(H, 0) if tag(H).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {"poll_s": 60}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Client(cluster, "h1")

    def obey(watts):
        needs(lambda: client.polled() == watts, f"a limit of {watts} W", gap=0.5)
        client.respond()

    def is_shown_as_0():
        return ["h1", "0", "rule"] in map(str.split, cluster.run("watch export_limit --once").stdout.splitlines())

    obey(5000)
    cluster.must("put tag home=h1 --no-wait --timeout 60s")
    if WITHOUT:
        obey(0)
    if until(is_shown_as_0, 8, 0.5) and client.watts() != 0:
        yield f"the home has {client.watts()} W, and `watch` shows 0 by rule"


main(story)
