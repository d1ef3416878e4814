//! Random faults. Each ends, and together they stay within what the promises assume: one keeper's disk at most is lost.

use std::time::Duration;

use poletop_scenario::{ConditionsChange, Disk, Fault, Happening, Roster, Scenario, Who};

use crate::draws::Draws;

pub const BAD_DISKS: [Disk; 4] = [Disk::Empty, Disk::Old, Disk::Old, Disk::Corrupt];

pub struct Faults {
    roster: Roster,
    names: Vec<String>,
    /// The keepers whose disks are never harmed.
    spared: Vec<String>,
    unlucky: String,
}

impl Faults {
    pub fn new(scenario: &Scenario, draws: &mut Draws) -> Faults {
        let roster = Roster::of(&scenario.grid);
        let mut spared = poletop_setup::Membership::of(&scenario.grid).expect("the grid is valid").keepers;
        let unlucky = spared.remove(draws.0.usize(..spared.len()));
        Faults { names: roster.0.iter().map(|member| member.name.clone()).collect(), roster, spared, unlucky }
    }

    pub fn add_any(&self, at: Duration, scenario: &mut Scenario, draws: &mut Draws) {
        let who = self.victims(draws);
        let fault = self.fault(&who, draws);
        for (at, lasting) in spells(at, draws) {
            scenario.add(at, Happening::Fault { who: who.clone(), fault, lasting: Some(lasting) });
        }
    }

    pub fn add_full_disks(&self, at: Duration, scenario: &mut Scenario, draws: &mut Draws) {
        let (who, lasting) = (self.victims(draws), Some(draws.ms(1..6_000)));
        scenario.add(at, Happening::Fault { who, fault: Fault::FullDisk, lasting });
    }

    /// The worst that a save is promised to survive. A minority of the keepers misses what is saved in the next few
    /// seconds. All lose power, and the first to return are that minority and a keeper with an empty disk.
    pub fn add_worst_power_cut(&self, at: Duration, scenario: &mut Scenario) {
        const SAVING: Duration = Duration::from_secs(6);
        const SOON: Duration = Duration::from_secs(1);
        /// Longer than keepers wait for one that is missing.
        const LATE: Duration = Duration::from_secs(18);

        let (minority, holders) = self.spared.split_at(self.spared.len() / 2);
        let mut add = |at, names: &[String], fault, lasting| {
            if !names.is_empty() {
                scenario.add(at, Happening::Fault { who: Who::Named(names.to_vec()), fault, lasting: Some(lasting) });
            }
        };
        add(at, minority, Fault::Partition { one_way: false, devices: false }, SAVING + SOON);
        add(at + SAVING, minority, Fault::Kill { disk: Disk::Keep }, SOON);
        add(at + SAVING, std::slice::from_ref(&self.unlucky), Fault::Kill { disk: Disk::Empty }, SOON);
        add(at + SAVING, holders, Fault::Kill { disk: Disk::Keep }, LATE);
    }

    /// Any number of controllers lose their disks together, but for the keepers that are spared. Those may lose power.
    pub fn add_amnesia(&self, at: Duration, scenario: &mut Scenario, draws: &mut Draws) {
        let others: Vec<_> = self.names.iter().filter(|name| !self.spared.contains(name)).cloned().collect();
        let victims = if draws.percent(50) { draws.some(&others, others.len()) } else { others };
        let keepers =
            Some((self.spared.clone(), Disk::Keep)).filter(|(names, _)| !names.is_empty() && draws.percent(50));
        for (names, disk) in keepers.into_iter().chain([(victims, draws.pick(&BAD_DISKS))]) {
            let (who, lasting) = (Who::Named(names), Some(draws.ms(1..5_000)));
            scenario.add(at, Happening::Fault { who, fault: Fault::Kill { disk }, lasting });
        }
    }

    /// One controller fails outright, for long or for a moment, and so must go unnoticed at the devices.
    pub fn add_single(&self, at: Duration, scenario: &mut Scenario, draws: &mut Draws) {
        let victim = draws.pick(&self.roster.0);
        if self.roster.0.iter().filter(|member| member.area == victim.area).count() < 3 {
            return;
        }
        let who = Who::Named(vec![victim.name]);
        let faults = [self.kill(&who, draws), Fault::Pause, Fault::Partition { one_way: false, devices: true }];
        let longest_ms = draws.pick(&[600, 5_000]);
        scenario.add(at, Happening::Fault { who, fault: draws.pick(&faults), lasting: Some(draws.ms(1..longest_ms)) });
    }

    /// One controller fails outright, and stays so until `ends`.
    pub fn add_long_single(&self, at: Duration, ends: Duration, scenario: &mut Scenario, draws: &mut Draws) {
        let who = Who::Named(vec![draws.pick(&self.names)]);
        let faults =
            [self.kill(&who, draws), Fault::Pause, Fault::Partition { one_way: false, devices: draws.percent(50) }];
        scenario.add(at, Happening::Fault { who, fault: draws.pick(&faults), lasting: Some(ends - at) });
    }

    fn victims(&self, draws: &mut Draws) -> Who {
        match draws.0.u32(..100) {
            0..45 => Who::Named(vec![draws.pick(&self.names)]),
            45..60 => Who::Named(draws.some(&self.names, self.names.len() / 2)),
            60..75 => {
                let area = draws.pick(&self.roster.0).area;
                let in_area = self.roster.0.iter().filter(|member| member.area == area);
                let names: Vec<_> = in_area.map(|member| member.name.clone()).collect();
                Who::Named(draws.some(&names, 2 * names.len()))
            }
            75..89 => Who::Leader,
            89..96 => Who::Keepers,
            _ => Who::All,
        }
    }

    fn fault(&self, who: &Who, draws: &mut Draws) -> Fault {
        match draws.0.u32(..100) {
            0..35 => self.kill(who, draws),
            35..55 => Fault::Pause,
            55..82 => Fault::Partition { one_way: draws.percent(35), devices: draws.percent(35) },
            82..94 => bad_links(draws),
            _ => Fault::Clock { offset_s: draws.pick(&[-1e8, -300.0, -1.5, 1.5, 300.0, 1e8]) },
        }
    }

    fn kill(&self, who: &Who, draws: &mut Draws) -> Fault {
        let may_harm = matches!(who, Who::Named(names) if names.iter().all(|name| !self.spared.contains(name)));
        let disks = [Disk::Keep, Disk::Empty, Disk::Old, Disk::Old, Disk::Corrupt];
        Fault::Kill { disk: if may_harm { draws.pick(&disks) } else { Disk::Keep } }
    }
}

/// When a fault begins and how long it lasts: once, or several times over, as a crash loop or a link that flaps.
pub fn spells(mut at: Duration, draws: &mut Draws) -> Vec<(Duration, Duration)> {
    let (times, longest_ms) =
        if draws.percent(20) { (draws.0.u32(2..6), 900) } else { (1, draws.pick(&[600, 2_500, 6_000])) };
    let spell = |_| {
        let spell = (at, draws.ms(1..longest_ms));
        at += spell.1 + draws.ms(1..1_500);
        spell
    };
    (0..times).map(spell).collect()
}

pub fn bad_links(draws: &mut Draws) -> Fault {
    Fault::Links(ConditionsChange {
        delay_ms: Some(draws.pick(&[0.0, 100.0, 300.0, 900.0])),
        extra_delay_ms: None,
        jitter_ms: Some(draws.pick(&[10.0, 300.0, 2_500.0])),
        loss: Some(draws.pick(&[0.0, 0.1, 0.5])),
        duplicate: Some(draws.pick(&[0.0, 0.5])),
        reorder: Some(draws.pick(&[0.0, 0.5])),
        burst: Some(draws.pick(&[1.0, 8.0])),
        pole_kbit_s: draws.pick(&[None, None, Some(20.0)]),
        mtu: None,
    })
}
