"""A model 123 inverter of 5 kW that refuses any limit under 5%. The rules hold it at 2 kW."""

from collections.abc import Sequence
from time import sleep

from ..equipment import Client
from ..modbus import Refusal
from ..story import needs
from ..sunspec import Inverter
from .street import STREET, street


class Floored(Inverter):
    """It refuses with this exception, or not at all if that is None."""

    exception: int | None = None

    def write(self, address: int, words: Sequence[int]) -> None:
        if self.exception and dict(enumerate(words, address)).get(self.value, 500) < 500:
            raise Refusal(self.exception)
        super().write(address, words)


def is_raised_by_the_stop(poletop: str, failsafe_kw: float, exception: int | None) -> str | bool:
    c, inverter = street(poletop, 1), Floored()
    inverter.exception = exception
    c.wire("bus/b1", inverter.entry("i1"))
    Client(c, "bus/b1", {("bus/b1", "voltage"): {"pu": 1}})
    c.start(*c.controllers, "bus/b1")
    c.deploy(f"""{STREET}failsafe limit(I, {failsafe_kw}) if inverter(I, _, _).
limit(I, 2) if inverter(I, B, _), voltage(B, _).
""")
    needs(lambda: inverter.limit_kw() == 2, "control")
    c.show("stop --reason fire")
    sleep(10)
    return inverter.limit_kw() > 2 and f"the stop has raised its limit from 2 to {inverter.limit_kw()} kW"
