//! The centre with gateways that send straight to it. It has no I/O, and does each site's forwarding for itself.

use std::collections::BTreeMap;
use std::time::Duration;

use super::centre::Centre;
use super::forwarder::Forwarder;
use crate::curtail::Model;
use crate::devices::Devices;

pub struct Direct<Origin> {
    model: Model,
    centre: Centre,
    /// By site. They must be all the sites of their feeders.
    forwarders: BTreeMap<usize, Forwarder<Origin>>,
    batch_every: Duration,
    /// By feeder: when it is next evaluated. They take turns, so that a crossing never waits behind all of them.
    rounds: BTreeMap<usize, Duration>,
}

impl<Origin: Copy> Direct<Origin> {
    pub fn new(model: &Model, sites: &[usize], batch_every: Duration) -> Self {
        const TURNS: usize = 10;
        let forwarders = sites.iter().map(|&site| (site, Forwarder::new(Devices::new(model.sites[site].clone()))));
        let feeders = sites.iter().flat_map(|&site| &model.sites[site]).map(|part| part.feeder);
        let rounds = feeders.map(|feeder| (feeder, batch_every * (feeder % TURNS) as u32 / TURNS as u32)).collect();
        let centre = Centre::new(model.clone(), batch_every);
        Direct { model: model.clone(), centre, forwarders: forwarders.collect(), batch_every, rounds }
    }

    /// A voltage that crosses its limit has its feeder evaluated at once, on the latest of all its readings.
    pub fn handle_datagram(&mut self, now: Duration, site: usize, origin: Origin, datagram: &[u8]) {
        let crossing = self.forwarders.get_mut(&site).and_then(|it| it.handle_datagram(origin, datagram));
        if let Some(crossing) = crossing {
            self.gather(now, self.model.sites[site][crossing.part].feeder);
        }
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.rounds.values().min().copied()
    }

    /// Evaluates all that is due, and gives the datagrams to send, each with its site.
    pub fn advance(&mut self, now: Duration) -> Vec<(usize, Origin, Vec<u8>)> {
        let mut due = Vec::new();
        for (&feeder, next) in &mut self.rounds {
            due.extend((*next <= now).then_some(feeder));
            while *next <= now {
                *next += self.batch_every;
            }
        }
        due.into_iter().for_each(|feeder| self.gather(now, feeder));
        let mut datagrams = Vec::new();
        for (site, orders) in self.centre.advance(now) {
            let forwarder = self.forwarders.get_mut(&site).expect("only its own feeders are evaluated");
            orders.into_iter().for_each(|orders| forwarder.handle_orders(orders));
            datagrams.extend(forwarder.devices.flush().into_iter().map(|(origin, bytes)| (site, origin, bytes)));
        }
        datagrams
    }

    fn gather(&mut self, now: Duration, feeder: usize) {
        let parts = &self.model.feeders[feeder].parts;
        // A site that has fallen silent cannot tell for itself that its readings have grown old.
        let latest = parts.iter().map(|(site, _)| self.forwarders[site].devices.now).max().unwrap_or_default();
        for &(site, part) in parts {
            let forwarder = self.forwarders.get_mut(&site).expect("it has all the sites of its feeders");
            forwarder.devices.now = latest;
            self.centre.handle(now, site, forwarder.batch(part, true));
        }
    }
}
