//! The smallest owner of a server: it takes orders as lines of JSON, and prints what clients send in the same way.
//! `testbed/checks/sep2` drives it. It stores nothing, and ends when its input does.
//!
//! Usage: `stand_in CHAIN.pem KEY.pem`. It listens on loopback, and its first line says where.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};
use std::{env, fs, io};

use anyhow::{Context, Result};
use poletop_sep2::tls::Identity;
use poletop_sep2::*;
use serde::Deserialize;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    Configure(Settings),
    Admit(Lfdi, Role),
    Expel(Lfdi),
    Put(Device),
    Remove(Lfdi),
    Write(Lfdi, Output, Setpoint),
    Schedule(Lfdi, Vec<Period>),
    /// The answer to the request to save that has this number: `null`, or why not.
    Saved(u64, Option<Unsaved>),
}

#[derive(Clone, Default)]
struct Printer(Arc<(AtomicU64, Mutex<Waiting>)>);

type Waiting = HashMap<u64, oneshot::Sender<Option<Unsaved>>>;

impl Utility for Printer {
    async fn save(&self, enrolment: Enrolment) -> Result<(), Unsaved> {
        let ((count, waiting), (answer, answered)) = (&*self.0, oneshot::channel());
        let number = count.fetch_add(1, Ordering::Relaxed);
        waiting.lock().unwrap().insert(number, answer);
        println!("{}", json!({ "save": number, "enrolment": enrolment }));
        answered.await.unwrap_or(Some(Unsaved::Unavailable)).map_or(Ok(()), Err)
    }

    fn report(&self, device: Lfdi, report: Report) {
        println!("{}", json!({ "device": device, "report": report }));
    }
}

fn obey(order: Order, fleet: &mut Fleet, printer: &Printer) -> Result<(), Refused> {
    match order {
        Order::Configure(settings) => fleet.configure(settings)?,
        Order::Admit(client, role) => fleet.admit(client, role)?,
        Order::Expel(client) => fleet.expel(client),
        Order::Put(device) => fleet.put(device)?,
        Order::Remove(device) => fleet.remove(device),
        Order::Write(device, output, setpoint) => fleet.write(device, output, setpoint)?,
        Order::Schedule(device, periods) => fleet.schedule(device, periods)?,
        Order::Saved(number, unsaved) => {
            if let Some(answer) = printer.0.1.lock().unwrap().remove(&number) {
                // The client may have left.
                answer.send(unsaved).ok();
            }
        }
    }
    Ok(())
}

fn steady() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

fn main() -> Result<()> {
    let file = |nth| anyhow::Ok(fs::read(env::args().nth(nth).context("usage: stand_in CHAIN.pem KEY.pem")?)?);
    let identity = Identity::from_pem(&file(1)?, &file(2)?)?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
    println!("{}", json!({ "port": listener.local_addr()?.port() }));
    let (server, printer) = (Server::new(Clock::new(steady)), Printer::default());
    runtime.spawn(server.clone().serve(listener, identity, Limits::default(), printer.clone()));
    // Each line is a list of orders, which clients see all at once.
    for line in io::stdin().lines() {
        let (orders, mut fleet) = (serde_json::from_str::<Vec<Order>>(&line?)?, server.fleet());
        let refused = orders.into_iter().try_for_each(|order| obey(order, &mut fleet, &printer)).err();
        println!("{}", json!({ "refused": refused.map(|refused| refused.to_string()) }));
    }
    Ok(())
}
