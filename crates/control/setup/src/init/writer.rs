//! The keys, configurations and profiles, each left as it is where it will still do.

use std::collections::BTreeMap;
use std::collections::HashMap;
use std::path::Path;

use crate::{Member, Membership};
use anyhow::Result;
use poletop_edge::enrol::CREDENTIALS_FILE;
use poletop_edge::gateway;
use poletop_trust::{Access, Authority, Identity, KeeperApi, Profile, Role};

use poletop_edge::config::{Config, Peer};

use super::equipment::Departed;
use super::manifest::{Digest, Manifest, digest};
use super::{Addresses, Board, Endpoint, GatewayPlan, Layout, Options, equipment, layout, sep2};

pub struct Writer<'a> {
    pub out: &'a Layout,
    pub options: &'a Options,
    pub manifest: Manifest,
    pub authority: Authority,
    pub addresses: BTreeMap<&'a str, &'a Addresses>,
    pub keepers: Vec<Peer>,
}

impl Writer<'_> {
    pub fn peer(&self, name: &str) -> Option<Peer> {
        Some(Peer { name: name.to_owned(), address: self.addresses.get(name)?.peers.known_as.clone() })
    }

    fn api(&self, member: &Member) -> Option<&Endpoint> {
        self.addresses[member.name.as_str()].api.as_ref().filter(|_| member.role == Role::Substation)
    }

    /// Also says whether its key is new.
    pub fn controller(&self, member: &Member, membership: &Membership, has_been_away: bool) -> Result<(Digest, bool)> {
        let (served_at, config) = (self.api(member).map(|api| &api.known_as), self.new_config(member, membership)?);
        let board = Board::controller(self.out, member, served_at);
        let digest = digest(&(self.authority.certificate_pem(), &board.identity, served_at, &config));
        let files = [board.file(), self.out.config(&member.name)];
        if self.manifest.vouches_for(&digest, &files) {
            return Ok((digest, false));
        }
        let is_new = board.keep_certified(&self.authority, has_been_away)?;
        update_config(&files[1], config).map(|()| (digest, is_new))
    }

    fn new_config(&self, member: &Member, membership: &Membership) -> Result<Config> {
        let addresses = self.addresses[member.name.as_str()];
        Ok(Config {
            credentials: CREDENTIALS_FILE.into(),
            data: layout::DATA.into(),
            listen: addresses.peers.listen,
            api: self.api(member).map(|api| api.listen),
            memory_mb: None,
            compile_deadline_s: None,
            compile_memory_mb: None,
            metrics: None,
            counters: self.options.counters.then(|| layout::COUNTERS.into()),
            traces: self.options.traces.as_deref().map(std::path::absolute).transpose()?,
            keepers: self.keepers.clone(),
            contacts: membership.contacts(member).filter_map(|contact| self.peer(&contact.name)).collect(),
        })
    }

    /// Of the SunSpec devices and of the others, those that each of these gateways no longer has.
    pub fn departed<'p>(
        &self,
        before: impl Iterator<Item = &'p GatewayPlan>,
        now: &[GatewayPlan],
    ) -> Result<[Departed; 2]> {
        let (now, mut departed) =
            (HashMap::<_, _>::from_iter(now.iter().map(|it| (&it.name, it))), <[Departed; 2]>::default());
        for before in before {
            let (path, nothing) = (self.out.gateway_config(&before.name), GatewayPlan::default());
            let now = now.get(&before.name).copied().unwrap_or(&nothing);
            if (&before.sunspec, &before.modbus) != (&now.sunspec, &now.modbus) && path.exists() {
                let config = gateway::Config::read(&path)?;
                departed[0].add(&config.sunspec, &before.sunspec, &now.sunspec);
                departed[1].add(&config.modbus, &before.modbus, &now.modbus);
            }
        }
        Ok(departed)
    }

    /// `before` is its plan for the grid that `init` was last given, if that had it. Gives the configuration to save, if that has changed.
    pub fn gateway(
        &self,
        plan: &GatewayPlan,
        before: Option<&GatewayPlan>,
        departed: &[Departed; 2],
    ) -> Result<(Digest, Option<gateway::Config>)> {
        let (name, path) = (&plan.name, self.out.gateway_config(&plan.name));
        let contacts = Vec::from_iter(plan.contacts.iter().filter_map(|contact| self.peer(contact)));
        let digest = digest(&(self.authority.certificate_pem(), plan, &contacts));
        let board = Board::gateway(self.out, name);
        if self.manifest.vouches_for(&digest, &[board.file(), path.clone()]) {
            return Ok((digest, None));
        }
        board.keep_certified(&self.authority, before.is_none())?;
        let earlier = path.exists().then(|| gateway::Config::read(&path)).transpose()?;
        let mut config = earlier.clone().map_or_else(|| self.new_gateway_config(plan), Ok)?;
        config.contacts = contacts;
        equipment::update(&mut config.sunspec, before.map(|it| &it.sunspec[..]), &plan.sunspec, &departed[0]);
        equipment::update(&mut config.modbus, before.map(|it| &it.modbus[..]), &plan.modbus, &departed[1]);
        Ok((digest, Some(config).filter(|config| earlier.as_ref() != Some(config))))
    }

    /// What the last grid gave it must go now, since a later run would take that for added by hand.
    pub fn dropped_gateway(&self, before: &GatewayPlan) -> Result<()> {
        let path = self.out.gateway_config(&before.name);
        if before.needs_socket() || !path.exists() {
            return Ok(());
        }
        let mut config = gateway::Config::read(&path)?;
        equipment::update(&mut config.sunspec, Some(&before.sunspec), &[], &Departed::default());
        equipment::update(&mut config.modbus, Some(&before.modbus), &[], &Departed::default());
        config.save(&path)
    }

    fn new_gateway_config(&self, plan: &GatewayPlan) -> Result<gateway::Config> {
        Ok(gateway::Config {
            credentials: CREDENTIALS_FILE.into(),
            data: layout::DATA.into(),
            counters: self.options.counters.then(|| layout::COUNTERS.into()),
            traces: self.options.traces.as_deref().map(std::path::absolute).transpose()?,
            socket: plan.needs_socket().then(|| layout::SOCKET.into()),
            ..gateway::Config::default()
        })
    }

    /// Each profile lists all who could ever be keepers, the first keepers first, so that it outlives a replacement.
    /// That goes for the people of earlier runs too.
    pub fn operators(&self, membership: &Membership) -> Result<()> {
        let api = |member: &Member| {
            Some(KeeperApi { name: member.name.clone(), address: self.api(member)?.known_as.as_str().to_owned() })
        };
        let mut keepers: Vec<_> = membership.members.iter().filter_map(api).collect();
        keepers.sort_by_key(|keeper| !membership.keepers.contains(&keeper.name));
        for (path, held) in
            self.out.profiles()?.into_iter().filter_map(|it| Some((it.clone(), Profile::load(&it).ok()?)))
        {
            if held.keepers != keepers && self.authority.has_issued(&held.credentials.certificate()) {
                Profile { keepers: keepers.clone(), ..held }.save(&path)?;
            }
        }
        let standard = Access::ALL.map(|access| Identity::operator(access.word(), access));
        let server = self.out.sep2().exists().then(sep2::operator);
        for identity in standard.iter().chain(&self.options.operators).chain(&server) {
            let path = self.out.operator(&identity.name);
            let held = Profile::load(&path).ok();
            let certificate = held.as_ref().map(|held| held.credentials.certificate());
            if !certificate.is_some_and(|it| it.identity == *identity && self.authority.has_issued(&it)) {
                let (historian, credentials) = (held.and_then(|held| held.historian), self.authority.issue(identity)?);
                Profile { historian, keepers: keepers.clone(), credentials }.save(&path)?;
            }
        }
        Ok(())
    }
}

fn update_config(path: &Path, fresh: Config) -> Result<()> {
    if !path.exists() {
        return fresh.save(path);
    }
    let old = Config::read(path)?;
    let new = old.clone().renewed_by(fresh);
    if new == old { Ok(()) } else { new.save(path) }
}
