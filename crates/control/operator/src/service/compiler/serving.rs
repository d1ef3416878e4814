//! The inside of a compiler process. It lasts until its standard input closes.

use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, panic, process, thread};

use anyhow::Context;
use poletop_inspect::Inspector;
use poletop_keeper::{Job, Planner, Seal, Transfer};
use poletop_trust::{Credentials, Purpose};

use super::limits;
use super::messages::{self, FromCompiler, Setup, ToCompiler};
use crate::service::heap;

/// Giving memory back walks the whole heap, so it waits until no job has come for this long.
const IDLE: Duration = Duration::from_secs(1);

/// The whole of the command `poletop compiler`.
pub fn serve_as_compiler() -> anyhow::Result<()> {
    // A panic on any thread must end the process, or the keeper would wait out the deadline.
    panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        process::abort();
    }));
    let mut input = io::stdin().lock();
    let setup: Setup = messages::read(&mut input).context("this command is only for a keeper to start")?;
    limits::confine(setup.memory_mb)?;

    let (inspector, mailbox) = Inspector::new(setup.keeper, |errands| tell_keeper(&FromCompiler::Errands(errands)));
    let inspector = Arc::new(inspector);
    let (jobs, queue) = mpsc::channel();
    let transfer = Arc::new(Mutex::new(Transfer::default()));
    let for_results = transfer.clone();
    spawn(move || run_jobs(&queue, &for_results))?;

    while let Some(message) = messages::read(&mut input) {
        match message {
            ToCompiler::Job { id, job, credentials } => {
                let credentials = Credentials::parse(&credentials)?;
                let seal: Seal = Arc::new(move |body| credentials.sign(Purpose::Seal, body));
                let job = lock(&transfer).unpack_job(&job, seal).context("a job cannot be read")?;
                jobs.send((id, job)).ok();
            }
            // Each has a thread, since they mostly wait for controllers.
            ToCompiler::Question { id, snapshot, question } => {
                let snapshot = lock(&transfer).unpack_snapshot(&snapshot).context("a snapshot cannot be read")?;
                let inspector = inspector.clone();
                spawn(move || {
                    let answer = question.answer(&inspector, &snapshot);
                    let result = postcard::to_stdvec(&answer).expect("an answer always encodes");
                    tell_keeper(&FromCompiler::Done { id, result });
                })?;
            }
            ToCompiler::Replies { relay, replies } => mailbox.deliver(relay, replies),
        }
    }
    Ok(())
}

/// One at a time and on one thread, so that each job finds the plan of the one before in the planner.
fn run_jobs(jobs: &Receiver<(u64, Job)>, transfer: &Mutex<Transfer>) {
    let mut planner = Planner::default();
    for first in jobs {
        for (id, job) in std::iter::once(first).chain(std::iter::from_fn(|| jobs.recv_timeout(IDLE).ok())) {
            let compiled = job.run(&mut planner);
            let result = lock(transfer).pack_result(&compiled);
            tell_keeper(&FromCompiler::Done { id, result });
        }
        heap::trim();
    }
}

fn lock(transfer: &Mutex<Transfer>) -> MutexGuard<'_, Transfer> {
    transfer.lock().expect("a panic ends the process")
}

fn spawn(work: impl FnOnce() + Send + 'static) -> anyhow::Result<()> {
    let thread = thread::Builder::new().stack_size(limits::STACK_BYTES).spawn(work);
    thread.map(drop).context("memory allocation for a thread failed")
}

/// If the keeper has gone, standard input has closed too, and that ends the process.
fn tell_keeper(message: &FromCompiler) {
    messages::write(&mut io::stdout().lock(), message).ok();
}
