//! Every time that the rules use. All follow from the lease, the tick and the links' round trips.

pub type Ms = i64;
pub const LONG_AGO: Ms = -1_000_000;
pub const LEASE: Ms = 2_000;
pub const TICK: Ms = 200;
/// The language counts no reading as missing in its first second.
const LEAST_LIMIT: Ms = 1_100;

#[derive(Clone, Copy, PartialEq)]
pub struct Link {
    pub delay: Ms,
    pub jitter: Ms,
    pub loss: f64,
    /// The mean length of a run of losses.
    pub burst: f64,
}

impl Link {
    pub const STANDARD: Link = Link { delay: 20, jitter: 10, loss: 0.01, burst: 1.0 };
    pub const CELLULAR: Link = Link { delay: 50, jitter: 30, loss: 0.03, burst: 1.0 };
    pub const HARSH: Link = Link { delay: 100, jitter: 100, loss: 0.05, burst: 3.0 };

    /// The longest round trip.
    pub fn trip(self) -> Ms {
        2 * (self.delay + self.jitter)
    }

    /// How much older a reading may look after crossing it. Clocks are not synchronised, so the least delay counts twice.
    pub fn hop(self) -> Ms {
        2 * self.delay + self.jitter
    }
}

/// The times of one part.
#[derive(Clone, Copy, Default)]
pub struct Schedule {
    /// As a host: the age at which it gives a child's frame up.
    pub limit: Ms,
    /// As a host: the longest that it keeps a child waiting for an echo.
    pub linger: Ms,
    /// As a child: the longest round trip to its hosts.
    pub trip: Ms,
    /// As a child: how long it waits for the echo of a frame that is not urgent.
    pub patience: Ms,
    /// As a child: the age at which its frame should be replaced.
    pub renewal: Ms,
    /// As a child: the age of its answer at which it asks every host.
    pub alarm: Ms,
    /// As a child: the age by which a frame must have been replaced, lest its hosts give it up.
    pub deadline: Ms,
    /// The time between waves. Each answer tells its phase, so all the gateways of a scope send together.
    pub beat: Ms,
    /// The sum of the hops to its own farthest gateway.
    pub descent: Ms,
    /// The sum of the hops from the root to its farthest gateway.
    pub depth: Ms,
}

impl Schedule {
    /// `descent` is the sum of the hops to the farthest gateway, and `last` is that gateway's link.
    pub fn of_root(descent: Ms, last: Link) -> Schedule {
        let limit = (LEASE - descent - TICK).max(LEAST_LIMIT + descent - last.hop());
        Schedule { limit, linger: (2 * last.trip()).clamp(TICK, 3 * TICK / 2), depth: descent, ..Schedule::default() }
    }

    /// For a child of this part. `descent` is from the child, and is 0 for a gateway.
    pub fn of_child(&self, link: Link, descent: Ms) -> Schedule {
        let (trip, patience) = (link.trip(), self.linger + link.trip() + 10);
        let (alarm, deadline) = (LEASE - descent - trip - TICK, self.limit - link.hop());
        Schedule {
            limit: (deadline - trip.min(TICK)).max(LEAST_LIMIT),
            linger: self.linger + trip,
            trip,
            patience,
            // If its host has died, there is time to try them all twice.
            renewal: alarm.min(deadline - trip.min(TICK)) - patience - TICK / 4,
            deadline,
            alarm,
            beat: 0,
            descent,
            depth: self.depth,
        }
    }

    /// The longest beat that suits this gateway.
    pub fn longest_beat(&self) -> Ms {
        (self.renewal - TICK - self.depth / 2).max(TICK)
    }

    pub fn beat_after(&self, time: Ms) -> Ms {
        (time.div_euclid(self.beat) + 1) * self.beat
    }

    /// The time between tries, once one has failed.
    pub fn retry(&self) -> Ms {
        self.trip.min(TICK)
    }

    /// How much fresher a frame must be to be worth a packet, when the receiver's is this old.
    pub fn gain(&self, age: Ms) -> Ms {
        ((self.alarm - age) / 2).clamp(TICK / 2, 3 * TICK / 2)
    }
}

/// A budget: so many at once, and then one at each `pace`.
#[derive(Clone, Copy)]
pub struct Tokens {
    most: Ms,
    pace: Ms,
    spent_until: Ms,
}

impl Tokens {
    pub fn for_news() -> Tokens {
        Tokens { most: 4, pace: 3_000, spent_until: LONG_AGO }
    }

    pub fn for_repairs() -> Tokens {
        Tokens { most: 9, pace: TICK, spent_until: LONG_AGO }
    }

    pub fn for_calls() -> Tokens {
        Tokens { most: 4, pace: 2 * TICK, spent_until: LONG_AGO }
    }

    /// Gives how many there were, of those wanted.
    pub fn spend(&mut self, now: Ms, wanted: usize) -> usize {
        self.spent_until = self.spent_until.max(now - self.most * self.pace);
        let spent = ((now - self.spent_until) / self.pace).min(wanted as Ms);
        self.spent_until += spent * self.pace;
        spent as usize
    }
}
