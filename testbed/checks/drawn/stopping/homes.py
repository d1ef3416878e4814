"""An inverter that polls an IEEE 2030.5 server. It obeys the newest control that is running, or else the default."""

import contextlib
import http.client
import ssl
import time
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from rig.sep2 import certify
from rig.waiting import background, now

from .equipment import RATED_KW, Device

PORT = 8443
# Its cells in the grid model.
CELLS = {"gateway": "roofs", "poll_s": "1", "post_s": "1", "clock_error_s": "1"}
XMLNS = 'xmlns="urn:ieee:std:2030.5:ns"'


def _number(element: Element, path: str) -> int:
    return int(element.findtext("/".join(f"{{*}}{it}" for it in path.split("/"))) or 0)


def _limit_kw(control: Element | None) -> float | None:
    limit = None if control is None else control.find("{*}DERControlBase/{*}opModGenLimW")
    return None if limit is None else _number(limit, "value") * 10.0 ** _number(limit, "multiplier") / 1000


class Home(Device):
    """While `deaf` it responds to controls, and keeps its power."""

    def __init__(self, name: str) -> None:
        super().__init__(name)
        file = name.replace("/", "-")
        self.lfdi, self.tls = certify(file), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.check_hostname, self.tls.verify_mode = False, ssl.CERT_NONE
        self.tls.set_ciphers("ECDHE-ECDSA-AES128-CCM8:@SECLEVEL=0")
        self.tls.load_cert_chain(f"{file}.pem", f"{file}.key")
        self.controls: list[Element] = []
        self.default: Element | None = None
        self.started: set[str] = set()
        background(self._run)

    def suffer(self, trouble: str) -> None:
        self.trouble = trouble

    def tick(self) -> None:
        with self.lock:
            limit, default = _limit_kw(self._running()), _limit_kw(self.default)
            if self.trouble != "deaf" and limit is not None:
                self.hold(limit, "a control")
            elif self.trouble != "deaf":
                self.hold(RATED_KW if default is None else default, "its default control")

    def _running(self) -> Element | None:
        def is_running(it: Element) -> bool:
            is_cancelled = _number(it, "EventStatus/currentStatus") > 1
            return not is_cancelled and 0 <= time.time() - _number(it, "interval/start") < _number(
                it, "interval/duration"
            )

        return max(filter(is_running, self.controls), key=lambda it: _number(it, "creationTime"), default=None)

    def _run(self) -> None:
        while True:
            time.sleep(2 if self.trouble == "slow" else 0.7)
            link = http.client.HTTPSConnection("127.0.0.1", PORT, context=self.tls, timeout=10)
            with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
                if self.trouble != "unplugged":
                    self._poll(link)
                    self._respond(link)
                    self._post(link)

    def _poll(self, link: http.client.HTTPSConnection) -> None:
        controls, default = (
            ElementTree.fromstring(self._request(link, f"/edev/{self.lfdi}/derp/1/{it}"))
            for it in ("derc?l=255", "dderc")
        )
        with self.lock:
            self.controls, self.default = list(controls), default
            self.tick()

    def _respond(self, link: http.client.HTTPSConnection) -> None:
        with self.lock:
            control = self._running()
            self.tick()
        if control is not None and (subject := control.findtext("{*}mRID", "")) not in self.started:
            fields = f"<endDeviceLFDI>{self.lfdi}</endDeviceLFDI><status>2</status><subject>{subject}</subject>"
            self._request(link, f"/edev/{self.lfdi}/rsp", f"<DERControlResponse {XMLNS}>{fields}</DERControlResponse>")
            self.started.add(subject)

    def _post(self, link: http.client.HTTPSConnection) -> None:
        """Its most power in the last whole second."""
        start = int(time.time()) - 1
        since = now() - (time.time() - start)
        watts = round(1000 * max(0, min(RATED_KW, max(value for _, value, _ in self.between(since, since + 1)))))
        kind = "<dataQualifier>2</dataQualifier><flowDirection>19</flowDirection>"
        kind += "<powerOfTenMultiplier>0</powerOfTenMultiplier><uom>38</uom>"
        reading = f"<timePeriod><duration>1</duration><start>{start}</start></timePeriod><value>{watts}</value>"
        meter = f"<mRID>{self.lfdi[:30]}01</mRID><Reading>{reading}</Reading><ReadingType>{kind}</ReadingType>"
        point = f"<mRID>{self.lfdi[:30]}00</mRID><roleFlags>49</roleFlags><serviceCategoryKind>0</serviceCategoryKind>"
        point += (
            f"<status>1</status><deviceLFDI>{self.lfdi}</deviceLFDI><MirrorMeterReading>{meter}</MirrorMeterReading>"
        )
        self._request(link, "/mup", f"<MirrorUsagePoint {XMLNS}>{point}</MirrorUsagePoint>")

    def _request(self, link: http.client.HTTPSConnection, path: str, body: str | None = None) -> bytes:
        link.request("POST" if body else "GET", path, body, {"Content-Type": "application/sep+xml"})
        answer = link.getresponse()
        text = answer.read()
        if answer.status >= 300:
            raise http.client.HTTPException(answer.status)
        return text
