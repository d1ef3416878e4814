"""What the inverters produce, given the sun, their setpoints, their kVA limit and their own curves.

It is the model of `testbed/plant/src/inverter.rs`, for all the inverters at once.
"""

import math
from collections import deque

import numpy as np

# IEEE 1547-2018's defaults for category B: voltages, and shares of the rating. The standard gives a response time as
# the time to go nine tenths of the way, which is ln 10 time constants.
VOLT_VAR, VOLT_VAR_S = ([0.92, 0.98, 1.02, 1.08], [0.44, 0, 0, -0.44]), 5 / math.log(10)
VOLT_WATT, VOLT_WATT_S = ([1.06, 1.10], [1, 0]), 10 / math.log(10)


class Inverters:
    """`options` is the scenario's `[devices]`. Outputs are kW plus j kvar."""

    def __init__(self, rated, options):
        self.rated, self.response_s = rated, options.get("response_s", 0.3)
        self.delay_s, self.kva_per_kw = options.get("delay_s", 0), options.get("kva_per_kw")
        self.has_curves = options.get("curves") == "ieee1547"
        self.output = np.zeros(len(rated), complex)
        # The sun as it shows in the output of an inverter that nothing holds back, which lags.
        self.lagging_sun = 0.0
        self.watts_by_curve, self.vars_by_curve = np.ones(len(rated)), np.zeros(len(rated))
        # When each set of limits and reactive powers takes effect. The first is the one in effect.
        self.clock_s, self.setpoints = 0.0, deque([(0.0, rated, np.zeros(len(rated)))])

    def run_free(self, seconds, sun):
        """Before second 0 they obey neither setpoints nor curves."""
        self._follow(seconds, sun, self.rated, np.zeros(len(self.rated)))

    def obey(self, seconds, sun, limit, reactive, voltage):
        self.clock_s += seconds
        self.setpoints.append((self.clock_s + self.delay_s, limit.copy(), reactive.copy()))
        while len(self.setpoints) > 1 and self.setpoints[1][0] <= self.clock_s:
            self.setpoints.popleft()
        _, limit, reactive = self.setpoints[0]
        if self.has_curves:
            self.watts_by_curve += _share(seconds, VOLT_WATT_S) * (np.interp(voltage, *VOLT_WATT) - self.watts_by_curve)
            self.vars_by_curve += _share(seconds, VOLT_VAR_S) * (np.interp(voltage, *VOLT_VAR) - self.vars_by_curve)
            limit = np.minimum(limit, self.watts_by_curve * self.rated)
            # A fail-safe of 0 kvar hands an inverter back to its own curve.
            reactive = np.where(reactive == 0, self.vars_by_curve * self.rated, reactive)
        self._follow(seconds, sun, limit, reactive)

    def _follow(self, seconds, sun, limit, reactive):
        kva = (self.kva_per_kw or 1) * self.rated
        kw, kvar = np.clip(limit, 0, sun * self.rated), np.clip(reactive, -kva, kva)
        if self.kva_per_kw:
            # Vars come first, and watts get what is left of the rating.
            kw = np.minimum(kw, np.sqrt(kva**2 - kvar**2))
        share = _share(seconds, self.response_s)
        self.output += share * (kw + 1j * kvar - self.output)
        self.lagging_sun += share * (sun - self.lagging_sun)


def _share(seconds, time_constant_s):
    """How much of the way to its target a first-order lag goes."""
    return -math.expm1(-seconds / time_constant_s) if time_constant_s else 1.0
