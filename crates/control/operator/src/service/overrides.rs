//! Lists the overrides in force, and says which devices have confirmed one.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use poletop_keeper::{Census, printable};
use poletop_plan::directive::{Confirmation, Headcount, Roll, Subject};
use poletop_plan::evidence::Standing;
use poletop_plan::schedule::Uptake;
use poletop_plan::{NodeId, SiteId};
use serde::Deserialize;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;

use super::auth::{Caller, Refusal, refusal};
use super::currency::Doubt;
use super::routes::{Api, unavailable};
use super::worker::Input;
use crate::api::{Answer, Confirmations, LeftRunning, Overrides};

const GLANCE: Duration = Duration::from_millis(25);
/// Each may list every device of the grid.
const MOST_AT_ONCE: usize = 32;
const GROWING: &str = "the last change may have brought more devices under it";

#[derive(Default)]
pub struct Headcounts {
    /// Everyone who asks about an override meanwhile shares its one.
    under_way: Mutex<BTreeMap<Subject, Arc<Count>>>,
    /// Which gateways have their schedules.
    uptake: Mutex<BTreeMap<SiteId, Uptake>>,
}

struct Count {
    headcount: Headcount,
    ends: Instant,
    /// With why the grid model that it was taken from may be out of date.
    census: OnceCell<(Census, Doubt)>,
    answers: Mutex<BTreeMap<NodeId, Confirmation>>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Patience {
    /// Answer after this long, even if some devices may yet confirm. By default it waits until the answer is final.
    wait_ms: Option<u32>,
    /// Name only so many devices. By default all are named.
    most: Option<usize>,
}

/// The overrides in force, as far as this keeper knows. Unless a leader has just confirmed the list, it says `not_current`.
#[utoipa::path(get, path = "/v1/overrides", responses((status = 200, body = Overrides), (status = 503, body = Answer)))]
pub async fn overrides(State(api): State<Api>, _: Caller) -> Result<Json<Overrides>, Refusal> {
    let (_, doubt) = api.snapshot_within(Duration::ZERO).await?;
    let listed = api.ask(Input::Overrides).await?;
    Ok(Json(Overrides { not_current: doubt.or(listed.not_current), ..listed }))
}

/// Asks the gateways which devices are seen with a value that an override allows. That takes up to 5 s.
#[utoipa::path(get, path = "/v1/overrides/{id}/confirmations", params(("id" = String, Path), Patience), responses(
    (status = 200, body = Confirmations),
    (status = 404, body = Answer),
    (status = 503, body = Answer),
))]
pub async fn confirmations(
    State(api): State<Api>,
    _: Caller,
    Path(id): Path<String>,
    Query(Patience { wait_ms, most }): Query<Patience>,
) -> Result<Json<Confirmations>, Refusal> {
    let unknown = || refusal(StatusCode::NOT_FOUND, "that override is not in force");
    let count = api.headcounts.join(Subject(u64::from_str_radix(&id, 16).map_err(|_| unknown())?))?;
    let begin = async || {
        let ask = async || api.ask(|reply| Input::Headcount(count.headcount, reply)).await?.ok_or_else(unknown);
        // The gateways are asked at once, but the devices are listed only when this keeper has caught up, or failed to.
        ask().await?;
        let (snapshot, doubt) = api.snapshot_within(Duration::ZERO).await?;
        let is_growing = snapshot.are_overrides_spreading;
        let job = ask().await?;
        let doubt = doubt.or((is_growing && !job.is_for_all()).then(|| GROWING.to_owned()));
        elsewhere(|| (job.run(), doubt)).await
    };
    let (census, _) = count.census.get_or_try_init(begin).await.inspect_err(|_| api.headcounts.end(&count))?;
    let until = wait_ms.map_or(count.ends, |ms| count.ends.min(Instant::now() + Duration::from_millis(ms.into())));
    loop {
        let is_time = Instant::now() >= until;
        if is_time || locked(&count.answers).len() >= census.ports.len() {
            let counted = count.clone();
            let summary = elsewhere(move || counted.summary(most.unwrap_or(usize::MAX))).await?;
            if summary.is_final {
                api.headcounts.end(&count);
            }
            if is_time || summary.is_final {
                return Ok(Json(summary));
            }
        }
        sleep(GLANCE).await;
    }
}

async fn elsewhere<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Refusal> {
    tokio::task::spawn_blocking(work).await.map_err(|_| unavailable("the keeper is stopping"))
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Headcounts {
    fn join(&self, subject: Subject) -> Result<Arc<Count>, Refusal> {
        let (mut counts, now) = (locked(&self.under_way), Instant::now());
        counts.retain(|_, count| now < count.ends);
        if counts.len() >= MOST_AT_ONCE {
            counts.retain(|_, count| Arc::strong_count(count) > 1);
        }
        if counts.len() >= MOST_AT_ONCE && !counts.contains_key(&subject) {
            return Err(unavailable("the gateways are being asked about too many overrides at once"));
        }
        let (headcount, ends) = (Headcount { subject, number: crate::random() as u32 }, now + Headcount::LENGTH);
        let new = || Arc::new(Count { headcount, ends, census: OnceCell::new(), answers: Mutex::default() });
        Ok(counts.entry(subject).or_insert_with(new).clone())
    }

    /// Whoever asks next has the gateways asked afresh.
    fn end(&self, count: &Count) {
        locked(&self.under_way).retain(|_, other| other.headcount != count.headcount);
    }

    pub fn uptake(&self) -> BTreeMap<SiteId, Uptake> {
        locked(&self.uptake).clone()
    }

    pub fn deliver_uptake(&self, news: Vec<(SiteId, Uptake)>) {
        locked(&self.uptake).extend(news);
    }

    pub fn deliver(&self, headcount: Headcount, answers: Vec<(NodeId, Confirmation)>) {
        let count = locked(&self.under_way).get(&headcount.subject).cloned();
        if let Some(count) = count.filter(|count| count.headcount == headcount) {
            locked(&count.answers).extend(answers);
        }
    }
}

impl Count {
    fn summary(&self, most: usize) -> Confirmations {
        let (Census { outputs, ports }, doubt) = self.census.get().expect("it has begun");
        // The controller's thread must not wait for the lock.
        let answers = locked(&self.answers).clone();
        let (mut devices, mut running) = (BTreeMap::new(), vec![0; outputs.len()]);
        let mut forgotten = BTreeMap::<_, usize>::new();
        for (gateway, ports) in ports {
            let mut roll = Roll::default();
            ports.iter().for_each(|(place, id)| roll.add(&outputs[*place].name, &outputs[*place].table, id));
            // A gateway that speaks for other devices than the grid gives it has yet to get its assignment.
            let answer = answers.get(gateway).filter(|it| it.ports == roll);
            let others =
                answer.map(|it| BTreeMap::from_iter(it.others.iter().map(|(port, it)| (port.split_once('/'), *it))));
            let named = others.iter().flatten().filter_map(|(port, _)| Some(port.as_ref()?.0));
            named
                .filter(|&name| outputs.iter().all(|it| it.name != name))
                .for_each(|name| *forgotten.entry(name).or_default() += 1);
            for (place, id) in ports {
                let (output, port) = (&outputs[*place], Some((&*outputs[*place].name, &**id)));
                let standing =
                    others.as_ref().map_or(Standing::Unknown, |it| *it.get(&port).unwrap_or(&Standing::Seen));
                running[*place] += usize::from(standing == Standing::Running);
                let worst = devices.entry((&output.table, id)).or_insert(standing);
                *worst = worst.graver(standing);
            }
        }
        let unconfirmed = devices.iter().filter(|(_, standing)| **standing != Standing::Seen);
        let is_final = devices.values().all(|standing| standing.is_settled()) || Instant::now() >= self.ends;
        let standings = unconfirmed.clone().take(most).map(|((table, id), &it)| (format!("{table}/{id}"), it));
        let standings = BTreeMap::from_iter(standings);
        let left_running = outputs.iter().zip(running).filter_map(|(output, running)| {
            let (devices, because) = match output.exempt_by {
                Some(words) => (output.devices, format!("it is declared `{words}`")),
                None => (running, "it has no `stop` value, and its fail-safe is not 0".to_owned()),
            };
            (devices > 0).then(|| LeftRunning { output: output.name.clone(), devices, because })
        });
        let because = "a restore has dropped it unknown to the keepers. Deploy a program that declares it";
        let forgotten = forgotten.into_iter().map(|(output, devices)| LeftRunning {
            output: printable(output),
            devices,
            because: because.to_owned(),
        });
        Confirmations {
            not_current: doubt.clone(),
            devices: devices.len(),
            confirmed: devices.len() - unconfirmed.count(),
            unconfirmed: standings.keys().cloned().collect(),
            standings,
            left_running: left_running.chain(forgotten).collect(),
            is_final,
        }
    }
}
