"""A network namespace for each machine. The caller's own is their router, and must not be the system's."""

import subprocess
from pathlib import Path

from .processes import Process
from .waiting import needs


def shell(script: str, *wrapper: str) -> None:
    subprocess.run([*wrapper, "sh", "-ec", script], check=True)


class Machines:
    def __init__(self) -> None:
        self.addresses: dict[str, str] = {}
        self.holders: list[Process] = []
        shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
        shell("nft add table ip cuts; nft add chain ip cuts between '{ type filter hook forward priority 0; }'")

    def add(self, name: str) -> list[str]:
        """Gives what must come before a command to run it there."""
        holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        self.holders.append(holder)
        own, network = Path(f"/proc/{holder.pid}/ns/net"), f"10.0.{len(self.holders)}"
        needs(lambda: own.readlink() != Path("/proc/self/ns/net").readlink(), "a namespace")
        self.addresses[name], there = f"{network}.2", ["nsenter", f"--net={own}"]
        shell(f"ip link add {name} up type veth peer eth0 netns {holder.pid}; ip address add {network}.1/24 dev {name}")
        shell(f"ip link set lo up; ip link set eth0 up; ip address add {network}.2/24 dev eth0", *there)
        shell(f"ip route add default via {network}.1", *there)
        return there

    def cut_off(self, *names: str, together: bool = False) -> None:
        """From all other machines. The caller, with its clients and its operator, still reaches them."""
        side = f"'{{ {','.join(self.addresses[name] for name in names)} }}'"
        if together:
            shell(f"nft add rule ip cuts between ip saddr {side} ip daddr {side} accept")
        for end in ("saddr", "daddr"):
            shell(f"nft add rule ip cuts between ip {end} {side} drop")

    def heal(self) -> None:
        shell("nft flush chain ip cuts between")
