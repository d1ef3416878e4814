//! A stub host, and a stub keeper's plans and seals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::directive::{Confirmation, Directive, DirectiveId};
use poletop_plan::kept::{Declaration, Drops, SavedState, Series};
use poletop_plan::manifest::{Manifest, SealedManifest};
use poletop_plan::permit::{InForce, Permit, PermitRequest, SealedPermits, SentCommand, Standing, Terms, number_at};
use poletop_plan::schedule::ScheduleTalk;
use poletop_plan::{
    Assignments, Contact, DeviceName, Dropped, Input, KeyGeneration, KeyId, Label, Leaf, NodeId, Output, OutputKind,
    Part, PlanName, ProgramName, Revision, SealedAssignment, Shape, SharesName, Signatures, SignedRevocation, Slice,
    Timing, TreeName,
};
use poletop_protocol::directives::catching_up::{CatchingUp, Rows};
use poletop_protocol::directives::{DirectiveTalk, Given, HeadcountTalk};
use poletop_protocol::edge::Header;
use poletop_protocol::link::{Event, Links, Taken, Unsecured};
use poletop_protocol::message::{Channel, Message, Note, Receipt, Remit, encode};
use poletop_protocol::record;
use poletop_protocol::{Frame, Instant};

pub const GATEWAY: &str = "bus/b";
pub const HOSTS: [&str; 3] = ["first", "second", "third"];

pub fn id(name: &str) -> NodeId {
    NodeId::of(name)
}

pub fn contact(name: &str) -> Contact {
    Contact { name: name.into(), address: "".into() }
}

/// The only one.
pub fn device() -> DeviceName {
    DeviceName { table: "inverter".into(), id: "i".into() }
}

pub fn leased(name: &str, failsafe: f64) -> Output {
    output(name, OutputKind::leased(Number::from_f64(failsafe)))
}

/// A `hold` output whose command any gap ends.
pub const SURE: OutputKind = OutputKind::Hold(poletop_plan::Repeats::AfterAGap { memory: 0 });

pub fn output(name: &str, kind: OutputKind) -> Output {
    Output { device: device(), name: name.into(), kind, awaits_reports: false }
}

pub fn input(name: &str, columns: &[&str]) -> Input {
    Input {
        device: device(),
        name: name.into(),
        columns: columns.iter().map(|&it| it.into()).collect(),
        lane: 0,
        is_optional: false,
        is_timed: false,
        is_scheduled: false,
        held_for: Default::default(),
        known_as: None,
    }
}

/// A seal is the hash of what is sealed, and then the sealer's name. That begins with `keeper` if it may seal.
/// A `+` after it stands for a key of the second generation.
pub struct Seals;

impl Signatures for Seals {
    fn sealed_by(&self, body: &[u8], seal: &[u8]) -> Option<NodeId> {
        let name = str::from_utf8(seal.strip_prefix(blake3::hash(body).as_bytes())?).ok()?;
        name.starts_with("keeper").then(|| id(name.trim_end_matches('+')))
    }

    fn generation_in(&self, seal: &[u8]) -> KeyGeneration {
        KeyGeneration(if seal.ends_with(b"+") { 2 } else { 1 })
    }

    fn gateways_key(&self, text: &[u8], signature: &[u8]) -> Option<KeyId> {
        let name = str::from_utf8(signature.strip_prefix(blake3::hash(text).as_bytes())?).ok()?;
        Some(KeyId { holder: id(name.trim_end_matches('+')), generation: self.generation_in(signature) })
    }

    fn is_an_administrators(&self, statement: &str, signature: &[u8]) -> bool {
        statement.as_bytes() == signature
    }
}

pub fn seal_of(sealer: &str) -> impl FnOnce(&[u8]) -> Vec<u8> {
    |body| [blake3::hash(body).as_bytes(), sealer.as_bytes()].concat()
}

pub fn revocation(name: &str) -> SignedRevocation {
    let unsigned = SignedRevocation { name: name.into(), request: "1".into(), signature: Vec::new(), below: None };
    SignedRevocation { signature: unsigned.statement().into(), ..unsigned }
}

pub fn retiring_the_first_key_of(name: &str) -> SignedRevocation {
    let unsigned = SignedRevocation { below: Some(KeyGeneration(2)), ..revocation(name) };
    SignedRevocation { signature: unsigned.statement().into(), ..unsigned }
}

fn no_saves() -> Manifest {
    Manifest::bare(id(HOSTS[0]).home_site(), Revision(0), &[id(GATEWAY)])
}

/// One scope's plan, which is named by its revision.
#[derive(Clone)]
pub struct Plan {
    pub revision: u64,
    pub timing: Timing,
    pub gateway: &'static str,
    pub sealer: &'static str,
    pub hosts: Vec<&'static str>,
    /// Of each host.
    pub address: &'static str,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    pub dropped: Vec<Dropped>,
    pub program: ProgramName,
    /// The plans of other programs, which stay as they are.
    pub beside: Vec<Plan>,
    pub revocations: Vec<SignedRevocation>,
    pub drops: Drops,
    /// All of its manifest but the slice.
    pub saves: Manifest,
}

impl Plan {
    pub fn new(revision: u64, outputs: impl Into<Vec<Output>>) -> Plan {
        let (hosts, inputs, outputs, revocations) = (HOSTS.into(), Vec::new(), outputs.into(), Vec::new());
        let (dropped, drops) = (Vec::new(), Drops::default());
        Plan {
            revision,
            timing: Timing::USUAL,
            gateway: GATEWAY,
            sealer: "keeper",
            hosts,
            address: "",
            inputs,
            outputs,
            dropped,
            program: ProgramName::MAIN,
            beside: Vec::new(),
            revocations,
            drops,
            saves: no_saves(),
        }
    }

    /// If it has no outputs of its own, the gateway then has no duty.
    pub fn with_dropped(self, output: Output) -> Plan {
        Plan { dropped: vec![Dropped { output, since: Revision(self.revision) }], ..self }
    }

    /// The deploy with that revision has dropped the `kept` state with this name and these columns.
    pub fn after_a_drop(mut self, revision: u64, name: &str, columns: &[&str]) -> Plan {
        self.drops.extend([(Declaration::of(&device().table, name, columns.iter().copied()), Revision(revision))]);
        self
    }

    pub fn manifest(&self) -> SealedManifest {
        Manifest { slices: vec![Revision(self.revision)], ..self.saves.clone() }.seal(seal_of(self.sealer))
    }

    fn part(&self) -> Option<Arc<Part>> {
        let (revision, (shape, _)) =
            (Revision(self.revision), Shape::of(crate::relay::circuit(&self.inputs, &self.outputs)));
        let (inputs, outputs) = (self.inputs[..].into(), self.outputs[..].into());
        let leaf = Leaf {
            name: self.gateway.into(),
            position: 1,
            inputs,
            outputs,
            shape: 0,
            constants: [].into(),
            shares: SharesName(0),
        };
        let part = Part {
            program: self.program.clone(),
            plan: PlanName(self.revision),
            tree: TreeName(self.revision),
            revision,
            timing: self.timing,
            gateways: vec![leaf],
            shapes: vec![shape],
            ..Part::default()
        };
        (!self.outputs.is_empty() || self.dropped.is_empty()).then(|| Arc::new(part))
    }

    pub fn sealed(&self) -> SealedAssignment {
        let revision = Revision(self.revision);
        let (hosts, contacts) =
            self.hosts.iter().map(|name| (id(name), Contact { address: self.address.into(), ..contact(name) })).unzip();
        let label = Label { site: id(HOSTS[0]).home_site(), revision, hosts, depots: Vec::new() };
        let ((neighbours, keeps, keepers), revocations) = (Default::default(), self.revocations.clone());
        let parts = Vec::from_iter(self.beside.iter().chain([self]).filter_map(Plan::part));
        let (dropped, drops) = ([(self.gateway.into(), self.dropped.clone())].into(), self.drops.clone());
        let slice = Slice {
            label,
            parts,
            dropped,
            merges_claims: !self.program.is_main() || !self.beside.is_empty(),
            neighbours,
            keeps,
            keepers,
            revocations,
            drops,
            contacts,
        };
        let sealed = slice.seal_with(&[], seal_of(self.sealer)).with_manifest(&self.manifest());
        Assignments::of(&slice).excerpt(id(self.gateway), &sealed).unwrap()
    }

    /// Its assignment with no manifest, as earlier releases stored them.
    pub fn as_first_stored(&self) -> (Vec<u8>, Vec<[u8; 32]>, [u8; 32], Vec<u8>) {
        postcard::from_bytes(&postcard::to_stdvec(&self.sealed()).unwrap()).unwrap()
    }

    pub fn message(&self) -> Message {
        Message::Assignment(Box::new(self.sealed()), self.revocations.clone(), Default::default(), Vec::new())
    }
}

/// They grant a permit at once, through any host.
pub struct Keepers {
    pub has_leader: bool,
    pub permits_left: u32,
    pub leader: &'static str,
    /// Of the last entry of their log.
    pub index: u64,
    /// Of the gateway's slice.
    pub revision: u64,
    pub terms: Terms,
    /// What permits say of its slice.
    pub is_assigned: bool,
    pub hosts: Vec<Contact>,
    pub series: Series,
    pub drops: Drops,
    pub states: Vec<SavedState>,
    pub commands: Vec<SentCommand>,
    /// What is in force besides the plan.
    pub saves: Manifest,
    /// The pieces that they have been told of in any request that drew a permit.
    pub weighed: BTreeSet<DirectiveId>,
    /// The last request that reached them.
    pub request: Option<PermitRequest>,
    pub last_granted: Option<SealedPermits>,
}

impl Keepers {
    pub fn new(revision: u64) -> Keepers {
        let terms = Terms { devices: vec![device()], ..Terms::default() };
        Keepers {
            has_leader: true,
            is_assigned: true,
            hosts: Vec::new(),
            permits_left: u32::MAX,
            leader: "keeper",
            index: 0,
            revision,
            terms,
            series: Series(1),
            drops: Drops::default(),
            states: Vec::new(),
            commands: Vec::new(),
            saves: no_saves(),
            weighed: BTreeSet::new(),
            request: None,
            last_granted: None,
        }
    }

    fn standing(&self) -> Standing {
        let overrides = Directive::digest_of(self.saves.pieces_for(id(GATEWAY)));
        match (self.is_assigned, self.saves.number) {
            (false, _) => Standing::Unassigned,
            (true, 0) => Standing::Assigned,
            (true, number) => Standing::Under(InForce { number, overrides, booklet: None }),
        }
    }

    fn answer(&mut self, request: PermitRequest) -> Option<SealedPermits> {
        let sent = request.sent.iter().flat_map(|word| word.commands.clone()).filter(|_| self.has_leader);
        sent.for_each(|command| command.merge_into(&mut self.commands));
        for row in request.kept.iter().filter(|_| self.has_leader).flat_map(|word| &word.rows) {
            let copy = self.states.iter().position(|it| it.name == row.name).map(|at| self.states.remove(at));
            let copy = copy.filter(|copy| !self.drops.voids(copy));
            self.states.push(copy.map_or(row.clone(), |copy| row.over(&copy, self.series)));
        }
        let PermitRequest { nonce, terms, .. } = *self.request.insert(request);
        if !self.has_leader || terms == Some(self.terms.digest_with(&self.commands)) {
            return None;
        }
        self.permits_left = self.permits_left.checked_sub(1)?;
        self.index += 1;
        let inventory = self.request.iter().flat_map(|request| &request.inventory);
        self.weighed.extend(inventory.flat_map(|it| &it.overrides).map(|piece| piece.id()));
        let (number, revision, terms) = (number_at(self.index), Revision(self.revision), self.terms.clone());
        let permit = Permit {
            is_first: false,
            gateway: id(GATEWAY),
            nonce,
            number,
            series: self.series,
            revision,
            terms,
            standing: self.standing(),
            hosts: self.hosts.clone(),
            states: self.states.iter().filter(|it| !self.drops.voids(it)).cloned().collect(),
            commands: self.commands.clone(),
        };
        self.last_granted = Some(SealedPermits::new(vec![permit], seal_of(self.leader)));
        self.last_granted.clone()
    }
}

/// It answers check-ins as a controller does, and computes nothing.
pub struct Host {
    pub name: &'static str,
    pub links: Links,
    pub is_reachable: bool,
    pub plan: Plan,
    /// The newest that the gateway has sent.
    pub note: Option<Note>,
    /// That of the newest under each plan.
    pub numbers: BTreeMap<TreeName, u8>,
    /// Whether the last check-in asked it to pass a request on, even if it were no depot.
    pub must_relay: bool,
    pub readings: Option<Arc<Frame>>,
    pub old_plans_readings: Option<Arc<Frame>>,
    /// The plan of each note that has wanted this host.
    pub wanted: Vec<TreeName>,
    pub check_ins: u32,
    pub remit: Option<Remit>,
    pub record: record::Kept,
    /// Whether it hears what the gateway says of that.
    pub keeps_a_record: bool,
    /// The length of each message that it has heard of that.
    pub record_bytes: Vec<usize>,
    pub is_strained: bool,
    pub reply_to_a_question: fn(u64) -> Option<CatchingUp>,
    /// Whether its slice has the gateway.
    pub is_assigned: bool,
    /// The last that the gateway has said it has no duty for.
    pub lacked: Option<Channel>,
    /// How many of its questions have been answered.
    pub replies: Vec<Vec<u8>>,
    pub confirmation: Option<Confirmation>,
    pub directive_talk: Vec<DirectiveTalk>,
    /// The digest of the rows that the gateway last said it has.
    pub booklet: u64,
    pub wants_a_booklet: bool,
    /// How often the gateway has shown it its assignment.
    pub showings: usize,
}

impl Host {
    pub fn new(name: &'static str, plan: Plan) -> Host {
        let security = Box::new(Unsecured { me: id(name), is_gateway: false });
        let links = Links::new(Instant(0), id(name), id(name).0, security);
        Host {
            name,
            links,
            is_reachable: true,
            plan,
            note: None,
            numbers: BTreeMap::new(),
            must_relay: false,
            readings: None,
            old_plans_readings: None,
            wanted: Vec::new(),
            check_ins: 0,
            remit: None,
            record: record::Kept::default(),
            keeps_a_record: true,
            record_bytes: Vec::new(),
            reply_to_a_question: |number| Some(CatchingUp::Reply(number, None, Rows::Settled, Vec::new())),
            is_strained: false,
            is_assigned: true,
            lacked: None,
            replies: Vec::new(),
            confirmation: None,
            directive_talk: Vec::new(),
            booklet: 0,
            wants_a_booklet: false,
            showings: 0,
        }
    }

    pub fn reply(&mut self, keepers: &mut Keepers) {
        while let Some(event) = self.links.poll_event() {
            match event {
                Event::Message(_, Message::Directives(DirectiveTalk::CatchingUp(CatchingUp::Question(number)))) => {
                    if let Some(reply) = (self.reply_to_a_question)(number) {
                        self.links.send(id(GATEWAY), reply.into());
                    }
                }
                Event::Message(_, Message::CheckIn(check_in)) => {
                    self.check_ins += 1;
                    self.remit = check_in.remit.or(self.remit);
                    let revision = Revision(self.plan.revision);
                    if revision > check_in.revision && self.is_assigned {
                        self.links.send(id(GATEWAY), self.plan.message());
                    }
                    if self.plan.saves.number > 0 {
                        self.links.send(
                            id(GATEWAY),
                            Message::Directives(DirectiveTalk::Give(Given::Manifest(self.plan.manifest()))),
                        );
                    }
                    self.must_relay = check_in.lacks_a_depot;
                    if let Some(sealed) = check_in.request.and_then(|request| keepers.answer(request)) {
                        self.links.send(id(GATEWAY), Message::Permits(sealed));
                    }
                    let receipt = Receipt {
                        revision,
                        is_assigned: self.is_assigned,
                        is_depot: true,
                        is_strained: self.is_strained,
                        remit: self.remit,
                        record: self.record.name(),
                    };
                    self.links.send(id(GATEWAY), Message::Receipt(receipt));
                }
                Event::Message(_, Message::Taken(Taken::Assignment { remit: revision, .. }, _)) => {
                    self.remit = self.remit.map(|remit| Remit { revision, ..remit });
                }
                Event::Message(_, Message::Record(talk)) if self.keeps_a_record => {
                    self.record_bytes.push(encode(&talk).len());
                    self.links.send(id(GATEWAY), Message::Record(self.record.answer(talk).unwrap()));
                }
                Event::Message(_, Message::Headcount(HeadcountTalk::Gateway(_, it))) => self.confirmation = Some(it),
                Event::Message(_, Message::Directives(talk)) => self.directive_talk.push(talk),
                Event::Message(_, Message::Schedules(ScheduleTalk::Has { booklet, wants })) => {
                    (self.booklet, self.wants_a_booklet) = (booklet.digest, wants)
                }
                Event::Message(_, Message::Assignment(..)) => self.showings += 1,
                Event::Message(_, Message::NoSuchDuty(channel)) => self.lacked = Some(channel),
                Event::Message(_, Message::Reply(bytes)) => self.replies.push(bytes),
                Event::Message(_, Message::Note(note)) => {
                    self.readings = note.frame.clone().map(|dated| dated.frame).or(self.readings.take());
                    if note.frame.is_some() && note.channel.tree != TreeName(self.plan.revision) {
                        self.old_plans_readings.clone_from(&self.readings);
                    }
                    let Header::Up(up) = note.header else { panic!("a gateway has no children") };
                    self.wanted.extend(up.counts_on_us().then_some(note.channel.tree));
                    self.numbers.insert(note.channel.tree, up.number);
                    self.note = Some(note);
                }
                _ => {}
            }
        }
        self.links.flush();
    }
}
