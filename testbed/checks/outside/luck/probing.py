"""`poletop probe` is pointed at sound inverters, at unsound ones and at wrong places, and is interrupted."""
import signal
import subprocess
from functools import partial

from rig.modbus import Device, Line

from .bench import Case, Findings, now, until
from .sunspec import Inverter
from .yard import each


def probe(poletop: str) -> Findings:
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # A run in the background would pass on that these are ignored.
    signal.signal(signal.SIGHUP, signal.SIG_DFL)

    def begin(device: Device | str, *flags: str) -> subprocess.Popen[str]:
        place = device if isinstance(device, str) else device.address
        return subprocess.Popen([poletop, "probe", place, *flags], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def judges(device: Device | str, status: int, *flags: str) -> tuple[bool, str]:
        since, process = now(), begin(device, *flags)
        said = process.communicate(timeout=90)[0]
        return process.returncode == status and not getattr(device, "writes", None) and now() < since + 30, f"{now() - since:.0f} s: {said[-230:]}"

    def tries(kind: int, percent: int, kw: str, ending: signal.Signals | None = None) -> tuple[bool, str]:
        inverter = Inverter(kind)
        inverter.registers |= {inverter.value: 100 * percent, inverter.switch: percent < 100}
        process = begin(inverter, "--try-limit", kw)
        is_held = until(lambda: inverter.percent() == 20 * float(kw), 20)
        if ending:
            process.send_signal(ending)
        said = process.communicate(timeout=90)[0]
        until(lambda: False, 6)
        return is_held and inverter.percent() == percent, f"{inverter.percent()}%: {said[-150:]}"

    def inverter(**quirks: object) -> Inverter:
        vars(made := Inverter()).update(quirks)
        return made

    stories = {f"model {kind} is sound, and is not written": partial(judges, Inverter(kind), 0) for kind in (101, 103, 701)}
    stories |= {"so is one on a serial line": partial(judges, Line({126: Inverter()}).path, 0, "--unit", "126"),
                "and one that measures once a second": partial(judges, inverter(period=1), 0)}
    unsound: dict[str, Device | str] = {
        "measures every 3 s": inverter(period=3), "is frozen": inverter(frozen_at=now()), "takes 600 ms": inverter(delay=lambda: 0.6), "is asleep": inverter(forced={36: 2}),
        "says nothing": inverter(is_on=False), "is not SunSpec": Device(), "is not there": "127.0.0.1:1502", "has another unit": Line({126: Inverter()}).path}
    stories |= {f"one that {what} is not ok": partial(judges, device, 1) for what, device in unsound.items()}
    for kind in (103, 701):
        stories |= {f"a trial leaves model {kind} at its {percent}%": partial(tries, kind, percent, "1") for percent in (100, 60)}
        stories |= {f"so does one of model {kind}, at {percent}%, that ends by {how.name}": partial(tries, kind, percent, "1", how)
                    for percent in (100, 60) for how in (signal.SIGINT, signal.SIGHUP)}
    for what, (is_kept, seen) in each(stories).items():
        yield what, is_kept, seen


CASES: dict[str, Case] = {"reading_probe": probe}
