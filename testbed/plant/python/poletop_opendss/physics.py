"""The model's own power flow, with a generator for each row of inverter.csv in place of the model's PV systems."""

import math

import numpy as np
from opendssdirect import DSSException, dss

from . import model
from .inverters import Inverters

# Smaller changes of output are not worth a call into the engine.
WATT = 0.001


class Physics:
    """Arrays are in the order of the grid's rows. `options` is the scenario's `[devices]`."""

    def __init__(self, master, buses, inverters, source_pu, options):
        model.load(master)
        if missing := sorted(set(buses) - {model.INFINITE_BUS, *dss.Circuit.AllBusNames()}):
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
        self.infinite_bus = place.get(model.INFINITE_BUS)
        self.terminals = self._terminals(len(inverters))
        self.voltage, self.inverter_voltage = np.zeros(len(buses)), np.zeros(len(inverters))
        self.rated = np.array([float(inverter["rated_kw"]) for inverter in inverters])
        self.limit, self.reactive = self.rated.copy(), np.zeros_like(self.rated)
        self.inverters = Inverters(self.rated, options)
        self.output, self.available = self.inverters.output, np.zeros_like(self.rated)
        self.given = self.output.copy()

    def _terminals(self, count):
        """For each inverter, the places among the model's nodes of three phases that it is on, with repeats."""
        place = {node: index for index, node in enumerate(dss.Circuit.AllNodeNames())}
        terminals = np.zeros((count, 3), int)
        for number in range(count):
            dss.Generators.Idx(self.first_generator + number)
            bus = model.bus_of(dss.CktElement.BusNames()[0])
            nodes = [place[f"{bus}.{node}"] for node in dss.CktElement.NodeOrder() if node in model.PHASE_NODES]
            terminals[number] = np.resize(nodes, 3)
        return terminals

    def settle(self, sun, load, source):
        """Lets regulators and capacitors find their places, and holds them there: they take minutes to move."""
        self.respond(math.inf, False, sun, load, source)
        dss.Text.Command("set controlmode=off")

    def respond(self, seconds, is_controlled, sun, load, source):
        """Moves on by this long."""
        if is_controlled:
            self.inverters.obey(seconds, sun, self.limit, self.reactive, self.inverter_voltage)
        else:
            self.inverters.run_free(seconds, sun)
        self.available = self.inverters.lagging_sun * self.rated
        self._give_outputs()
        dss.Solution.LoadMult(load)
        if source != self.source_pu:
            dss.Vsources.First()
            dss.Vsources.PU(source * self.source_for_each_pu)
            self.source_pu = source
        model.solve()
        # A bus reports its highest phase. The last place is for the buses that the grid leaves out.
        highest, nodes = np.zeros(len(self.voltage) + 1), np.asarray(dss.Circuit.AllBusMagPu())
        np.maximum.at(highest, self.node_buses, nodes)
        if self.infinite_bus is not None:
            # It is no real place, so it repeats the feeder head, which the importer puts in the next row.
            highest[self.infinite_bus] = highest[self.infinite_bus + 1]
        self.voltage, self.inverter_voltage = highest[:-1], nodes[self.terminals].max(axis=1)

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
