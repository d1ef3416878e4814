//! The keeper's end of one compiler process: starting it when there is work, and ending it at a deadline.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use poletop_controller::inspect::{Errand, Letter};
use poletop_keeper::{Compiled, Job, Snapshot, Transfer};
use poletop_plan::NodeId;
use poletop_trust::Credentials;

use super::Question;
use super::limits::{Limits, memory_allowed_mb};
use super::messages::{self, FromCompiler, Setup, ToCompiler};
use super::pace::{Attempt, Pace};
use crate::service::viewers::Encoded;

/// Of what a dying process writes to standard error.
const LAST_WORDS_BYTES: u64 = 1_000;

/// All that is needed to start a compiler process.
#[derive(Clone)]
pub struct Launcher {
    /// It is given the one argument `compiler`.
    pub program: PathBuf,
    pub limits: Limits,
    pub credentials: Credentials,
    pub send_errands: Arc<dyn Fn(Vec<Errand>) + Send + Sync>,
}

/// There is no process until the first piece of work, and a new one after each that ends. Threads may share it.
pub struct Process {
    launcher: Launcher,
    running: Mutex<Option<Running>>,
    /// The way to the last process that was given work. `running` is locked for as long as a whole plan takes to pack.
    mail: Mutex<Option<(Sender<ToCompiler>, Waiting)>>,
    pace: Mutex<Pace>,
}

struct Running {
    child: Child,
    /// To the thread that writes to the pipe, so that nobody else waits for a process that has stopped reading.
    outbox: Sender<ToCompiler>,
    waiting: Waiting,
    transfer: Transfer,
    last_id: u64,
}

/// Who waits for each piece of work. `None` once the process has ended.
type Waiting = Arc<Mutex<Option<BTreeMap<u64, Sender<Outcome>>>>>;
/// A packed result, or the last words of a process that ended without one.
type Outcome = Result<Vec<u8>, String>;

impl Process {
    pub fn new(launcher: Launcher) -> Process {
        Process {
            pace: Mutex::new(Pace::new(launcher.limits.deadline)),
            launcher,
            running: Mutex::default(),
            mail: Mutex::default(),
        }
    }

    /// Blocks until the job is done or has failed.
    pub fn compile(&self, job: &Job) -> Compiled {
        let compiled = lock(&self.pace).run(job.work(), Compiled::is_afresh, |Attempt { is_afresh, limit }| {
            if is_afresh {
                self.stop();
            }
            let began = Instant::now();
            let result = self.call(limit, |id, transfer| ToCompiler::Job {
                id,
                job: transfer.pack_job(job),
                credentials: self.launcher.credentials.pem(),
            });
            let took = began.elapsed();
            (result.and_then(|bytes| self.unpack(job, &bytes)), took)
        });
        compiled.unwrap_or_else(|reason| job.failed(reason))
    }

    fn unpack(&self, job: &Job, result: &[u8]) -> Result<Compiled, String> {
        let Some(compiled) = job.unpack_result(result) else {
            self.stop();
            return Err(unreadable());
        };
        if let Some(running) = lock(&self.running).as_mut() {
            running.transfer.expect_saving(&compiled);
        }
        Ok(compiled)
    }

    /// Blocks until there is an answer, or a reason why there is none.
    pub fn ask(&self, snapshot: &Snapshot, question: &Question) -> Result<Encoded, String> {
        let is_new_program = matches!(question, Question::Shadow { .. } | Question::Check(_) | Question::Preview(_));
        let bytes = self.call(self.launcher.limits.deadline_for(is_new_program), |id, transfer| {
            ToCompiler::Question { id, snapshot: transfer.pack_snapshot(snapshot), question: question.clone() }
        })?;
        postcard::from_bytes(&bytes).map_err(|_| unreadable())
    }

    /// They are dropped unless the process is at work.
    pub fn deliver(&self, relay: NodeId, replies: &[Letter<Vec<u8>>]) {
        if let Some((outbox, waiting)) = &*lock(&self.mail)
            && lock(waiting).as_ref().is_some_and(|all| !all.is_empty())
        {
            outbox.send(ToCompiler::Replies { relay, replies: replies.to_vec() }).ok();
        }
    }

    /// Frees all that the process holds.
    pub fn stop(&self) {
        let running = {
            let mut slot = lock(&self.running);
            *lock(&self.mail) = None;
            slot.take()
        };
        drop(running);
    }

    /// Work whose process dies is tried once more in a new one. The first may have been killed from outside, or filled
    /// by other work.
    fn call(&self, limit: Duration, message: impl Fn(u64, &mut Transfer) -> ToCompiler) -> Outcome {
        let (deadline, mut last_words) = (Instant::now() + limit, String::new());
        for _ in 0..2 {
            let (process, outcome) =
                self.send(&message).map_err(|it| format!("error: cannot start the compiler: {it}"))?;
            match outcome.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(Ok(result)) => return Ok(result),
                Ok(Err(words)) => last_words = words,
                Err(RecvTimeoutError::Disconnected) => {}
                Err(RecvTimeoutError::Timeout) => {
                    let late = lock(&self.running).take_if(|running| running.child.id() == process);
                    drop(late);
                    return Err(too_much(&format!("takes more than {} s", limit.as_secs()), "compile_deadline_s"));
                }
            }
        }
        Err(if last_words.contains("memory allocation") {
            let limit = memory_allowed_mb(self.launcher.limits.memory_mb);
            too_much(&format!("needs more than {limit} MB of memory"), "compile_memory_mb")
        } else {
            format!("error: the compiler's process ended twice while it worked on this\n{last_words}")
        })
    }

    /// Returns the id of the process that has the work, and where its outcome will arrive.
    fn send(&self, message: impl Fn(u64, &mut Transfer) -> ToCompiler) -> io::Result<(u32, Receiver<Outcome>)> {
        let mut slot = lock(&self.running);
        let alive = slot.take().filter(|running| lock(&running.waiting).is_some());
        let running = slot.insert(alive.map_or_else(|| Running::start(&self.launcher), Ok)?);
        *lock(&self.mail) = Some((running.outbox.clone(), running.waiting.clone()));
        running.last_id += 1;
        let (tell, outcome) = mpsc::channel();
        if let Some(waiting) = lock(&running.waiting).as_mut() {
            waiting.insert(running.last_id, tell);
        }
        running.outbox.send(message(running.last_id, &mut running.transfer)).ok();
        Ok((running.child.id(), outcome))
    }
}

impl Running {
    fn start(launcher: &Launcher) -> io::Result<Running> {
        let mut command = Command::new(&launcher.program);
        command.arg0("poletop").arg("compiler").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn()?;
        let pipes = (child.stdin.take(), child.stdout.take(), child.stderr.take());
        let (Some(mut input), Some(output), Some(errors)) = pipes else { unreachable!("all three are piped") };
        let (outbox, unsent) = mpsc::channel();
        let waiting = Arc::new(Mutex::new(Some(BTreeMap::new())));
        let running = Running { child, outbox, waiting: waiting.clone(), transfer: Transfer::default(), last_id: 0 };

        let memory_mb = memory_allowed_mb(launcher.limits.memory_mb);
        let setup = Setup { keeper: NodeId::of(&launcher.credentials.identity().name), memory_mb };
        thread::Builder::new().name("to compiler".into()).spawn(move || {
            messages::write(&mut input, &setup)?;
            unsent.iter().try_for_each(|message| messages::write(&mut input, &message))
        })?;
        let send_errands = launcher.send_errands.clone();
        thread::Builder::new().name("from compiler".into()).spawn(move || {
            listen(output, &waiting, &*send_errands);
            let mut last_words = Vec::new();
            errors.take(LAST_WORDS_BYTES).read_to_end(&mut last_words).ok();
            for tell in lock(&waiting).take().unwrap_or_default().into_values() {
                tell.send(Err(String::from_utf8_lossy(&last_words).into_owned())).ok();
            }
        })?;
        Ok(running)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

/// Returns when the process has ended.
fn listen(mut output: ChildStdout, waiting: &Waiting, send_errands: &dyn Fn(Vec<Errand>)) {
    while let Some(message) = messages::read(&mut output) {
        match message {
            FromCompiler::Errands(errands) => send_errands(errands),
            FromCompiler::Done { id, result } => {
                if let Some(tell) = lock(waiting).as_mut().and_then(|waiting| waiting.remove(&id)) {
                    tell.send(Ok(result)).ok();
                }
            }
        }
    }
}

fn too_much(what: &str, setting: &str) -> String {
    format!(
        "error: this program {what} on this grid, which is the keepers' limit\n\
         help: look for a view that pairs every row with every other. If the program is as you meant it, raise \
         `{setting}` in each keeper's node.toml\n"
    )
}

fn unreadable() -> String {
    "error: the compiler's answer cannot be read".to_owned()
}

/// No holder leaves these half changed, so a holder's panic spoils nothing.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use poletop_trust::{Authority, Identity, Role};

    use super::*;

    #[test]
    fn the_keepers_thread_hands_over_replies_to_a_historians_errands_while_its_next_question_is_being_packed() {
        let identity = Identity::controller("k", Role::Substation, "s");
        let process = Arc::new(Process::new(Launcher {
            program: "true".into(),
            limits: Limits::new(None, None),
            credentials: Authority::generate().unwrap().issue(&identity).unwrap(),
            send_errands: Arc::new(drop),
        }));
        let pack = |_, _: &mut Transfer| {
            let (process, (tell, told)) = (process.clone(), mpsc::channel());
            thread::spawn(move || {
                process.deliver(NodeId(1), &[]);
                tell.send(())
            });
            told.recv_timeout(Duration::from_secs(60)).expect("the replies waited for the packing");
            ToCompiler::Replies { relay: NodeId(1), replies: Vec::new() }
        };
        process.send(pack).unwrap();
    }
}
