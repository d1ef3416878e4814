//! The folder of the IEEE 2030.5 server, which has all that goes on its machine.

use std::fs;

use anyhow::{Context, Result};
use poletop_trust::{Access, Identity};

use super::{GatewayPlan, Layout};

/// The name under which the server saves what clients enrol.
pub const OPERATOR: &str = "sep2-server";
const REMIT: &str = "fact:sep2_server,fact:sep2_registered,fact:sep2_nmi";

const FIRST_CONFIG: &str = r#"# The IEEE 2030.5 server. Paths are relative to this file.

# Only this machine can reach it, until you give an address such as 0.0.0.0:8443.
listen = "127.0.0.1:8443"

# You supply these, in PEM: its certificate with any that lead to your clients' root, and its P-256 key.
certificate = "server.pem"
key = "server.key"

# Your private enterprise number from IANA, which ends each mRID.
enterprise = 0
"#;

/// The server faces the internet, so its key can change nothing else.
pub fn operator() -> Identity {
    Identity { remit: Some(REMIT.parse().expect("it is a remit")), ..Identity::operator(OPERATOR, Access::Operate) }
}

/// Puts each gateway's folder where it is run from, so that nobody runs it twice. The configuration is the operator's once it is there.
pub fn arrange(out: &Layout, gateways: &[GatewayPlan]) -> Result<()> {
    for GatewayPlan { name, is_of_the_server, .. } in
        gateways.iter().filter(|it| it.is_of_the_server || out.sep2().exists())
    {
        let (now, wanted) = (out.gateway(name), out.gateway_at(name, *is_of_the_server));
        let shift = || {
            fs::create_dir_all(wanted.parent().expect("it is in the layout"))?;
            if now.exists() { fs::rename(&now, &wanted) } else { fs::create_dir(&wanted) }
        };
        if now != wanted {
            shift().with_context(|| format!("cannot move {} to {}", now.display(), wanted.display()))?;
        }
    }
    let config = out.sep2_config();
    if out.sep2().exists() && !config.exists() {
        fs::write(&config, FIRST_CONFIG).with_context(|| format!("cannot write {}", config.display()))?;
    }
    Ok(())
}
