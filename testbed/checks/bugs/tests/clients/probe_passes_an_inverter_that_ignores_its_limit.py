"""An inverter shows a limit of 0.5 kW and goes on making 4 kW, for longer than the 30 s that a gateway allows.
`probe --try-limit` says "setpoints ok", and exits with 0. With --without it obeys.
"""

from rig.cluster import Cluster
from rig.story import WITHOUT, Void, main
from rig.sunspec import Inverter


class Disobedient(Inverter):
    def limit_kw(self) -> float:
        return 5


def story(poletop: str) -> str | None:
    inverter = Inverter() if WITHOUT else Disobedient()
    done = Cluster(poletop).show(f"probe {inverter.address} --seconds 33 --try-limit 0.5")
    if "models" not in done.stdout:
        raise Void(done.stderr)
    return None if done.returncode == (0 if WITHOUT else 1) else f"the probe exited with {done.returncode}"


main(story)
