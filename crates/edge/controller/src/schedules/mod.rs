//! Carries bundles of schedules from the keepers' boards to each area's depots, and on to the hosts. `handing` gives each gateway
//! its booklet.
//!
//! A controller that gets a bundle tells those after it that it has *news*, until they show that they lack nothing. Each fetches
//! from one source at a time, in small `pieces`, so nothing queues up in front of control or a stop. Word of which gateways
//! have their booklets goes back the same way. Bundles are kept only in memory: after a restart they are offered again.

mod handing;
mod named;
mod pieces;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use handing::{DEAF, Handing};
use pieces::{Incoming, Outgoing, Progress};
use poletop_plan::directive::FromTheField;
use poletop_plan::manifest::Manifest;
use poletop_plan::permit::in_batches;
use poletop_plan::schedule::{Mark, ScheduleTalk, SealedBundle, SentBundle, Uptake};
use poletop_plan::{NodeId, Revision, Signatures, SiteId};
use poletop_protocol::link::Sender;
use poletop_protocol::message::{Message, encode};

use crate::outside::Outside;
use crate::stock::Stock;
use crate::{Action, Instant};

/// What a stream of bundles begins with. One of slices begins with their number, and ends there if that is 0.
pub const BUNDLES: u8 = 0;
/// Each source leaves the work to the one before it for this long.
const TURN: Duration = Duration::from_secs(1);
const FIRST_RETRY: Duration = Duration::from_millis(400);
/// For a peer that is lately heard, and for one that is not.
const LONGEST_RETRIES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];
/// A peer that has said nothing for this long may be gone.
const SILENCE: Duration = Duration::from_secs(2);
/// To a depot, and to a pole, for which it is 70 ms of a poor link. A batch is one piece, unless one bundle is longer.
const PIECE_BYTES: [usize; 2] = [256 << 10, 2_200];
/// Half of a poor link. What takes longer is taken to be lost.
const SLOWEST_BYTES_PER_S: f64 = 16_000.0;
/// So that word of the gateways fits a datagram.
const UPTAKE_BYTES: usize = 900;
/// A silent source is told of the gateways in one round of so many.
const ROUNDS_FOR_THE_SILENT: u64 = 4;
/// A bundle may come before its site's slice, and is kept this long without.
const KEPT_WITH_NO_SLICE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Courier {
    held: BTreeMap<SiteId, Held>,
    /// On a keeper's board: the bundles that wait for their slices, by the revisions of those.
    queued: BTreeMap<SiteId, BTreeMap<Revision, Arc<SealedBundle>>>,
    /// The sites of those that may now be due, and [`Stock::steps`] at the last look.
    stirred: Vec<SiteId>,
    steps: u64,
    /// The sites that each controller is a depot or a host of.
    sites_of: BTreeMap<NodeId, BTreeSet<SiteId>>,
    /// Those who may lack some bundle.
    behind: BTreeMap<NodeId, Errand>,
    sending: BTreeMap<NodeId, Outgoing>,
    fetching: Option<Incoming>,
    /// For each that has sent news, the sites whose uptake it has yet to note. This board's keeper is under its own id.
    untold: BTreeMap<NodeId, BTreeSet<SiteId>>,
    next_reminder: Option<Instant>,
    next_sweep: Option<Instant>,
    handing: Handing,
    /// The latest save that a gateway has said it follows, and when the keepers were last told of a lost one.
    followed: u64,
    told_of_a_loss: Option<Instant>,
}

struct Held {
    sealed: Arc<SealedBundle>,
    since: Instant,
    /// Whether the keeper on this board has a bundle for its site.
    is_published: bool,
    /// The digest of the one before, with those of its booklets. A peer that has that is sent only what differs.
    before: Option<(u64, Vec<u64>)>,
    uptake: Uptake,
    /// When it last came a step nearer to any of its gateways that lacked it.
    moved: Instant,
}

/// Something that a peer is told until it shows that there is no need.
#[derive(Clone, Copy)]
struct Errand {
    due: Instant,
    retry: Duration,
    /// What it has been sent may be on its way until then.
    sending_until: Instant,
}

impl Errand {
    fn at(due: Instant) -> Errand {
        Errand { due, retry: FIRST_RETRY, sending_until: Instant::LONG_AGO }
    }

    fn sending(bytes: usize, now: Instant) -> Errand {
        let sending_until = now + TURN + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_S);
        Errand { sending_until, ..Errand::at(now + FIRST_RETRY) }
    }

    fn put_off(&mut self, peer: NodeId, out: &Outside) {
        let is_silent = out.links.heard(peer).is_none_or(|at| out.now - at > SILENCE);
        self.retry = self.retry.min(LONGEST_RETRIES[usize::from(is_silent)]);
        (self.due, self.retry) = (out.now + self.retry, self.retry * 2);
    }
}

fn tell(peer: NodeId, talk: ScheduleTalk, out: &mut Outside) {
    out.links.send(peer, Message::Schedules(talk));
}

fn digests(sealed: &SealedBundle) -> (u64, Vec<u64>) {
    (sealed.mark().digest, (0..sealed.bundle.booklets.len()).map(|place| sealed.digest_at(place)).collect())
}

impl Held {
    fn is_taken_by_all(&self) -> bool {
        (0..self.sealed.bundle.gateways.len()).all(|place| self.uptake.has(place))
    }

    /// Encoded, for a peer that has this.
    fn to_send(&self, theirs: Option<&Mark>) -> Vec<u8> {
        let own = digests(&self.sealed);
        let known = self.before.iter().chain([&own]).find(|known| theirs.is_some_and(|it| it.digest == known.0));
        encode(&self.sealed.to_send(known.map_or(&[], |(_, booklets)| booklets)))
    }

    /// How long this controller leaves a peer to others. `None` if it is no source of that peer's.
    fn wait_for(&self, peer: NodeId, stock: &Stock, out: &Outside) -> Option<Duration> {
        let depots = &self.sealed.bundle.depots;
        let rank_of = |node| depots.iter().position(|&depot| depot == node).map(|rank| rank as u32);
        let as_a_keeper = match rank_of(peer) {
            _ if !self.is_published => None,
            _ if depots.is_empty() => Some(0),
            Some(rank) => Some(2 * rank),
            // A pole calls the keepers only when it has lost its depots.
            None => out.links.heard(peer).map(|_| 2),
        };
        let as_a_keeper = as_a_keeper.map(|turns| if stock.is_pushing() { turns } else { turns + 2 });
        rank_of(out.me).into_iter().chain(as_a_keeper).min().map(|turns| TURN * turns)
    }
}

impl Courier {
    /// From the keeper on this board.
    pub fn publish(&mut self, bundles: Vec<(SiteId, Option<Arc<SealedBundle>>)>, stock: &Stock, out: &Outside) {
        for (site, sealed) in bundles {
            // A site's first replaces nothing, and `advance` does no work until there is one.
            match (sealed, stock.yet_to_begin(site).filter(|_| self.held.contains_key(&site))) {
                (Some(sealed), Some(slice)) => {
                    self.queued.entry(site).or_default().insert(slice, sealed);
                    self.follow_the_queue(site, stock, out);
                }
                (sealed, _) => {
                    self.queued.remove(&site);
                    self.give_out(site, sealed, stock, out);
                }
            }
        }
    }

    /// Each node keeps only a site's newest bundle, and a slice raises nothing without its own. So one whose slice is still in the
    /// queue goes out only if that is the next to leave, and the last has reached all its gateways.
    fn follow_the_queue(&mut self, site: SiteId, stock: &Stock, out: &Outside) {
        let Some(mut all) = self.queued.remove(&site) else { return };
        let ahead = usize::from(self.held.get(&site).is_none_or(Held::is_taken_by_all));
        if let Some((_, due)) = all.extract_if(.., |&slice, _| stock.is_at_hand(site, slice, ahead)).last() {
            self.give_out(site, Some(due), stock, out);
        }
        self.queued.extend((!all.is_empty()).then_some((site, all)));
    }

    fn give_out(&mut self, site: SiteId, sealed: Option<Arc<SealedBundle>>, stock: &Stock, out: &Outside) {
        let is_published = sealed.is_some();
        if let Some(sealed) = sealed.filter(|it| self.mark_of(site).edition < it.edition) {
            self.keep(sealed, out);
        }
        if let Some(held) = self.held.get_mut(&site) {
            held.is_published = is_published;
            self.untold.entry(out.me).or_default().insert(site);
            self.announce(site, stock, out);
        }
    }

    /// The manifest has come, alone or with its slice.
    pub fn note_manifest(&mut self, manifest: &Manifest, stock: &Stock) {
        let has_begun = |slice| !stock.lacks(manifest.site, slice);
        if let Some(bundle) = manifest.bundle.filter(|_| has_begun(Revision(0))) {
            self.handing.named.entry(manifest.site).or_default().note(
                manifest.version().revision,
                bundle.edition,
                has_begun,
            );
        }
    }

    /// The peer may have restarted.
    pub fn handle_connected(&mut self, peer: NodeId, stock: &Stock, out: &Outside) {
        self.handing.handle_connected(peer, out.now);
        let theirs = self.sites_of.get(&peer).into_iter().flatten();
        if let Some(wait) = theirs.filter_map(|site| self.held[site].wait_for(peer, stock, out)).min() {
            self.behind.remove(&peer);
            self.remind(peer, out.now + wait);
        }
        if self.untold.remove(&peer).is_some() {
            self.report_to(peer, out.me);
        }
    }

    pub fn hear(&mut self, sender: Sender, talk: ScheduleTalk, out: &mut Outside) {
        let from = sender.id;
        match (talk, sender.is_gateway) {
            (ScheduleTalk::Has { booklet, wants }, true) => {
                if let Some((site, place)) = self.handing.hear(from, booklet, wants, out.now) {
                    let mut uptake = self.held[&site].uptake.clone();
                    uptake.add(place);
                    self.add_uptake(site, &uptake, out.now);
                }
            }
            (ScheduleTalk::Follows { save, .. }, _) => {
                self.followed = self.followed.max(save);
                out.actions.push_back(Action::FromTheField(FromTheField::Save(save)));
            }
            (ScheduleTalk::News, false) => {
                self.report_to(from, out.me);
                self.ask(from, out);
            }
            (ScheduleTalk::Have { bundles, wanted_from }, false) => self.hear_have(from, bundles, wanted_from, out),
            (ScheduleTalk::Coming, false) => {
                self.ask_for_more(from, out);
            }
            (ScheduleTalk::More(received), false) => {
                if self.sending.get(&from).is_some_and(|outgoing| outgoing.goes_on_from(received)) {
                    self.send_piece(from, out);
                }
            }
            (ScheduleTalk::Nothing, false) => _ = self.fetching.take_if(|it| it.source == from),
            (ScheduleTalk::Taken(all), false) => {
                for (site, uptake) in &all {
                    if self.sites_of.get(&from).is_some_and(|theirs| theirs.contains(site)) {
                        self.add_uptake(*site, uptake, out.now);
                    }
                }
                tell(from, ScheduleTalk::Noted(all), out);
            }
            (ScheduleTalk::Noted(all), false) => {
                let Some(untold) = self.untold.get_mut(&from) else { return };
                for (site, uptake) in all {
                    if self.held.get(&site).is_some_and(|held| held.uptake == uptake) {
                        untold.remove(&site);
                    }
                }
            }
            _ => out.counters.forged += 1,
        }
    }

    pub fn owes(&self, peer: NodeId) -> bool {
        self.behind.contains_key(&peer) || self.handing.is_offering(peer)
    }

    /// From when no frame of this site, or else of any, rests on rows that these bundles replace. Each gateway then has its booklet, or its
    /// hosts drop its notes.
    ///
    /// Only a site's depots and the leader's board are soon told which gateways have theirs.
    pub fn rows_settled(&self, site: Option<SiteId>, stock: &Stock, me: NodeId) -> Instant {
        let sites = site.map_or((Unbounded, Unbounded), |site| (Included(site), Included(site)));
        let held = || self.held.range(sites).map(|(_, held)| held);
        let is_told = |it: &&Held| it.is_published && stock.is_pushing() || it.sealed.bundle.depots.contains(&me);
        let each = held().filter(is_told).map(|it| if it.is_taken_by_all() { it.moved } else { it.moved + DEAF });
        let is_handing = self.handing.is_busy() && held().any(|it| it.sealed.bundle.hosts.contains(&me));
        let is_busy = is_handing || self.queued.range(sites).next().is_some();
        if is_busy { Instant::NEVER } else { each.max().unwrap_or(Instant::LONG_AGO) }
    }

    /// The peer waits for whatever it is owed, so its turn is now.
    pub fn hurry(&mut self, peer: NodeId, now: Instant) {
        self.handing.hurry(peer, now);
        if self.behind.get(&peer).is_some_and(|errand| errand.sending_until <= now) {
            self.remind(peer, now);
        }
    }

    /// For a keeper that is about to save a restore.
    pub fn tell_of_the_latest_save(&self, keeper: NodeId, out: &mut Outside) {
        let save = self.held.values().map(|held| held.sealed.edition.save).fold(self.followed, u64::max);
        if save > 0 {
            tell(keeper, ScheduleTalk::Follows { save, is_lost: false }, out);
        }
    }

    /// Every gateway may have one to tell of.
    pub fn tell_of_a_lost_save(&mut self, keepers: &[NodeId], out: &mut Outside) {
        if self.told_of_a_loss.is_none_or(|at| out.now - at >= SILENCE) {
            self.told_of_a_loss = Some(out.now);
            keepers.iter().for_each(|&keeper| self.tell_of_the_latest_save(keeper, out));
        }
    }

    pub fn warning_for(&self, gateway: NodeId) -> Option<Message> {
        self.handing.owed_to(gateway).map(|mark| Message::Schedules(ScheduleTalk::Owed(mark)))
    }

    /// A gateway has sent a note, which is to be dropped if it would bring back rows that have been replaced.
    pub fn screen_a_note(&mut self, gateway: NodeId, now: Instant) -> ControlFlow<()> {
        self.handing.screen_a_note(gateway, now)
    }

    /// A stream, without its first byte.
    pub fn hear_bundles(
        &mut self,
        from: NodeId,
        bytes: &[u8],
        seals: &dyn Signatures,
        stock: &Stock,
        out: &mut Outside,
    ) {
        let Some(incoming) = self.fetching.as_mut().filter(|it| it.source == from) else { return };
        let whole = match incoming.add(bytes, out.memory) {
            Progress::Whole(whole) => whole,
            Progress::Partial if out.links.queueing().is_zero() => return self.ask_for_more(from, out),
            // A link that is busy with control carries only one piece for each of the source's reminders.
            Progress::Partial | Progress::Stuck => return,
        };
        self.fetching = None;
        let Ok(batch) = out.memory.decode::<Vec<SentBundle>>(&whole) else {
            out.counters.malformed += 1;
            return;
        };
        for sent in batch {
            let site = sent.site();
            if sent.edition <= self.mark_of(site).edition {
                continue;
            }
            let opened = sent.open(self.held.get(&site).map(|it| &it.sealed.bundle), (seals, &stock.revocations));
            // It may only follow a revocation that this controller has yet to hear of. The source tries again.
            let Some(sealed) = opened.filter(|it| it.bundle.audience().any(|node| node == out.me)) else { return };
            self.keep(Arc::new(sealed), out);
            self.announce(site, stock, out);
        }
        self.ask(from, out);
    }

    pub fn advance(&mut self, stock: &Stock, out: &mut Outside) {
        if self.held.is_empty() {
            return;
        }
        if std::mem::replace(&mut self.steps, stock.steps()) != self.steps {
            self.stirred.extend(self.queued.keys());
        }
        std::mem::take(&mut self.stirred).into_iter().for_each(|site| self.follow_the_queue(site, stock, out));
        self.handing.advance(stock.sources.is_depot(), out);
        if self.next_reminder.is_some_and(|due| due <= out.now) {
            for (&peer, errand) in self.behind.iter_mut() {
                if errand.due <= out.now {
                    let is_sending = out.now < errand.sending_until;
                    tell(peer, if is_sending { ScheduleTalk::Coming } else { ScheduleTalk::News }, out);
                    errand.put_off(peer, out);
                }
            }
            self.next_reminder = self.behind.values().map(|errand| errand.due).min();
        }
        out.wake_by(self.next_reminder.unwrap_or(Instant::NEVER));
        if out.round.is_some() {
            self.tell_of_uptake(out);
            self.sweep(stock, out);
        }
    }

    fn mark_of(&self, site: SiteId) -> Mark {
        self.held.get(&site).map(|held| held.sealed.mark()).unwrap_or_default()
    }

    fn keep(&mut self, sealed: Arc<SealedBundle>, out: &Outside) {
        let (site, old) = (sealed.bundle.site, self.forget(sealed.bundle.site));
        for node in sealed.bundle.audience() {
            self.sites_of.entry(node).or_default().insert(site);
        }
        if let Some(rank) = sealed.bundle.hosts.iter().position(|&host| host == out.me) {
            self.handing.offer(&sealed, TURN * rank as u32, out.now);
        }
        let none = Uptake::none(sealed.mark().digest, sealed.bundle.gateways.len());
        let held = Held {
            uptake: old.as_ref().map_or(none.clone(), |old| none.with(&old.uptake)),
            is_published: old.as_ref().is_some_and(|old| old.is_published),
            before: old.map(|old| digests(&old.sealed)),
            since: out.now,
            moved: out.now,
            sealed,
        };
        self.held.insert(site, held);
    }

    fn forget(&mut self, site: SiteId) -> Option<Held> {
        let old = self.held.remove(&site)?;
        for node in old.sealed.bundle.audience() {
            self.sites_of.entry(node).or_default().remove(&site);
        }
        self.handing.withdraw(&old.sealed);
        Some(old)
    }

    /// Forgets those of sites that are no longer this controller's.
    fn sweep(&mut self, stock: &Stock, out: &Outside) {
        if self.next_sweep.is_some_and(|due| out.now < due) {
            return;
        }
        self.next_sweep = Some(out.now + KEPT_WITH_NO_SLICE);
        let Some(own) = stock.current().find(|slice| slice.label.site == out.me.home_site()) else { return };
        let sites = BTreeSet::from_iter(stock.current().map(|slice| slice.label.site));
        let is_stale = |(site, held): &(&SiteId, &Held)| {
            let is_awaited = held.sealed.bundle.audience().any(|node| node == out.me)
                && own.label.revision <= held.sealed.edition.planned;
            !held.is_published && !is_awaited && !sites.contains(site) && out.now - held.since > KEPT_WITH_NO_SLICE
        };
        for site in Vec::from_iter(self.held.iter().filter(is_stale).map(|(&site, _)| site)) {
            self.forget(site);
        }
        self.handing.named.retain(|site, _| sites.contains(site));
        self.sites_of.retain(|_, sites| !sites.is_empty());
        self.behind.retain(|peer, _| self.sites_of.contains_key(peer));
        self.sending.retain(|peer, _| self.behind.get(peer).is_some_and(|errand| out.now < errand.sending_until));
    }

    fn announce(&mut self, site: SiteId, stock: &Stock, out: &Outside) {
        let held = &self.held[&site];
        let others = held.sealed.bundle.audience().filter(|&peer| peer != out.me);
        for (peer, wait) in Vec::from_iter(others.filter_map(|it| Some((it, held.wait_for(it, stock, out)?)))) {
            self.remind(peer, out.now + wait);
        }
    }

    fn remind(&mut self, peer: NodeId, due: Instant) {
        let errand = self.behind.entry(peer).or_insert(Errand::at(due));
        errand.due = errand.due.min(due);
        self.next_reminder = Some(self.next_reminder.map_or(due, |next| next.min(due)));
    }

    fn ask(&mut self, source: NodeId, out: &mut Outside) {
        self.fetching.take_if(|it| it.source != source && out.now - it.spoke > SILENCE);
        let incoming = self.fetching.get_or_insert(Incoming::new(source, out.now));
        let wanted_from = (incoming.source == source).then(|| incoming.bytes());
        let own = self.sites_of.get(&out.me).into_iter().flatten();
        tell(source, ScheduleTalk::Have { bundles: own.map(|&it| (it, self.mark_of(it))).collect(), wanted_from }, out);
    }

    fn ask_for_more(&mut self, source: NodeId, out: &mut Outside) {
        if let Some(incoming) = self.fetching.as_mut().filter(|it| it.source == source) {
            incoming.spoke = out.now;
            out.links.send_copies(source, Message::Schedules(ScheduleTalk::More(incoming.bytes())), true);
        }
    }

    fn hear_have(&mut self, from: NodeId, bundles: Vec<(SiteId, Mark)>, wanted_from: Option<usize>, out: &mut Outside) {
        let later = bundles.iter().filter(|(site, mark)| mark.edition.save > self.mark_of(*site).edition.save);
        let latest = later.map(|(_, mark)| mark.edition.save).max();
        out.actions.extend(latest.map(|save| Action::FromTheField(FromTheField::Save(save))));
        let theirs = BTreeMap::from_iter(bundles);
        // A peer that has not been told of news is sent nothing, however often it asks.
        let sites = self.sites_of.get(&from).filter(|_| self.behind.contains_key(&from));
        let mut newer = Vec::from_iter(sites.into_iter().flatten().map(|site| (&self.held[site], theirs.get(site))));
        newer.retain(|(held, theirs)| theirs.is_none_or(|it| it.edition < held.sealed.edition));
        // A host's own gateways wait for it, and those of a site that it stands by for do not.
        newer.sort_by_key(|(held, _)| held.sealed.bundle.hosts.first() != Some(&from));
        let Some((first, _)) = newer.first() else {
            self.behind.remove(&from);
            self.sending.remove(&from);
            if wanted_from.is_some() {
                tell(from, ScheduleTalk::Nothing, out);
            }
            return;
        };
        let Some(received) = wanted_from else { return };
        let piece_bytes = PIECE_BYTES[usize::from(!first.sealed.bundle.depots.contains(&from))];
        let (mut count, mut items) = (0_usize, Vec::new());
        for encoded in newer.into_iter().map(|(held, theirs)| held.to_send(theirs)) {
            if count > 0 && items.len() + encoded.len() > piece_bytes {
                break;
            }
            count += 1;
            items.extend(encoded);
        }
        // A list is encoded as its length, and then its items.
        let outgoing = Outgoing::new([encode(&count), items].concat(), piece_bytes, self.sending.get(&from), received);
        self.sending.insert(from, outgoing);
        self.send_piece(from, out);
    }

    fn send_piece(&mut self, to: NodeId, out: &mut Outside) {
        let Some(outgoing) = self.sending.get_mut(&to) else { return };
        let bytes = outgoing.take_piece();
        self.behind.insert(to, Errand::sending(bytes.len(), out.now));
        self.remind(to, out.now + FIRST_RETRY);
        for site in self.sites_of.get(&to).into_iter().flatten() {
            if let Some(held) = self.held.get_mut(site).filter(|held| !held.is_taken_by_all()) {
                held.moved = out.now;
            }
        }
        out.actions.push_back(Action::Bulk { to, bytes });
    }

    fn report_to(&mut self, source: NodeId, me: NodeId) {
        self.untold.entry(source).or_insert_with(|| self.sites_of.get(&me).cloned().unwrap_or_default());
    }

    fn add_uptake(&mut self, site: SiteId, more: &Uptake, now: Instant) {
        let Some(held) = self.held.get_mut(&site) else { return };
        let both = held.uptake.with(more);
        if both != held.uptake {
            (held.uptake, held.moved) = (both, now);
            self.stirred.extend(self.queued.contains_key(&site).then_some(site));
            self.untold.values_mut().for_each(|sites| _ = sites.insert(site));
        }
    }

    fn tell_of_uptake(&mut self, out: &mut Outside) {
        let own = self.sites_of.get(&out.me);
        for (&source, sites) in self.untold.iter_mut().filter(|(_, sites)| !sites.is_empty()) {
            let uptake = |site: &SiteId| Some((*site, self.held.get(site)?.uptake.clone()));
            if source == out.me {
                let all = std::mem::take(sites).iter().filter_map(uptake).collect();
                out.actions.push_back(Action::FromTheField(FromTheField::Uptake(all)));
                continue;
            }
            sites.retain(|site| own.is_some_and(|own| own.contains(site)));
            let is_heard = out.links.heard(source).is_some_and(|at| out.now - at <= SILENCE);
            if is_heard || out.round.is_some_and(|round| round.is_multiple_of(ROUNDS_FOR_THE_SILENT)) {
                for batch in in_batches(sites.iter().filter_map(uptake), UPTAKE_BYTES) {
                    tell(source, ScheduleTalk::Taken(batch), out);
                }
            }
        }
    }
}

impl crate::Controller {
    pub fn bundles(&self) -> impl Iterator<Item = &SealedBundle> {
        self.courier.held.values().map(|held| &*held.sealed)
    }
}
