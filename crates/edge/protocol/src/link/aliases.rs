//! One byte in place of a channel's nine or more, on each edge that is in use both ways.
//!
//! A channel's alias is a digest of it. A node uses that only for 2 s after the peer has sent on the channel, and only if
//! none of their other channels has the same. The peer remembers the channel for far longer, so it could take the alias for
//! another only in a note that has been long on its way, and it drops those.

use std::time::Duration;

use crate::Instant;
use crate::edge::Channel;
use crate::timing::PATIENCE;

const MEMORY: Duration = PATIENCE.saturating_mul(3);

/// The channels on which one peer and this node have lately sent each other notes, in order of their aliases.
#[derive(Default)]
pub struct Aliases(Vec<Used>);

struct Used {
    alias: u8,
    /// The last channel to have it, and when the peer last sent on that.
    channel: Channel,
    heard: Instant,
    /// When either end last sent on that channel, and on any other with this alias.
    at: Instant,
    shared: Instant,
}

fn alias_of(channel: Channel) -> u8 {
    (channel.tree.0 as u8).wrapping_add(channel.child as u8)
}

impl Aliases {
    /// Notes that this node is sending on the channel. Gives its alias, if that will do.
    pub fn send(&mut self, channel: Channel, now: Instant) -> Option<u8> {
        let used = self.note(channel, now);
        (now - used.heard < PATIENCE && now - used.shared >= MEMORY + PATIENCE).then_some(used.alias)
    }

    /// Notes that the peer has sent on it. The time of sending counts, since a note may have waited out a long pause of this node.
    pub fn hear(&mut self, channel: Channel, sent: Instant, now: Instant) {
        let used = self.note(channel, now);
        used.heard = used.heard.max(sent);
    }

    /// The peer may have forgotten them all.
    pub fn doubt(&mut self) {
        self.0.iter_mut().for_each(|used| used.heard = Instant::LONG_AGO);
    }

    pub fn channel_of(&self, alias: u8, sent: Instant, now: Instant) -> Option<Channel> {
        let used = &self.0[self.0.binary_search_by_key(&alias, |used| used.alias).ok()?];
        (now - used.shared >= MEMORY && now - sent < MEMORY - PATIENCE).then_some(used.channel)
    }

    fn note(&mut self, channel: Channel, now: Instant) -> &mut Used {
        let alias = alias_of(channel);
        let new = |shared| Used { alias, channel, heard: Instant::LONG_AGO, at: now, shared };
        let place = self.0.binary_search_by_key(&alias, |used| used.alias).unwrap_or_else(|_| {
            self.0.retain(|used| now - used.at < MEMORY + PATIENCE);
            let place = self.0.partition_point(|used| used.alias < alias);
            self.0.insert(place, new(Instant::LONG_AGO));
            place
        });
        let used = &mut self.0[place];
        *used = if used.channel == channel { Used { at: now, ..*used } } else { new(used.at) };
        used
    }
}

#[cfg(test)]
mod tests {
    use poletop_plan::TreeName;

    use super::*;

    /// The peer may have forgotten the channel meanwhile, and have another with its alias.
    #[test]
    fn a_note_that_has_waited_out_a_pause_is_not_answered_by_its_alias() {
        let (mut aliases, channel, now) = (Aliases::default(), Channel { tree: TreeName(1), child: 1 }, Instant(0));
        aliases.hear(channel, now - MEMORY * 2, now);
        assert_eq!(aliases.send(channel, now), None);
        aliases.hear(channel, now, now);
        assert!(aliases.send(channel, now).is_some());
    }

    /// Two ends send on channels that all have one alias, over a link that loses notes and holds them for up to a lease.
    #[test]
    fn no_alias_is_taken_for_another_channel() {
        let (mut dice, mut ends, mut resolved) =
            (fastrand::Rng::with_seed(1), [Aliases::default(), Aliases::default()], 0);
        let (mut now, mut plans, mut flying) =
            (Instant(0), [0; 2], Vec::<(Instant, usize, Channel, Option<u8>)>::new());
        for _ in 0..200_000 {
            let (from, longest) = (dice.usize(..2), if dice.u8(..50) == 0 { 9_000 } else { 300 });
            now = now + Duration::from_millis(dice.u64(..longest));
            for (due, to, channel, alias) in
                flying.extract_if(.., |&mut (due, ..)| due <= now).filter(|it| now - it.0 < PATIENCE / 2)
            {
                let end = &mut ends[to];
                let Some(taken) = alias.map_or(Some(channel), |alias| end.channel_of(alias, due, now)) else {
                    continue;
                };
                assert_eq!(taken, channel);
                end.hear(taken, now, now);
                resolved += usize::from(alias.is_some());
            }
            plans[from] = match dice.u8(..) {
                0 => plans[from] + 1,
                1..20 => plans[0].max(plans[1]),
                _ => plans[from],
            };
            let channel = Channel { tree: TreeName(plans[from] << 8), child: 1 };
            let note = (now + Duration::from_millis(dice.u64(..990)), 1 - from, channel, ends[from].send(channel, now));
            flying.extend((dice.u8(..5) > 0).then_some(note));
        }
        assert!(resolved > 50_000, "only {resolved} notes had an alias");
    }
}
