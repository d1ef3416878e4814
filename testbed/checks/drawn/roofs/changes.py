"""What an operator and the weather do."""

import time
from dataclasses import replace

from rig.files import write

from .judge import LAG_S, RECOVERY_S, Trouble
from .meaning import EXPORT, HIGH_V, NORMAL_V, Row, Saved
from .play import DIRECT, KEPT, Play
from .stage import GATEWAYS

DEPLOY = "deploy program.rules --yes"


def deploy(play: Play) -> None:
    program = play.draw_program()
    play.say(str(program))
    play.change(replace(play.saved, program=program), DEPLOY)


def shadow(play: Play) -> None:
    """Stores one, or promotes it."""
    if play.shadow and play.rng.random() < 0.4:
        program, play.shadow = play.shadow, None
        play.change(replace(play.saved, program=program), "promote --yes")
    else:
        play.shadow = play.draw_program()
        write("shadow.rules", play.shadow.text())
        play.say(f"shadow: {play.shadow}")
        play.stage.save("deploy --shadow shadow.rules")


def rows(play: Play) -> None:
    """For some homes, a few rows that may adjoin, or a span that is withdrawn."""
    rng, saved, lines, now = play.rng, play.saved, [f"home,from,until,{EXPORT}"], int(time.time())
    if all(it is None or it.follows_rows == "none" for it in (saved.program, play.shadow)):
        return
    for name in rng.sample(list(saved.homes), rng.randint(1, 4)):
        home, start = saved.homes[name], now + rng.choice([-5, 3, 15, 20, 25])
        for _ in range(rng.randint(1, 4)):
            end, watts = start + rng.choice([4, 6, 12, 25]), play.limit(0.7) if rng.random() < 0.85 else None
            home = replace(home, rows=(*home.rows_without(start, end), *([Row(start, end, watts)] if watts else [])))
            lines.append(f"{home.id},{start},{end},{watts / 1000 if watts else 'none'}")
            play.say(f"  {name} from {start - play.began:.1f} to {end - play.began:.1f}: {watts}")
            start = end + rng.choice([0, 0, 0, 5, 12])
        saved = saved.with_home(name, home)
    write("rows.csv", *lines)
    play.change(saved, "schedule envelope --from rows.csv --no-wait")


def order(play: Play) -> None:
    name, home = play.pick_home()
    watts = None if home.order and play.rng.random() < 0.6 else play.limit()
    line = f"put order home={home.id} kw={watts / 1000}" if watts else f"delete order home={home.id} --all"
    play.change(play.saved.with_home(name, replace(home, order=watts)), f"{line} --no-wait")


def stop(play: Play) -> None:
    is_stopped = play.saved.is_stopped
    if is_stopped or play.rng.random() < 0.5:
        play.change(replace(play.saved, is_stopped=not is_stopped), "lift stop" if is_stopped else "stop")


def override(play: Play) -> None:
    name, home = play.pick_home()
    watts = None if home.at_most else play.limit()
    line = f"override {name} {EXPORT} --at-most {(watts or 0) / 1000} --on home/{home.id} --reason test --yes"
    play.change(play.saved.with_home(name, replace(home, at_most=watts)), line if watts else f"lift {name}")


def voltage(play: Play) -> None:
    name, volts = play.pick_home()[0], play.rng.choice([NORMAL_V, HIGH_V])
    play.say(f"{name} has {volts} V")
    play.set_voltage(name, volts)


def hand_over(play: Play, name: str, saved: Saved, line: str) -> None:
    """Its gateway lets go of it, and it shares in the troubles of the one that takes it."""
    own, troubles = Trouble(time.time(), ends_the_lease=True), play.record.troubles[name]
    for it, gateways in play.troubles:
        if saved.homes[name].gateway in gateways and it.end + RECOVERY_S + LAG_S > own.start:
            troubles.append(it)
    troubles.append(own)
    play.may_lose_readings([name])
    play.change(saved, line)
    own.end = time.time()


def move(play: Play) -> None:
    name, home = play.pick_home()
    gateway = play.rng.choice([it for it in GATEWAYS if it != home.gateway])
    line = f"grid put home id={home.id} gateway={gateway} controller={GATEWAYS[gateway]} --yes"
    hand_over(play, name, play.saved.with_home(name, replace(home, gateway=gateway)), line)


def rename(play: Play) -> None:
    """Nothing that was saved for the old id is the new one's."""
    name, home = play.pick_home()
    if home.order is None and home.at_most is None:
        new = replace(home, id=f"{home.id}x", rows=())
        play.say(f"{home.id} becomes {new.id}")
        hand_over(play, name, play.saved.with_home(name, new), f"{DEPLOY} --grid cluster/grid")


def shut_out(play: Play) -> None:
    """Takes a home from the aggregator, or gives it back."""
    name, home = play.pick_home(but=(DIRECT, KEPT))
    new = replace(home, is_shut_out=not home.is_shut_out)
    line = f"grid put home id={home.id} aggregator={play.stage.row_of(name, new)['aggregator']} --yes"
    if name not in play.unheard:
        play.unheard[name] = Trouble(time.time(), is_only_of_posts=True)
        play.record.troubles[name].append(play.unheard[name])
    play.may_lose_readings([name])
    play.change(play.saved.with_home(name, new), line)


def unregister(play: Play) -> None:
    """It comes back by itself, so the command may find no row."""
    name, home = play.pick_home()
    if play.is_in_band and not home.is_shut_out:
        play.say(f"the registration of {name} is deleted")
        play.stage.run(f"delete sep2_registered lfdi={play.stage.lfdis[name]} --no-wait")


CHANGES = {deploy: 2, shadow: 2, rows: 6, order: 3, stop: 3, override: 2, voltage: 3}
CHANGES |= {move: 2, rename: 2, shut_out: 1, unregister: 1}
