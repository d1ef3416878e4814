"""The plant as a process: TLS to the controllers, JSON lines to `poletop run`, and the clock."""

import asyncio
import gc
import itertools
import json
import os
import socket
import sys
import time

from . import certificates, model, wire
from .feeder import MILLION, TICK, Feeder

TICKS_BETWEEN_NOTICES = 10
MOST_UNSENT_BYTES = 4 << 20


class Connection(asyncio.Protocol):
    def __init__(self, plant):
        self.plant, self.received = plant, bytearray()
        self.transport = self.link = None
        self.has_ended = False

    def connection_made(self, transport):
        link = certificates.link_for(transport.get_extra_info("ssl_object").getpeercert(binary_form=True))
        if not link:
            transport.abort()
            return
        self.transport, self.link = transport, link
        self.plant.connections.add(self)

    def data_received(self, data):
        self.received += data
        self.serve()

    def connection_lost(self, _error):
        self.has_ended = True
        self.serve()

    def has_work(self):
        return self.link.unsent or self.received or self.has_ended or self.plant.feeder.gateway.bars(self.link)

    def serve(self):
        """While its controller is cut from its devices, everything waits, even the end of the connection."""
        if self not in self.plant.connections or self.link.controller in self.plant.feeder.cut:
            return
        gateway = self.plant.feeder.gateway
        try:
            for message in wire.take_messages(self.received):
                if (now := self.plant.now()) < self.plant.end:
                    gateway.handle(now, self.link, message)
        except wire.Violation:
            self.has_ended = True
        if self.has_ended or gateway.bars(self.link) or self.transport.get_write_buffer_size() > MOST_UNSENT_BYTES:
            self.transport.abort()
            gateway.close(self.link)
            self.plant.connections.remove(self)
        elif self.link.unsent and not self.transport.is_closing():
            self.transport.write(bytes(self.link.unsent))
            self.link.unsent.clear()


class Plant:
    def __init__(self, feeder, tell):
        self.feeder, self.tell = feeder, tell
        self.connections = set()
        self.origin = asyncio.get_running_loop().create_future()
        self.end = float("inf")

    def now(self):
        """The gateway's clock is the plant's."""
        return (time.monotonic_ns() - self.origin.result()) // 1000

    async def obey(self, commands):
        """Until standard input closes."""
        async for line in commands:
            ((name, fields),) = json.loads(line).items()
            if name == "start":
                since_epoch = fields["origin"]["secs_since_epoch"] * 10**9 + fields["origin"]["nanos_since_epoch"]
                self.origin.set_result(time.monotonic_ns() + since_epoch - time.time_ns())
            elif name == "begin":
                self.feeder.zero = fields["zero"]
            elif name == "stop":
                self.end = fields["end"]
            elif name == "facts":
                self.feeder.learn(fields)
            elif name == "model":
                self.feeder.remodel(self.now(), fields["inverters"])
            elif name == "ramp":
                self.feeder.events.ramp(fields["quantity"], fields["to"], fields["over_s"])
            elif name == "outage":
                ((kind, (row, is_out)),) = fields.items()
                out = self.feeder.stopped if kind == "stopped" else self.feeder.cut
                (out.add if is_out else out.discard)(list(self.feeder.areas)[row])

    async def serve(self, listeners, context):
        await self.origin
        await asyncio.sleep(-self.now() / MILLION)
        for listener in listeners:
            await asyncio.get_running_loop().create_server(lambda: Connection(self), sock=listener, ssl=context)
        for tick in itertools.count(self.now() // TICK + 1):
            await asyncio.sleep((tick * TICK - self.now()) / MILLION)
            now = self.now()
            if now >= self.end:
                return self.feeder.gateway.advance(self.end)
            count = self.feeder.report(now, tick)
            for connection in [connection for connection in self.connections if connection.has_work()]:
                connection.serve()
            if self.feeder.has_begun(now):
                self.feeder.lag[max(0, round(self.now() - tick * TICK, -2))] += count
            self.feeder.solve_if_due(now)
            if tick % TICKS_BETWEEN_NOTICES == 0:
                self.tell({"progress": self.feeder.progress()})


def listen(wanted):
    """A socket for each area. Those that ask for the same fixed port share it."""
    sockets, shared = {}, {}
    for area, address in wanted.items():
        host, port = address.rsplit(":", 1)
        family = socket.AF_INET6 if host.startswith("[") else socket.AF_INET
        if address not in shared or port == "0":
            # asyncio turns Nagle's algorithm off only for sockets that name their protocol.
            bound = socket.create_server((host.strip("[]"), int(port)), family=family)
            shared[address] = socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP, bound.detach())
        sockets[area] = (f"{host}:{shared[address].getsockname()[1]}", shared[address])
    return {area: address for area, (address, _) in sockets.items()}, {listener for _, listener in sockets.values()}


async def main(tell):
    commands = asyncio.StreamReader(limit=1 << 30)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(commands), sys.stdin)
    setup, briefing = json.loads(await commands.readline()), json.loads(await commands.readline())
    sealer = certificates.seal_check(setup["credentials"])
    plant = Plant(Feeder(briefing, sealer, keeps_record=setup["record"] is not None), tell)
    if setup["record"]:
        # The record only grows, and searching it for garbage would stall the readings.
        gc.disable()
    addresses, listeners = listen(setup["listen"])
    tell({"ready": addresses})

    serving = asyncio.create_task(plant.serve(listeners, certificates.tls_context(setup["credentials"])))
    obeying = asyncio.create_task(plant.obey(commands))
    done, _ = await asyncio.wait([serving, obeying], return_when=asyncio.FIRST_COMPLETED)
    for task in done:
        task.result()
    if serving in done:
        if setup["record"]:
            with open(setup["record"], "w", encoding="utf-8") as file:
                file.write(json.dumps(plant.feeder.record()))
        tell("stopped")


def run():
    # The engine prints now and then, and must not be taken for a notice.
    notices = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)

    def tell(notice):
        print(json.dumps(notice), file=notices, flush=True)

    try:
        asyncio.run(main(tell))
    except (model.Refusal, OSError) as refusal:
        tell({"failed": str(refusal)})
        sys.exit(1)


if __name__ == "__main__":
    run()
