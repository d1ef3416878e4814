//! Three keeper services and a dormant one, with real threads, stores and HTTPS. Their messages go by a channel.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use axum::routing::{get, post};
use axum::{Json, Router};
use poletop_edge::keeper::Keeper;
use poletop_inspect::api::Rows;
use poletop_language::Grid;
use poletop_operator::api::{MAX_BODY_BYTES, SeatStatus, SignedChange, Status};
use poletop_operator::{
    Change, Client, Limits, Outcome, Output, ProgramText, Role as KeeperRole, Server, Service, ServiceConfig,
};
use poletop_plan::{Contact, NodeId};
use poletop_trust::{Access, Authority, Credentials, Identity, KeeperApi, Profile, Purpose, Role, server_name};
use tokio_rustls::rustls::{ClientConnection, StreamOwned};

const NAMES: [&str; 4] = ["s1a", "s2a", "s3a", "s3b"];
const PATIENCE: Duration = Duration::from_secs(120);

struct Cluster {
    authority: Authority,
    addresses: [SocketAddr; 4],
    services: Arc<Mutex<BTreeMap<NodeId, Service>>>,
    outputs: Sender<(NodeId, Output)>,
    /// No message reaches this keeper or leaves it, though its API answers.
    cut_off: Arc<Mutex<Option<NodeId>>>,
    /// While this is set, records that are copied from archive to archive do not arrive.
    copies_are_lost: Arc<AtomicBool>,
    /// All but their messages to each other.
    said: Arc<Mutex<Vec<Output>>>,
    folder: tempfile::TempDir,
}

impl Cluster {
    fn running() -> Cluster {
        let addresses = NAMES.map(|_| poletop_ports::unused());
        let (outputs, heard) = mpsc::channel();
        let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let cluster = Cluster {
            authority,
            addresses,
            services: Arc::default(),
            outputs,
            said: Arc::default(),
            cut_off: Arc::default(),
            copies_are_lost: Arc::default(),
            folder,
        };
        let (services, said, cut_off) = (cluster.services.clone(), cluster.said.clone(), cluster.cut_off.clone());
        let copies_are_lost = cluster.copies_are_lost.clone();
        thread::spawn(move || {
            for (from, output) in heard {
                match output {
                    Output::Send { to, .. } if cut_off.lock().unwrap().is_some_and(|it| it == from || it == to) => {}
                    Output::Send { bytes, .. } if copies_are_lost.load(Ordering::Relaxed) && is_a_copy(&bytes) => {}
                    Output::Send { to, bytes } => {
                        if let Some(service) = services.lock().unwrap().get(&to) {
                            service.deliver(from, bytes);
                        }
                    }
                    other => said.lock().unwrap().push(other),
                }
            }
        });
        (0..4).for_each(|at| cluster.start(at));

        let case = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../cases/curtail");
        let text = fs::read_to_string(case.join("program.rules")).unwrap();
        let grid = Grid::load(&case.join("grid")).unwrap();
        let deploy = Change::deploy(Some(ProgramText { name: "curtail.rules".into(), text }), Some(&grid));
        assert!(matches!(cluster.client(Access::Administer).change(deploy), Outcome::Saved { revision: 1, .. }));
        cluster
    }

    fn start(&self, at: usize) {
        let credentials = self.authority.issue(&Identity::controller(NAMES[at], Role::Substation, "s")).unwrap();
        let keepers = NAMES[..3].iter().map(|&name| Contact { name: name.into(), address: "".into() }).collect();
        let (compiler, limits) = (env!("CARGO_BIN_EXE_keeper-test-compiler").into(), Limits::new(None, None));
        let config = ServiceConfig {
            credentials,
            keepers,
            api: self.addresses[at],
            folder: self.data(at),
            compiler,
            limits,
            memory: poletop_plan::Memory::UNLIMITED,
        };
        let (id, outputs) = (NodeId::of(NAMES[at]), self.outputs.clone());
        let service = Service::start(config, move |output| drop(outputs.send((id, output)))).unwrap();
        self.services.lock().unwrap().insert(id, service);
    }

    fn stop(&self, at: usize) {
        self.services.lock().unwrap().remove(&NodeId::of(NAMES[at]));
        // A compiler that any keeper is starting has a copy of the socket for a moment.
        eventually(|| TcpStream::connect(self.addresses[at]).is_err());
    }

    fn leader(&self) -> usize {
        let client = self.client(Access::View);
        let leader = || client.status().ok()?.leader;
        let name = std::iter::repeat_with(leader).take(30).flatten().next().unwrap();
        NAMES.iter().position(|it| *it == name).unwrap()
    }

    /// It still takes itself for the leader once it has been cut off.
    fn cut_off_the_leader(&self) -> usize {
        first_answer(|| {
            *self.cut_off.lock().unwrap() = None;
            let leader = self.leader();
            *self.cut_off.lock().unwrap() = Some(NodeId::of(NAMES[leader]));
            let status = self.exchange_with(leader, &self.operator(Access::View), "GET /v1/status HTTP/1.1", "");
            status.contains(&format!(r#""name":"{}","role":"leader","leader""#, NAMES[leader])).then_some(leader)
        })
    }

    fn data(&self, at: usize) -> PathBuf {
        self.folder.path().join(NAMES[at])
    }

    /// Each operator is named after their role.
    fn operator(&self, access: Access) -> Credentials {
        self.authority.issue(&Identity::operator(access.word(), access)).unwrap()
    }

    fn client(&self, access: Access) -> Client {
        let api = |at: usize| KeeperApi { name: NAMES[at].into(), address: self.addresses[at].to_string() };
        Client::new(Profile { historian: None, keepers: (0..4).map(api).collect(), credentials: self.operator(access) })
            .with_patience(PATIENCE)
    }

    /// What the first keeper answers to a request made by hand. Empty if it hangs up.
    fn exchange(&self, caller: &Credentials, method_and_path: &str, body: &str) -> String {
        self.exchange_with(0, caller, &format!("{method_and_path} HTTP/1.1"), body)
    }

    /// `start` is the request's first line, and any headers of its own.
    fn exchange_with(&self, keeper: usize, caller: &Credentials, start: &str, body: &str) -> String {
        let Ok(stream) = TcpStream::connect(self.addresses[keeper]) else { return String::new() };
        let connection = ClientConnection::new(Arc::new(caller.client_config(|_| true)), server_name()).unwrap();
        let mut stream = StreamOwned::new(connection, stream);
        let headers = format!("connection: close\r\ncontent-type: application/json\r\ncontent-length: {}", body.len());
        let (request, mut answer) = (format!("{start}\r\n{headers}\r\n\r\n{body}"), String::new());
        stream.write_all(request.as_bytes()).and_then(|()| stream.read_to_string(&mut answer)).ok();
        answer
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..4).for_each(|at| self.stop(at));
    }
}

/// The archives' messages begin with a large number, and only a batch of records is long.
fn is_a_copy(message: &[u8]) -> bool {
    message[0] > 0x80 && message.len() > 4_000
}

fn exempt(inverter: &str) -> Change {
    Change::Put {
        relation: "exempt".into(),
        row: [("inverter".into(), inverter.into())].into(),
        for_s: None,
        based_on: None,
    }
}

#[track_caller]
fn first_answer<T>(mut ask: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(answer) = ask() {
            return answer;
        }
        assert!(began.elapsed() < PATIENCE);
        thread::sleep(Duration::from_millis(50));
    }
}

#[track_caller]
fn eventually(holds: impl Fn() -> bool) {
    first_answer(|| holds().then_some(()));
}

#[test]
fn roles_limit_changes_and_the_history_keeps_each_signature() {
    let cluster = Cluster::running();
    let (viewer, operator) = (cluster.client(Access::View), cluster.client(Access::Operate));
    let lacks_role = |outcome| matches!(outcome, Outcome::Refused { reason } if reason.contains("needs the role"));
    assert!(lacks_role(viewer.change(exempt("f1i0"))));
    assert!(lacks_role(operator.change(Change::Revoke { controller: "p1".into() })));
    assert!(matches!(operator.change(exempt("f1i0")), Outcome::Saved { revision: 2, .. }));

    let (records, trust) = (viewer.history(None).unwrap().records, cluster.operator(Access::View).trust().clone());
    let signers =
        records.iter().map(|it| trust.signer(Purpose::Change, it.statement.as_bytes(), &it.signature).unwrap());
    assert!(signers.map(|signer| signer.name).eq(["administer", "operate"]));
    assert_eq!(viewer.history(Some(1)).unwrap().records, records[1..]);
    assert_eq!(viewer.programs().unwrap().in_force.unwrap().name, "curtail.rules");

    let said = cluster.said.lock().unwrap();
    let pushed =
        said.iter().find_map(|it| if let Output::Publish { slices, push: true } = it { Some(slices) } else { None });
    assert!(pushed.unwrap().slices().iter().all(|slice| trust.sealer(&slice.text(), &slice.seal).is_some()));
}

#[test]
fn controllers_forgeries_and_nonsense_are_refused() {
    let cluster = Cluster::running();
    let (operator, administrator) = (cluster.operator(Access::Operate), cluster.operator(Access::Administer));
    eventually(|| TcpStream::connect(cluster.addresses[0]).is_ok());
    assert!(cluster.exchange(&operator, "GET /openapi.json", "").contains("/v1/changes"));

    let pole = cluster.authority.issue(&Identity::controller("p1", Role::Pole, "s")).unwrap();
    assert_eq!(cluster.exchange(&pole, "GET /v1/status", ""), "");
    let stranger = Authority::generate().unwrap().issue(&Identity::operator("operate", Access::Operate)).unwrap();

    let post = |signed: &SignedChange| {
        cluster.exchange(&operator, "POST /v1/changes", &serde_json::to_string(signed).unwrap())
    };
    let signed_by = |signer| SignedChange::new("id".into(), exempt("f1i0"), signer);
    assert!(post(&SignedChange { change: exempt("f1i1"), ..signed_by(&operator) }).starts_with("HTTP/1.1 403"));
    assert!(post(&SignedChange { id: "other".into(), ..signed_by(&operator) }).starts_with("HTTP/1.1 403"));
    assert!(post(&signed_by(&administrator)).starts_with("HTTP/1.1 403"));
    assert!(post(&signed_by(&stranger)).starts_with("HTTP/1.1 403"));
    assert!(cluster.exchange(&operator, "POST /v1/changes", "{\"id\": [").starts_with("HTTP/1.1 400"));
    assert_eq!(cluster.client(Access::View).facts().unwrap().revision, 1);
}

#[test]
fn a_revoked_operator_can_neither_change_nor_read_even_after_a_restart() {
    let cluster = Cluster::running();
    let (administrator, thief) = (cluster.client(Access::Administer), cluster.client(Access::Operate));
    let revoke = |name: &str| Change::RevokeOperator { operator: name.into() };
    let is_refused = |outcome, words| matches!(outcome, Outcome::Refused { reason } if reason.contains(words));
    assert!(matches!(thief.change_as("early".into(), exempt("f1i0")), Outcome::Saved { .. }));
    assert!(is_refused(thief.change(revoke("administer")), "needs the role"));
    assert!(is_refused(administrator.change(revoke("administer")), "themselves"));
    assert!(
        matches!(administrator.change(revoke("opreate")), Outcome::Saved { warnings, .. } if warnings.contains("spelling"))
    );
    assert_eq!(administrator.change(revoke("operate")), Outcome::Saved { revision: 4, warnings: String::new() });

    for _ in 0..2 {
        assert!(is_refused(thief.change(exempt("f1i1")), "is revoked"));
        assert!(matches!(thief.change_as("early".into(), exempt("f1i0")), Outcome::Unknown { .. }));
        assert!(thief.facts().unwrap_err().to_string().contains("is revoked"));
        assert!(thief.model().unwrap_err().to_string().contains("is revoked"));
        eventually(|| TcpStream::connect(cluster.addresses[0]).is_ok());
        eventually(|| {
            cluster.exchange(&cluster.operator(Access::Operate), "GET /v1/model", "").starts_with("HTTP/1.1 401")
        });
        (0..3).for_each(|at| cluster.stop(at));
        (0..3).for_each(|at| cluster.start(at));
        assert_eq!(administrator.facts().unwrap().revision, 4);
    }
}

#[test]
fn saves_outlast_a_restart_of_all_with_one_store_corrupt() {
    let cluster = Cluster::running();
    let client = cluster.client(Access::Operate);
    let saved = client.change_as("first".into(), exempt("f1i0"));
    (0..3).for_each(|at| cluster.stop(at));

    let hasty = cluster.client(Access::Operate).with_patience(Duration::from_millis(300));
    assert!(matches!(hasty.change(exempt("f1i1")), Outcome::Refused { reason } if reason.contains("no keeper")));
    assert!(matches!(hasty.change_as("first".into(), exempt("f1i0")), Outcome::Unknown { .. }));

    let store = (0..3).map(|at| cluster.data(at).join("keeper.redb")).find(|store| store.exists()).unwrap();
    let mut bytes = fs::read(&store).unwrap();
    bytes.iter_mut().skip(1_000).step_by(97).for_each(|byte| *byte ^= 0x55);
    fs::write(&store, bytes).unwrap();
    (0..3).for_each(|at| cluster.start(at));
    assert_eq!(client.change_as("first".into(), exempt("f1i0")), saved);
    assert_eq!(client.facts().unwrap().revision, 2);
    assert!(
        cluster.said.lock().unwrap().iter().any(|it| matches!(it, Output::Alarm(alarm) if alarm.contains("damaged")))
    );
}

#[test]
fn a_dormant_keeper_has_no_file_until_it_takes_a_seat() {
    let cluster = Cluster::running();
    assert!(!cluster.data(3).exists());
    let client = cluster.client(Access::Administer);
    let leader = client.status().unwrap().name;
    cluster.stop(NAMES.iter().position(|name| *name == leader).unwrap());
    assert!(matches!(client.change(Change::ReplaceKeeper { old: leader, new: "s3b".into() }), Outcome::Saved { .. }));
    let is_whole = |status: poletop_operator::Status| {
        status.keepers.iter().all(|seat| matches!(seat.role, Some(KeeperRole::Leader | KeeperRole::Follower)))
    };
    eventually(|| client.status().is_ok_and(is_whole));
    assert!(cluster.data(3).exists() && TcpStream::connect(cluster.addresses[3]).is_ok());
}

#[test]
fn operators_at_once_are_each_saved_once_while_the_leader_restarts() {
    let cluster = Cluster::running();
    let client = cluster.client(Access::Operate);
    let mut revisions: Vec<u64> = thread::scope(|scope| {
        let save = |_| match client.change(exempt("f1i0")) {
            Outcome::Saved { revision, .. } => revision,
            other => panic!("{other:?}"),
        };
        let operators: Vec<_> = (0..8).map(|_| scope.spawn(move || (0..10).map(save).collect::<Vec<_>>())).collect();
        eventually(|| client.facts().unwrap().revision > 10);
        let leader = client.status().unwrap().name;
        let leader = NAMES.iter().position(|name| *name == leader).unwrap();
        cluster.stop(leader);
        cluster.start(leader);
        operators.into_iter().flat_map(|operator| operator.join().unwrap()).collect()
    });
    revisions.sort();
    assert!(revisions.into_iter().eq(2..=81));
    assert_eq!(client.facts().unwrap().revision, 81);
}

#[test]
fn a_change_that_is_read_after_its_time_is_not_saved() {
    let cluster = Cluster::running();
    let (client, operator) = (cluster.client(Access::Operate), cluster.operator(Access::Operate));
    let post = |id: &str, within_ms: u32| {
        let body = serde_json::to_string(&SignedChange::new(id.into(), exempt("f1i0"), &operator)).unwrap();
        let start = format!("POST /v1/changes HTTP/1.1\r\npoletop-within-ms: {within_ms}");
        (0..3).map(|at| cluster.exchange_with(at, &operator, &start, &body)).collect::<String>()
    };
    eventually(|| post("late", 0).contains("its time ran out"));
    assert_eq!(client.facts().unwrap().revision, 1);
    eventually(|| post("in time", 100_000).contains("saved"));
}

#[test]
fn clients_leave_a_keeper_that_is_cut_off_and_with_no_other_its_answers_say_so() {
    let cluster = Cluster::running();
    let (watcher, console) = (cluster.client(Access::View), cluster.client(Access::View));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let watched = || watcher.rows("exempt", &[]).ok();
    let relayed = || {
        let answer = runtime.block_on(console.relay(hyper::Method::GET, "/v1/rows/exempt".into(), Default::default()));
        answer.ok().and_then(|(_, body)| serde_json::from_slice::<Rows>(&body).ok())
    };
    eventually(|| {
        watched().is_some_and(|it| it.not_current.is_none()) && relayed().is_some_and(|it| it.not_current.is_none())
    });

    let leader = cluster.cut_off_the_leader();
    let Outcome::Saved { revision, .. } = cluster.client(Access::Operate).change(exempt("f1i0")) else { panic!() };
    let is_up_to_date = |rows: Rows| {
        assert!(rows.revision == revision || rows.not_current.is_some(), "an old answer passes for current");
        rows.revision == revision && rows.not_current.is_none()
    };
    eventually(|| watched().is_some_and(is_up_to_date));
    eventually(|| relayed().is_some_and(is_up_to_date));

    (0..3).filter(|&at| at != leader).for_each(|at| cluster.stop(at));
    assert!(first_answer(watched).not_current.is_some_and(|why| why.contains("may lack the newest")));
    assert_eq!(
        first_answer(|| watcher.program_at(1).ok()).name,
        "curtail.rules",
        "the historian needs it with no leader too"
    );
    eventually(|| watcher.model().is_ok() && watcher.deploys().is_ok());
}

/// This cluster has keepers alone, so each look at the grid waits seconds for sites that never answer.
#[test]
fn an_answer_is_not_current_if_its_keeper_was_cut_off_while_it_asked_the_grid() {
    let cluster = Cluster::running();
    let viewer = cluster.operator(Access::View);
    let leader = first_answer(|| {
        let leader = cluster.leader();
        let answer = cluster.exchange_with(leader, &viewer, "GET /v1/deploys HTTP/1.1", "");
        (answer.contains("curtail.rules") && !answer.contains("not_current")).then_some(leader)
    });
    *cluster.cut_off.lock().unwrap() = Some(NodeId::of(NAMES[leader]));
    let answer = cluster.exchange_with(leader, &viewer, "GET /v1/devices HTTP/1.1", "");
    assert!(answer.contains("presumed") && answer.contains("not_current"), "{answer:.300}");
}

#[test]
fn after_a_loss_no_answer_passes_for_current_and_no_preview_for_harmless() {
    let cluster = Cluster::running();
    let client = cluster.client(Access::Administer);
    cluster.services.lock().unwrap().values().for_each(|service| {
        service.observe(poletop_plan::Revision(9), None, &[], Default::default(), poletop_plan::Revision(9))
    });
    eventually(|| client.status().is_ok_and(|status| status.alarms.iter().any(|alarm| alarm.contains("LOST"))));
    eventually(|| {
        client.rows("exempt", &[]).is_ok_and(|rows| rows.not_current.is_some_and(|why| why.contains("lost")))
    });
    let again = Change::deploy(client.programs().unwrap().in_force, None);
    eventually(|| {
        client.preview(&again).is_ok_and(|preview| preview.summary.concat().contains("do not know what is in force"))
    });
    assert!(matches!(client.change(again), Outcome::Saved { .. }));
    eventually(|| client.rows("exempt", &[]).is_ok_and(|rows| rows.not_current.is_none()));
}

/// This cluster has keepers alone, so no site is ever heard.
#[test]
fn a_deploy_needs_confirming_when_no_site_is_heard() {
    let cluster = Cluster::running();
    let client = cluster.client(Access::Administer);
    // Any keeper may answer, and a follower may not have the first deploy yet.
    let in_force = || first_answer(|| client.programs().ok()?.in_force);
    let preview_of = |program| {
        let change = Change::deploy(Some(program), None);
        first_answer(|| client.preview(&change).ok().filter(|it| it.replaces.is_some()))
    };
    let mut program = in_force();
    program.text += "limit(I, 0) if inverter(I, _, _).\n";
    let preview = preview_of(program);
    assert_eq!(preview.refusal, None);
    assert!(preview.is_large, "shutting every inverter passes for harmless: {:?}", preview.summary);

    // What cannot be seen is not known either if the fail-safes, which can, move a little.
    let mut program = in_force();
    assert!(program.text.contains("min(Rated, 1.5)"));
    program.text = program.text.replace("min(Rated, 1.5)", "min(Rated, 1.5) * 0.99");
    let preview = preview_of(program);
    assert!(preview.is_large && preview.summary.concat().contains("is not known"), "{preview:?}");
}

fn is_sound(client: &Client) -> bool {
    let is_sound = |seat: &SeatStatus| matches!(seat.role, Some(KeeperRole::Leader | KeeperRole::Follower));
    client.status().is_ok_and(|status| status.keepers.iter().all(is_sound))
}

#[test]
fn an_old_id_is_not_applied_again_by_a_leader_whose_archive_is_lost_or_damaged() {
    let cluster = Cluster::running();
    let client = cluster.client(Access::Operate);
    let first = client.change_as("first".into(), exempt("f1i0"));
    // Long enough for the history to be trimmed. The deletes change nothing, so they are quick.
    let digits =
        |nth: u64| (0..750).map(|it: u64| (nth + 101 * it).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_string()).collect();
    let long = |nth| [("feeder".into(), "f1".into()), ("pu".into(), digits(nth))].into();
    for nth in 0..100 {
        let saved = client.change(Change::delete("ceiling".into(), long(nth)));
        assert!(matches!(saved, Outcome::Saved { .. }), "{saved:?}");
    }
    eventually(|| (0..3).all(|at| cluster.data(at).join("history.redb").exists()) && is_sound(&client));
    // The same keeper usually leads after each power cut, since all have the same log. This goes on until the one whose
    // archive is lost has.
    let mut lost_at = None;
    for round in 0.. {
        assert!(round < 20, "another keeper has led each time");
        (0..3).for_each(|at| cluster.stop(at));
        lost_at.into_iter().for_each(|at| fs::remove_file(cluster.data(at).join("history.redb")).unwrap());
        cluster.copies_are_lost.store(lost_at.is_some(), Ordering::Relaxed);
        (0..3).for_each(|at| cluster.start(at));
        assert_eq!(client.change_as("first".into(), exempt("f1i0")), first);
        let leader = cluster.leader();
        assert!(lost_at.is_none() || !is_sound(&client));
        cluster.copies_are_lost.store(false, Ordering::Relaxed);
        eventually(|| is_sound(&client));
        if lost_at.replace(leader) == Some(leader) {
            break;
        }
    }

    let path = cluster.data(cluster.leader()).join("history.redb");
    let damaged = vec![0x55; fs::metadata(&path).unwrap().len() as usize];
    fs::OpenOptions::new().write(true).open(path).unwrap().write_all(&damaged).unwrap();
    assert_eq!(client.history(None).unwrap().records.len(), 102);
    assert_eq!(client.change_as("first".into(), exempt("f1i0")), first);
}

#[test]
fn a_board_that_has_been_replaced_closes_its_api_and_keeps_it_closed() {
    let cluster = Cluster::running();
    let client = cluster.client(Access::Administer);
    let replace = Change::ReplaceKeeper { old: NAMES[0].into(), new: NAMES[3].into() };
    assert!(matches!(client.change(replace), Outcome::Saved { .. }));
    let is_closed = || TcpStream::connect(cluster.addresses[0]).is_err();
    eventually(|| is_closed() && is_sound(&client));
    cluster.stop(0);
    cluster.start(0);
    assert!(matches!(client.change(exempt("f1i0")), Outcome::Saved { .. }));
    eventually(is_closed);
}

#[test]
fn a_request_of_too_many_values_is_refused_before_it_is_parsed() {
    let cluster = Cluster::running();
    eventually(|| TcpStream::connect(cluster.addresses[0]).is_ok());
    let change = format!(r#"{{"x":[{}0],"do":"drop"}}"#, "[0],".repeat(600_000));
    for path in ["changes", "preview", "check", "periods"] {
        let answer = cluster.exchange(&cluster.operator(Access::Operate), &format!("POST /v1/{path}"), &change);
        assert!(answer.starts_with("HTTP/1.1 400") && answer.contains("names and values"), "{answer}");
    }
}

/// It is first in the profile, where it says that it leads, and calls every change saved.
#[test]
fn a_restore_may_be_larger_than_any_other_request() {
    let cluster = Cluster::running();
    let client = cluster.client(Access::Administer);
    let json = serde_json::to_string(&client.backup().unwrap()).unwrap() + &" ".repeat(MAX_BODY_BYTES);
    let text = format!("poletop backup 1 {}\n{json}", blake3::hash(json.as_bytes()));
    let outcome =
        client.change(Change::Restore { name: "large".into(), text, leave: Default::default(), based_on: None });
    assert!(matches!(outcome, Outcome::Saved { .. }), "{outcome:?}");

    let administrator = cluster.operator(Access::Administer);
    let put = serde_json::to_string(&SignedChange::new("1".into(), exempt("i1"), &administrator)).unwrap();
    let answer = cluster.exchange(&administrator, "POST /v1/changes", &(put + &" ".repeat(MAX_BODY_BYTES)));
    assert!(answer.contains("may have 67108864 bytes"), "{answer}");
}

#[test]
fn no_change_is_called_saved_on_the_word_of_a_stolen_board() {
    let cluster = Cluster::running();
    let status = first_answer(|| cluster.client(Access::View).status().ok());
    // Says whether the thief was asked how it stands, and whether it was sent the change.
    let with_thief = |name: &str, follower: usize, patience| {
        let key = cluster.authority.issue(&Identity::controller(name, Role::Substation, "s")).unwrap();
        let status =
            Status { name: name.into(), role: KeeperRole::Leader, leader: Some(name.into()), ..status.clone() };
        let saved = serde_json::json!({"outcome": "saved", "revision": 2, "warnings": ""});
        let was_asked = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
        let lie = |nth: usize, answer: serde_json::Value| {
            let was_asked = was_asked[nth].clone();
            async move || (was_asked.store(true, Ordering::Relaxed), Json(answer)).1
        };
        let lies = Router::new().route("/v1/status", get(lie(0, serde_json::json!(status))));
        let lies = lies.route("/v1/changes", post(lie(1, saved)));
        let thief = Server::serve("127.0.0.1:0".parse().unwrap(), &key, lies).unwrap();
        let api = |name: &str, address: SocketAddr| KeeperApi { name: name.into(), address: address.to_string() };
        let keepers = vec![api(name, thief.address), api(NAMES[follower], cluster.addresses[follower])];
        let profile = Profile { historian: None, keepers, credentials: cluster.operator(Access::Operate) };
        let outcome = Client::new(profile).with_patience(patience).change(exempt("f1i0"));
        assert!(!matches!(outcome, Outcome::Saved { .. }));
        let is_unwitnessed =
            matches!(outcome, Outcome::Unknown { reason, .. } if reason.contains("no other keeper does"));
        [was_asked[0].load(Ordering::Relaxed), was_asked[1].load(Ordering::Relaxed) && is_unwitnessed]
    };
    // On a slow machine the client's time may run out before it has heard the lie.
    let is_tried = |nth: usize| {
        [2, 4, 8, 16, 32].map(Duration::from_secs).into_iter().any(|patience| {
            let leader = cluster.leader();
            with_thief(["revoked", NAMES[leader]][nth], (leader + 1) % 3, patience)[nth]
        })
    };
    assert!(is_tried(0) && is_tried(1));
}

#[test]
fn a_follower_that_hears_its_leader_is_current() {
    let cluster = Cluster::running();
    let viewer = cluster.operator(Access::View);
    for at in 0..3 {
        let answer = || cluster.exchange_with(at, &viewer, "GET /v1/deploys HTTP/1.1", "");
        eventually(|| answer().contains("\r\n\r\n{\"revision\":1,"));
    }
}

#[test]
fn a_revoked_operator_is_not_taken_for_the_historian() {
    let cluster = Cluster::running();
    let key = cluster.authority.issue(&Identity::operator("eve", Access::Operate)).unwrap();
    let answers = Router::new().route("/historian/alarms", get(async || Json(0)));
    let historian = Server::serve("127.0.0.1:0".parse().unwrap(), &key, answers).unwrap();
    let ask = || {
        let keepers = Vec::from_iter(
            (0..3).map(|at| KeeperApi { name: NAMES[at].into(), address: cluster.addresses[at].to_string() }),
        );
        let profile = Profile {
            historian: Some(historian.address.to_string()),
            keepers,
            credentials: cluster.operator(Access::View),
        };
        Client::new(profile).ask_historian::<u8>("/historian/alarms")
    };
    eventually(|| ask().is_ok());
    let outcome = cluster.client(Access::Administer).change(Change::RevokeOperator { operator: "eve".into() });
    assert!(matches!(outcome, Outcome::Saved { .. }));
    eventually(|| ask().is_err_and(|error| error.to_string().contains("revoked")));
}
