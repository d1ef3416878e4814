//! What is done to a scope, and what is measured.

use rayon::prelude::*;

use crate::schedule::Ms;
use crate::world::{Role, Rules, Scope, Tally, World};

/// An episode that is still open after this long is unanswered.
const LONGEST: Ms = 3_000;

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    None,
    /// So many of one part's hosts die, from the first on.
    Hosts(usize),
    /// The first host starts again with nothing, after up to a second.
    Restart,
    /// Half of a part's children lose its first host, and the others lose its second.
    Split,
    DarkGateway,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Load {
    Calm,
    /// Every reading moves.
    Busy,
    /// Every reading is news.
    Churn,
    /// Two switches are thrown about once a second. One is news, and the other only a move.
    Flicker,
}

pub struct Reactions {
    /// In order.
    pub times: Vec<Ms>,
    /// How many trials had a lapse, or an answer that lacked a running gateway.
    pub harmed: usize,
}

pub struct Traffic {
    /// A second, in and out.
    pub gateway_packets: f64,
    pub busiest_host_bytes: f64,
    pub tally: Tally,
}

impl Reactions {
    pub fn percentile(&self, percent: usize) -> Ms {
        self.times[(self.times.len() * percent / 100).min(self.times.len() - 1)]
    }
}

struct Trial {
    world: World,
    gateways: Vec<usize>,
    load: Load,
}

impl Trial {
    fn settled(rules: Rules, scope: Scope, load: Load, seed: u64) -> Trial {
        let world = World::new(rules, scope, seed);
        let mut trial = Trial { gateways: world.gateways(), world, load };
        let settling = trial.world.dice.i64(8_000..9_500);
        trial.run(settling);
        trial.world.start_counting();
        trial
    }

    fn step(&mut self) {
        let now = self.world.now;
        for (at, &node) in self.gateways.iter().enumerate().filter(|_| self.load != Load::Calm) {
            if self.world.gateway(node).since_measuring(now) != 0 {
                continue;
            }
            let switch =
                [0, self.gateways.len() - 1].iter().position(|&it| it == at).filter(|_| self.world.dice.f64() < 0.2);
            let own = &mut self.world.gateway(node).own;
            match (self.load, switch) {
                (Load::Busy, _) => own.moves += 1,
                (Load::Churn, _) => own.news += 1,
                (Load::Flicker, Some(0)) => (own.news, own.throws[0]) = (own.news + 1, own.throws[0] + 1),
                (Load::Flicker, Some(_)) => (own.moves, own.throws[1]) = (own.moves + 1, own.throws[1] + 1),
                _ => {}
            }
        }
        self.world.step();
    }

    fn run(&mut self, span: Ms) {
        (0..span).for_each(|_| self.step());
    }

    fn any_gateway(&mut self) -> usize {
        self.gateways[self.world.dice.usize(..self.gateways.len())]
    }

    fn strike(&mut self, fault: Fault, spared: usize) {
        let aggregators = Vec::from_iter(self.world.parts.iter().filter(|part| !part.children.is_empty()));
        let part = aggregators[self.world.dice.usize(..aggregators.len())];
        let hosts = part.nodes.clone();
        match fault {
            Fault::None => {}
            Fault::Hosts(count) => hosts.take(count).for_each(|host| self.world.nodes[host].is_down = true),
            Fault::Restart => {
                self.world.nodes[hosts.start].is_down = true;
                let outage = self.world.dice.i64(0..1_000);
                self.run(outage);
                self.world.restart(hosts.start);
            }
            Fault::Split => {
                for (at, &child) in part.children.iter().enumerate() {
                    let nodes = self.world.parts[child].nodes.clone();
                    self.world.network.cut.extend(nodes.map(|node| (hosts.start + at % 2, node)));
                }
            }
            Fault::DarkGateway => {
                let dark = *self.gateways.iter().find(|&&node| node != spared).expect("a scope has two gateways");
                (self.world.nodes[dark].is_down, self.world.dark) = (true, 1);
            }
        }
    }

    /// From news at one gateway, as its sensor measures, until the last that can be served has an answer with that news.
    fn react(&mut self, source: usize) -> Ms {
        let now = self.world.now;
        let wait = self.world.gateway(source).period - self.world.gateway(source).since_measuring(now);
        self.run(wait);
        self.world.gateway(source).own.news += 1;
        self.world.turn(source);
        let news: u32 = self.gateways.iter().map(|&node| self.world.gateway(node).own.news).sum();
        let is_answered = |Trial { world, gateways, .. }: &Trial| {
            let mut served = gateways
                .iter()
                .map(|&node| &world.nodes[node])
                .filter(|it| !it.is_down && world.now >= it.excused_until);
            served.all(|it| it.child.answer.news >= news && it.child.answer.missing <= world.dark)
        };
        let mut taken = 0;
        while taken < LONGEST && !is_answered(self) {
            self.step();
            taken += 1;
        }
        self.run(LONGEST - taken);
        taken
    }

    fn traffic(&self, span: Ms) -> Traffic {
        let (ports, seconds) = (&self.world.network.ports, span as f64 / 1e3);
        let packets: u64 = self.gateways.iter().map(|&node| ports[node].packets).sum();
        let hosts = ports.iter().zip(&self.world.nodes).filter(|(_, node)| matches!(node.role, Role::Host(_)));
        Traffic {
            gateway_packets: packets as f64 / self.gateways.len() as f64 / seconds,
            busiest_host_bytes: hosts.map(|(port, _)| port.bytes).max().unwrap_or(0) as f64 / seconds,
            tally: self.world.tally,
        }
    }

    fn measure(&mut self, span: Ms) -> Traffic {
        self.world.start_counting();
        self.run(span);
        self.traffic(span)
    }
}

/// News at one gateway, up to 2 s after a fault.
pub fn reactions(rules: Rules, scope: Scope, load: Load, fault: Fault, seeds: std::ops::Range<u64>) -> Reactions {
    let one = |seed| {
        let mut trial = Trial::settled(rules, scope, load, seed);
        let (source, wait) = (trial.any_gateway(), trial.world.dice.i64(0..2_000));
        trial.strike(fault, source);
        trial.run(wait);
        (trial.react(source), trial.world.tally.lapsed + trial.world.tally.lacking > 0)
    };
    let (mut times, harms): (Vec<Ms>, Vec<bool>) = seeds.into_par_iter().map(one).unzip();
    times.sort_unstable();
    Reactions { times, harmed: harms.into_iter().filter(|&it| it).count() }
}

pub fn traffic(rules: Rules, scope: Scope, load: Load, seed: u64, span: Ms) -> Traffic {
    Trial::settled(rules, scope, load, seed).measure(span)
}

/// A busy scope's links gain 700 ms for 8 s. Gives its gateways' packets in the worst second, and from 2 to 4 s after, over those before.
pub fn surge(rules: Rules, scope: Scope, seed: u64) -> [f64; 2] {
    let mut trial = Trial::settled(rules, scope, Load::Busy, seed);
    let before = trial.measure(4_000).gateway_packets;
    trial.world.network.slowed = 700;
    let during = (0..8).map(|_| trial.measure(1_000).gateway_packets).fold(0.0, f64::max);
    trial.world.network.slowed = 0;
    trial.run(2_000);
    [during / before, trial.measure(2_000).gateway_packets / before]
}

/// Episodes, among gateways that go dark and stall as on an ordinary day, and whose readings are optional.
pub fn ordinary_day(rules: Rules, scope: Scope, seed: u64, episodes: usize) -> (Reactions, Traffic) {
    /// For each gateway and episode: dark for 0.3% of the time in spells of 20 s, and a stall in ten minutes.
    const GOES_DARK: f64 = 0.003 * 6.0 / 20.0;
    const STALLS: f64 = 6.0 / 600.0;
    let mut trial = Trial::settled(rules, scope, Load::Calm, seed);
    let (began, mut times) = (trial.world.now, Vec::new());
    trial.world.dark = trial.gateways.len() as u32 / 2;
    for _ in 0..episodes {
        let (world, wait) = (&mut trial.world, 3_000);
        for &node in &trial.gateways {
            let it = &mut world.nodes[node];
            it.is_down &= world.now + 2_000 + wait < it.excused_until;
            if world.dice.f64() < GOES_DARK {
                (it.is_down, it.excused_until) = (true, world.now + world.dice.i64(10_000..30_000) + 2_000);
            }
        }
        let before = trial.world.dice.i64(0..wait);
        trial.run(before);
        for &node in &trial.gateways {
            if trial.world.dice.f64() < STALLS {
                let until = trial.world.now + trial.world.dice.i64(300..1_000);
                trial.world.network.ports[node].stalled_until = until;
                trial.world.nodes[node].excused_until = trial.world.nodes[node].excused_until.max(until + 2_000);
            }
        }
        trial.run(wait - before);
        let source = trial.any_gateway();
        if trial.world.now >= trial.world.nodes[source].excused_until {
            times.push(trial.react(source));
        }
    }
    times.sort_unstable();
    (Reactions { times, harmed: 0 }, trial.traffic(trial.world.now - began))
}
