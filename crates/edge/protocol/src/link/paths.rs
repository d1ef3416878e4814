//! Gets long datagrams over a path that carries only short ones, and drops the rest without a word.
//!
//! This lies below sessions, handshakes and QUIC, and knows nothing of them but that each repeats what goes unanswered. When long
//! datagrams keep going to one place, a few bytes now and then ask whether an earlier one arrived, or any as long since. Only a *no*
//! is sent back. After two in a row, all long datagrams to that place go in pieces, until a probe of the length that was lost gets through.
//!
//! None of this is authenticated. A forged *no* needs the name of a datagram, which only an eavesdropper has, and costs a few headers.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, Hash};
use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use super::{Datagram, Route};
use crate::Instant;
use crate::timing::ms;

/// What fits an IPv4 packet of 576 bytes, which every path must carry. Any longer datagram is *long*.
pub const SHORT_DATAGRAM: usize = 548;
/// A piece begins with its kind, its datagram's name, and its place.
const PIECE_HEADER: usize = 6;
const MOST_PIECES: usize = 3;

/// The low bits of a first byte. A name follows. A question then has the length and the age of what it names.
const PIECE: u8 = 0;
const QUESTION: u8 = 1;
const LACKED: u8 = 2;
const PROBE: u8 = 3;
const PASSED: u8 = 4;
const KINDS: u8 = 8;

/// A datagram is asked about once a short one could not overtake it, and while its receiver is likely to remember it.
const SETTLED: Duration = Duration::from_millis(100);
const OLD: Duration = Duration::from_secs(1);
const REMEMBERED: Duration = Duration::from_secs(30);
/// The least gap between questions.
const QUESTIONS_APART: [Duration; 1] = [ms(500)];
/// The same, by how many have been put since anything came from there. QUIC acknowledges all, so a silent peer of its is probably away.
const QUESTIONS_APART_UNDER_QUIC: [Duration; 6] = [ms(500), ms(500), ms(500), ms(2_000), ms(8_000), ms(16_000)];
const FIRST_PROBE: Duration = Duration::from_secs(1);
const PROBES_APART: Duration = Duration::from_secs(300);
/// How long an unused path is still known to be narrow.
const NARROW_FOR: Duration = Duration::from_secs(86_400);
/// The names of arrivals, and the unfinished datagrams, that are kept. With more, the oldest makes way.
const MOST_ARRIVALS: usize = 1_024;
const MOST_UNFINISHED: usize = 256;
const MOST_CUTTERS: usize = 16;

/// A digest of a datagram.
type Name = [u8; 4];

pub struct Paths {
    first_kind: u8,
    gaps: &'static [Duration],
    paths: BTreeMap<Route, Path>,
    swept: Instant,
    /// The long datagrams that have come whole, the latest first.
    arrivals: VecDeque<Arrival>,
    unfinished: VecDeque<Unfinished>,
    /// Digests of the last few places that pieces have come from.
    cutters: VecDeque<Name>,
    outgoing: VecDeque<Datagram>,
}

#[derive(Clone, Copy)]
struct Sent {
    name: Name,
    length: usize,
    at: Instant,
}

/// A place that long datagrams have been sent to.
struct Path {
    used: Instant,
    width: Width,
}

enum Width {
    Wide(Box<Watch>),
    /// With the last probe, and the time from that to the next.
    Narrow(Sent, Duration),
}

#[derive(Default)]
struct Watch {
    /// The longest that has been sent since the last question.
    longest: Option<Sent>,
    /// The last two that were asked about, the latest first, each with when that was, and whether it was lacked.
    asked: [Option<(Sent, bool)>; 2],
    /// Which of [`Paths::gaps`] applies.
    unheard: usize,
    /// The last that was sent with a question. It is tried in pieces as soon as the path is known to be narrow.
    copy: Vec<u8>,
}

struct Arrival {
    /// A digest of where it came from.
    origin: Name,
    name: Name,
    length: u16,
    at: Instant,
}

struct Unfinished {
    origin: SocketAddr,
    name: Name,
    pieces: Vec<Option<Vec<u8>>>,
}

fn name_of(thing: impl Hash) -> Name {
    (FxBuildHasher.hash_one(thing) as u32).to_le_bytes()
}

impl Watch {
    /// Gives the one to ask about, if it is time. One loss may be chance, so the next that is about as long is asked about at once.
    fn take_question(&mut self, now: Instant, gaps: &[Duration]) -> Option<Sent> {
        let is_due = |next: &mut Sent| match self.asked[0] {
            Some((lost, true)) if next.length >= lost.length - lost.length / 8 => true,
            last => last.is_none_or(|(last, _)| now - last.at >= gaps[self.unheard]),
        };
        let next = self.longest.take_if(is_due)?;
        // The answer about an old datagram says little of the path now, so it does not put the next question off.
        let at = if now - next.at > OLD && self.unheard == 0 { next.at } else { now };
        self.asked = [Some((Sent { at, ..next }, false)), self.asked[0]];
        self.unheard = (self.unheard + 1).min(gaps.len() - 1);
        Some(next)
    }

    /// Takes a datagram that is being sent. Gives an earlier one, if it is time to ask about that.
    fn note(&mut self, sent: Sent, gaps: &[Duration]) -> Option<Sent> {
        self.longest.take_if(|longest| sent.at - longest.at > REMEMBERED);
        let is_settled = self.longest.is_some_and(|longest| sent.at - longest.at >= SETTLED);
        let earlier = if is_settled { self.take_question(sent.at, gaps) } else { None };
        self.longest = self.longest.filter(|longest| longest.length >= sent.length).or(Some(sent));
        earlier
    }
}

impl Paths {
    /// Its own packets begin with bytes that no session's do, though they are [for links](super::is_for_links).
    pub fn under_sessions() -> Paths {
        Paths::new(0x30, &QUESTIONS_APART)
    }

    /// Its own packets begin with bytes that are not for links, and that QUIC does not use.
    pub fn under_quic() -> Paths {
        Paths::new(0xb0, &QUESTIONS_APART_UNDER_QUIC)
    }

    fn new(first_kind: u8, gaps: &'static [Duration]) -> Paths {
        let (paths, arrivals, unfinished, cutters, outgoing) = Default::default();
        Paths { first_kind, gaps, paths, swept: Instant::LONG_AGO, arrivals, unfinished, cutters, outgoing }
    }

    /// Says whether to send the datagram as it is. Then drain [`Paths::poll_datagram`], which has its pieces if not.
    pub fn lets_pass(&mut self, now: Instant, to: Route, datagram: &[u8]) -> bool {
        if datagram.len() <= SHORT_DATAGRAM {
            return true;
        }
        self.sweep(now);
        let sent = Sent { name: name_of(datagram), length: datagram.len(), at: now };
        // Most paths are as narrow in one direction as in the other.
        let guess = || match to {
            Route::Origin(address) if self.cutters.contains(&name_of(address)) => Width::Narrow(sent, FIRST_PROBE),
            _ => Width::Wide(Box::default()),
        };
        let path = self.paths.entry(to).or_insert_with(|| Path { used: now, width: guess() });
        path.used = now;
        match &mut path.width {
            Width::Wide(watch) => {
                if let Some(earlier) = watch.note(sent, self.gaps) {
                    datagram.clone_into(&mut watch.copy);
                    self.ask(now, to, earlier);
                }
                true
            }
            Width::Narrow(probe, gap) => {
                let padding = (now - probe.at >= *gap).then(|| vec![0; probe.length - 1 - sent.name.len()]);
                if padding.is_some() {
                    (*probe, *gap) = (Sent { length: probe.length, ..sent }, (*gap * 2).min(PROBES_APART));
                }
                let count = datagram.len().div_ceil(SHORT_DATAGRAM - PIECE_HEADER);
                for (index, piece) in datagram.chunks(datagram.len().div_ceil(count)).enumerate() {
                    self.say(to, PIECE, sent.name, &[&[(index << 4 | count) as u8], piece].concat());
                }
                if let Some(padding) = padding {
                    self.say(to, PROBE, sent.name, &padding);
                }
                false
            }
        }
    }

    /// Gives the datagram that this packet is, or completes. Then drain [`Paths::poll_datagram`].
    pub fn receive<'a>(&mut self, now: Instant, origin: SocketAddr, packet: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        if let Some(Path { width: Width::Wide(watch), .. }) = self.paths.get_mut(&Route::Origin(origin)) {
            watch.unheard = 0;
        }
        let own = packet.split_first_chunk().filter(|_| packet[0].wrapping_sub(self.first_kind) < KINDS);
        let Some((&[kind, a, b, c, d], rest)) = own else {
            if packet.len() > SHORT_DATAGRAM {
                self.arrivals.truncate(MOST_ARRIVALS - 1);
                let (origin, name, length) = (name_of(origin), name_of(packet), packet.len() as u16);
                self.arrivals.push_front(Arrival { origin, name, length, at: now });
            }
            return Some(packet.into());
        };
        let (name, back) = ([a, b, c, d], Route::Origin(origin));
        match kind - self.first_kind {
            PIECE => return self.hear_piece(origin, name, rest).map(Cow::Owned),
            QUESTION if self.lacks(now, origin, name, rest) => self.say(back, LACKED, name, &[]),
            LACKED => self.hear_lacked(now, name),
            PROBE => self.say(back, PASSED, name, &[]),
            PASSED => self.hear_passed(origin, name),
            _ => {}
        }
        None
    }

    pub fn poll_datagram(&mut self) -> Option<Datagram> {
        self.outgoing.pop_front()
    }

    fn say(&mut self, to: Route, kind: u8, name: Name, rest: &[u8]) {
        self.outgoing.push_back(Datagram { to, bytes: [&[self.first_kind + kind][..], &name, rest].concat() });
    }

    fn ask(&mut self, now: Instant, to: Route, sent: Sent) {
        let numbers = [sent.length as u16, (now - sent.at).as_millis() as u16];
        self.say(to, QUESTION, sent.name, numbers.map(u16::to_le_bytes).as_flattened());
    }

    fn lacks(&self, now: Instant, origin: SocketAddr, name: Name, question: &[u8]) -> bool {
        let &[a, b, c, d] = question else { return false };
        let [length, age_ms] = [[a, b], [c, d]].map(u16::from_le_bytes);
        let (origin, since) = (name_of(origin), now - Duration::from_millis(age_ms.into()));
        !self.arrivals.iter().any(|it| it.name == name || it.origin == origin && it.length >= length && it.at >= since)
    }

    fn hear_lacked(&mut self, now: Instant, name: Name) {
        let found = self.paths.iter_mut().find_map(|(&to, Path { width, .. })| {
            let Width::Wide(watch) = width else { return None };
            watch.asked.iter_mut().flatten().find(|(it, is_lacked)| it.name == name && !is_lacked)?.1 = true;
            Some((to, width))
        });
        let Some((to, width)) = found else { return };
        let Width::Wide(watch) = width else { return };
        watch.unheard = 0;
        if let [Some((last, true)), Some((before, true))] = watch.asked {
            let copy = std::mem::take(&mut watch.copy);
            *width = Width::Narrow(Sent { name, length: last.length.max(before.length), at: now }, FIRST_PROBE);
            self.lets_pass(now, to, &copy);
        } else if let Some(next) = watch.take_question(now, self.gaps) {
            self.ask(now, to, next);
        }
    }

    fn hear_passed(&mut self, origin: SocketAddr, name: Name) {
        let is_it = |path: &&mut Path| matches!(path.width, Width::Narrow(probe, _) if probe.name == name);
        if let Some(path) = self.paths.values_mut().find(is_it) {
            path.width = Width::Wide(Box::default());
            self.cutters.retain(|&it| it != name_of(origin));
        }
    }

    fn hear_piece(&mut self, origin: SocketAddr, name: Name, rest: &[u8]) -> Option<Vec<u8>> {
        let (&place, piece) = rest.split_first().filter(|_| rest.len() <= SHORT_DATAGRAM)?;
        let (index, count) = (usize::from(place >> 4), usize::from(place & 0xf));
        if index >= count || count > MOST_PIECES {
            return None;
        }
        let known =
            self.unfinished.iter().position(|it| (it.name, it.origin, it.pieces.len()) == (name, origin, count));
        let at = known.unwrap_or_else(|| {
            self.unfinished.truncate(MOST_UNFINISHED - 1);
            self.unfinished.push_front(Unfinished { origin, name, pieces: vec![None; count] });
            0
        });
        self.unfinished[at].pieces[index] = Some(piece.to_vec());
        let is_whole = self.unfinished[at].pieces.iter().all(Option::is_some);
        let whole = is_whole.then(|| self.unfinished.remove(at))??;
        self.cutters.retain(|&it| it != name_of(origin));
        self.cutters.truncate(MOST_CUTTERS - 1);
        self.cutters.push_front(name_of(origin));
        Some(whole.pieces.into_iter().flatten().flatten().collect())
    }

    fn sweep(&mut self, now: Instant) {
        if now - self.swept >= REMEMBERED {
            self.swept = now;
            let life = |path: &Path| if matches!(path.width, Width::Wide(_)) { REMEMBERED } else { NARROW_FOR };
            self.paths.retain(|_, path| now - path.used <= life(path));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One end sends the other datagrams, and what either sends in return arrives at once.
    struct Path {
        ends: [Paths; 2],
        now: Instant,
        dice: fastrand::Rng,
        /// The longest UDP payload that it carries, and the share of other packets that it loses.
        longest: usize,
        loss: f64,
        /// With IP and UDP, both ways.
        bytes: usize,
    }

    impl Path {
        fn carrying(longest: usize) -> Path {
            let (ends, dice) = ([(); 2].map(|()| Paths::under_sessions()), fastrand::Rng::with_seed(1));
            Path { ends, now: Instant(0), dice, longest, loss: 0.0, bytes: 0 }
        }

        /// Sends a new datagram so long after the last. Says whether it arrived.
        fn send(&mut self, after_ms: u64, length: usize) -> bool {
            let address = SocketAddr::from(([10, 0, 0, 1], 1));
            let datagram = Vec::from_iter([0].into_iter().chain((1..length).map(|_| self.dice.u8(..))));
            self.now = self.now + Duration::from_millis(after_ms);
            let is_whole = self.ends[0].lets_pass(self.now, Route::Origin(address), &datagram);
            let (mut flying, mut has_arrived) = (Vec::from_iter(is_whole.then(|| (1, datagram.clone()))), false);
            loop {
                for (from, end) in self.ends.iter_mut().enumerate() {
                    flying.extend(std::iter::from_fn(|| end.poll_datagram()).map(|it| (1 - from, it.bytes)));
                }
                if flying.is_empty() {
                    return has_arrived;
                }
                for (to, packet) in std::mem::take(&mut flying) {
                    self.bytes += packet.len() + 28;
                    if packet.len() <= self.longest && self.dice.f64() >= self.loss {
                        let whole = self.ends[to].receive(self.now, address, &packet);
                        has_arrived |= whole.is_some_and(|whole| *whole == datagram);
                    }
                }
            }
        }
    }

    #[test]
    fn the_second_try_gets_through_whatever_its_length_and_so_does_all_that_follows() {
        for length in SHORT_DATAGRAM + 1..=1_232 {
            let mut path = Path::carrying(SHORT_DATAGRAM);
            assert_eq!([(); 3].map(|()| path.send(200, length)), [false, true, true], "{length} bytes");
            assert!((0..10).all(|_| path.send(60_000, length)), "{length} bytes");
        }
    }

    #[test]
    fn so_it_does_on_a_path_that_has_narrowed_since_it_was_last_used_and_the_first_reply_gets_back() {
        let mut path = Path::carrying(1_200);
        assert!(path.send(0, 1_200));
        path.longest = SHORT_DATAGRAM;
        assert_eq!([10_000, 200, 200].map(|after_ms| path.send(after_ms, 1_200)), [false, true, true]);
        path.ends.swap(0, 1);
        assert!(path.send(1, 1_200));
    }

    #[test]
    fn a_path_that_narrows_under_mixed_traffic_is_crossed_again_in_about_a_second_and_in_one_piece_once_it_widens() {
        let mut path = Path::carrying(1_200);
        let mut lengths = [600, 1_200, 700, 100].into_iter().cycle();
        let mut send =
            |path: &mut Path, count| Vec::from_iter(lengths.by_ref().take(count).map(|it| path.send(50, it)));
        send(&mut path, 101);
        path.longest = 972;
        let arrived = send(&mut path, 1_000);
        assert!(arrived[..4].contains(&false) && !arrived[24..].contains(&false));
        path.longest = 1_200;
        send(&mut path, 2_000);
        assert!(path.ends[0].paths.values().all(|it| matches!(it.width, Width::Wide(_))));
    }

    #[test]
    fn an_ordinary_path_pays_nothing_for_a_burst_and_under_one_percent_for_a_stream_though_it_loses_packets() {
        let mut path = Path::carrying(1_200);
        assert!((0..20).all(|_| path.send(1, 1_200)));
        assert_eq!(path.bytes, 20 * 1_228);
        (path.bytes, path.loss) = (0, 0.2);
        let arrived = (0..10_000).filter(|_| path.send(50, 1_200)).count();
        assert!(path.bytes < 10_100 * 1_228 && arrived > 7_900, "{} bytes, {arrived} arrived", path.bytes);
    }

    #[test]
    fn strangers_draw_no_more_than_they_send_and_fill_no_memory() {
        let (mut paths, mut dice) = (Paths::under_quic(), fastrand::Rng::with_seed(1));
        for _ in 0..100_000 {
            let (kind, length) = (dice.u8(0xb0..0xba), dice.usize(..700));
            let packet = Vec::from_iter([kind].into_iter().chain((0..length).map(|_| dice.u8(..0x24))));
            paths.receive(Instant(0), SocketAddr::from(([10, 0, 0, 1], dice.u16(..))), &packet);
            assert!(
                std::iter::from_fn(|| paths.poll_datagram()).map(|it| it.bytes.len()).sum::<usize>() <= packet.len()
            );
        }
        assert_eq!((paths.unfinished.len(), paths.arrivals.len()), (MOST_UNFINISHED, MOST_ARRIVALS));
    }
}
