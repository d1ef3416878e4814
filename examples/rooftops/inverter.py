"""The equipment behind the demo's py20305 client: an inverter that produces its rating, or its export limit if that is less."""

import time
from pathlib import Path
from typing import Any

from py20305.connectors.base import BaseConnector

RATED_W = 5000


def note(limit_w: int) -> None:
    with Path("limits").open("a") as limits:
        print(time.time(), limit_w, file=limits)


def volts() -> float:
    return float(Path("volts").read_text())


class Inverter(BaseConnector):
    """Reads its voltage from the file `volts`, and adds each limit that it is given to the file `limits`."""

    connector_name = "Inverter"
    limit_w = RATED_W

    async def fetch_monitoring(self) -> dict[str, Any]:
        return {"W": min(RATED_W, self.limit_w), "V": volts(), "Hz": 50}

    async def fetch_nameplate(self) -> dict[str, Any]:
        return {"WMaxRtg": RATED_W}

    async def fetch_configuration(self) -> dict[str, Any]:
        return {"WMax": RATED_W}

    async def fetch_status(self) -> dict[str, Any]:
        now = int(time.time())
        return {"readingTime": now, "connectStatus": {"dateTime": now, "value": 7}}

    async def fetch_availability(self) -> dict[str, Any]:
        reserve = {"value": max(0, RATED_W - self.limit_w), "multiplier": 0}
        return {"readingTime": int(time.time()), "statWAvail": reserve}

    async def update_exp_lim(self, params: dict[str, Any]) -> None:
        self.limit_w = int(params.get("exp_lim_w", RATED_W))
        note(self.limit_w)
