"""The links between nodes: cuts and loss by nftables, and delay by the relay. The run has a network namespace of its own."""
import json
import os
import random
import socket
import subprocess
import threading

from record import now

from . import Helper, Void
from .grid import PORT

# The least and most delay in seconds, and the loss in percent, on every hop.
LINKS = {"direct": (0, 0, 0), "standard": (0.02, 0.03, 1), "harsh": (0.1, 0.2, 7)}


class Network:
    def __init__(self, addresses, spares, links, events):
        self.addresses, self.links, self.events = addresses, links, events
        self.relay, self.lags = None, []
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        if links != "direct":
            self.relay = Helper("relay.py", str(PORT), *addresses.values(), *spares.values(), stdout=subprocess.PIPE)
            threading.Thread(target=self._note_lag, daemon=True).start()
        self.heal()

    def listen_port(self):
        return PORT + 1 if self.relay else PORT

    def cut(self, senders, receivers, both_ways=True, percent=100):
        """Drops that share of the packets from any of `senders` to any of `receivers`."""
        self.events.add("cut", senders=senders, receivers=receivers, both_ways=both_ways, percent=percent)
        for sources, targets in [(senders, receivers), (receivers, senders)][:1 + both_ways]:
            self._nft(f"add rule ip rig links ip saddr {self._set(sources)} ip daddr {self._set(targets)} {self._drop(percent)}")

    def isolate(self, nodes, both_ways=True):
        self.cut(nodes, [node for node in self.addresses if node not in nodes], both_ways)

    def set_links(self, links):
        """Gives every link this delay and loss, and ends all cuts."""
        least, most, loss = LINKS[links]
        self.events.add("links", links=links)
        self._nft("flush ruleset\ntable ip rig { chain links { type filter hook input priority 0; }; }\n"
                  + (f"add rule ip rig links {self._drop(loss)}" if loss else ""))
        if self.relay:
            self.relay.tell([least, most, 0, {}, {}])

    def slow(self, nodes, seconds):
        """Adds this delay to every packet to or from these nodes. It replaces any earlier one."""
        self.slow_each(dict.fromkeys(nodes, seconds))

    def slow_each(self, delays):
        self.events.add("slow", nodes=list(delays), seconds=max(delays.values()))
        self._tell_relay(0, {self.addresses[node]: seconds for node, seconds in delays.items()})

    def echo(self, share):
        """A stranger sends that share of all packets again, up to 6 s later, and some of them altered."""
        self.events.add("echo", share=share)
        self._tell_relay(share, {})

    def cap(self, node, kbyte_s):
        """Drops what this node sends or is sent beyond that rate."""
        self.events.add("cap", node=node, kbyte_s=kbyte_s)
        for end in ("saddr", "daddr"):
            self._nft(f"add rule ip rig links ip {end} {self.addresses[node]} udp dport {PORT} limit rate over {kbyte_s} kbytes/second drop")

    def queue(self, nodes, kbyte_s):
        """What these nodes send or are sent beyond that rate waits, for up to 4 s."""
        self.events.add("queue", nodes=nodes, kbyte_s=kbyte_s)
        self._tell_relay(0, {}, {self.addresses[node]: 1000 * kbyte_s for node in nodes})

    def heal(self):
        self.set_links(self.links)

    def send_garbage(self, nodes):
        self.events.add("garbage", nodes=nodes)
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as stranger:
            for node in nodes:
                for _ in range(50):
                    stranger.sendto(os.urandom(random.choice([0, 1, 17, 200, 1200])), (self.addresses[node], self.listen_port()))

    def _tell_relay(self, echoes, more, rates=()):
        if not self.relay:
            raise Void("this episode needs the relay: use --links standard")
        self.relay.tell([*LINKS[self.links][:2], echoes, more, dict(rates)])

    def _note_lag(self):
        for line in self.relay.stdout:
            self.events.add("relay", **json.loads(line))
            self.lags.append((now(), json.loads(line)["lag"]))

    def _set(self, nodes):
        return "{ " + ", ".join(self.addresses[node] for node in nodes) + " }"

    @staticmethod
    def _drop(percent):
        return f"udp dport {PORT} " + (f"numgen random mod 100 < {percent} drop" if percent < 100 else "drop")

    @staticmethod
    def _nft(script):
        subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)
