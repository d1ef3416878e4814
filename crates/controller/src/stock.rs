//! How slices spread: from the leading keeper to one depot of each area, and from there to the hosts.
//!
//! Pushing makes it quick. What makes it sure is that everyone keeps telling those upstream what they have. Slices are
//! sealed and only ever replaced by newer ones, so it is safe to take one from anybody, in any order.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::{ControllerId, Label, Revision, SealedSlice, SiteId, Slice};

use crate::outside::Outside;
use crate::timing::{CATCH_UP, TICK, TICKS_PER_POLL};
use crate::wire::{self, Message};
use crate::{Action, Instant};

/// A slice may still be on its way down a slow link.
const SEND_AGAIN: Duration = Duration::from_millis(2_000);
/// How long a push has to arrive, after word of it has come by another way.
const PUSH_TIME: Duration = Duration::from_millis(300);
/// With its usual sources silent this long, a controller asks the keepers too.
const FORSAKEN: Duration = Duration::from_secs(4);

pub struct Stock {
    /// Those that this controller hosts or is a depot for.
    kept: BTreeMap<SiteId, SealedSlice>,
    /// On a keeper's board: every slice, and whose each is.
    published: BTreeMap<SiteId, SealedSlice>,
    published_for: BTreeMap<ControllerId, Vec<SiteId>>,
    sent: BTreeMap<(ControllerId, SiteId), (Revision, Instant)>,
    outbox: BTreeMap<ControllerId, Vec<SealedSlice>>,
    pub highest_revision: Revision,

    sources: Vec<ControllerId>,
    last_resorts: Vec<ControllerId>,
    polls: usize,
    polled: Instant,
    started: Instant,
    answered: Option<Instant>,
    rumour: Option<Rumour>,
}

struct Rumour {
    from: ControllerId,
    slice: (SiteId, Revision),
    heard: Instant,
}

fn audience(label: &Label) -> impl Iterator<Item = ControllerId> + '_ {
    label.depots.iter().chain(label.hosts.iter().filter(|host| !label.depots.contains(host))).copied()
}

impl Stock {
    pub fn new(now: Instant, contacts: Vec<ControllerId>) -> Stock {
        Stock {
            kept: BTreeMap::new(),
            published: BTreeMap::new(),
            published_for: BTreeMap::new(),
            sent: BTreeMap::new(),
            outbox: BTreeMap::new(),
            highest_revision: Revision(0),
            sources: contacts,
            last_resorts: Vec::new(),
            polls: 0,
            polled: now - TICK,
            started: now,
            answered: None,
            rumour: None,
        }
    }

    /// A controller cannot tell that its disk is old, so it asks before it acts. If nobody answers it goes ahead, and
    /// the revisions in force at its devices keep it from doing harm.
    pub fn has_caught_up(&self, out: &mut Outside) -> bool {
        self.answered.is_some() || out.due(self.started + CATCH_UP)
    }

    fn lacks(&self, site: SiteId, revision: Revision) -> bool {
        self.kept.get(&site).is_none_or(|kept| kept.label.revision < revision)
    }

    pub fn wants(&self, label: &Label, me: ControllerId) -> bool {
        self.lacks(label.site, label.revision) && audience(label).any(|keeper| keeper == me)
    }

    /// `is_fresh` is false for one read from the disk.
    pub fn keep(&mut self, slice: SealedSlice, is_fresh: bool, out: &mut Outside) {
        let label = &slice.label;
        if is_fresh {
            out.actions.push_back(Action::Store(slice.clone()));
            match label.depots.iter().position(|&depot| depot == out.me) {
                Some(0) => audience(label).for_each(|to| self.send(to, &slice, out)),
                Some(_) => tell_of(label, &label.hosts, out),
                None => {}
            }
        }
        self.kept.insert(label.site, slice);
    }

    /// Takes its sources from this controller's own slice, and gives back the sites that it is no longer to keep.
    pub fn follow_own(&mut self, own: &Slice, out: &mut Outside) -> Vec<SiteId> {
        let others = |peers: &[ControllerId]| peers.iter().copied().filter(|&peer| peer != out.me).collect::<Vec<_>>();
        let label = &own.label;
        let asks_keepers = label.depots.is_empty() || label.depots.contains(&out.me);
        self.sources = others(if asks_keepers { &own.keepers } else { &label.depots });
        self.last_resorts = others(&own.keepers);
        // Between those, the other hosts: they may have had a slice from a source that is gone.
        for (turn, host) in others(&label.hosts).into_iter().enumerate() {
            self.sources.insert((turn * 3 + 1).min(self.sources.len()), host);
        }
        let is_stale = |site: &SiteId, kept: &mut SealedSlice| {
            *site != label.site && kept.label.revision <= label.revision && !own.keeps.contains(site)
        };
        let dropped: Vec<_> = self.kept.extract_if(.., is_stale).map(|(site, _)| site).collect();
        out.actions.extend(dropped.iter().copied().map(Action::Forget));
        dropped
    }

    /// Gives back those that this controller is to keep itself.
    pub fn publish(&mut self, slices: Vec<SealedSlice>, push: bool, out: &mut Outside) -> Vec<SealedSlice> {
        let before = std::mem::take(&mut self.published);
        self.published_for.clear();
        for slice in slices {
            let label = &slice.label;
            self.highest_revision = self.highest_revision.max(label.revision);
            audience(label).for_each(|keeper| self.published_for.entry(keeper).or_default().push(label.site));
            if push && before.get(&label.site).is_none_or(|old| old.label.revision < label.revision) {
                match label.depots.split_first() {
                    Some((&first, others)) => {
                        self.send(first, &slice, out);
                        tell_of(label, others, out);
                    }
                    None => label.hosts.iter().for_each(|&host| self.send(host, &slice, out)),
                }
            }
            self.published.insert(label.site, slice);
        }
        self.published_to(out.me).cloned().collect()
    }

    fn published_to(&self, keeper: ControllerId) -> impl Iterator<Item = &SealedSlice> {
        self.published_for.get(&keeper).into_iter().flatten().map(|site| &self.published[site])
    }

    fn send(&mut self, to: ControllerId, slice: &SealedSlice, out: &Outside) {
        let (key, revision) = ((to, slice.label.site), slice.label.revision);
        if to != out.me && self.sent.get(&key).is_none_or(|&(sent, _)| sent < revision) {
            self.sent.insert(key, (revision, out.now));
            self.outbox.entry(to).or_default().push(slice.clone());
        }
    }

    pub fn hear_have(&mut self, from: ControllerId, theirs: Vec<(SiteId, Revision)>, out: &mut Outside) {
        // Keepers that have lost their log must not use a revision again, but must not take a pole's word for one.
        if let Some(&(site, _)) = theirs.iter().max_by_key(|had| had.1).filter(|had| had.1 > self.highest_revision) {
            out.send(from, Message::Prove(site));
        }
        let theirs: BTreeMap<_, _> = theirs.into_iter().collect();
        let kept = self.kept.values().filter(|slice| audience(&slice.label).any(|keeper| keeper == from));
        let is_newer =
            |slice: &&SealedSlice| theirs.get(&slice.label.site).is_none_or(|&had| had < slice.label.revision);
        let newer: Vec<_> = self.published_to(from).chain(kept).filter(is_newer).cloned().collect();
        if newer.is_empty() && !self.kept.is_empty() {
            out.send(from, Message::Current);
        }
        newer.iter().for_each(|slice| self.send(from, slice, out));
    }

    pub fn hear_prove(&mut self, from: ControllerId, site: SiteId, out: &Outside) {
        let is_source = self.sources.contains(&from) || self.last_resorts.contains(&from);
        if let Some(slice) = self.kept.get(&site).filter(|_| is_source).cloned() {
            self.send(from, &slice, out);
        }
    }

    pub fn hear_answer(&mut self, now: Instant) {
        self.answered = Some(now);
    }

    pub fn hear_rumour(&mut self, now: Instant, from: ControllerId, site: SiteId, revision: Revision) {
        let is_pending = self.rumour.as_ref().is_some_and(|rumour| self.lacks(rumour.slice.0, rumour.slice.1));
        if !is_pending && self.lacks(site, revision) {
            self.rumour = Some(Rumour { from, slice: (site, revision), heard: now });
        }
    }

    /// What was sent to the peer before may be lost, and it may be the first that can answer.
    pub fn hear_new_session(&mut self, peer: ControllerId, out: &mut Outside) {
        self.sent.retain(|&(to, _), _| to != peer);
        if self.answered.is_none() && self.sources.contains(&peer) {
            self.poll(peer, out);
        }
    }

    pub fn advance(&mut self, out: &mut Outside) {
        let now = out.now;
        if let Some(Rumour { from, slice, .. }) = self.rumour.take_if(|rumour| out.due(rumour.heard + PUSH_TIME))
            && self.lacks(slice.0, slice.1)
        {
            self.poll(from, out);
        }
        if let Some(tick) = out.tick {
            self.sent.retain(|_, &mut (_, at)| now - at < SEND_AGAIN);
            let is_eager = std::mem::take(&mut out.behind) || self.answered.is_none();
            if tick % TICKS_PER_POLL == 0 || is_eager && now - self.polled > TICK {
                self.poll_next_source(out);
            }
        }
        while let Some((to, slices)) = self.outbox.pop_first() {
            out.actions.push_back(Action::Bulk { to, bytes: wire::encode(&slices) });
        }
    }

    fn poll_next_source(&mut self, out: &mut Outside) {
        self.polls += 1;
        let is_forsaken = out.now - self.answered.unwrap_or(self.started) > FORSAKEN;
        let turn = self.polls - 1;
        let nth = |peers: &[ControllerId]| peers.get(turn % peers.len().max(1)).copied();
        for peer in [nth(&self.sources), nth(&self.last_resorts).filter(|_| is_forsaken)].into_iter().flatten() {
            self.poll(peer, out);
        }
    }

    fn poll(&mut self, peer: ControllerId, out: &mut Outside) {
        self.polled = out.now;
        out.send(peer, Message::Have(self.kept.values().map(|kept| (kept.label.site, kept.label.revision)).collect()));
    }
}

fn tell_of(label: &Label, peers: &[ControllerId], out: &mut Outside) {
    let me = out.me;
    peers
        .iter()
        .filter(|&&peer| peer != me)
        .for_each(|&peer| out.send(peer, Message::Newer(label.site, label.revision)));
}
