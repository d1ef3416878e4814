//! Finds the port that an answer is for: the output's own, or that of the answer's program within it.

use std::ops::{Deref, DerefMut, Index, IndexMut};

use poletop_plan::ProgramName;

use super::Port;
use crate::by_device::ByDevice;

#[derive(Clone, Debug, Default)]
pub struct Ports {
    all: ByDevice<Port>,
    /// Each that has had a leased output in this start.
    programs: Vec<ProgramName>,
}

/// It stays good if the output comes to be shared.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PortId {
    pub(super) place: usize,
    /// The place of its program, if the output is leased.
    program: Option<usize>,
}

impl From<usize> for PortId {
    /// The output's own, by its place.
    fn from(place: usize) -> PortId {
        PortId { place, program: None }
    }
}

impl PortId {
    pub fn own(self) -> PortId {
        self.place.into()
    }
}

impl Ports {
    /// That of a program, within this one.
    pub fn within(&mut self, port: PortId, program: &ProgramName) -> PortId {
        let place = self.programs.iter().position(|known| known == program).unwrap_or(self.programs.len());
        self.programs.extend((place == self.programs.len()).then(|| program.clone()));
        PortId { program: Some(place), ..port }
    }

    /// Visits each output's claimants, and then its own port.
    pub fn each(&mut self, mut visit: impl FnMut(&mut Port)) {
        for port in &mut self.all {
            port.claimants.iter_mut().for_each(|claimant| visit(&mut claimant.port));
            visit(port);
        }
    }

    fn claimant(&self, PortId { place, program }: PortId) -> Option<usize> {
        let program = &self.programs[program?];
        self.all[place].claimants.iter().position(|claimant| claimant.program == *program)
    }
}

impl Index<PortId> for Ports {
    type Output = Port;

    fn index(&self, id: PortId) -> &Port {
        let port = &self.all[id.place];
        self.claimant(id).map_or(port, |claimant| &port.claimants[claimant].port)
    }
}

impl IndexMut<PortId> for Ports {
    fn index_mut(&mut self, id: PortId) -> &mut Port {
        match self.claimant(id) {
            Some(claimant) => &mut self.all[id.place].claimants[claimant].port,
            None => &mut self.all[id.place],
        }
    }
}

impl Deref for Ports {
    type Target = ByDevice<Port>;

    fn deref(&self) -> &ByDevice<Port> {
        &self.all
    }
}

impl DerefMut for Ports {
    fn deref_mut(&mut self) -> &mut ByDevice<Port> {
        &mut self.all
    }
}

impl<'a> IntoIterator for &'a mut Ports {
    type Item = &'a mut Port;
    type IntoIter = std::slice::IterMut<'a, Port>;

    fn into_iter(self) -> Self::IntoIter {
        self.all.iter_mut()
    }
}
