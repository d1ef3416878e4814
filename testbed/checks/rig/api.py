"""A client of the keepers' API, which signs changes as docs/api.md describes."""

import base64
import contextlib
import http.client
import json
import re
import ssl
import uuid
from collections.abc import Sequence
from pathlib import Path
from time import sleep
from typing import Any

from blake3 import blake3
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from . import Void
from .waiting import now

Change = dict[str, object]


class Api:
    """One connection at a time, to whichever keeper leads. Give a change's fields in the order of its statement."""

    def __init__(self, role: str) -> None:
        profile = Path(f"cluster/operators/{role}.toml")
        blocks = re.findall(r"-----BEGIN.*?-----END[^\n]*", profile.read_text(), re.DOTALL)
        self.key = load_pem_private_key(blocks[0].encode(), None)
        self.certificate = base64.b64decode("".join(blocks[1].splitlines()[1:-1]))
        self.tls = ssl.create_default_context(cafile="cluster/authority.pem")
        self.tls.check_hostname = False
        self.tls.load_cert_chain(profile)
        self.addresses, self.at = re.findall(r'address = "(.*):(\d+)"', profile.read_text()), 0
        self.link: http.client.HTTPSConnection | None = None

    def change(self, change: Change, seconds: float = 60, name: str = "") -> tuple[int, Any]:
        name, end = name or uuid.uuid4().hex[:12], now() + seconds
        statement = json.dumps([name, change], separators=(",", ":"), ensure_ascii=False).encode()
        signature = self.key.sign(blake3(statement, derive_key_context="poletop 1 change").digest()) + self.certificate
        body = json.dumps({"id": name, "change": change, "signature": signature.hex()}).encode()
        while True:
            code, answer = self._post(body)
            if code not in (0, 503, 504) or now() > end:
                return code, answer
            self.at, self.link = (self.at + 1) % len(self.addresses), None
            sleep(0.05)

    def must(self, change: Change) -> Any:
        code, answer = self.change(change)
        if code != 200:
            raise Void(f"{str(change)[:200]} gave {code} {str(answer)[:500]}")
        return answer

    def get(self, keeper: int, path: str) -> Any:
        """The answer of the keeper at this place in the profile, or None."""
        host, port = self.addresses[keeper]
        link = http.client.HTTPSConnection(host, int(port), context=self.tls, timeout=4)
        with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
            link.request("GET", path)
            answer = link.getresponse()
            return json.load(answer) if answer.status == 200 else None
        return None

    def _post(self, body: bytes) -> tuple[int, Any]:
        try:
            if self.link is None:
                host, port = self.addresses[self.at]
                self.link = http.client.HTTPSConnection(host, int(port), context=self.tls, timeout=40)
            self.link.request("POST", "/v1/changes", body, {"content-type": "application/json"})
            answer = self.link.getresponse()
            text = answer.read()
            with contextlib.suppress(ValueError):
                return answer.status, json.loads(text)
            return answer.status, text
        except (OSError, http.client.HTTPException) as error:
            self.link = None
            return 0, repr(error)


def override(name: str, bound: float, on: Sequence[str], side: str = "at_most") -> Change:
    return {"do": "override", "name": name, "output": "limit", side: str(bound), "on": on, "reason": "work"}
