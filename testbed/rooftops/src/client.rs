//! One inverter. It registers itself, polls for controls, responds to each, and posts its readings and its status.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use poletop_sep2::tls::Identity;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until};

use crate::connection::Connection;
use crate::documents::{self, ACTIVE, Control, POINTS, SUPERSEDED, links};
use crate::{Fleet, seconds};

/// The statuses of a response.
const RECEIVED: u8 = 1;
const STARTED: u8 = 2;
const CANCELLED: u8 = 6;
const REPLACED: u8 = 7;
const WHOLE_LIST: &str = "?s=0&l=255";

pub struct Client {
    fleet: Arc<Fleet>,
    number: u32,
    pub lfdi: String,
    sfdi: u64,
    identity: Identity,
    places: Option<Places>,
    /// Where each of its points is, once the server has it.
    points: [Option<String>; POINTS.len()],
    /// Each control on the last list, with its status then.
    known: Vec<(String, u8)>,
    /// The end of the control that it was last given.
    controlled_until: Option<i64>,
}

#[derive(Clone)]
struct Places {
    programs: String,
    mirrors: String,
    status: String,
}

fn unix_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

impl Client {
    pub fn new(number: u32, fleet: Arc<Fleet>) -> Client {
        let identity = poletop_rooftops::identity();
        let lfdi = poletop_rooftops::lfdi(&identity);
        let (places, points, known, controlled_until) = Default::default();
        let (sfdi, lfdi) = (lfdi.sfdi(), lfdi.to_string());
        Client { fleet, number, lfdi, sfdi, identity, places, points, known, controlled_until }
    }

    /// A poll is due at a fixed rate, however long the last one took.
    pub async fn run(mut self, mut due: Instant) {
        let fleet = self.fleet.clone();
        let (period, between_posts) = (seconds(fleet.options.poll_s), fleet.options.polls_to_a_post);
        for round in fastrand::u32(..between_posts).. {
            sleep_until(due).await;
            let mut servers = fleet.servers.read().unwrap().clone();
            fastrand::shuffle(&mut servers);
            for server in servers {
                // Most clients are asleep, and need not have room for all that this keeps.
                match Box::pin(self.visit(server, due, round % between_posts == 0)).await {
                    Ok(()) => break,
                    Err(error) => {
                        self.count(&format!("failed: {error:#}"));
                        self.note(server, json!({"failed": format!("{error:#}")}));
                    }
                }
            }
            while due <= Instant::now() {
                due += period;
            }
        }
    }

    async fn visit(&mut self, server: SocketAddr, due: Instant, is_to_post: bool) -> Result<()> {
        let (fleet, identity) = (self.fleet.clone(), self.identity.clone());
        let own = (self.number, &identity);
        let mut connection = Connection::open(fleet.clone(), server, own, due).await?;
        // After a failure it begins again from the root.
        let places = match self.places.take().filter(|_| !is_to_post) {
            Some(places) => places,
            None => self.discover(&mut connection).await?,
        };
        self.poll(&mut connection, &places.programs).await?;
        fleet.tally.lock().unwrap().time("whole poll", due.elapsed());
        connection.linger();
        if is_to_post || self.points.contains(&None) {
            let mut connection = Connection::open(fleet, server, own, Instant::now()).await?;
            self.post(&mut connection, &places).await?;
            connection.linger();
        }
        self.places = Some(places);
        Ok(())
    }

    async fn discover(&mut self, connection: &mut Connection) -> Result<Places> {
        let root = connection.get("/dcap").await?;
        let [time, devices, mirrors] =
            links(&root, ["TimeLink", "EndDeviceListLink", "MirrorUsagePointListLink"])?.context("no links")?;
        connection.get(&time).await?;
        let names = ["FunctionSetAssignmentsListLink", "DERListLink"];
        let asked = unix_s();
        let mut own = links(&connection.get(&(devices.clone() + WHOLE_LIST)).await?, names)?;
        self.note(connection.server, json!({"asked": asked, "listed": own.is_some()}));
        if own.is_none() {
            let answer = connection.post(&devices, documents::end_device(&self.lfdi, self.sfdi, asked as i64)).await?;
            self.count("registered");
            self.note(connection.server, json!({"asked": asked, "registered": true}));
            own = links(&connection.get(&answer.location.context("no location")?).await?, names)?;
        }
        let [assignments, ders] = own.context("no assignments")?;
        let [programs] = links(&connection.get(&assignments).await?, ["DERProgramListLink"])?.context("no programs")?;
        let [status] = links(&connection.get(&ders).await?, ["DERStatusLink"])?.context("no status")?;
        Ok(Places { programs: programs + WHOLE_LIST, mirrors, status })
    }

    async fn poll(&mut self, connection: &mut Connection, programs: &str) -> Result<()> {
        let asked = unix_s();
        let [default, controls] =
            links(&connection.get(programs).await?, ["DefaultDERControlLink", "DERControlListLink"])?
                .context("no program")?;
        let default = documents::default_control(&connection.get(&default).await?)?;
        let controls = documents::controls(&connection.get(&(controls + WHOLE_LIST)).await?)?;
        self.note(connection.server, json!({"asked": asked, "default": default, "controls": controls}));

        let now = unix_s() as i64;
        let running = controls.iter().filter(|it| it.status == ACTIVE).map(|it| it.end).max();
        let before = std::mem::replace(&mut self.controlled_until, running);
        self.count(match (before, running) {
            (Some(end), Some(_)) if now < end => "polls under control",
            (None, Some(_)) => "polls that began control",
            (None, None) => "polls with no control",
            (Some(_), _) => "polls after a gap",
        });
        let known =
            std::mem::replace(&mut self.known, controls.iter().map(|it| (it.mrid.clone(), it.status)).collect());
        for Control { mrid, status, reply_to, .. } in controls {
            let responses: &[u8] = match (known.iter().find(|it| it.0 == mrid).map(|it| it.1), status) {
                (Some(before), _) if before == status => &[],
                (None, ACTIVE) => &[RECEIVED, STARTED],
                (_, ACTIVE) => &[STARTED],
                (_, 0) => &[RECEIVED],
                (_, SUPERSEDED) => &[REPLACED],
                _ => &[CANCELLED],
            };
            for &response in responses {
                connection.post(&reply_to, documents::response(&self.lfdi, &mrid, response, now)).await?;
                self.count("responses");
            }
        }
        Ok(())
    }

    async fn post(&mut self, connection: &mut Connection, places: &Places) -> Result<()> {
        let (now, period_s) = (unix_s() as i64, self.fleet.options.poll_s * self.fleet.options.polls_to_a_post);
        for (point, known) in POINTS.into_iter().zip(&mut self.points) {
            let place = match known.take() {
                Some(place) => place,
                None => {
                    let answer = connection.post(&places.mirrors, documents::point(&self.lfdi, point)).await?;
                    answer.location.context("no location")?
                }
            };
            let readings = documents::readings(&self.lfdi, point, period_s, now);
            let answer = connection.ask("POST", &place, &readings).await?;
            // A server that has restarted has forgotten the point.
            if answer.status != 404 {
                *known = answer.success().map(|_| Some(place))?;
            }
        }
        connection.ask("PUT", &places.status, &documents::status(now)).await?.success()?;
        self.count("posts");
        Ok(())
    }

    fn count(&self, what: &str) {
        self.fleet.tally.lock().unwrap().count(what);
    }

    fn note(&self, server: SocketAddr, mut event: Value) {
        if let Some(record) = &self.fleet.record {
            (event["client"], event["server"], event["at"]) = (json!(self.number), json!(server), json!(unix_s()));
            record.lock().unwrap().write_all(format!("{event}\n").as_bytes()).expect("the record can be written");
        }
    }
}
