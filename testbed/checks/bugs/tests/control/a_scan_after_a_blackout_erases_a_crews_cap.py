"""A master writes the same 5 kW on each scan, and a crew puts `cap i0_0 kw=0`. Scans are refused. Then the keepers and the
outstation restart, as after a blackout. A scan that comes while the keepers are still down erases the crew's row.
With --without the outstation stays up. With `many`, only the outstation restarts, but 500 other changes came before the crew's.
"""
import struct
import sys
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from rig.grids.farm import Farm
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, background, main, needs, now

POINTS = 'modbus = { listen = "127.0.0.1:5020" }', 'command = [{ name = "cap", fact = "cap", row = { inverter = "i0_0" }, column = "kw", range = [0, 5], modbus = 0 }]'

def story(poletop):
    c = Farm(poletop)
    c.simple(buses=2)
    c.scada(*POINTS)

    def scan():
        t, reply = now(), ModbusMaster()._call(struct.pack(">BHHBf", 16, 0, 2, 4, 5))
        print("scan:", "refused" if reply[0] & 0x80 else "confirmed", f"after {now() - t:.1f} s")

    scan()
    if "many" in sys.argv:
        list(ThreadPoolExecutor(16).map(lambda n: c.must(f"put cap inverter=i1_0 kw={1 + n / 1000} --no-wait"), range(20 if WITHOUT else 505)))
        scan()
    c.must("put cap inverter=i0_0 kw=0")
    needs(lambda: c.record.held("inverter/i0_0") == 0, "the crew's cap")
    scan()
    if "many" in sys.argv or not WITHOUT:
        c.kill("scada")
        c.scada(*POINTS)
    scan()
    if "many" not in sys.argv:
        c.kill(*c.keepers)
        scanning = background(scan)
        sleep(5.2)
        c.start(*c.keepers)
        scanning.join()
        c.await_leader()
        scan()
    sleep(6)
    c.show("facts")
    print(c.log("scada")[-1200:])
    return c.rows("cap")["i0_0"][0] != 0 and f"a scan erased the crew's cap, and the inverter has {c.record.held('inverter/i0_0')} kW"

main(story)
