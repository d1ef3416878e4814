"""`switching` gives a breaker one command when its bus goes over 1.1 pu, and the voltage stays there. A crew tags an inverter on another feeder, on which
an unrelated rule of that program divides by zero, so the keepers halt it. The crew deletes its tag, and they resume it. The breaker, which cannot be read
back, is sent the same command again, with a new version, and marked `new`.

Right: "A failover, a restart or a deploy never counts as a new command", and a device never gets a duplicate.
--without: the rule has a guard.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, needs, until

MAIN = """fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(I).
"""
SWITCHING = f"""fact tag(inverter) at inverter.
input voltage(bus; pu: number) at bus.
output breaker(inverter; on: 0..1) at inverter hold.
breaker(I, 0) if inverter(I, B, _), voltage(B, V), V > 1.1.
breaker(I, 1) if inverter(I, B, _), voltage(B, V), V < 1.02.
free(F, sum 0) if feeder(F, _).
free(F, sum 1) if inverter(I, B, _), bus(B, F, _), not tag(I).
failsafe limit(I, 10) if inverter(I, _, _).
limit(I, 20 / N) if inverter(I, B, _), bus(B, F, _), free(F, N){", N > 0" * WITHOUT}.
"""


def story(poletop):
    cluster = Grid(poletop)
    cluster.deployed("main", program("", MAIN))
    cluster.deployed("switching", program("program switching.", SWITCHING))
    cluster.await_limits(10, 10, 10)
    commands = cluster.record.of("inverter/i0", "breaker")
    needs(lambda: commands, "the command to close")
    cluster.volts(0, 1.2)
    needs(lambda: commands[-1]["value"] == 0, "the command to open")
    if cluster.show("put tag inverter=i2").returncode == 0:
        sleep(3)
        cluster.must("delete tag inverter=i2")
    if until(lambda: sum(it["new"] and it["value"] == 0 for it in commands) > 1, 6):
        yield f"one over-voltage gave the breaker two `new` commands to open: {[it['version'] for it in commands if it['value'] == 0]}"


main(story)
