//! One scope's tree, with every host of every part, run a millisecond at a time.

use std::ops::Range;

use crate::child::Child;
use crate::frame::{Frame, Kind, Message};
use crate::gateway::Gateway;
use crate::host::Host;
use crate::network::{Network, Packet, Port};
use crate::schedule::{LEASE, LONG_AGO, Link, Ms, Schedule};

/// A node that hears nothing looks at its timers this often.
const POLL: usize = 10;

/// The forms of the edge that are compared. `journal/twins-model.md` has what each gains and costs.
#[derive(Clone, Copy)]
pub struct Rules {
    pub hosts: usize,
    /// How many hosts get every frame.
    pub least_reach: usize,
    /// How many do on a link so slow that no frame has time for a second try.
    pub poor_reach: usize,
    /// Whether a host gives a child up before the lease does. That gains nothing if no output can do without the child.
    pub gives_up: bool,
    pub mirrors: bool,
    pub calls: bool,
    /// Whether a host that is short of twins tells its news twice.
    pub repeats: bool,
    /// Whether rule 8 keeps an output from going back.
    pub guards: bool,
}

impl Rules {
    pub const LEAN: Rules = Rules {
        hosts: 4,
        least_reach: 1,
        poor_reach: 3,
        gives_up: true,
        mirrors: true,
        calls: true,
        repeats: true,
        guards: true,
    };
}

#[derive(Clone, Copy)]
pub struct Scope {
    pub name: &'static str,
    /// The fan-in of each level, from the root down.
    pub shape: &'static [usize],
    pub to_gateways: Link,
    pub between: Link,
    /// One gateway in so many has a harsh link.
    pub weak: Option<usize>,
    /// Of each host.
    pub kbit_s: Option<f64>,
    /// How often its sensors measure.
    pub period: Ms,
}

/// A gateway, or an aggregator with its hosts.
pub struct Part {
    pub nodes: Range<usize>,
    pub children: Vec<usize>,
    pub schedule: Schedule,
    parent: Option<usize>,
    place: usize,
    /// To its parent.
    link: Link,
    gateways: u32,
    /// The sum of the hops to its farthest gateway.
    descent: Ms,
}

pub enum Role {
    Gateway(Gateway),
    Host(Host),
}

pub struct Node {
    pub part: usize,
    pub role: Role,
    /// The root's has only its answer.
    pub child: Child,
    pub is_down: bool,
    /// It is left out of the tally until then.
    pub excused_until: Ms,
}

/// Of gateways' time, in polls.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub counted: u64,
    /// With no lease.
    pub lapsed: u64,
    /// With an answer that lacks a gateway which is running. That is a fail-safe too, unless its readings are optional.
    pub lacking: u64,
    /// Not a time: how often an output went back.
    pub returns: u64,
}

pub struct World {
    pub now: Ms,
    pub dice: fastrand::Rng,
    pub parts: Vec<Part>,
    pub nodes: Vec<Node>,
    pub network: Network,
    pub tally: Tally,
    /// How many gateways an answer may rightly lack.
    pub dark: u32,
    rules: Rules,
    scope: Scope,
    /// The least `limit` of any host.
    late: Ms,
    numbers: u64,
}

impl World {
    pub fn new(rules: Rules, scope: Scope, seed: u64) -> World {
        let (parts, nodes, network, tally) = Default::default();
        let dice = fastrand::Rng::with_seed(seed);
        let mut world =
            World { now: 0, dice, parts, nodes, network, tally, dark: 0, rules, scope, late: LEASE, numbers: 0 };
        world.grow(None, 0, scope.shape);
        let last = if scope.weak.is_some() { Link::HARSH } else { scope.to_gateways };
        for part in 0..world.parts.len() {
            let Part { parent, link, descent, .. } = world.parts[part];
            let schedule = match parent {
                Some(parent) => world.parts[parent].schedule.of_child(link, descent),
                None => Schedule::of_root(descent, last),
            };
            world.parts[part].schedule = schedule;
            if descent > 0 {
                world.late = world.late.min(schedule.limit);
            }
        }
        // A gateway on a worse link than most sends between the beats too.
        let beat =
            world.parts.iter().filter(|part| part.children.is_empty()).map(|part| part.schedule.longest_beat()).max();
        for part in 0..world.parts.len() {
            world.parts[part].schedule.beat = beat.expect("a scope has gateways");
        }
        for part in 0..world.parts.len() {
            for node in world.parts[part].nodes.clone() {
                let started = world.start(part, node);
                world.nodes.push(started);
            }
        }
        world
    }

    fn grow(&mut self, parent: Option<usize>, place: usize, shape: &[usize]) -> usize {
        let (part, fan_in, first) = (self.parts.len(), shape.first().copied().unwrap_or(0), self.network.ports.len());
        let (link, hosts) = match fan_in {
            0 if self.scope.weak.is_some_and(|every| part.is_multiple_of(every)) => (Link::HARSH, 1),
            0 => (self.scope.to_gateways, 1),
            _ => (self.scope.between, self.rules.hosts),
        };
        let mut port = Port::default();
        (port.has_one_radio, port.kbit_s) = (fan_in == 0, self.scope.kbit_s.filter(|_| fan_in > 0));
        self.network.ports.extend(vec![port; hosts]);
        let (nodes, gateways) = (first..first + hosts, shape.iter().product::<usize>() as u32);
        let (children, schedule) = Default::default();
        self.parts.push(Part { nodes, children, schedule, parent, place, link, gateways, descent: 0 });
        for place in 0..fan_in {
            let child = self.grow(Some(part), place, &shape[1..]);
            let descent = self.parts[child].descent + self.parts[child].link.hop();
            self.parts[part].children.push(child);
            self.parts[part].descent = self.parts[part].descent.max(descent);
        }
        part
    }

    fn number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }

    fn start(&mut self, part: usize, node: usize) -> Node {
        let (lineage, period, it) = (self.number(), self.scope.period, &self.parts[part]);
        let role = match it.children.is_empty() {
            true => Role::Gateway(Gateway::new(period, self.dice.i64(0..period), lineage)),
            false => Role::Host(Host::new(self.rules, self.now, node - it.nodes.start, it, &self.parts, lineage)),
        };
        Node { part, role, child: Child::new(self.rules, it.schedule), is_down: false, excused_until: LONG_AGO }
    }

    /// With nothing of what it knew.
    pub fn restart(&mut self, node: usize) {
        self.nodes[node] = self.start(self.nodes[node].part, node);
    }

    pub fn gateways(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| matches!(self.nodes[node].role, Role::Gateway(_))).collect()
    }

    pub fn gateway(&mut self, node: usize) -> &mut Gateway {
        let Role::Gateway(gateway) = &mut self.nodes[node].role else { panic!("node {node} is a host") };
        gateway
    }

    pub fn start_counting(&mut self) {
        self.tally = Tally::default();
        for port in &mut self.network.ports {
            (port.packets, port.bytes) = (0, 0);
        }
    }

    pub fn step(&mut self) {
        self.now += 1;
        let mut stirred = Vec::from_iter((self.now as usize % POLL..self.nodes.len()).step_by(POLL));
        for &node in &stirred {
            self.count(node);
        }
        for packet in self.network.deliver(self.now) {
            if !self.nodes[packet.to].is_down {
                stirred.push(packet.to);
                self.hear(packet);
            }
        }
        stirred.sort_unstable();
        stirred.dedup();
        for node in stirred {
            self.turn(node);
        }
    }

    fn count(&mut self, node: usize) {
        let it = &self.nodes[node];
        if matches!(it.role, Role::Gateway(_)) && !it.is_down && self.now >= it.excused_until {
            let has_lapsed = self.now - it.child.answer.oldest > LEASE;
            self.tally.counted += 1;
            self.tally.lapsed += u64::from(has_lapsed);
            self.tally.lacking += u64::from(!has_lapsed && it.child.answer.missing > self.dark);
        }
    }

    fn link(&self, one: usize, other: usize) -> Link {
        self.parts[self.nodes[one].part.max(self.nodes[other].part)].link
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        let link = self.link(from, to);
        self.network.send(self.now, &mut self.dice, link, [from, to], message);
    }

    fn hear(&mut self, Packet { from, to, message, .. }: Packet) {
        let (now, fresh, doubt) = (self.now, self.number(), self.link(from, to).delay);
        // A frame that lacks a child which was rightly given up took this link's least delay to come, and is doubted for as long.
        let late = now - self.late - if matches!(message, Message::Mirror { .. }) { 0 } else { 2 * doubt };
        let aged = |frame: Frame| Frame { oldest: frame.oldest - doubt, ..frame };
        let sender = &self.parts[self.nodes[from].part];
        let (place, rank) = (sender.place, from - sender.nodes.start);
        let own_rank = to - self.parts[self.nodes[to].part].nodes.start;
        let Node { role, child, .. } = &mut self.nodes[to];
        match (message, role) {
            (Message::Up { frame, sent, due_in, host: named, kind }, Role::Host(host)) => {
                if host.merge(place, aged(frame), late, fresh) {
                    host.note_for_twins(now, place);
                }
                host.callers[place][rank].hear(now, kind, sent, due_in, kind == Kind::Plain || named == own_rank);
                if kind != Kind::Reply {
                    host.heard = now;
                }
            }
            (Message::Mirror { frames, choice }, Role::Host(host)) => {
                host.twins_heard.insert(rank);
                for (place, frame) in frames {
                    host.merge(place, aged(frame), late, fresh);
                }
                if let Some(choice) = choice {
                    host.remember(choice);
                }
            }
            (Message::Down { answer, choice, echo, is_call }, role) => {
                let answer = aged(answer);
                child.hear_echo(rank, echo);
                child.called_by.extend(is_call.then_some(rank));
                if !child.answer.yields_to(&answer, late) {
                    return;
                }
                match role {
                    Role::Host(host) if !host.knows(choice) => return,
                    // Only some gateways have outputs that follow the switches, so the others never wait with them.
                    Role::Gateway(gateway) if to.is_multiple_of(3) => {
                        if self.rules.guards && !gateway.may_follow(&child.answer, &answer) {
                            return;
                        }
                        self.tally.returns += gateway.follow(now, &child.answer, &answer);
                    }
                    _ => {}
                }
                child.take(now, answer);
            }
            (_, Role::Gateway(_)) => unreachable!("a gateway has no children and no twins"),
        }
    }

    pub fn turn(&mut self, node: usize) {
        let (now, number) = (self.now, self.number());
        let Node { part, role, child, is_down: false, .. } = &mut self.nodes[node] else { return };
        let (parts, part, mut messages) = (&self.parts, &self.parts[*part], Vec::new());
        let mut offer = |child: &mut Child, frame: Frame, next: Option<Ms>| {
            let first = parts[part.parent?].nodes.start;
            let (hosts, kind) = child.offer(now, frame, next)?;
            let message = Message::Up { frame, sent: now, due_in: child.due - now, host: child.host, kind };
            messages.extend(hosts.iter().map(|rank| (first + rank, message.clone())));
            Some(frame.number)
        };
        match role {
            Role::Gateway(gateway) => {
                offer(child, gateway.frame(now, number), Some(now + gateway.period - gateway.since_measuring(now)));
            }
            Role::Host(host) => {
                let sum = host.sum(now, number, part.children.iter().map(|&child| parts[child].gateways));
                let choice = sum.filter(|_| host.is_in_use(now)).and_then(|sum| offer(child, sum, None));
                if let Some(choice) = choice {
                    host.remember(choice);
                }
                // A host with nothing to give is silent, so its children turn to its twins.
                let answer = if part.parent.is_some() { Some(child.answer) } else { sum };
                if let Some(answer) = answer.filter(|answer| now - answer.oldest < LEASE) {
                    for (place, rank, message) in host.answer(now, answer) {
                        messages.push((parts[part.children[place]].nodes.start + rank, message));
                    }
                }
                if let Some(mirror) = host.mirror(now, choice) {
                    messages.extend(part.nodes.clone().filter(|&twin| twin != node).map(|twin| (twin, mirror.clone())));
                }
            }
        }
        for (to, message) in messages {
            self.send(node, to, message);
        }
    }
}
