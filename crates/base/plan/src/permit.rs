//! A gateway's leave to write to its devices, and the number that its versions begin with.
//!
//! Any disk may be old after a restart, and only the keepers catch up. So only they can say which number is the highest,
//! and whose a device is. A gateway asks at each start, and the leader answers once it has committed an entry in its log.
//!
//! A deploy that takes a device from a gateway makes that gateway its *holder*. No permit names the device until the holder
//! has taken a permit without it, and has said so in a [`LetGo`]. `docs/gateway.md` has the rules.

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_number::Number;
use serde::{Deserialize, Serialize};

use crate::directive::{Directive, Headcount, SealedDirective, Subject};
use crate::kept::{SavedState, Series};
use crate::manifest::SealedManifest;
use crate::schedule::{Mark, SealedBundle};
use crate::write::{Delivery, Sending};
use crate::{Assignment, Contact, DeviceName, KeyId, NodeId, Revision, Signatures, SiteId, Slice};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    pub gateway: NodeId,
    /// That of the request which it answers.
    pub nonce: u64,
    /// From [`number_at`]. All the rest is as of that entry.
    pub number: u64,
    pub series: Series,
    /// Of the gateway's slice. An assignment that is older may have plans which its devices have moved past.
    pub revision: Revision,
    pub terms: Terms,
    /// No earlier permit has named any of its devices.
    pub is_first: bool,
    pub standing: Standing,
    /// Those of its site, if it was searching for them.
    pub hosts: Vec<Contact>,
    /// The keepers' copies of the `kept` rows of the devices that it has or holds.
    pub states: Vec<SavedState>,
    /// All that the keepers have been told of the devices that it has or holds.
    pub commands: Vec<SentCommand>,
}

/// An enum, so that overrides cost no byte while there are none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It is in no slice. The permit's revision is then that of the whole plan.
    Unassigned,
    /// On a grid that has had no override and no schedule.
    Assigned,
    Under(InForce),
}

/// What is in force for one gateway besides its slice. Keepers can say this before they have compiled the plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InForce {
    /// No [manifest](crate::manifest) that was made by then has a higher one.
    pub number: u64,
    /// A [digest](Directive::digest_of) of the names of its pieces of overrides.
    pub overrides: u64,
    /// `None` on a grid that has had no schedule.
    pub booklet: Option<Mark>,
}

impl Permit {
    pub fn is_assigned(&self) -> bool {
        self.standing != Standing::Unassigned
    }

    pub fn in_force(&self) -> InForce {
        if let Standing::Under(in_force) = self.standing { in_force } else { InForce::default() }
    }
}

/// The last command to a `hold` output that cannot be read back. Only this can say what the device has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentCommand {
    pub device: DeviceName,
    pub output: Arc<str>,
    /// Rises with each change to the rest, through any restart or move, as a version does. See [`SentCommand::stamp_after`].
    pub stamp: u64,
    /// Its value, and what became of it at which gateway. `None` once it has ended, or if the device did not take it.
    pub in_force: Option<(Number, Sending, NodeId)>,
    /// Its number, if the program gave it one.
    pub number: Option<Number>,
    /// The rules have since given no value, which may have been a fault's doing. Nobody can then say whether the same value is a new command.
    pub is_interrupted: bool,
    pub later: Later,
}

/// Which commands may have been sent after the one in a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Later {
    /// None, since its gateway has let go of the device.
    None,
    /// This gateway sends each as soon as its own disk has it.
    OnDiskOf(NodeId),
    /// Any, since that disk has been lost, or its gateway revoked.
    Lost,
}

/// A gateway's word of what it has sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentCommands {
    pub commands: Vec<SentCommand>,
    /// The gateway's own, over [`SentCommands::text`].
    pub signature: Vec<u8>,
}

/// All of a permit that a running gateway may need a new one for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms {
    /// The gateway's in the grid model, less any that are held.
    pub devices: Vec<DeviceName>,
    /// Those that it is the holder of, in order.
    pub held: Vec<DeviceName>,
    pub holding: Holding,
}

/// A holder's has the number at the last deploy that made it one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Holding {
    #[default]
    Nothing,
    /// Other gateways are waiting for all of its devices.
    Wanted(u64),
    /// Those at these places in [`Terms::held`] have left the grid model, so it lets go of each only when that has its fail-safes.
    Removed(u64, Vec<usize>),
}

impl Holding {
    pub fn since(&self) -> Option<u64> {
        if let Holding::Wanted(since) | Holding::Removed(since, _) = self { Some(*since) } else { None }
    }
}

impl Terms {
    /// The held devices that no gateway is waiting for.
    pub fn removed(&self) -> BTreeSet<DeviceName> {
        let Holding::Removed(_, places) = &self.holding else { return BTreeSet::new() };
        places.iter().filter_map(|&place| self.held.get(place).cloned()).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermitRequest {
    /// Random at each start, and new after each permit, so that no permit from before the request can answer it.
    pub nonce: u64,
    /// The digest of the terms that the gateway has. The leader does not answer while it would give the same again.
    pub terms: Option<u64>,
    pub let_go: Option<LetGo>,
    /// Those that its last permit lacked.
    pub sent: Option<Box<SentCommands>>,
    pub kept: Option<Box<KeptRows>>,
    pub search: Option<Search>,
    /// In answer to a summons.
    pub inventory: Option<Box<Inventory>>,
}

impl PermitRequest {
    /// Whether it has anything that the gateway has signed.
    pub fn has_a_word(&self) -> bool {
        self.let_go.is_some() || self.sent.is_some() || self.kept.is_some() || self.inventory.is_some()
    }

    /// Whether it is from a gateway with nothing to do, which is to be told its hosts when a deploy gives it work.
    pub fn is_an_idle_search(&self) -> bool {
        self.search.is_some_and(|search| !search.has_duties) && self.let_go.is_none()
    }
}

/// No controller that the gateway knows has an assignment for it. Its bus may have moved to another area, or a deploy may
/// have left it nothing to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Search {
    /// The newest revision for which it knows its hosts.
    pub known: Revision,
    /// Whether its assignment has any.
    pub has_duties: bool,
}

impl Search {
    /// A gateway that may be idle for good searches only this often.
    pub const PERIOD: std::time::Duration = std::time::Duration::from_secs(20);
}

/// A gateway's word that it has obeyed the permit with this number, and will not write to any device that it lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LetGo {
    pub number: u64,
    /// Except these removed ones, which have yet to take their fail-safes.
    pub awaited: BTreeSet<DeviceName>,
    /// Those that it kept for such devices.
    pub states: Vec<SavedState>,
    /// Some of those that bound such devices. The keepers may have lost them. They are not signed, and can only delay a move.
    pub overrides: Vec<Subject>,
    /// The gateway's own, over [`LetGo::text`], since controllers carry it to the keepers.
    pub signature: Vec<u8>,
}

/// A gateway's word of the `kept` rows that the keepers lack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptRows {
    pub rows: Vec<SavedState>,
    /// Over [`KeptRows::text`].
    pub signature: Vec<u8>,
}

/// A gateway's word of what its last permit gave it, by its disk. Keepers that have lost part of their log need this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The keepers' grid model may not have it.
    pub gateway: Arc<str>,
    /// That permit's, or 0 if it knows of none.
    pub number: u64,
    pub devices: Vec<DeviceName>,
    /// It has restarted since that permit, so all this rests on a disk that may be old.
    pub is_from_disk: bool,
    /// The pieces that it obeys though their seals no longer count. It drops any that its next permit does not replace.
    pub overrides: Vec<Directive>,
    /// Over [`Inventory::text`].
    pub signature: Vec<u8>,
}

/// Requests, each with its gateway, as a controller passes them on.
pub type PermitRequests = Vec<(NodeId, PermitRequest)>;

/// As many permits as fit a datagram, under one seal. Each of their gateways is sent them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedPermits {
    pub permits: Arc<[Permit]>,
    seal: Arc<[u8]>,
}

/// What the leader has the controller on its board send towards gateways.
#[derive(Clone, Debug)]
pub enum ForGateways {
    /// By way of the controller that passed their requests on.
    Permits { relay: NodeId, sealed: SealedPermits },
    /// These are holders or are missed in a roll call, and must ask for a permit. They may be in any area.
    Summons(Vec<NodeId>),
    /// These holders' devices are about to be released, so their hosts are to show their records. They too may be in any area.
    Recollect(Vec<NodeId>),
    /// These have asked by way of this controller, and must ask again with their [`Inventory`].
    RollCall { relay: NodeId, gateways: Vec<NodeId> },
    /// This keeper has led since its board asked the question with that number.
    Led(u64, Handover),
    /// Any keeper may send these...
    Directives(Vec<SealedDirective>),
    /// ...and these, which each take the place of the last for their sites...
    Manifests(Vec<SealedManifest>),
    /// ...and begin this.
    Headcount(Headcount),
    /// The ledger has these lifts, which the board has told of.
    Lifted(Vec<Subject>),
    /// An unsaved stop whose time has run out. It is dropped, unless some other node has it.
    Recall(Subject),
    /// Each takes the place of the last that this keeper gave for its site. A site that has gone has `None`.
    Bundles(Vec<(SiteId, Option<Arc<SealedBundle>>)>),
}

/// Whether the leader has given its board each slice, override and schedule that had been saved by some time.
#[derive(Clone, Copy, Debug)]
pub enum Handover {
    UnderWay,
    Done { has_a_plan: bool },
}

/// A version is a permit's number times this, plus a count of writes. That is sixty years at five a second.
pub const VERSIONS_IN_A_PERMIT: u64 = 10_000_000_000;

/// A gateway's stamps are multiples of this.
const STAMP_STEP: u64 = 100;

/// The number of a permit that is granted by this entry of the keepers' log. Gateways once counted their own starts
/// instead, and the offset puts their new versions above those.
pub fn number_at(index: u64) -> u64 {
    index.saturating_add(100_000)
}

/// Divides `items`, in order, into lists that each encode to about this many bytes at most, or have one item.
pub fn in_batches<T: Serialize>(items: impl IntoIterator<Item = T>, bytes: usize) -> Vec<Vec<T>> {
    let (mut batches, mut room) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let size = postcard::experimental::serialized_size(&item).expect("permits and requests always encode");
        match batches.last_mut().filter(|_| size <= room) {
            Some(batch) => batch.push(item),
            None => {
                batches.push(vec![item]);
                room = bytes;
            }
        }
        room = room.saturating_sub(size);
    }
    batches
}

/// For tests that have no keepers: grants each request all the devices that its gateway has an output of in these slices.
pub fn grant_as_planned(slices: &[Slice], index: u64, requests: &PermitRequests) -> Vec<Permit> {
    let grant = |assignment: Assignment| {
        let (gateway, request) = requests.iter().find(|(gateway, _)| *gateway == NodeId::of(&assignment.gateway))?;
        let devices = assignment.duties.iter().flat_map(|duty| duty.outputs.iter()).map(|output| output.device.clone());
        let terms = Terms { devices: devices.collect(), ..Terms::default() };
        let (nonce, number, revision) = (request.nonce, number_at(index), assignment.revision);
        Some(Permit {
            gateway: *gateway,
            nonce,
            number,
            series: Series::default(),
            revision,
            terms,
            is_first: true,
            standing: Standing::Assigned,
            hosts: Vec::new(),
            states: request.kept.iter().flat_map(|it| it.rows.clone()).collect(),
            commands: Vec::new(),
        })
    };
    slices.iter().flat_map(Slice::assignments).filter_map(grant).collect()
}

impl Terms {
    /// The most bytes that the names of one gateway's devices may take, since its permit is one message.
    pub const LONGEST: usize = 2_200_000;

    /// What a device counts for against that.
    pub fn bytes_of(device: &DeviceName) -> usize {
        postcard::experimental::serialized_size(device).expect("a name always encodes")
    }

    /// For [`PermitRequest::terms`]. It also changes when an operator settles one of the permit's commands.
    pub fn digest_with<'a>(&self, commands: impl IntoIterator<Item = &'a SentCommand>) -> u64 {
        self.digest().wrapping_add(commands.into_iter().filter_map(SentCommand::in_doubt).count() as u64)
    }

    pub fn digest(&self) -> u64 {
        u64::from_le_bytes(*blake3::hash(&encode(self)).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

impl LetGo {
    /// What a gateway signs.
    pub fn text(&self) -> Vec<u8> {
        encode(&(self.number, &self.awaited, &self.states))
    }
}

impl Inventory {
    pub const MOST_OVERRIDES: usize = 256;

    /// What a gateway signs.
    pub fn text(&self) -> Vec<u8> {
        encode(&("inventory", self.number, &self.devices, self.is_from_disk, &self.overrides))
    }
}

impl KeptRows {
    /// What a gateway signs.
    pub fn text(&self) -> Vec<u8> {
        encode(&("kept rows", &self.rows))
    }

    /// Whether one permit has room for these devices and these rows.
    pub fn fit<'a>(
        devices: impl IntoIterator<Item = &'a DeviceName>,
        rows: impl IntoIterator<Item = &'a SavedState>,
    ) -> bool {
        let bytes_of = |row: &SavedState| postcard::experimental::serialized_size(row).expect("a row always encodes");
        devices.into_iter().map(Terms::bytes_of).chain(rows.into_iter().map(bytes_of)).sum::<usize>() <= Terms::LONGEST
    }
}

impl SentCommand {
    /// Takes the place of the gateway once the device has left the grid, so that its command raises no alarm until it is back.
    pub const BEFORE_A_REMOVAL: NodeId = NodeId(0);

    /// Stands for each output of its device that has no record of its own.
    pub const ANY_OUTPUT: &str = "";

    /// The record of an output that has no command in force.
    pub fn none(device: DeviceName, output: Arc<str>, stamp: u64, later: Later) -> SentCommand {
        SentCommand { device, output, stamp, in_force: None, number: None, is_interrupted: false, later }
    }

    /// A gateway's next stamp. The keepers [amend](SentCommand::amend) a record in steps of 1, so a later one that they have not
    /// heard of still wins.
    pub fn stamp_after(stamp: u64) -> u64 {
        (stamp / STAMP_STEP + 1).saturating_mul(STAMP_STEP)
    }

    pub fn amend(&mut self, change: impl FnOnce(&mut SentCommand)) {
        change(self);
        self.stamp = self.stamp.saturating_add(1);
    }

    pub fn is_an_amendment_of(&self, other: &SentCommand) -> bool {
        self.stamp / STAMP_STEP == other.stamp / STAMP_STEP
    }

    /// As a gateway takes it whose disk is old. An operator's order to send it may have been obeyed.
    pub fn with_later_ones_lost(mut self) -> SentCommand {
        if let Some((_, Sending { delivery: delivery @ Delivery::Failed, .. }, _)) = &mut self.in_force {
            *delivery = Delivery::Unknown;
        }
        SentCommand { later: Later::Lost, ..self }
    }

    pub fn delivery(&self) -> Option<Delivery> {
        self.in_force.map(|(_, sending, _)| sending.delivery)
    }

    /// Its value, if the rules give it, its outcome is unknown and its device is in the grid.
    pub fn in_doubt(&self) -> Option<Number> {
        let (value, sending, sender) = self.in_force.filter(|_| !self.is_interrupted)?;
        (sending.delivery == Delivery::Unknown && sender != SentCommand::BEFORE_A_REMOVAL).then_some(value)
    }

    /// As an operator names it, with the device as `table/id`.
    pub fn is_named(&self, device: &str, output: &str) -> bool {
        *self.output == *output && self.device.to_string() == device
    }

    pub fn is_to(&self, device: &DeviceName, output: &str) -> bool {
        self.device == *device && *self.output == *output
    }

    /// Whether its stamp is beyond all that a permit with this number allows. Only a thief or lost keepers can have made it
    /// so, and if it were kept, later records would lose to it.
    pub fn is_from_after(&self, number: u64) -> bool {
        self.stamp / VERSIONS_IN_A_PERMIT > number
    }

    pub fn is_news_to(&self, known: &[SentCommand]) -> bool {
        !known.iter().any(|it| it.is_to(&self.device, &self.output) && it.stamp >= self.stamp)
    }

    /// Takes the place of any older one to the same output.
    pub fn merge_into(self, known: &mut Vec<SentCommand>) {
        if self.is_news_to(known) {
            known.retain(|it| !it.is_to(&self.device, &self.output));
            known.push(self);
        }
    }
}

impl SentCommands {
    /// What a gateway signs. It is a hash, so the signature will not do for a [`LetGo`].
    pub fn text(&self) -> [u8; 32] {
        blake3::derive_key("poletop 1 sent commands", &encode(&self.commands))
    }
}

impl SealedPermits {
    pub fn new(permits: Vec<Permit>, sign: impl FnOnce(&[u8]) -> Vec<u8>) -> SealedPermits {
        SealedPermits { seal: sign(&text(&permits)).into(), permits: permits.into() }
    }

    /// `None` if they are forged or damaged.
    pub fn sealer(&self, signatures: &dyn Signatures) -> Option<KeyId> {
        signatures.sealing_key(&text(&self.permits), &self.seal)
    }
}

/// What a keeper signs. It is shorter than what it signs for a slice, so neither seal will do for the other.
fn text(permits: &[Permit]) -> [u8; 32] {
    blake3::derive_key("poletop 1 permits", &encode(&permits))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("permits and requests always encode")
}
