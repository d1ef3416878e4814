"""SCADA masters for the points of examples/scada/village.toml. scada.rs runs this as FUNCTION IEC_PORT MODBUS_PORT."""

import contextlib
import math
import random
import socket
import struct
import sys
import threading
import time

import c104
from pymodbus.client import ModbusTcpClient

HOST, IEC_PORT, MODBUS_PORT = "127.0.0.1", int(sys.argv[2]), int(sys.argv[3])
ILLEGAL_ADDRESS, ILLEGAL_VALUE, DEVICE_FAILURE, NOT_KNOWN = 2, 3, 4, 11


def cause(fault):
    print(fault, flush=True)
    sys.stdin.readline()


def until(holds):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.05)


def at_a_distance(port):
    """A port that leads to this one, and from which each reply takes a quarter of a second.

    c104 sends a request and only then begins to wait. It misses a reply that comes in between, as on loopback one often does.
    """
    listener = socket.create_server((HOST, 0))

    def pass_on(source, sink, delay_s):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(delay_s)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def serve():
        while True:
            master, outstation = listener.accept()[0], socket.create_connection((HOST, port))
            for ends in (master, outstation, 0), (outstation, master, 0.25):
                threading.Thread(target=pass_on, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return listener.getsockname()[1]


class Iec:
    def __init__(self):
        self.client = c104.Client(command_timeout_ms=15000)
        connection = self.client.add_connection(ip=HOST, port=at_a_distance(IEC_PORT), init=c104.Init.MUTED)
        station = connection.add_station(common_address=1)
        types = {ioa: c104.Type.M_ME_NC_1 for ioa in (1001, 1002, 1003, 1004)}
        types |= {ioa: c104.Type.C_SE_NC_1 for ioa in (5001, 5002)}
        types |= {2001: c104.Type.M_SP_NA_1, 6001: c104.Type.C_SC_NA_1, 6100: c104.Type.C_SC_NA_1}
        self.points = {ioa: station.add_point(io_address=ioa, type=type) for ioa, type in types.items()}
        self.client.start()
        # Left to do this by itself, c104 queues it for a thread that can miss its wake-up.
        until(lambda: connection.state == c104.ConnectionState.OPEN_MUTED)
        assert connection.unmute()
        until(lambda: connection.state == c104.ConnectionState.OPEN)
        assert connection.interrogation(common_address=0xFFFF)

    def read(self, ioa):
        """None if it is invalid."""
        point = self.points[ioa]
        return round(point.value, 5) if point.quality.is_good() else None

    def set(self, ioa, value, select=False):
        point = self.points[ioa]
        point.command_mode = c104.CommandMode.SELECT_AND_EXECUTE if select else c104.CommandMode.DIRECT
        point.value = value
        return point.transmit(cause=c104.Cot.ACTIVATION)


class Modbus:
    def __init__(self):
        self.client = ModbusTcpClient(HOST, port=MODBUS_PORT, timeout=30, retries=0)
        assert self.client.connect()

    def read(self, address, holding=False):
        """None if it is invalid."""
        read = self.client.read_holding_registers if holding else self.client.read_input_registers
        value = self.client.convert_from_registers(read(address, count=2).registers, self.client.DATATYPE.FLOAT32)
        return None if math.isnan(value) else round(value, 5)

    def set(self, address, value):
        """The exception's code, or 0."""
        words = self.client.convert_to_registers(value, self.client.DATATYPE.FLOAT32)
        reply = self.client.write_registers(address, words)
        return reply.exception_code if reply.isError() else 0


def see_the_first_feeder(ceiling):
    for read, (voltage, output, top) in ((iec.read, (1001, 1002, 1003)), (modbus.read, (0, 2, 4))):
        until(lambda: 1.0 < (read(voltage) or 0) < 1.1 and (read(output) or 0) > 10 and read(top) == ceiling)
    until(lambda: iec.read(2001) is not None and modbus.client.read_input_registers(8).registers[0] in (0, 1))


def across_the_leaders_death():
    see_the_first_feeder(1.05)
    # The second feeder lacks a reading, and that spoils its point alone.
    until(lambda: iec.read(1004) is None and modbus.read(6) is None)
    assert iec.set(5001, 1.045)
    see_the_first_feeder(1.045)
    assert modbus.set(0, 1.044) == 0
    cause("kill the leader")
    assert iec.set(5001, 1.043)
    see_the_first_feeder(1.043)
    assert modbus.set(0, 1.042) == 0
    see_the_first_feeder(1.042)
    until(lambda: modbus.read(0, holding=True) == 1.042)


def with_no_keeper():
    see_the_first_feeder(1.05)
    cause("kill the leader")
    cause("pause the other keepers")
    assert modbus.set(0, 1.04) in (DEVICE_FAILURE, NOT_KNOWN)
    until(lambda: all(iec.read(ioa) is None for ioa in (1001, 1002, 1003, 2001)))
    assert modbus.read(0) is None and modbus.client.read_input_registers(8).registers == [0xFFFF]


def with_the_role_view():
    see_the_first_feeder(1.05)
    assert not iec.set(5001, 1.04)
    assert modbus.set(0, 1.04) == DEVICE_FAILURE


def bad_commands_and_malformed_traffic():
    for value in (0.5, 1.061, -1.04):
        assert not iec.set(5001, value) and not iec.set(5002, value, select=True)
    for value in (0.5, 1.061, math.nan, math.inf):
        assert modbus.set(0, value) == ILLEGAL_VALUE
    assert not iec.set(5002, 1.04), "it must be selected first"
    assert modbus.set(1, 1.04) == modbus.set(900, 1.04) == ILLEGAL_ADDRESS

    start, dice = bytes.fromhex("680407000000"), random.Random(1)
    framed = lambda asdu: start + bytes([0x68, len(asdu) + 4, 0, 0, 0, 0]) + asdu
    headed = lambda pdu: struct.pack(">HHHB", 1, 0, len(pdu) + 1, 1) + pdu
    set_ceiling = bytes.fromhex("320106000100891300") + struct.pack("<fB", 1.04, 0)
    attacks = [
        (IEC_PORT, framed(set_ceiling)[len(start) :]),  # before data transfer has started
        (IEC_PORT, start + bytes([0x68, 18, 8, 0, 0, 0]) + set_ceiling),  # out of sequence
        (IEC_PORT, framed(set_ceiling[:-1])),
        (IEC_PORT, framed(set_ceiling.replace(b"\x06\x00\x01", b"\x06\x00\x02"))),  # for another station
        (IEC_PORT, framed(bytes.fromhex("668105000100e90300"))),  # a read command as a sequence
        (MODBUS_PORT, headed(bytes.fromhex("0f0000ffff0101"))),  # more coils than bits
        (MODBUS_PORT, headed(bytes.fromhex("100000800000"))),  # a count whose bytes overflow
        (MODBUS_PORT, headed(bytes.fromhex("0600003f85"))),  # half of a float
        (MODBUS_PORT, b"GET / HTTP/1.1\r\n\r\n"),
    ]
    for _ in range(50):
        noise = dice.randbytes(dice.randrange(1, 240))
        attacks += [(IEC_PORT, noise), (IEC_PORT, framed(noise)), (MODBUS_PORT, noise), (MODBUS_PORT, headed(noise))]
    # These two stall in the middle of a frame for the rest of the test.
    stalled = [socket.create_connection((HOST, port)) for port in (IEC_PORT, MODBUS_PORT)]
    for connection in stalled:
        connection.sendall(b"\x68\x20\x00")
    for port, attack in attacks:
        with socket.create_connection((HOST, port), timeout=30) as connection:
            try:
                connection.sendall(attack)
                connection.shutdown(socket.SHUT_WR)
                while connection.recv(4096):
                    pass
            except TimeoutError:
                raise
            except OSError:
                pass  # The outstation has hung up.
    see_the_first_feeder(1.05)
    assert Modbus().read(4) == 1.05


def every_kind_of_command():
    stop = lambda: getattr(modbus.client.read_coils(100), "bits", [])[:1]
    assert iec.set(6100, True)
    until(lambda: stop() == [True])
    assert not modbus.client.write_coil(100, True).isError()
    assert not modbus.client.write_coil(100, False).isError()
    until(lambda: stop() == [False])
    for _ in range(5):
        assert modbus.set(0, 1.06) == 0
    assert iec.set(5002, 1.04, select=True)
    coil = lambda: modbus.client.read_coils(0).bits[:1]
    assert iec.set(6001, True)
    until(lambda: coil() == [True])
    assert not modbus.client.write_coil(0, False).isError()
    until(lambda: coil() == [False])


iec, modbus = Iec(), Modbus()
try:
    globals()[sys.argv[1]]()
finally:
    iec.client.stop()
