"""An aggregator loses a home, which now speaks for itself. It knows the mRID of that home's voltmeter, and declares a meter with that mRID under a home that it still
has. Meters' mRIDs belong to whoever posted them first, so from then on every post of the home's own gets 409, its over-voltage is never heard, and its feeder goes
on at full power. Nothing is logged. Any client that knows or can work out another's mRID can do the same after each restart of the server.

Right: a client that has been shut out of a home can do nothing to it, and a key speaks only for its own devices.
With --without, the aggregator's meter has an mRID of its own.
"""

import time

from common import NAMESPACE, Client, Utility
from rig.story import WITHOUT, Void, main, needs, until

PROGRAM = """lease 60 s.
table  home(id; controller)           at controller.
input  voltage(home; pu: 0.7..1.3)    at home optional fresh 30 min.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if home(H, _).
export_limit(H, 0) if home(H, _), voltage(_, V), V > 1.1.
"""


def story(poletop):
    cluster = Utility(poletop, {name: {"aggregator": "{aggregator}"} for name in ("h1", "h2")})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    former, kept, own = Client(cluster, "aggregator", "h1"), Client(cluster, "aggregator", "h2"), Client(cluster, "h1")
    former.post(29, 240, start=time.time() - 5)
    needs(lambda: kept.polled() == 5000, "the limit", gap=1)
    cluster.must("grid put home id=h1 aggregator= --yes")
    needs(lambda: own.poll() and not former.poll(), "the change of hands", gap=0.5)
    mrid = f"{(kept if WITHOUT else own).lfdi[:24]}49001D13"
    point = f"<mRID>01</mRID><roleFlags>49</roleFlags><serviceCategoryKind>0</serviceCategoryKind><status>1</status><deviceLFDI>{kept.lfdi}</deviceLFDI>"
    meter = f"<MirrorMeterReading><mRID>{mrid}</mRID><ReadingType/></MirrorMeterReading>"
    print("the aggregator's post:", kept.request("POST", "/mup", f'<MirrorUsagePoint xmlns="{NAMESPACE}">{point}{meter}</MirrorUsagePoint>')[0])
    refusal = None
    for _ in range(3):
        try:
            own.post(29, 270)
        except Void as error:
            refusal = error
        time.sleep(1)
    if not until(lambda: kept.polled() == 0, 8, 1):
        print(cluster.log("server")[-600:], cluster.run("status").said)
        yield f"h1's own post of 1.125 per unit is refused ({refusal}), and both homes still have {own.polled()} W"


main(story)
