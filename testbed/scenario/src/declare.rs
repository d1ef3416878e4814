//! Tells the compiler what network a scenario has, as an operator would in `controller.csv`.

use poletop_language::{Attachment, Grid};

use crate::{Conditions, Happening, Request, Roster, Scenario};

impl Scenario {
    /// Fills in what each of its grids leaves unsaid of links and gateways. [`Scenario::load`] does this.
    pub fn declare_network(&mut self) {
        self.declare_gateways(self.attachment());
        if let Some(kbit_s) = self.links.worst(self.device_links).pole_kbit_s {
            self.grids().for_each(|grid| cap_poles(grid, kbit_s));
        }
    }

    /// Says only how gateways are attached, whether or not that is so.
    pub fn declare_gateways(&mut self, attachment: Attachment) {
        self.grids().for_each(|grid| grid.describe_controllers(Attachment::COLUMN, |_| attachment.name()));
    }

    fn grids(&mut self) -> impl Iterator<Item = &mut Grid> {
        let later = self.events.iter_mut().filter_map(|event| match &mut event.happening {
            Happening::Operator(Request::Deploy { grid, .. }) => grid.as_mut(),
            _ => None,
        });
        later.chain([&mut self.grid])
    }

    /// A gateway whose links have no delay is beside its controller. To plan it as if all the others were as near would flatter.
    fn attachment(&self) -> Attachment {
        match self.device_links.delay_ms {
            _ if self.gateways.is_wired => Attachment::Wired,
            ms if ms >= Conditions::HARSH.delay_ms => Attachment::Harsh,
            ms if ms >= 2.0 * Conditions::STANDARD.delay_ms => Attachment::Cellular,
            ms if ms > 0.0 => Attachment::Standard,
            _ => Attachment::Local,
        }
    }
}

fn cap_poles(grid: &mut Grid, kbit_s: f64) {
    let (roster, cap) = (Roster::of(grid), kbit_s.to_string());
    grid.describe_controllers("kbit_s", |row| if roster.0.get(row).is_some_and(|it| it.is_pole) { &cap } else { "" });
}
