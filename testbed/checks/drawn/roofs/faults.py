"""Faults. One at a time may be in each place: the server, the controllers, and the links."""

import time
from collections.abc import Callable
from functools import partial

from rig.sep2 import wait_until

from .judge import IN_FORCE_S, LAG_S, Trouble
from .play import Play
from .stage import FAR, GATEWAYS, KEEPERS, PORTS, SERVERS_PORT, SUBSCRIBERS_PORT, ports

# py20305 logs one of these as it stops polling for good.
STALLS = ("triggering full rediscovery", "Rediscovery failed")
SERVER, CONTROLLERS, LINKS, LEADER = "the server's fault", "the controllers' fault", "the links' fault", "no leader"


def begin(play: Play, place: str, seconds: float, undo: Callable[[], object], trouble: Trouble | None = None) -> None:
    def end() -> None:
        undo()
        if trouble:
            trouble.end = time.time()

    play.undos[place] = (play.second + seconds, end)


def is_free(play: Play, *places: str) -> bool:
    return not any(it in play.undos for it in places)


def server(play: Play) -> None:
    stage, how = play.stage, play.rng.choice(["stopped", "killed", "killed", "paused", "cut off from its clients"])
    if not is_free(play, SERVER, LEADER):
        return
    play.say(f"the server is {how}")
    trouble, silence = play.trouble(GATEWAYS, is_dead=True), [f"tcp dport {{ {SERVERS_PORT}, {SUBSCRIBERS_PORT} }}"]
    acts: dict[str, tuple[Callable[[], object], Callable[[], object]]] = {
        "stopped": (partial(stage.stop, "server"), stage.start_server),
        "killed": (partial(stage.kill, "server"), stage.start_server),
        "paused": (partial(stage.pause, "server"), partial(stage.resume, "server")),
        "cut off from its clients": (partial(stage.cut, silence), partial(stage.mend, silence)),
    }
    trouble.is_a_silence = True
    acts[how][0]()
    begin(play, SERVER, play.rng.choice([0, 0, 5, 15, 22]), acts[how][1], trouble)


def dark_area(play: Play) -> None:
    stage, how = play.stage, play.rng.choice(["killed", "killed", "paused", "cut off", "cut off from the keepers"])
    if not is_free(play, CONTROLLERS, LEADER):
        return
    play.say(f"the far area is {how}")
    others = ports(KEEPERS) if how.endswith("keepers") else f"!= {ports(FAR)}"
    cuts = [f"udp {one} {ports(FAR)} udp {other} {others}" for one, other in [("sport", "dport"), ("dport", "sport")]]
    trouble = play.trouble(["far"])
    do, undo = {
        "killed": (partial(stage.kill, *FAR), partial(stage.start, *FAR)),
        "paused": (partial(stage.pause, *FAR), partial(stage.resume, *FAR)),
    }.get(how, (partial(stage.cut, cuts), partial(stage.mend, cuts)))
    do()
    begin(play, CONTROLLERS, play.rng.choice([3, 15, 30, 50]), undo, trouble)


def controller(play: Play) -> None:
    """Its standbys carry on, so it excuses nothing."""
    if is_free(play, CONTROLLERS, LEADER):
        play.say(f"{(name := play.rng.choice(list(PORTS)))} is killed")
        if name in KEEPERS:
            # One that has restarted needs both of the others.
            wait_until("three keepers", lambda: play.stage.run("status --timeout 2s").stdout.count("is following") == 2)
        play.stage.kill(name)
        begin(play, CONTROLLERS, play.rng.choice([0, 5, 20]), partial(play.stage.start, name))


def keepers(play: Play) -> None:
    """They are also the hosts of two gateways. A change that is on its way may wait for them."""
    if is_free(play, CONTROLLERS, LEADER, SERVER, LINKS):
        play.say("every keeper is killed")
        is_amid_a_change = time.time() - play.record.revisions[-1].answered < IN_FORCE_S
        trouble = play.trouble(GATEWAYS if is_amid_a_change else ["near", "next"])
        play.stage.kill(*KEEPERS)
        begin(play, LEADER, play.rng.choice([0, 10, 20]), partial(play.stage.start, *KEEPERS), trouble)


def loss(play: Play) -> None:
    percent, is_of_clients = play.rng.choice([5, 10, 25]), play.rng.random() < 0.5
    if not is_free(play, LINKS, LEADER):
        return
    play.say(f"{percent}% of the {'clients' if is_of_clients else 'controllers'}' packets are lost")
    cuts = [f"meta l4proto {'tcp' if is_of_clients else 'udp'} numgen random mod 100 < {percent}"]
    trouble = play.trouble(GATEWAYS)
    trouble.is_a_silence = is_of_clients
    play.stage.cut(cuts)
    begin(play, LINKS, play.rng.choice([15, 30, 60]), partial(play.stage.mend, cuts), trouble)


def restart(play: Play, client: str) -> None:
    play.say(f"the client {client} starts again")
    # It takes some seconds to load.
    trouble = Trouble(time.time(), time.time() + 5, ends_the_lease=True)
    for name in play.stage.clients[client]:
        play.record.troubles[name].append(trouble)
        if name in play.unheard and not play.saved.homes[name].is_shut_out:
            play.unheard.pop(name).end = trouble.end
    play.stage.kill(client)
    play.stage.log_file(client).rename(f"{client}-until-{time.time() - play.began:.0f}.log")
    play.stage.start_client(client)


def revive_clients(play: Play) -> None:
    """The manual says to restart one that a silence of the server has stalled. Nothing else may stall it."""
    if any(it.is_a_silence and it.end + LAG_S > time.time() for it, _ in play.troubles):
        for client in play.stage.clients:
            if any(it in play.stage.log(client) for it in STALLS):
                restart(play, client)


def client(play: Play) -> None:
    chosen = play.rng.choice(list(play.stage.clients))
    if is_free(play, SERVER):
        restart(play, chosen)


FAULTS = {server: 2.0, dark_area: 2.0, controller: 1.0, keepers: 0.5, loss: 1.5, client: 0.3}
