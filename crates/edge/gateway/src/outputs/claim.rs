//! Claims, and what becomes of them. Nothing here has an effect.
//!
//! Suppose that one program claims 4 kW until 12:00:02 with the fail-safe 0, and another 3 kW until 12:00:30 with the fail-safe
//! 1 kW. Under `take min` the device is written 3 kW, until 12:00:02, and then reverts to 0. An override bounds both values.

use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::overrides::Allowed;
use poletop_plan::{Revision, Take};
use poletop_protocol::timing::PATIENCE;

use crate::{Instant, Lease, Source, Write};

/// What one program asks of one leased output.
#[derive(Clone, Debug, PartialEq)]
pub struct Claim {
    /// `None` if it has no value that can be trusted, and so claims its fail-safe.
    pub value: Option<Number>,
    pub failsafe: Number,
    /// From then on it is a claim to its fail-safe.
    pub expires: Instant,
    /// That of its plan.
    pub revision: Revision,
    /// The controller whose answer it was, or the gateway itself.
    pub host: Arc<str>,
}

/// What the device must be told.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    None,
    /// The write in force is right, and is good until then at least.
    Renew(Instant),
    Write(Setting),
}

/// A write that has yet to be numbered.
#[derive(Clone, Debug, PartialEq)]
pub struct Setting {
    pub value: Number,
    pub source: Source,
    pub lease: Lease,
    pub revision: Revision,
    /// That of the claim which has won.
    pub host: Arc<str>,
}

impl Claim {
    fn is_live(&self, now: Instant) -> bool {
        now < self.expires
    }

    pub fn computed(&self, now: Instant) -> Option<Number> {
        self.value.filter(|_| self.is_live(now))
    }

    pub fn value_at(&self, now: Instant) -> Number {
        self.computed(now).unwrap_or(self.failsafe)
    }
}

/// The place of the claim whose value the output takes: the first of any that are equal. Programs that share an output declare the same `take`.
pub fn winner(claims: &[Claim], take: Option<Take>, now: Instant) -> Option<usize> {
    best(claims, take, |claim| claim.value_at(now))
}

fn best(claims: &[Claim], take: Option<Take>, value: impl Fn(&Claim) -> Number) -> Option<usize> {
    let beats =
        |one: usize, other: usize| take.is_some_and(|it| it.prefers(value(&claims[one]), value(&claims[other])));
    (0..claims.len()).reduce(|best, claim| if beats(claim, best) { claim } else { best })
}

/// Merges the claims, and bounds the result.
pub fn setting(claims: &[Claim], (take, allowed): (Option<Take>, Allowed), now: Instant) -> Option<Setting> {
    let won = &claims[winner(claims, take, now)?];
    let reverts_to = claims[best(claims, take, |claim| claim.failsafe)?].failsafe;
    // Any value but the one that it reverts to must go when its lease ends, as a computed one does.
    let is_computed = won.computed(now).is_some() || won.value_at(now) != reverts_to;
    let expires = claims.iter().filter(|claim| claim.is_live(now)).map(|claim| claim.expires).min();
    Some(Setting {
        value: allowed.bound(won.value_at(now)),
        source: if is_computed { Source::Rule } else { Source::Failsafe },
        lease: Lease::new(allowed.bound(reverts_to), expires.unwrap_or(now + PATIENCE)),
        revision: claims.iter().map(|claim| claim.revision).fold(won.revision, Revision::max),
        host: won.host.clone(),
    })
}

/// Compares that with the `last` write.
pub fn merge(claims: &[Claim], terms: (Option<Take>, Allowed), last: Option<&Write>, now: Instant) -> Change {
    let Some(setting @ Setting { value, source, lease, revision, .. }) = setting(claims, terms, now) else {
        return Change::None;
    };
    let is_live = claims.iter().any(|claim| claim.is_live(now));
    let is_right = |last: &Write| {
        let has_the_values = (last.value_at(now), last.failsafe()) == (value, Some(lease.failsafe));
        let is_running = (last.source, last.revision) == (source, revision) && Some(now) < last.expires();
        has_the_values && (is_running || !is_live)
    };
    match last.is_some_and(is_right) {
        true if is_live => Change::Renew(lease.expires),
        true => Change::None,
        false => Change::Write(setting),
    }
}

#[cfg(test)]
mod tests {
    use poletop_plan::DeviceName;

    use super::*;

    const MIN: (Option<Take>, Allowed) = (Some(Take::Min), Allowed::ANYTHING);

    fn kw(value: i64) -> Number {
        Number::from_integer(value).unwrap()
    }

    fn at(second: i64) -> Instant {
        Instant(second * 1_000_000)
    }

    fn claim(host: &str, value: Option<i64>, failsafe: i64, expires: i64) -> Claim {
        let (value, failsafe) = (value.map(kw), kw(failsafe));
        Claim { value, failsafe, expires: at(expires), revision: Revision(1), host: host.into() }
    }

    fn written(change: Change) -> Write {
        let Change::Write(Setting { value, source, lease, revision, host }) = change else { panic!("{change:?}") };
        let device = DeviceName { table: "inverter".into(), id: "i7".into() };
        Write {
            device,
            output: "limit".into(),
            value,
            source,
            revision,
            version: 1,
            host,
            lease: Some(lease),
            hold: None,
        }
    }

    fn terms(change: Change) -> (Number, Source, Option<Number>, Option<Instant>, Arc<str>) {
        let write = written(change);
        (write.value, write.source, write.failsafe(), write.expires(), write.host)
    }

    #[test]
    fn the_tightest_claim_wins_and_the_write_expires_with_the_earliest_and_reverts_to_the_tightest_failsafe() {
        let claims = [claim("quick", Some(4), 0, 2), claim("slow", Some(3), 1, 30)];
        let expected = (kw(3), Source::Rule, Some(kw(0)), Some(at(2)), "slow".into());
        assert_eq!(terms(merge(&claims, MIN, None, at(0))), expected);
        let expected = (kw(4), Source::Rule, Some(kw(1)), Some(at(2)), "quick".into());
        assert_eq!(terms(merge(&claims, (Some(Take::Max), Allowed::ANYTHING), None, at(0))), expected);
    }

    #[test]
    fn no_value_replaces_the_failsafe_of_a_claim_that_has_ended_or_has_no_value() {
        for other in [claim("quick", Some(4), 1, 2), claim("quick", None, 1, 30)] {
            let claims = [claim("slow", Some(3), 2, 30), other];
            let expected = (kw(1), Source::Failsafe, Some(kw(1)), Some(at(30)), "quick".into());
            assert_eq!(terms(merge(&claims, MIN, None, at(5))), expected);
        }
    }

    #[test]
    fn a_failsafe_that_wins_must_end_if_another_claims_is_tighter() {
        let claims = [claim("one", None, 2, 30), claim("other", Some(3), 0, 2)];
        assert_eq!(written(merge(&claims, MIN, None, at(0))).deadline(), Some(at(2)));
    }

    #[test]
    fn an_equal_value_is_renewed_whoever_wins_and_is_written_again_only_after_its_lease() {
        let last = written(merge(&[claim("one", Some(3), 0, 2), claim("other", Some(4), 0, 2)], MIN, None, at(0)));
        let swapped = [claim("one", Some(4), 0, 4), claim("other", Some(3), 0, 3)];
        assert_eq!(merge(&swapped, MIN, Some(&last), at(1)), Change::Renew(at(3)));
        assert_eq!(written(merge(&swapped, MIN, Some(&last), at(2))).value, kw(3));
    }

    #[test]
    fn overrides_bound_the_value_and_the_failsafe_and_lengthen_no_lease() {
        let (claims, allowed) =
            ([claim("one", Some(5), 0, 2)], Allowed { at_least: Some(kw(1)), at_most: Some(kw(2)) });
        let last = written(merge(&claims, MIN, None, at(0)));
        let expected = (kw(2), Source::Rule, Some(kw(1)), Some(at(2)), "one".into());
        assert_eq!(terms(merge(&claims, (None, allowed), Some(&last), at(1))), expected);
        assert_eq!(written(merge(&claims, (None, allowed), Some(&last), at(2))).value, kw(1));
        assert_eq!(merge(&claims, MIN, Some(&last), at(2)), Change::None);
    }
}
