//! What each gateway's own link carries in a month, as a data plan counts it: in and out, with every header.

use std::collections::BTreeMap;

use poletop_language::Attachment;
use serde::Serialize;

use super::cadence::Cadence;
use super::constants::{
    BUSY_HOURS, CALM_SHARE, GATEWAY_EXCHANGE_BYTES, GATEWAY_UPKEEP_BYTES_PER_S, PACKET_OVERHEAD_BYTES,
    SECONDS_PER_MONTH,
};
use super::duty::sends_per_s;
use super::traffic::packets;
use crate::layout::ScopeLayout;
use crate::place::Pass;
use crate::seats::Seats;
use crate::site_list::Site;
use crate::standbys::HOSTS;

/// In megabytes a month.
#[derive(Clone, Debug, Serialize)]
pub struct Bill {
    pub gateway: String,
    /// If no reading could ever change a setpoint.
    pub calm_mb: f64,
    /// If they always kept changing.
    pub busy_mb: f64,
    /// With [`BUSY_HOURS`] of that a day.
    pub mb: f64,
    /// What the grid says that its data plan has.
    pub plan_mb: Option<f64>,
}

impl Bill {
    /// Above 1, the plan is too small.
    pub fn share_of_plan(&self) -> Option<f64> {
        Some(self.mb / self.plan_mb?)
    }

    /// How many its plan has room for each day. It is below 0 if the plan is too small even for calm.
    pub fn busy_hours_within_plan(&self) -> Option<f64> {
        Some(24.0 * (self.plan_mb? - self.calm_mb) / (self.busy_mb - self.calm_mb).max(f64::MIN_POSITIVE))
    }
}

/// Of the `wanted` gateways of these scopes, in order of name.
pub fn bills(scopes: &[&ScopeLayout], seats: &Seats, wanted: impl Fn(Site, &str) -> bool) -> Vec<Bill> {
    let mut bytes_per_s = BTreeMap::<&str, [f64; 2]>::new();
    for scope in scopes {
        let cadence = Cadence::of(scope.timing);
        for (node, &site) in scope.nodes.iter().zip(&scope.tree.sites) {
            for gateway in node.gateways.iter().filter(|it| wanted(site, &it.name)) {
                let rows = [Pass::Up, Pass::Down].map(|pass| gateway.frame(pass).likely_bytes);
                let further = rows.iter().map(|&bytes| bytes + (packets(bytes) - 1.0) * PACKET_OVERHEAD_BYTES);
                let exchange = GATEWAY_EXCHANGE_BYTES + further.sum::<f64>();
                // Only a short lease leaves a harsh link no time for a second try, so that it sends to several hosts at once.
                let attachment = seats.attachment_of(&gateway.name).filter(|_| !scope.timing.of_frames().is_long());
                let per_s: f64 = (0..HOSTS).map(|it| sends_per_s(attachment.unwrap_or(Attachment::Standard), it)).sum();
                let [calm, busy] = bytes_per_s.entry(&gateway.name).or_insert([GATEWAY_UPKEEP_BYTES_PER_S; 2]);
                *calm += exchange * per_s * CALM_SHARE * cadence.calm;
                *busy += exchange * per_s * cadence.busy;
            }
        }
    }
    let bill = |(name, rates): (&str, [f64; 2])| {
        let [calm_mb, busy_mb] = rates.map(|bytes_per_s| bytes_per_s * SECONDS_PER_MONTH / 1e6);
        let mb = calm_mb + (busy_mb - calm_mb) * BUSY_HOURS / 24.0;
        Bill { gateway: name.to_owned(), calm_mb, busy_mb, mb, plan_mb: seats.plan_mb_of(name) }
    };
    bytes_per_s.into_iter().map(bill).collect()
}
