"""An inverter with model 123 answers in 300 ms, which needs no setting. It holds the trial's limit, and
`probe --try-limit` says "it acknowledges the limit, but does not hold it". With --without it answers at once.
"""

from time import sleep

from rig.cluster import Cluster
from rig.story import WITHOUT, Void, background, main
from rig.sunspec import Inverter


def story(poletop: str) -> str | None:
    inverter = Inverter()
    inverter.delay = 0 if WITHOUT else 0.3
    limits = [inverter.limit_kw()]

    def watch() -> None:
        while True:
            if (kw := inverter.limit_kw()) != limits[-1]:
                limits.append(kw)
            sleep(0.02)

    background(watch)
    done = Cluster(poletop).show(f"probe {inverter.address} --seconds 2 --try-limit 0.5")
    if limits != [5, 0.5, 5]:
        raise Void(f"its limits were {limits}")
    return "it held the limit throughout, and the probe denies that" if "does not hold" in done.stdout else None


main(story)
