"""The model's own power flow, with a generator for each row of inverter.csv in place of the model's PV systems."""

import math

import numpy as np
from opendssdirect import DSSException, dss

from . import model

# Smaller changes of output are not worth a call into the engine.
WATT = 0.001


class Physics:
    """Arrays are in the order of the grid's rows."""

    def __init__(self, master, buses, inverters, source_pu):
        model.load(master)
        if missing := sorted(set(buses) - set(dss.Circuit.AllBusNames())):
            raise model.Refusal(
                f"{master} has no bus `{missing[0]}`: make the grid from it with `poletop import opendss`"
            )
        dss.Text.Command("batchedit pvsystem..* enabled=no")
        self.first_generator = dss.Generators.Count() + 1
        for number, inverter in enumerate(inverters):
            _add_generator(number, inverter)
        dss.Vsources.First()
        self.source_for_each_pu, self.source_pu = dss.Vsources.PU() / source_pu, source_pu
        model.solve()

        place = {bus: index for index, bus in enumerate(buses)}
        self.node_buses = np.array([place.get(model.bus_of(node), len(buses)) for node in dss.Circuit.AllNodeNames()])
        self.voltage = np.zeros(len(buses))
        self.rated = np.array([float(inverter["rated_kw"]) for inverter in inverters])
        self.limit, self.reactive = self.rated.copy(), np.zeros_like(self.rated)
        self.output = np.zeros(len(inverters), complex)
        self.given = self.output.copy()

    def settle(self, **weather):
        """Lets regulators and capacitors find their places, and holds them there: they take minutes to move."""
        self.step(1.0, is_controlled=False, **weather)
        dss.Text.Command("set controlmode=off")

    def respond(self, seconds, response_s, is_controlled, **weather):
        self.step(-math.expm1(-seconds / response_s) if response_s else 1.0, is_controlled, **weather)

    def step(self, share, is_controlled, sun, load, source):
        """Moves each output this share of the way to where it is going."""
        target = sun * self.rated
        if is_controlled:
            target = np.clip(self.limit, 0, target) + 1j * np.clip(self.reactive, -self.rated, self.rated)
        self.output += share * (target - self.output)
        self._give_outputs()
        dss.Solution.LoadMult(load)
        if source != self.source_pu:
            dss.Vsources.First()
            dss.Vsources.PU(source * self.source_for_each_pu)
            self.source_pu = source
        model.solve()
        # A bus reports its highest phase. The last place is for the buses that the grid leaves out.
        highest = np.zeros(len(self.voltage) + 1)
        np.maximum.at(highest, self.node_buses, dss.Circuit.AllBusMagPu())
        self.voltage = highest[:-1]

    def _give_outputs(self):
        changed = np.flatnonzero(abs(self.output - self.given) > WATT)
        self.given[changed] = self.output[changed]
        generators = dss.Generators
        for index, power in zip(changed.tolist(), self.output[changed].tolist()):
            generators.Idx(self.first_generator + index)
            generators.kW(power.real)
            generators.kvar(power.imag)


def _add_generator(number, inverter):
    connection = inverter.get("opendss") or _on_every_phase(inverter["bus"])
    try:
        dss.Text.Command(f"new generator.poletop{number} {connection} kw=0 kvar=0 model=1 vminpu=0.5 vmaxpu=2")
    except DSSException as error:
        raise model.Refusal(f"cannot connect inverter {inverter['id']}: {error.args[-1]}") from None


def _on_every_phase(bus):
    nodes = [str(node) for node in model.phase_voltages(bus)]
    kv = model.base_kv(bus) / (3**0.5 if len(nodes) == 1 else 1)
    return f"bus1={'.'.join([bus, *nodes])} phases={len(nodes)} kv={kv}"
