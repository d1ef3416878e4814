//! Plays a fleet of IEEE 2030.5 clients, for `testbed/checks/sep2`.
//!
//! It makes a key for each client, and prints their LFDIs as one line of JSON. It then obeys its standard input until that ends:
//! `servers ADDRESS...` says where the clients are to go, `join COUNT SECONDS` starts so many at random over so long, and `report`
//! prints what has happened since the last.

mod client;
mod connection;
mod documents;
mod tally;

use std::fs::File;
use std::io::LineWriter;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Parser;
use rayon::prelude::*;

use crate::client::Client;
use crate::tally::Tally;

#[derive(Parser)]
struct Options {
    #[arg(long)]
    clients: u32,
    #[arg(long)]
    poll_s: u32,
    /// A post, and a new look at the links that lead to the controls, come once in so many polls
    #[arg(long)]
    polls_to_a_post: u32,
    /// How long a client waits for a handshake or an answer
    #[arg(long, default_value_t = 30)]
    patience_s: u32,
    /// A file for a line of JSON about each poll and each registration
    #[arg(long)]
    record: Option<PathBuf>,
}

/// What all the clients share.
struct Fleet {
    options: Options,
    /// A client tries them in turn, as it would while its name service is out of date.
    servers: RwLock<Vec<SocketAddr>>,
    tally: Mutex<Tally>,
    record: Option<Mutex<LineWriter<File>>>,
}

fn seconds(count: u32) -> Duration {
    Duration::from_secs(count.into())
}

fn main() -> Result<()> {
    let options = Options::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let record = options.record.as_ref().map(File::create).transpose()?.map(|file| LineWriter::new(file).into());
    let (servers, tally) = Default::default();
    let fleet = Arc::new(Fleet { options, servers, tally, record });
    let new = |number| Client::new(number, fleet.clone());
    let clients: Vec<_> = (0..fleet.options.clients).into_par_iter().map(new).collect();
    println!("{}", serde_json::to_string(&Vec::from_iter(clients.iter().map(|client| &client.lfdi)))?);

    let mut waiting = clients.into_iter();
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    for line in std::io::stdin().lines() {
        match &Vec::from_iter(line?.split_whitespace())[..] {
            ["servers", addresses @ ..] => {
                *fleet.servers.write().unwrap() = addresses.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
            }
            ["join", count, over] => {
                let (now, over) = (tokio::time::Instant::now(), seconds(over.parse()?));
                for client in waiting.by_ref().take(count.parse()?) {
                    runtime.spawn(client.run(now + over.mul_f64(fastrand::f64())));
                }
            }
            ["report"] => {
                let tally = std::mem::take(&mut *fleet.tally.lock().unwrap());
                println!("{}", tally.report());
            }
            words => bail!("{words:?} is no order"),
        }
    }
    Ok(())
}
