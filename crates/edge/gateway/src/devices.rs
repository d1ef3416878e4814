//! The devices behind a gateway, as its leaves see them: what can be read, and what can be written.

use poletop_plan::{Assignment, Input};
use poletop_protocol::Reading;
use poletop_protocol::leaf::Values;

use crate::Instant;
use crate::outputs::Outputs;
use crate::outside::Outside;
use crate::sensors::{SensorId, Sensors};
use crate::states::{SavedState, States};

/// What all the leaves read and write.
pub struct Devices {
    pub sensors: Sensors,
    pub outputs: Outputs,
    pub states: States,
}

impl Devices {
    pub fn new(restored: Vec<SavedState>) -> Devices {
        Devices { sensors: Sensors::default(), outputs: Outputs::default(), states: States::new(restored) }
    }

    /// Takes up the outputs and states of a new assignment.
    pub fn follow(&mut self, assignment: &Assignment, out: &mut Outside) {
        let outputs = || assignment.duties.iter().flat_map(|duty| duty.outputs.iter().map(|it| (duty.revision, it)));
        self.outputs.follow(outputs(), out.now);
        self.states.follow(outputs().map(|(_, output)| output), out);
    }

    /// Reads an input from the equipment if that offers it, and otherwise from the gateway itself. `sensor` remembers
    /// where it was found.
    pub fn read(&self, input: &Input, sensor: &mut Option<SensorId>, now: Instant) -> Option<(Reading, Values)> {
        *sensor = sensor.or_else(|| self.sensors.find(input));
        match sensor.filter(|&sensor| self.sensors.is_offered(sensor)) {
            Some(sensor) => self.sensors.read(sensor, input, now).map(|(taken, it)| (Reading { taken, own: None }, it)),
            None => self.read_own(input, now).map(|it| (Reading { taken: now, own: Some(it.clone()) }, it)),
        }
    }

    /// Reads a state or a clock, which the gateway supplies itself.
    pub fn read_own(&self, input: &Input, now: Instant) -> Option<Values> {
        self.states.read(input).or_else(|| self.sensors.read_clock(input, now))
    }
}
