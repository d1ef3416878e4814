//! A board's two steps of `enrol`, which `poletop` and `poletop-edge` share. Between them, the authority signs.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use poletop_trust::{Certificate, PrivateKey, Role, install};
use serde::Serialize;

use crate::{Config, config, gateway};

/// A board's key, its certificate and the authority's.
pub const CREDENTIALS_FILE: &str = "credentials.pem";
/// The same without the key. It is all that the authority has of an enrolled board.
pub const CERTIFICATE_FILE: &str = "certificate.pem";
/// A key that has no certificate yet.
const NEW_KEY_FILE: &str = "new.key";
const REQUEST_FILE: &str = "request.pem";

#[derive(clap::Subcommand)]
pub enum OnBoard {
    /// First, on the board: make a key, and a request for its certificate
    #[command(display_order = 1)]
    Request {
        /// A controller's id in controller.csv, or a gateway's name, such as bus/b7
        #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
        name: String,
        /// The board's own folder, such as /var/lib/poletop
        folder: PathBuf,
    },
    /// Last, on the board: take the certificate and the configuration
    #[command(display_order = 3)]
    Accept {
        /// A copy of the folder that `poletop enrol sign` named
        signed: PathBuf,
        /// The board's own folder, in which it made the request
        folder: PathBuf,
    },
}

impl OnBoard {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            OnBoard::Request { name, folder } => request(&name, &folder)?,
            OnBoard::Accept { signed, folder } => accept(&signed, &folder)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// A key that waits for its certificate is kept, since its request may be on its way.
fn request(name: &str, folder: &Path) -> Result<()> {
    if let Ok(Certificate { identity, .. }) = Certificate::load(&folder.join(CREDENTIALS_FILE)) {
        ensure!(identity.name == name, "{} belongs to {identity}: give {name} a folder of its own", folder.display());
    }
    let (key_file, request_file) = (folder.join(NEW_KEY_FILE), folder.join(REQUEST_FILE));
    if !key_file.exists() {
        install(&key_file, &PrivateKey::generate()?.pem())?;
    }
    let key = PrivateKey::load(&key_file)?;
    fs::write(&request_file, key.request(name)?).with_context(|| format!("cannot write {}", request_file.display()))?;
    println!("{name} has the new key {}, which stays here.", key.public());
    println!("Take {} to `poletop enrol sign`, and check that it shows the same key.", request_file.display());
    Ok(())
}

/// A configuration that the board has already may have settings of its own, so only its addresses are renewed.
fn accept(signed: &Path, folder: &Path) -> Result<()> {
    let pem = read(&signed.join(CERTIFICATE_FILE))?;
    let certificate = Certificate::parse(&pem).with_context(|| format!("cannot use {}", signed.display()))?;
    let is_gateway = certificate.identity.role == Role::Gateway;
    let config_name = if is_gateway { gateway::CONFIG_FILE } else { config::CONFIG_FILE };
    let [sent, own] = [signed, folder].map(|folder| folder.join(config_name));
    let config = if own.exists() { &own } else { &sent };
    let named = if is_gateway { gateway::Config::read(config)?.credentials } else { Config::read(config)?.credentials };
    let (key_file, credentials) = (folder.join(NEW_KEY_FILE), folder.join(named));

    let held = Certificate::load(&credentials).ok();
    if let Some(objection) = held.and_then(|held| certificate.objection_to_replacing(&held)) {
        bail!("the certificate in {} is not taken, since {objection}", signed.display());
    }
    // `init` certifies the key in use again if the board's role, area or address changes.
    let mut keys = [&key_file, &credentials].into_iter().filter_map(|file| Some((file, PrivateKey::load(file).ok()?)));
    let Some((source, key)) = keys.find(|(_, key)| key.public() == certificate.key) else {
        bail!("that certificate is for the key {}, which cannot be read in {}", certificate.key, folder.display());
    };
    if !own.exists() {
        install(&own, &read(&sent)?)?;
    } else if sent.exists() && is_gateway {
        renew([&own, &sent], gateway::Config::read, |own, sent| gateway::Config { contacts: sent.contacts, ..own })?;
    } else if sent.exists() {
        renew([&own, &sent], Config::read, Config::renewed_by)?;
    }
    install(&credentials, &key.with(&pem)?.pem())?;
    if *source == key_file {
        fs::remove_file(&key_file)?;
        // It may have been moved, and not copied.
        fs::remove_file(folder.join(REQUEST_FILE)).ok();
    }
    let Certificate { identity, generation, trust, .. } = certificate;
    println!("{} is ready for {identity}, with a key of generation {generation}.", own.display());
    println!("It trusts the authority {}.", trust.fingerprint());
    Ok(())
}

fn renew<C: Clone + PartialEq + Serialize>(
    [own, sent]: [&Path; 2],
    read: fn(&Path) -> Result<C>,
    join: fn(C, C) -> C,
) -> Result<()> {
    let (old, fresh) = (read(own)?, read(sent)?);
    let new = join(old.clone(), fresh.clone());
    if new != old {
        install(own, &toml::to_string(&new)?)?;
        println!("{} has new addresses, which count from the next start.", own.display());
    }
    if new != fresh {
        eprintln!("warning: {} is kept but for its addresses, and differs from {}", own.display(), sent.display());
    }
    Ok(())
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
