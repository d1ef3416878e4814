"""An override that was given after the backup, and that only one dark gateway still has."""

from time import sleep

from ..cluster import Cluster
from ..equipment import equip
from ..links import drop, heal
from ..story import needs, now
from .capped import capped

CREWS = "inverter/i1"


class LostOverride(Cluster):
    """Ends with the restore. The inverter is at `bus/b`, and in the backup it is at `first_bus`."""

    def __init__(self, poletop: str, first_bus: str, is_dark: bool = True) -> None:
        super().__init__(poletop)
        self.init(bus=["id,controller", "a,p1", "b,p2"], inverter=["id,bus", f"i1,{first_bus}", "i2,a", "i3,b"])
        self.configure("bus/b", listen="127.0.0.1:7600")
        self.start(*self.controllers, "bus/a", "bus/b")
        for bus in "ab":
            equip(self, f"bus/{bus}", ["i1", "i2", "i3"])
        self.deploy(capped(failsafe_kw=1))
        needs(lambda: self.record.computed(CREWS), "control")
        self.must("backup night.backup")
        if first_bus != "b":
            self.must("grid put inverter id=i1 bus=b")
            needs(lambda: self.record.computed(CREWS) and self.record.last(CREWS)["gateway"] == "bus/b", "the move")
        self.must(f"override crew limit --at-most 0 --on {CREWS} --reason 'a crew is at work'")
        needs(lambda: self.record.value(CREWS) == 0, "the override in force")
        self.since = now()
        sleep(2)
        if is_dark:
            drop("udp sport 7600", "udp dport 7600")
        self.kill(*self.poles)
        self.lose_every_keeper()
        self.start(*self.poles)
        sleep(10)
        self.must("restore night.backup --yes")

    def heal_and_judge(self) -> str:
        heal()
        sleep(15)
        needs(lambda: self.record.computed(CREWS) is not None, "control again")
        most = max(it["value"] for it in self.record.of(CREWS) if it["at"] > self.since)
        return f"nobody lifted the override, and i1 was given {most} kW" if most else ""
