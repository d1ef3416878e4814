//! What is in force at a site's devices. `sites`, `watch` and `why` all ask here, so that they cannot disagree.

use rustc_hash::FxHashMap;

use crate::api::{Setpoint, Source};
use crate::survey::Picture;
use crate::world::{Port, SiteIndex};

impl Picture<'_> {
    /// A device is under control only if its site says so. One that nobody speaks for is presumed to have lapsed.
    pub fn setpoints(&self, index: SiteIndex) -> Vec<(&Port, Setpoint)> {
        let (site, mut reported) = (&self.world.sites[index], FxHashMap::default());
        for of_output in self.holder(index).iter().flat_map(|holder| &holder.held.setpoints) {
            reported.extend(of_output.setpoints.iter().map(|(device, it)| ((&of_output.output, device), *it)));
        }
        let planned = site.outputs.iter().filter_map(|(port, presumed)| {
            Some((port, reported.get(&(&port.0, &port.1)).map(|&it| Setpoint::from(it)).or(*presumed)?))
        });
        planned.chain(site.dropped.iter().map(|(port, setpoint)| (port, *setpoint))).collect()
    }

    pub fn failsafes(&self, site: SiteIndex) -> usize {
        self.setpoints(site).iter().filter(|(_, setpoint)| setpoint.source != Source::Rule).count()
    }
}
