//! Bounds the open connections, at the cost of whoever holds the most.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv6Addr};

use crate::Lfdi;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Party {
    Client(Lfdi),
    /// It has yet to finish a handshake.
    Stranger(IpAddr),
}

impl Party {
    /// One IPv6 host has a whole /64.
    pub(crate) fn stranger(address: IpAddr) -> Party {
        Party::Stranger(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            four => four,
        })
    }
}

/// How many seats a party has, and its oldest. The greatest gives way first.
type Rank = (usize, Reverse<u64>, Party);

/// Each seat holds a `T`, and a connection is to end when its `T` is dropped.
pub(crate) struct Seats<T> {
    most: usize,
    taken: usize,
    parties: HashMap<Party, BTreeMap<u64, T>>,
    ranks: BTreeSet<Rank>,
}

impl<T> Seats<T> {
    pub(crate) fn new(most: usize) -> Seats<T> {
        Seats { most, taken: 0, parties: HashMap::new(), ranks: BTreeSet::new() }
    }

    /// Seats are numbered as they are taken. The party's own oldest gives way if it would have more than its `share`.
    pub(crate) fn take(&mut self, party: Party, seat: u64, held: T, share: usize) {
        if self.taken >= self.most
            && let Some(&(_, Reverse(oldest), greediest)) = self.ranks.last()
        {
            self.leave(greediest, oldest);
        }
        self.change(party, |seats| {
            if seats.len() >= share {
                seats.pop_first();
            }
            seats.insert(seat, held);
        });
    }

    pub(crate) fn leave(&mut self, party: Party, seat: u64) -> Option<T> {
        self.change(party, |seats| seats.remove(&seat))
    }

    fn change<R>(&mut self, party: Party, change: impl FnOnce(&mut BTreeMap<u64, T>) -> R) -> R {
        let rank = |seats: &BTreeMap<u64, T>| Some((seats.len(), Reverse(*seats.keys().next()?), party));
        let mut seats = self.parties.remove(&party).unwrap_or_default();
        if let Some(old) = rank(&seats) {
            self.ranks.remove(&old);
        }
        self.taken -= seats.len();
        let result = change(&mut seats);
        self.taken += seats.len();
        if let Some(new) = rank(&seats) {
            self.ranks.insert(new);
            self.parties.insert(party, seats);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stranger(address: &str) -> Party {
        Party::stranger(address.parse().unwrap())
    }

    #[test]
    fn a_crowd_from_one_host_displaces_only_itself() {
        let mut seats = Seats::new(10);
        let (client, other) = (Party::Client(Lfdi([1; 20])), stranger("192.0.2.1"));
        seats.take(client, 0, (), 8);
        seats.take(other, 1, (), 99);
        for seat in 2..100 {
            seats.take(stranger(&format!("2001:db8::{seat}")), seat, (), 99);
        }
        assert_eq!(seats.taken, 10);
        assert!(seats.leave(client, 0).is_some() && seats.leave(other, 1).is_some());
    }

    /// Or else each handshake would end the one before it, while idle clients kept their seats.
    #[test]
    fn of_those_with_one_seat_the_oldest_gives_way_even_to_a_stranger() {
        let (mut seats, client) = (Seats::new(10), |nth| Party::Client(Lfdi([nth as u8; 20])));
        let newcomer = |nth| stranger(&format!("192.0.2.{nth}"));
        (0..10).for_each(|seat| seats.take(client(seat), seat, (), 8));
        (10..13).for_each(|seat| seats.take(newcomer(seat), seat, (), 99));
        assert!((10..13).all(|seat| seats.leave(newcomer(seat), seat).is_some()));
        assert!((0..10).all(|seat| seats.leave(client(seat), seat).is_some() == (seat >= 3)));
    }

    #[test]
    fn a_client_past_its_share_loses_its_oldest() {
        let (mut seats, client) = (Seats::new(10), Party::Client(Lfdi([1; 20])));
        (0..5).for_each(|seat| seats.take(client, seat, (), 2));
        assert_eq!((0..5).filter(|seat| seats.leave(client, *seat).is_some()).collect::<Vec<_>>(), [3, 4]);
        assert!(seats.parties.is_empty() && seats.ranks.is_empty());
    }
}
