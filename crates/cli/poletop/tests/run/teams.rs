//! The three teams of `examples/teams`, by command on a running village.

use poletop_inspect::api::{Account, Reason, Rows, Source, Why};
use serde_json::Value;

use crate::inspect::Village;
use crate::processes::Running;
use crate::trial::{Trial, repository};

const AS_THE_MARKET: &str = "--profile work/operators/vpp.toml";

impl Village {
    /// Once that program's claim on the inverter has won, and every claim has been traced.
    #[track_caller]
    fn won_by(&self, program: &str, claims: usize) -> Account {
        let is_traced = |it: &Account| !matches!(it.reason, Reason::Untraced { .. } | Reason::Lapsed { .. });
        self.until("why f4i0", |why: &Why| {
            let it = &why.outputs[0];
            let has_won = it.program.as_deref() == Some(program) && it.claim.as_ref()?.has_won;
            (has_won && 1 + it.others.len() == claims && is_traced(it) && it.others.iter().all(is_traced))
                .then(|| it.clone())
        })
    }

    #[track_caller]
    fn refusal(&self, line: &str) -> String {
        let output = self.output(line);
        assert_eq!(output.status.code(), Some(1), "{line}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }
}

#[test]
fn three_teams_deploy_apart_and_why_shows_whose_claim_has_won() {
    let trial = Trial::new("examples/grids/village", "examples/teams/voltage.rules", "seconds = 600\nsun = 0.1");
    let running = Running::start(&trial, &["--live", "--profile", "profile.toml", "--work", "work"]);
    let village = Village { running, trial };
    for file in ["grid", "thermal", "market"].map(|name| format!("{name}.rules")) {
        std::fs::copy(repository(&format!("examples/teams/{file}")), village.trial.path(&file)).unwrap();
    }
    let authority = poletop_trust::Authority::load(&village.trial.path("work/authority.key")).unwrap();
    let remit = "program:market,fact:enrolled,fact:dispatch".parse().ok();
    let vpp = poletop_trust::Identity {
        remit,
        ..poletop_trust::Identity::operator("vpp", poletop_trust::Access::Administer)
    };
    let profile = poletop_trust::Profile::load(&village.trial.path("profile.toml")).unwrap();
    let profile = poletop_trust::Profile { credentials: authority.issue(&vpp).unwrap(), ..profile };
    profile.save(&village.trial.path("work/operators/vpp.toml")).unwrap();

    village.won_by("voltage", 1);
    village.say("deploy thermal.rules --yes");
    village.say(&format!("deploy market.rules --yes {AS_THE_MARKET}"));
    village.say("put queue inverter=f4i0 place=1");
    village.say(&format!("put enrolled inverter=f4i0 {AS_THE_MARKET}"));
    assert!(village.won_by("voltage", 3).others.iter().all(|it| matches!(it.reason, Reason::Abstains)));
    village.say(&format!("put dispatch share=0.5 {AS_THE_MARKET}"));
    village.won_by("market", 3);
    village.say("put export_cap feeder=f4 kw=1");
    let setpoint = village.won_by("thermal", 3).setpoint.unwrap();
    assert_eq!((setpoint.value, setpoint.source), (1.0, Source::Rule));

    for line in
        ["deploy thermal.rules --yes", "delete export_cap feeder=f4", "remove thermal --yes", "rollback --grid --yes"]
    {
        assert!(village.refusal(&format!("{line} {AS_THE_MARKET}")).contains("is limited to program:market"), "{line}");
    }
    assert!(village.refusal("watch on --once").contains("say market.on or thermal.on or voltage.on"));
    village.until("watch ahead --once", |rows: &Rows| (rows.table.rows.len() == 1).then_some(()));
    village.until("watch voltage.peak --once", |rows: &Rows| (rows.table.rows.len() == 4).then_some(()));
    assert_eq!(village.json::<Value>("history --program market")["records"].as_array().unwrap().len(), 3);

    let preview = village.refusal("remove thermal");
    assert!(preview.contains("limit: 1 of 150 setpoints would move, up by"), "{preview}");
    village.say("remove thermal --yes --shelve export_cap --shelve queue");
    village.won_by("market", 2);
    village.say("rollback --program thermal --yes");
    village.won_by("thermal", 3);
    village.until("status", |status: &Value| (status["outdated_devices"] == 0).then_some(()));
}
