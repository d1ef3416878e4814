//! A program's `lease` and `pace`, and each input's `fresh`.

use std::time::Duration;

use poletop_plan::UnfitTiming;

use super::Checker;
use crate::diagnostic::words::length_of_time as written;
use crate::syntax::tree::{Clause, Declaration, Length};
use crate::{RelationId, Role, Span, Timing};

const STALEST: Duration = Timing::LONGEST_FRESH;

/// A length of time, and where it is written.
type Said = (Duration, Span);

impl Checker<'_> {
    pub(super) fn check_times(&mut self) {
        let [lease, pace] = ["lease", "pace"].map(|word| self.stated(word));
        let lease_or_usual = lease.map_or(Timing::USUAL.promised_age(), |(lease, _)| lease);
        let timing = Timing::declared(lease_or_usual, pace.map_or(Timing::USUAL.pace(), |(pace, _)| pace));
        match (timing, lease, pace) {
            (Ok(timing), ..) => self.program.timing = timing,
            (Err(UnfitTiming::Lease), Some(lease), _) => return self.refuse_lease(lease),
            (Err(_), _, pace) => self.refuse_pace(pace.expect("the usual pace goes with any lease"), lease_or_usual),
        }
        if let Some((_, span)) = lease.filter(|(lease, _)| lease.subsec_nanos() > 0) {
            self.refuse(|c| c.error("a lease is a whole number of seconds", span, "").help("equipment counts it so"));
        }
        for (relation, declaration) in self.declared() {
            self.check_fresh(relation, declaration, (lease_or_usual, lease.map(|(_, span)| span)));
        }
    }

    fn stated(&mut self, word: &str) -> Option<Said> {
        let mut said = self.tree.times.iter().filter(|it| it.word.text == word);
        let first = said.next()?;
        for again in said {
            self.refuse(|c| {
                c.error(format!("a program has only one `{word}`"), again.word.span.to(again.length.span), "again here")
                    .at(&c.program.source, first.word.span.to(first.length.span), "first here")
                    .help("it holds for all the program's rules, in every file that it uses")
            });
        }
        self.length(first.length)
    }

    fn length(&mut self, Length { digits, ms_per_unit, span }: Length) -> Option<Said> {
        let nanos = i128::from(self.number(digits, span)?.millionths()) * i128::from(ms_per_unit);
        Some((Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX)), span))
    }

    fn refuse_lease(&mut self, (lease, span): Said) {
        let (shortest, longest) = Timing::LEASES.into_inner();
        let help = match lease < shortest {
            true => "a setpoint is renewed within its lease, which must leave time for a lost packet and a failover",
            false => {
                "a gateway that is cut off keeps its setpoint, and misses a stop, for a whole lease; \
                      for a meter that seldom reports, declare its input `fresh 2 h`"
            }
        };
        let title = format!("a lease is from {} to {}", written(shortest), written(longest));
        self.refuse(|c| c.error(title, span, "").help(help));
    }

    fn refuse_pace(&mut self, (pace, span): Said, lease: Duration) {
        let (quickest, slowest) = Timing::paces(lease).into_inner();
        if pace < quickest {
            return self.refuse(|c| {
                c.error(format!("a pace is at least {}", written(quickest)), span, "")
                    .help("equipment is sampled no more often, and news goes at once at any pace")
            });
        }
        let mut leases = (lease.as_secs()..=Timing::LEASES.end().as_secs()).map(Duration::from_secs);
        let longer = leases.find(|&lease| Timing::paces(lease).contains(&pace));
        let or_longer = longer.map_or(String::new(), |it| format!(", or declare `lease {}.`", written(it)));
        self.refuse(|c| {
            c.error(format!("this pace is too slow for a lease of {}", written(lease)), span, "")
                .help("a setpoint is renewed more than once in a lease, and each renewal may move it")
                .help(format!("use a pace of {} or less{or_longer}", written(slowest)))
        });
    }

    fn check_fresh(&mut self, relation: RelationId, declaration: &Declaration, lease: (Duration, Option<Span>)) {
        let said = declaration.clauses.iter().filter_map(|&(clause, span)| match clause {
            Clause::Fresh(length) => Some((length, span)),
            _ => None,
        });
        for (earlier, (length, clause)) in said.enumerate() {
            let Some((fresh, span)) = self.length(length) else { continue };
            let input = &mut self.program.relations[relation];
            let misplaced = |problem| move |c: &Self| c.error(problem, clause, "").fix("remove it", clause, "");
            if !input.kind.is_input() || input.role != Role::Plain {
                self.refuse(misplaced("only an input is `fresh`, since only readings grow old"));
            } else if earlier > 0 {
                self.refuse(misplaced("an input has only one `fresh`"));
            } else if fresh < lease.0 {
                self.refuse_short_fresh(span, lease);
            } else if fresh > STALEST || fresh.subsec_nanos() > 0 {
                let title = format!("`fresh` is a whole number of seconds, up to {}", written(STALEST));
                self.refuse(|c| c.error(title, span, "").help("a value that changes less often is a `fact`"));
            } else {
                input.fresh = Some(fresh);
            }
        }
    }

    fn refuse_short_fresh(&mut self, span: Span, (lease, stated): (Duration, Option<Span>)) {
        self.refuse(|c| {
            let error = c.error(format!("this `fresh` is shorter than the lease of {}", written(lease)), span, "");
            let why = "a gateway that is cut off keeps its setpoint for a whole lease, and the reading behind it grows that old";
            match stated {
                Some(lease) => error
                    .at(&c.program.source, lease, "the lease")
                    .help(why)
                    .help("shorten the lease, or leave `fresh` out, which makes it the same"),
                None => error.help(why).help("leave `fresh` out, which makes it the same as the lease"),
            }
        });
    }
}
