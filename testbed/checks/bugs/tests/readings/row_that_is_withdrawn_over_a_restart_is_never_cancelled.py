"""A schedule's row of 0.2 kW is published ahead. The server restarts, and before the home next polls, the operator clears the schedule.

IEEE 2030.5 says that a control which merely leaves a list is not cancelled, and open-dynamic-export keeps such a one
(src/sep2/helpers/derControls.ts). The server takes the opposite for granted. Its new start does not know the old control, so it lists no
cancellation. The home then runs the withdrawn row, for all its hours, while `schedule` has no row and `watch` shows the fail-safe of 1.5 kW.

Right: the row's control is listed as cancelled, or another covers it, and the home is at 1.5 kW.
--without: the server does not restart.
"""

import time

from common import Homes
from rig.story import WITHOUT, main, needs, write

RULES = """schedule envelope(home; export_limit: number) at home optional.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _, _).
export_limit(H, Kw) if envelope(H, Kw).
"""


def story(poletop):
    homes, known = Homes(poletop, RULES), {}
    (client,) = homes.clients

    def poll():
        """Gives the watts of the newest control that it knows to be running, or None."""
        known.update({it["mrid"]: it for it in client.controls()})
        running = [it for it in known.values() if it["status"] < 2 and 0 <= time.time() - it["start"] < it["duration"]]
        return max(running, key=lambda it: it["made"])["watts"] if running else None

    begins = int(time.time()) + 30
    write("rows.csv", "home,from,until,export_limit", f"h1,{begins},{begins + 4 * 3600},0.2")
    homes.must("schedule envelope --from rows.csv")
    needs(lambda: [poll()] and any(it["watts"] == 200 for it in known.values()), "the row's control", gap=0.5)
    if not WITHOUT:
        homes.stop("server")
        homes.start_server()
    homes.must("schedule envelope --clear --yes")
    time.sleep(2)
    while time.time() < begins + 4:
        poll()
        time.sleep(1)
    if poll() == 200:
        return f"the home runs the cleared row of 0.2 kW for 4 h, while `watch` shows {homes.rows('export_limit').get('h1')}"


main(story)
