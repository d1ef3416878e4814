//! Selects and operates. Each is answered with the master's own objects, and a status in each.

use std::time::Instant;

use super::request::{Control, Fault, controls};
use crate::commands::{Verdict, change_for};
use crate::conversation::{Order, SELECTED_FOR};
use crate::points::{Kind, PointId, Points};

#[derive(Clone, Copy, PartialEq)]
enum Status {
    Success = 0,
    Timeout = 1,
    NoSelect = 2,
    NotSupported = 4,
    OutOfRange = 12,
    DownstreamFail = 18,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    Select,
    Operate,
    Direct,
}

/// Which of a master's operations an order belongs to, and where its status goes.
pub struct Ticket {
    operation: u64,
    status_at: usize,
}

pub enum Progress {
    /// The objects of the response.
    Done(Vec<u8>),
    Saving(Vec<Order<Ticket>>),
}

#[derive(Default)]
pub struct Controls {
    /// The objects that were selected, and when.
    selected: Option<(Vec<u8>, Instant)>,
    operations: u64,
    /// The objects that will answer the last of those, and how many of them are still being saved.
    saving: Option<(Vec<u8>, usize)>,
}

impl Controls {
    /// The master has gone on to something else. It has no selection, and waits for no answer.
    pub fn abandon(&mut self) {
        (self.selected, self.saving) = (None, None);
    }

    pub fn begin(&mut self, points: &Points, now: Instant, step: Step, objects: &[u8]) -> Result<Progress, Fault> {
        let selected_at = self.selected.take().filter(|(selected, _)| selected == objects).map(|(_, at)| at);
        (self.operations, self.saving) = (self.operations + 1, None);
        let (controls, mut reply, mut orders) = (controls(objects)?, objects.to_vec(), Vec::new());
        for control in &controls {
            let status = match (meaning(points, control), step, selected_at) {
                (Err(status), ..) => status,
                (_, Step::Operate, None) => Status::NoSelect,
                (_, Step::Operate, Some(at)) if now - at > SELECTED_FOR => Status::Timeout,
                (Ok((point, _)), Step::Direct, _) if points.all[point].select => Status::NoSelect,
                (Ok((point, value)), ..) => {
                    let ticket = Ticket { operation: self.operations, status_at: control.status_at };
                    orders.push(Order { point, value, ticket });
                    Status::Success
                }
            };
            reply[control.status_at] = status as u8;
        }
        if step == Step::Select || orders.is_empty() {
            self.selected = (orders.len() == controls.len()).then(|| (objects.to_vec(), now));
            return Ok(Progress::Done(reply));
        }
        self.saving = Some((reply, orders.len()));
        Ok(Progress::Saving(orders))
    }

    /// Gives the objects of the response, once every outcome is known.
    pub fn conclude(&mut self, ticket: &Ticket, verdict: Verdict) -> Option<Vec<u8>> {
        let (mut reply, left) = self.saving.take_if(|_| ticket.operation == self.operations)?;
        reply[ticket.status_at] = match verdict {
            Verdict::Saved => Status::Success,
            Verdict::OutOfRange => Status::OutOfRange,
            Verdict::Refused => Status::DownstreamFail,
            // Every status says either done or not done. The master's own timeout says it best.
            Verdict::Unknown => return None,
        } as u8;
        if left == 1 {
            return Some(reply);
        }
        self.saving = Some((reply, left - 1));
        None
    }
}

fn meaning(points: &Points, control: &Control) -> Result<(PointId, f64), Status> {
    let kind = if control.is_binary { Kind::Toggle } else { Kind::Command };
    let (&id, sent) = points.by_dnp3.get(&(kind, control.index)).zip(control.value).ok_or(Status::NotSupported)?;
    let value = sent / points.all[id].dnp3_scale.unwrap_or(1.0);
    let can_be_saved = (value == 0.0) == (sent == 0.0) && change_for(&points.all[id], value).is_some();
    if can_be_saved { Ok((id, value)) } else { Err(Status::OutOfRange) }
}
