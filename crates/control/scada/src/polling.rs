//! Keeping the image up to date. All the points of one relation share one question, which names only their rows, so
//! the keeper asks only the sites that those rows could depend on. While no master is connected, nothing is asked.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use itertools::Itertools;
use poletop_inspect::api::{Cell, Rows};
use poletop_operator::{Client, printable};

use crate::Station;
use crate::image::Sample;
use crate::points::{Kind, Point, PointId, Points};

/// Of one question. Its keys go in a URL, where each byte may take three.
const MOST_POINTS: usize = 400;
const MOST_KEY_BYTES: usize = 16_000;
const LOOK_FOR_MASTERS_EVERY: Duration = Duration::from_millis(100);

pub struct Query {
    relation: String,
    points: Vec<PointId>,
}

type Found = Vec<(PointId, Result<Sample, String>)>;

pub fn queries(points: &Points) -> Vec<Query> {
    let mut queries = Vec::new();
    for (relation, ids) in (0..points.all.len()).into_group_map_by(|&id| &points.all[id].relation) {
        let longest = ids.iter().map(|&id| key_bytes(&points.all[id])).max().unwrap_or(1);
        let chunks = ids.chunks((MOST_KEY_BYTES / longest).clamp(1, MOST_POINTS));
        queries.extend(chunks.map(|ids| Query { relation: relation.clone(), points: ids.to_vec() }));
    }
    queries
}

/// With quotes and commas, and with the `_` of a command's own column.
fn key_bytes(point: &Point) -> usize {
    point.key.iter().chain(point.row.values()).map(|cell| cell.len() + 3).sum::<usize>() + 4
}

/// Each query has a thread, so that one that waits for a dead pole delays no other.
pub fn start(station: &Arc<Station>, client: &Arc<Client>) {
    let began = Instant::now();
    for query in queries(&station.points) {
        let (station, client) = (station.clone(), client.clone());
        thread::spawn(move || {
            loop {
                while !station.image.is_wanted(Instant::now()) {
                    thread::sleep(LOOK_FOR_MASTERS_EVERY);
                }
                query.poll(&station, &client);
                // All threads ask at the same moments, so that one survey of a pole serves them all.
                let period = station.points.poll_every.as_secs_f64();
                thread::sleep(Duration::from_secs_f64(period - began.elapsed().as_secs_f64() % period));
            }
        });
    }
}

impl Query {
    /// If no keeper answers, the values stand until they are stale, so a change of leader shows in none of them.
    fn poll(&self, station: &Station, client: &Client) {
        let found = match self.try_to_ask(&station.points, client) {
            Ok(found) => found,
            Err(reason) => return tracing::warn!("cannot read {}: {}", self.subject(), printable(&reason)),
        };
        for (id, found) in found.iter().filter(|(id, found)| station.image.update(*id, found)) {
            match found {
                Ok(_) => tracing::info!("`{}` has a value again", station.points.all[*id].name),
                Err(problem) => tracing::warn!("`{}` is invalid: {}", station.points.all[*id].name, printable(problem)),
            }
        }
    }

    fn subject(&self) -> &str {
        if self.relation.is_empty() { "the stop" } else { &self.relation }
    }

    pub fn ask(&self, points: &Points, client: &Client) -> Found {
        let none = |reason: String| self.points.iter().map(|&id| (id, Err(reason.clone()))).collect();
        self.try_to_ask(points, client).unwrap_or_else(none)
    }

    fn try_to_ask(&self, points: &Points, client: &Client) -> Result<Found, String> {
        if self.points.iter().all(|&id| points.all[id].is_the_stop) {
            let sample = crate::stop::read(client)?;
            return Ok(self.points.iter().map(|&id| (id, Ok(sample))).collect());
        }
        let keys = self.keys(points, client)?;
        let asked = Instant::now();
        let rows = client.rows_with_any(&self.relation, &keys.iter().map(Vec::as_slice).unique().collect_vec());
        self.read(points, &keys, &rows.map_err(|error| error.to_string())?, asked)
    }

    /// By point. Those that masters set name their cells, so the order of the columns is needed to make keys of them.
    fn keys(&self, points: &Points, client: &Client) -> Result<Vec<Vec<String>>, String> {
        let points = || self.points.iter().map(|&id| &points.all[id]);
        let mut columns = Vec::new();
        if points().any(|point| !point.row.is_empty()) {
            let relations = client.relations().map_err(|error| error.to_string())?.relations;
            // A view of a named program may be asked for without that name.
            let is_short = |name: &str| name.split_once('.').is_some_and(|(_, own)| own == self.relation);
            let named = relations.iter().find(|it| it.name == self.relation);
            columns.extend(
                named.or(relations.iter().find(|it| is_short(&it.name))).into_iter().flat_map(|it| it.columns.clone()),
            );
        }
        let key = |point: &Point| match point.row.is_empty() {
            true => point.key.clone(),
            false => columns.iter().map(|it| point.row.get(&it.name).map_or("_", String::as_str).to_owned()).collect(),
        };
        Ok(points().map(key).collect())
    }

    /// An answer from a keeper that may lack the newest program and facts is as good as none.
    pub fn read(&self, points: &Points, keys: &[Vec<String>], rows: &Rows, asked: Instant) -> Result<Found, String> {
        if let Some(why) = &rows.not_current {
            return Err(why.clone());
        }
        let as_of = |key: &[String]| {
            let own = rows.key_ages.iter().find(|it| it.key == key);
            let oldest_ms = own.map_or(rows.freshness.oldest_ms, |it| it.oldest_ms).unwrap_or(0);
            // The keeper may have shared an answer that was up to one refresh old.
            let age = Duration::from_millis(u64::from(oldest_ms) + u64::from(rows.freshness.refresh_ms));
            asked.checked_sub(age).ok_or("its readings are too old")
        };
        let sample = |id: PointId, key: &[String]| match rows.bad_keys.iter().find(|bad| bad.key == key) {
            Some(bad) => Err(bad.why.clone()),
            None => Ok(Sample { value: value_of(&points.all[id], rows)?, as_of: as_of(key)? }),
        };
        Ok(self.points.iter().zip(keys).map(|(&id, key)| (id, sample(id, &key[..]))).collect())
    }
}

/// A point's value in an answer, or why it has none. That of a command or a toggle is the fact in force.
pub fn value_of(point: &Point, Rows { table, doubtful, .. }: &Rows) -> Result<f64, String> {
    let place = |name: &String| {
        let found = table.columns.iter().position(|column| column == name);
        found.ok_or_else(|| format!("{}({}) has no column `{name}`", table.name, table.columns.join(", ")))
    };
    if point.key.len() > table.columns.len() {
        return Err(format!("the key is longer than a row of {}", table.name));
    }
    let mut wanted: Vec<_> = point.key.iter().enumerate().filter(|(_, text)| *text != "_").collect();
    for (column, text) in &point.row {
        wanted.push((place(column)?, text));
    }
    let column = point.column.as_ref().map(place).transpose()?;

    let is_wanted_among = |cell_at: &dyn Fn(usize) -> Option<Cell>| {
        wanted.iter().all(|&(at, text)| cell_at(at).is_none_or(|cell| is_written_as(&cell, text)))
    };
    if doubtful.iter().any(|row| is_wanted_among(&|at| row.get(at).cloned().flatten())) {
        return Err(
            "it could depend on something that is not heard, on a reading that is missing, or on a fault".to_owned()
        );
    }
    let mut rows = table.rows.iter().filter(|row| is_wanted_among(&|at| row.get(at).cloned()));
    let Some(column) = column else { return Ok(f64::from(rows.next().is_some())) };
    let row = rows.at_most_one().map_err(|_| "several rows have its key")?.ok_or(NO_ROW)?;
    match (row.get(column), point.kind) {
        (Some(&Cell::Number(number)), Kind::Measurement | Kind::Command) => Ok(number),
        (Some(&Cell::Number(number)), Kind::Indication | Kind::Toggle) => Ok(f64::from(number != 0.0)),
        _ => Err(format!("the column `{}` is not a number", table.columns[column])),
    }
}

/// The one problem that a sound file of points can have on a healthy grid, as with a ceiling that nobody has set.
pub const NO_ROW: &str = "there is no such row now";

fn is_written_as(cell: &Cell, text: &str) -> bool {
    match cell {
        Cell::Number(number) => text.parse() == Ok(*number),
        Cell::Text(own) => own == text,
    }
}
