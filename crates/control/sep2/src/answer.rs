//! Who may ask for what, and what a request changes.

use crate::fleet::{Fleet, Logged};
use crate::forms::Form;
use crate::identity::{Mrid, digest};
use crate::request::{Change, Part, Path, Refusal, Request};
use crate::xml::{Parsed, Writer};
use crate::{Enrolment, Field, FormKind, Lfdi, Reading, Report, Role, Time};

const MOST_LOGGED: usize = 8;
/// A client may make this many requests each second, and one more for each of its devices.
const REQUESTS_PER_S: u64 = 20;
/// It may save them up for so long.
const BURST_S: u64 = 30;
/// A long answer counts as one more request for each so many bytes.
const BYTES_PER_REQUEST: usize = 4096;

#[derive(Debug)]
pub(crate) enum Reply {
    Resource(String),
    Created(Option<Path>),
    Changed(Option<Path>),
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Done(Reply),
    Reported(Reply, Lfdi, Report),
    /// The reply may go only once this is saved.
    Pending(Reply, Enrolment),
}

impl Fleet {
    /// Counts a request against the client's allowance, before any of it is read.
    pub(crate) fn charge(&mut self, client: Lfdi, now: Time) -> Parsed<()> {
        let client = self.clients.get_mut(&client).ok_or(Refusal::Forbidden)?;
        let (rate, (spent, then)) = (REQUESTS_PER_S + client.devices.len() as u64, client.spent);
        let spent = spent.saturating_sub(rate.saturating_mul((now - then).max(0) as u64));
        let is_allowed = spent < rate * BURST_S;
        client.spent = (spent + u64::from(is_allowed), now.max(then));
        if is_allowed { Ok(()) } else { Err(Refusal::TooMany) }
    }

    pub(crate) fn answer(&mut self, client: Lfdi, request: Request, now: Time) -> Parsed<Outcome> {
        let role = self.clients.get(&client).ok_or(Refusal::Forbidden)?.role;
        match request {
            Request::Get(path, page) => {
                let mut writer = Writer::default();
                self.write_resource(&mut writer, client, path, page, now)?;
                self.note_poll(client, path, now);
                let resource = writer.finish();
                self.client(client).spent.0 += (resource.len() / BYTES_PER_REQUEST) as u64;
                Ok(Outcome::Done(Reply::Resource(resource)))
            }
            Request::Change(device, change) => self.change(client, device, change),
            Request::Subscribe(own, wish) if own == client => self.subscribe(client, wish).map(Outcome::Done),
            Request::Unsubscribe(own, topic) if own == client => self.unsubscribe(client, topic).map(Outcome::Done),
            Request::Subscribe(..) | Request::Unsubscribe(..) => Err(Refusal::NotFound),
            Request::Register { device, sfdi, category } => {
                let device = device.unwrap_or(client);
                if role == Role::Direct && device != client {
                    Err(Refusal::Forbidden)
                } else if sfdi != device.sfdi() {
                    Err(Refusal::Invalid("sFDI does not go with lFDI".into()))
                } else if let Some(held) = self.device(device) {
                    Err(if held.owner == client { Refusal::Conflict } else { Refusal::Forbidden })
                } else {
                    let reply = Reply::Created(Some(Path::Of(device, Part::Device)));
                    Ok(Outcome::Pending(reply, Enrolment::Register { client, device, category }))
                }
            }
        }
    }

    fn change(&mut self, client: Lfdi, device: Lfdi, change: Change) -> Parsed<Outcome> {
        let store = self.store.clone();
        let served = self.owned(client, device)?;
        let at = |part| Some(Path::Of(device, part));
        let with_readings = |reply, readings: Vec<Reading>| match readings.is_empty() {
            true => Outcome::Done(reply),
            false => Outcome::Reported(reply, device, Report::Readings(readings)),
        };
        Ok(match change {
            Change::ConnectionPoint(id) => {
                Outcome::Pending(Reply::Created(at(Part::ConnectionPoint)), Enrolment::ConnectionPoint { device, id })
            }
            Change::Form(Form { kind: kind @ FormKind::LogEvent, fields, children }) => {
                let Field::Number(created) = fields["createdDateTime"] else { unreachable!("it is a required time") };
                let logged = Logged { id: digest(&fields), created: created.millionths() / 1_000_000, children };
                let reply = Reply::Created(at(Part::LogEvent(logged.id)));
                served.log.retain(|other| other.id != logged.id);
                served.log.truncate(MOST_LOGGED - 1);
                served.log.insert(served.log.partition_point(|other| other.created > logged.created), logged);
                served.keep_the_forms(&store);
                Outcome::Reported(reply, device, Report::Form(kind, fields))
            }
            Change::Form(Form { kind, fields, children }) => {
                if served.forms.get(&kind) != Some(&children) {
                    served.forms.insert(kind, children);
                    served.keep_the_forms(&store);
                }
                Outcome::Reported(Reply::Changed(None), device, Report::Form(kind, fields))
            }
            Change::Response { subject, status, at } => {
                let id = Mrid::content_of(subject, device);
                let id = id.ok_or_else(|| Refusal::Invalid("the subject is no control of this device".into()))?;
                // A control may be forgotten, or an earlier server's. The client is right to respond, but it tells nothing.
                let heard = status.and_then(|status| served.controls.respond(id, status));
                served.keep_the_controls(&store);
                match heard {
                    Some((values, status)) => {
                        Outcome::Reported(Reply::Created(None), device, Report::Response { values, status, at })
                    }
                    None => Outcome::Done(Reply::Created(None)),
                }
            }
            Change::Mirror(point, post) => {
                let location = at(Part::Mirror(point.mrid));
                let reply = if served.mirror(point.mrid).is_ok() { Reply::Changed } else { Reply::Created }(location);
                with_readings(reply, self.post_mirror(point, &post)?)
            }
            Change::Readings(mrid, post) => {
                let point = served.mirror(mrid)?.0.clone();
                with_readings(Reply::Created(at(Part::Mirror(mrid))), self.post_mirror(point, &post)?)
            }
            Change::DeleteMirror(mrid) => {
                served.mirror(mrid)?;
                self.remove_mirror(device, mrid);
                self.devices[&device].keep_the_mirrors(&store);
                Outcome::Done(Reply::Changed(None))
            }
        })
    }
}
