"""Adds up how well the feeder was controlled, as `testbed/record/src/quality.rs` lays it out."""

import numpy as np

MOST_MOMENTS = 600


class Quality:
    def __init__(self, physics, buses, inverters, moment_s):
        self.physics, self.buses, self.inverters, self.moment_s = physics, buses, inverters, moment_s
        self.at_s, self.peak, self.course = 0.0, None, []
        self.available_kwh, self.produced_kwh = np.zeros(len(inverters)), np.zeros(len(inverters))
        # The highest voltage, kW, available kW and kvar at each solution of the moment under way.
        self.samples = []

    def add(self, seconds):
        """After each solution from second 0 on."""
        physics = self.physics
        self.at_s += seconds
        self.available_kwh += physics.available * seconds / 3600
        self.produced_kwh += physics.output.real * seconds / 3600
        bus = int(physics.voltage.argmax())
        pu, output = physics.voltage.item(bus), physics.output.sum()
        if not self.peak or pu > self.peak["pu"]:
            self.peak = {"pu": pu, "bus": self.buses[bus], "at_s": self.at_s}
        if len(self.course) == MOST_MOMENTS:
            return
        self.samples.append((pu, output.real, physics.available.sum(), output.imag))
        if (due := min(int(self.at_s / self.moment_s), MOST_MOMENTS) - len(self.course)) > 0:
            samples, self.samples = np.array(self.samples), []
            means = (round(1000 * mean) for mean in samples[:, 1:].mean(axis=0).tolist())
            moment = dict(zip(["output_w", "available_w", "output_var"], means), highest_pu=samples[:, 0].max().item())
            self.course += [moment] * due

    def record(self):
        lost_kwh = np.maximum(self.available_kwh - self.produced_kwh, 0)
        customers = [
            {"inverter": name, "lost_kwh": lost, "lost_share": lost / available}
            for name, lost, available in zip(self.inverters, lost_kwh.tolist(), self.available_kwh.tolist())
            if available > 0
        ]
        return {
            "available_kwh": self.available_kwh.sum().item(),
            "peak": self.peak,
            "worst_customer": max(customers, key=lambda customer: customer["lost_share"], default=None),
            "moment_s": self.moment_s,
            "course": self.course,
        }
