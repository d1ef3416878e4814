//! One piece of equipment, for as long as it is claimed: connect, poll, write, and after any failure start again.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Result;
use poletop_number::Number;
use tokio::sync::watch;

use crate::Place;
use crate::inverter::Inverter;
use crate::limit::{Controls, Order, Writer};

const POLL: Duration = Duration::from_millis(200);
/// Short, since a device that takes one connection is free a moment after a takeover.
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_secs(2);

/// What a device does not implement is `None`.
pub struct Sample {
    /// When it was asked for, so that it errs old.
    pub taken: Instant,
    pub kw: Option<Number>,
    pub limit_kw: Option<Number>,
    pub volts: Option<Number>,
}

pub struct Session<Report> {
    place: Place,
    orders: watch::Receiver<Option<Order>>,
    report: Report,
    writer: Writer,
    /// `None` while all is well.
    retry: Option<Duration>,
}

impl<Report: Fn(Sample)> Session<Report> {
    pub fn new(place: Place, orders: watch::Receiver<Option<Order>>, report: Report) -> Self {
        Session { place, orders, report, writer: Writer::new(Instant::now()), retry: None }
    }

    pub async fn run(mut self) {
        loop {
            let Err(error) = self.serve().await;
            if self.retry.is_none() {
                let Place { address, unit } = &self.place;
                tracing::warn!(address, unit, error = format!("{error:#}"), "a SunSpec device failed");
            }
            let retry = self.retry.map_or(FIRST_RETRY, |last| (last * 2).min(LONGEST_RETRY));
            tokio::time::sleep(*self.retry.insert(retry)).await;
        }
    }

    async fn serve(&mut self) -> Result<Infallible> {
        let inverter = Inverter::connect(&self.place).await?;
        loop {
            let taken = Instant::now();
            let (kw, volts) = inverter.measure().await?;
            let controls = inverter.controls().await?;
            let limit_kw = controls.map(|controls| controls.limit_kw(*self.orders.borrow()));
            (self.report)(Sample { taken, kw, limit_kw, volts });
            self.obey(&inverter, controls, taken + POLL).await?;
            if self.retry.take().is_some() {
                let Place { address, unit } = &self.place;
                tracing::info!(address, unit, device = inverter.identity, "reached a SunSpec device again");
            }
        }
    }

    /// Writes each order as it comes, until the next poll is due.
    async fn obey(&mut self, inverter: &Inverter, mut controls: Option<Controls>, next_poll: Instant) -> Result<()> {
        loop {
            let (now, order) = (Instant::now(), *self.orders.borrow_and_update());
            if let Some((controls, order)) = controls.as_mut().zip(order)
                && let Some(write) = self.writer.next(now, &order, controls)
            {
                inverter.write(write, controls).await?;
                self.writer.wrote(now, controls);
            }
            // A lapse brings the poll forward, to see whether the device has reverted by itself.
            let lapse = order.map(|order| order.expires).filter(|&expires| expires > now);
            let due = lapse.into_iter().fold(next_poll, Instant::min);
            match tokio::time::timeout_at(due.into(), self.orders.changed()).await {
                Ok(changed) if Instant::now() < due => changed?,
                _ => return Ok(()),
            }
        }
    }
}
