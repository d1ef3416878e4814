use std::path::PathBuf;
use std::process::ExitCode;

use anstream::{eprintln, println};
use poletop_setup::init::{AddressBook, Layout, Options, init};
use poletop_trust::{Access, Identity};

#[derive(clap::Args)]
pub struct Init {
    /// The grid's folder. If controller.csv has no addresses, everything is set up for this machine
    grid: PathBuf,
    /// Where to write. Give the same folder again to add controllers, gateways or operators
    #[arg(long, value_name = "DIR", default_value = "cluster")]
    out: PathBuf,
    /// The first controller's port, on this machine
    #[arg(long, value_name = "PORT", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    first_port: u16,
    /// The first keepers, if not the substation controllers that would be chosen
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    keepers: Option<Vec<String>>,
    /// Also make a profile for a person, with the role view, operate or administer. To limit what it may change, list
    /// that after the role, as in vpp=administer,program:market,fact:dispatch,schedule:envelope
    #[arg(long = "operator", value_name = "NAME=ROLE", value_parser = operator)]
    operators: Vec<Identity>,
}

fn operator(text: &str) -> Result<Identity, String> {
    let (name, role) = text.rsplit_once('=').filter(|(name, _)| !name.is_empty()).ok_or("write it as ann=operate")?;
    if Access::ALL.iter().any(|access| access.word() == name) {
        return Err("that name belongs to the role's own profile".into());
    }
    let (role, remit) = role.split_once(',').map_or((role, None), |(role, remit)| (role, Some(remit)));
    let access = Access::ALL.into_iter().find(|access| access.word() == role);
    let access = access.ok_or("the roles are view, operate and administer")?;
    if access == Access::View && remit.is_some() {
        return Err("the role view changes nothing, so it takes no limits".into());
    }
    Ok(Identity { remit: remit.map(str::parse).transpose()?, ..Identity::operator(name, access) })
}

impl Init {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (grid, out) = (crate::grid_folder::load(&self.grid)?, Layout(self.out));
        let mut warnings = poletop_language::Diagnostics::default();
        grid.warn_of_misnamed_columns(None, &mut warnings);
        crate::terminal::show(&warnings);
        let mut book = AddressBook::new(&grid, &out, self.first_port)?;
        let options = Options { operators: self.operators, keepers: self.keepers, ..Options::default() };
        let deployment = init(&grid, &out, &options, |member| book.place(member))?;

        let membership = &deployment.membership;
        println!("{}: {} controllers, {} of them new", out.0.display(), membership.members.len(), deployment.issued);
        println!("  keepers           {}", membership.keepers.join(", "));
        println!("  start each with   poletop node {}", out.config(&membership.members[0].name).display());
        if let Some(first) = deployment.gateways.first() {
            println!("  gateways          {}, in {}", deployment.gateways.len(), out.gateways().display());
            println!("  start each with   poletop gateway {}", out.gateway_config(first).display());
        }
        if !deployment.sep2_gateways.is_empty() {
            let gateways = poletop_language::counted(deployment.sep2_gateways.len(), "gateway");
            println!("  IEEE 2030.5       a server with {gateways}, in {}", out.sep2().display());
            println!("  start it with     poletop sep2 {}", out.sep2_config().display());
        }
        println!("  grid to deploy    {}", out.grid().display());
        println!("  operate with      export POLETOP_PROFILE={}", out.profile(Access::Administer).display());
        println!("  keep off boards   {}", out.authority_key().display());
        if let [first, others @ ..] = &deployment.without_nominal_v[..] {
            let others = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
            eprintln!("warning: with a `sunspec` device but no `nominal_v`, {first}{others} will report no voltage");
        }
        if let Some(area) = poletop_setup::crowded_substation(&grid, &membership.keepers)? {
            eprintln!(
                "warning: most of the first keepers are in the substation {area}, so its loss would stop all saves"
            );
            eprintln!(
                "  help: in a new cluster, give --keepers as many from each substation, and a pole to break the tie"
            );
        } else if let shared @ [_, ..] = &poletop_setup::shared_substations(&grid, &membership.keepers)?[..] {
            let each =
                Vec::from_iter(shared.iter().map(|(area, there)| format!("{} are in {area}", there.join(" and "))));
            eprintln!("warning: one fire could take several keepers, since {}", each.join(", and "));
            eprintln!(
                "  help: with too few substations, a new cluster's --keepers can name poles, whose keys are then as powerful as a substation's"
            );
        }
        match membership.keepers.len() {
            1 => eprintln!("warning: with one controller nothing can be deployed, since a save needs two disks"),
            2 => eprintln!("warning: with fewer than three keepers, one crash stops all saves"),
            _ => {}
        }
        Ok(ExitCode::SUCCESS)
    }
}
