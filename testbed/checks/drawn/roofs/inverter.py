"""The equipment behind py20305, which loads this. It notes each limit that it is given, and has the voltage that a file says."""

import json
import time
from pathlib import Path
from typing import Any

from py20305.connectors.print_demo import PrintDemoConnector


class Inverter(PrintDemoConnector):
    def __init__(self, home: str) -> None:
        super().__init__()
        self.home = home

    async def fetch_monitoring(self) -> dict[str, Any]:
        return {"V": int(Path(f"{self.home}.volts").read_text())}

    async def update_exp_lim(self, params: dict[str, Any]) -> None:
        self._note("export_limit", params.get("exp_lim_w"))

    async def update_gen_lim(self, params: dict[str, Any]) -> None:
        self._note("limit", params.get("gen_lim_w"))

    def _note(self, output: str, watts: float | None) -> None:
        with Path(f"{self.home}.applied").open("a") as log:
            log.write(json.dumps([time.time(), output, watts]) + "\n")
