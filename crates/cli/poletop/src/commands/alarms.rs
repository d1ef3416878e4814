use std::process::ExitCode;

use poletop_historian::api::{self, Acknowledge, Alarm, Event, Happening, MOST_EVENTS, NumberedEvent, Priority};
use poletop_operator::Client;

use crate::cluster::{Cluster, local_time};
use crate::columns::align;

#[derive(clap::Args)]
pub struct Alarms {
    /// Acknowledge these alarms, by their numbers
    #[arg(long, value_name = "ID", num_args = 1.., value_delimiter = ',', group = "action")]
    ack: Vec<u64>,
    /// Acknowledge all that are listed now
    #[arg(long, group = "action")]
    ack_all: bool,
    /// A remark for the event log, with an acknowledgement
    #[arg(long, value_name = "TEXT", requires = "action", conflicts_with = "log")]
    note: Option<String>,
    /// Show the last so many lines of the event log instead
    #[arg(long, value_name = "LINES", num_args = 0..=1, default_missing_value = "50", group = "action")]
    log: Option<usize>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Alarms {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let client = self.cluster.client()?;
        if let Some(last) = self.log {
            let events = last_events(&client, last)?;
            self.cluster.print(&events, |events| align(events.iter().map(|it| event(&it.event))))?;
            return Ok(ExitCode::SUCCESS);
        }
        let mut listed: api::Alarms = client.ask_historian("/historian/alarms")?;
        let ids = if self.ack_all { listed.alarms.iter().map(|alarm| alarm.id).collect() } else { self.ack };
        if !ids.is_empty() {
            listed = client.tell_historian("/historian/acknowledge", &Acknowledge { ids, note: self.note })?;
        }
        self.cluster.print(&listed, lines)?;
        Ok(ExitCode::SUCCESS)
    }
}

fn last_events(client: &Client, last: usize) -> anyhow::Result<Vec<NumberedEvent>> {
    let mut events: Vec<NumberedEvent> = Vec::new();
    while events.len() < last {
        let (wanted, before) =
            (MOST_EVENTS.min(last - events.len()), events.first().map_or(usize::MAX, |it| it.number));
        let page: Vec<NumberedEvent> =
            client.ask_historian(&format!("/historian/events?last={wanted}&before={before}"))?;
        let is_the_first = page.len() < wanted;
        events.splice(..0, page);
        if is_the_first {
            break;
        }
    }
    Ok(events)
}

fn lines(listed: &api::Alarms) -> Vec<String> {
    let Some(looked) =
        listed.looked_ms.map(local_time).or_else(|| (!listed.alarms.is_empty()).then(|| "its last run".to_owned()))
    else {
        return vec!["The historian has only just started, and has not yet looked at the grid.".to_owned()];
    };
    if listed.alarms.is_empty() {
        return vec![format!("No alarms, as of {looked}.")];
    }
    let header = ["id", "priority", "raised", "state", "acknowledged", "what"].map(str::to_owned).to_vec();
    let mut lines = align([header].into_iter().chain(listed.alarms.iter().map(alarm)));
    lines.push(format!("As of {looked}."));
    lines
}

fn alarm(alarm: &Alarm) -> Vec<String> {
    let priority = if alarm.condition.priority == Priority::High { "high" } else { "low" };
    let active = if alarm.is_unseen { "active, cannot be seen" } else { "active" };
    let state = alarm.cleared_ms.map_or(active.to_owned(), |time| format!("cleared {}", local_time(time)));
    let times = if alarm.times > 1 { format!(" ({} times)", alarm.times) } else { String::new() };
    let by = alarm.acknowledged_by.as_ref().map_or("NO".to_owned(), |name| format!("by {name}"));
    vec![
        alarm.id.to_string(),
        priority.to_owned(),
        local_time(alarm.raised_ms),
        state + &times,
        by,
        alarm.condition.message.clone(),
    ]
}

fn event(event: &Event) -> Vec<String> {
    let what = match event.event {
        Happening::Raised => "raised".to_owned(),
        Happening::Cleared => "cleared".to_owned(),
        Happening::Acknowledged => format!("acknowledged by {}", event.operator.as_deref().unwrap_or_default()),
    };
    let note = event.note.as_ref().map(|note| format!(" Note: {note}")).unwrap_or_default();
    vec![local_time(event.time_ms), event.id.to_string(), what, format!("{}{note}", event.condition.message)]
}
