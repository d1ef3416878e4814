"""opendnp3's master, for the points of examples/scada/village.toml. scada.rs runs this as it does masters.py.

The last two ports are DNP3's, plain and over TLS. The certificates are in the current folder.
"""

import os
import queue
import sys
import time
import traceback

import opendnp3 as dnp3
from opendnp3 import CommandStatus, OperationType

PLAIN_PORT, TLS_PORT = map(int, sys.argv[4:6])
ONLINE, COMM_LOST = 0x01, 0x04
VOLTAGE, CEILING_IN_FORCE, UNHEARD_VOLTAGE = ("Analog", 0), ("Analog", 2), ("Analog", 3)
CEILING, EXEMPT, STOP = ("AnalogOutputStatus", 0), ("BinaryOutputStatus", 0), ("BinaryOutputStatus", 1)


def ask(wish):
    print(wish, flush=True)
    return sys.stdin.readline().strip()


def until(holds):
    for _ in range(1200):
        if holds():
            return
        time.sleep(0.05)
    raise AssertionError("it never came true")


class Log(dnp3.ISOEHandler):
    """Each entry is a point, its value or None if it is not online, its flags, its time if it is an event, and when it came."""

    def __init__(self):
        super().__init__()
        self.entries = []

    def Process(self, info, values):
        for it in values:
            flags, at = it.value.flags.value, it.value.time.value / 1000 if info.isEventVariation else None
            value = round(it.value.value, 6) if flags & ONLINE else None
            self.entries.append(((type(it.value).__name__, it.index), value, flags, at, time.time()))


class Master:
    """It makes one integrity poll. After that it has only unsolicited reports, unless it polls for events."""

    def __init__(self, address, certificate=None, *, newest_tls=True, polls=False):
        self.log, self.application = Log(), dnp3.IMasterApplication()
        endpoint = dnp3.IPEndpoint("127.0.0.1", TLS_PORT if certificate else PLAIN_PORT)
        place = (f"{address}", dnp3.LogLevels(0), dnp3.ChannelRetry.Default(), [endpoint], "127.0.0.1")
        if certificate:
            tls = dnp3.TLSConfig("outstation.pem", f"{certificate}.pem", f"{certificate}.key", allowTLSv13=newest_tls)
            self.channel = manager.AddTLSClient(*place, tls, None)
        else:
            self.channel = manager.AddTCPClient(*place, None)
        config = dnp3.MasterStackConfig()
        config.link.LocalAddr, config.link.RemoteAddr = address, 1
        config.master.responseTimeout = dnp3.TimeDuration.Seconds(15)
        self.master = self.channel.AddMaster("master", self.log, self.application, config)
        self.master.Enable()
        if polls:
            until(lambda: self.value(VOLTAGE))
            classes = [dnp3.Header.AllObjects(60, variation) for variation in (2, 3, 4)]
            self.master.PerformFunction("quiet", dnp3.FunctionCode.DISABLE_UNSOLICITED, classes)
            self.scan = self.master.AddScan(dnp3.TimeDuration.Milliseconds(300), classes, self.log)

    def of(self, point):
        return [entry[1:] for entry in self.log.entries if entry[0] == point]

    def value(self, point):
        return (self.of(point) or [[None]])[-1][0]

    def command(self, index, value, *, select=False):
        """Gives its status, or None if there was no answer."""
        command = dnp3.AnalogOutputFloat32(value) if isinstance(value, float) else dnp3.ControlRelayOutputBlock(value)
        outcomes = queue.Queue()

        def note(result):
            is_answered = result.summary == dnp3.TaskCompletion.SUCCESS
            outcomes.put(result.to_list()[0].status if is_answered else None)

        (self.master.SelectAndOperate if select else self.master.DirectOperate)(command, index, note)
        return outcomes.get(timeout=60)


def dnp3_through_the_loss_of_keepers():
    stranger = Master(9, "stranger")
    plain, polling, signed, listed = masters = [
        Master(10), Master(11, polls=True), Master(12, "signed", newest_tls=False), Master(13, "listed"),
    ]  # fmt: skip

    def all_see(point, value):
        until(lambda: all(master.value(point) == value for master in masters))

    all_see(CEILING_IN_FORCE, 1.05)
    until(lambda: all(master.value(VOLTAGE) and master.value(("Binary", 0)) is not None for master in masters))
    stranger.master.Disable()

    assert plain.command(0, 1.2) == CommandStatus.OUT_OF_RANGE
    assert plain.command(1, 1.04) == CommandStatus.NO_SELECT
    assert plain.command(7, 1.04) == plain.command(0, OperationType.PULSE_ON) == CommandStatus.NOT_SUPPORTED
    assert signed.command(0, 1.045, select=True) == CommandStatus.SUCCESS
    all_see(CEILING_IN_FORCE, 1.045)
    for point in EXEMPT, STOP:
        for value, operation in (1, OperationType.LATCH_ON), (0, OperationType.LATCH_OFF):
            assert listed.command(point[1], operation) == CommandStatus.SUCCESS
            all_see(point, value)

    ask("kill the leader")
    until(lambda: polling.command(0, 1.044) == CommandStatus.SUCCESS)
    all_see(CEILING, 1.044)
    all_see(CEILING_IN_FORCE, 1.044)
    assert list(dict.fromkeys(ask("say what was saved").split(";"))) == [
        "put ceiling feeder=f1 pu=1.045",
        "put exempt inverter=f1i0",
        "delete exempt inverter=f1i0",
        "stop (the SCADA point `stop every inverter`)",
        "lift stop",
        "put ceiling feeder=f1 pu=1.044",
    ]

    ask("pause the other keepers")
    assert plain.command(0, 1.03) != CommandStatus.SUCCESS
    for point in {entry[0] for entry in plain.log.entries}:
        all_see(point, None)

    assert not stranger.log.entries
    for master in masters:
        ceilings = [value for value, *_ in master.of(CEILING_IN_FORCE) if value is not None]
        assert ceilings == sorted(ceilings, reverse=True) and set(ceilings) == {1.05, 1.045, 1.044}, ceilings
        assert all(value is None or 0.9 < value < 1.15 for value, *_ in master.of(VOLTAGE))
        assert all(value is None for value, *_ in master.of(UNHEARD_VOLTAGE))
        assert master.of(VOLTAGE)[-1][1] == COMM_LOST
        times = [at for _, _, at, _ in master.of(VOLTAGE) if at]
        assert len(times) > 1 and all(began - 10 < at < time.time() + 1 for at in times), times


began, manager = time.time(), dnp3.DNP3Manager(1)
# The library's threads can hold up the interpreter's exit.
try:
    globals()[sys.argv[1]]()
    os._exit(0)
finally:
    traceback.print_exc()
    os._exit(1)
