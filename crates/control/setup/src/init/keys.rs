//! The boards' keys, as the authority's folder has them: whole if they were made here, and else only their certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use poletop_edge::Address;
use poletop_edge::enrol::{CERTIFICATE_FILE, CREDENTIALS_FILE};
use poletop_language::Grid;
use poletop_plan::KeyGeneration;
use poletop_trust::{Authority, Certificate, Credentials, Identity, Profile, PublicKey, Request, Role, install};
use rayon::prelude::*;

use super::{Layout, earlier_keepers, plan_gateways};
use crate::{Member, Membership};

/// A controller or a gateway, as the grid gives it.
pub struct Board {
    pub identity: Identity,
    pub folder: PathBuf,
    /// Where operators call it, if it can be a keeper.
    host: Option<String>,
}

impl Board {
    pub(super) fn controller(out: &Layout, member: &Member, served_at: Option<&Address>) -> Board {
        let identity = Identity::controller(&member.name, member.role, &member.area);
        Board { identity, folder: out.controller(&member.name), host: served_at.map(|it| it.host().to_owned()) }
    }

    pub(super) fn gateway(out: &Layout, name: &str) -> Board {
        Board { identity: Identity::gateway(name), folder: out.gateway(name), host: None }
    }

    /// Whether it has made its own key.
    pub fn is_enrolled(&self) -> bool {
        self.folder.join(CERTIFICATE_FILE).exists()
    }

    /// The one that has its certificate.
    pub(super) fn file(&self) -> PathBuf {
        self.folder.join(if self.is_enrolled() { CERTIFICATE_FILE } else { CREDENTIALS_FILE })
    }

    /// Replaces a certificate that no longer fits the grid, and says whether it did. An enrolled board keeps its key.
    ///
    /// One that `has_been_away` from the grid has missed any rotation meanwhile, so an earlier generation's key may be retired.
    pub(super) fn keep_certified(&self, authority: &Authority, has_been_away: bool) -> Result<bool> {
        let fits = |held: &Certificate| {
            let is_served = self.host.as_ref().is_none_or(|host| held.serves(host));
            held.identity == self.identity && authority.has_issued(held) && is_served
        };
        let is_usable = |held: Certificate| fits(&held) && (!has_been_away || held.generation >= authority.generation);
        if self.is_enrolled() {
            let held = Certificate::load(&self.file())?;
            ensure!(authority.has_issued(&held), "{} is not from this authority", self.file().display());
            ensure!(held.identity.name == self.identity.name, "{} is for {}", self.file().display(), held.identity);
            if fits(&held) {
                return Ok(false);
            }
            // In a later generation, a key that has been retired would work again.
            self.certify(authority, held.key, held.generation)?;
        } else if Credentials::load(&self.file()).is_ok_and(|held| is_usable(held.certificate())) {
            return Ok(false);
        } else {
            // A key that cannot be read may be sound, and in use.
            if self.file().symlink_metadata().is_ok() {
                fs::read(self.file()).with_context(|| format!("cannot read {}", self.file().display()))?;
            }
            self.issue(authority)?;
        }
        Ok(true)
    }

    fn issue(&self, authority: &Authority) -> Result<()> {
        Ok(authority.issue_at(&self.identity, self.host.as_deref())?.save(&self.folder.join(CREDENTIALS_FILE))?)
    }

    /// Any key that was made here is deleted, so that the folder can travel.
    fn certify(&self, authority: &Authority, key: PublicKey, generation: KeyGeneration) -> Result<()> {
        let certificate = authority.certify(key, generation, &self.identity, self.host.as_deref())?;
        install(&self.folder.join(CERTIFICATE_FILE), &certificate)?;
        let made_here = self.folder.join(CREDENTIALS_FILE);
        if made_here.exists() {
            fs::remove_file(&made_here).with_context(|| format!("cannot delete {}", made_here.display()))?;
        }
        Ok(())
    }
}

/// The authority of a folder that `init` has filled, with the boards of its grid.
pub struct Keys {
    out: Layout,
    pub authority: Authority,
    boards: BTreeMap<String, Board>,
}

/// How many have new keys.
pub struct Issued {
    pub boards: usize,
    pub operators: usize,
    /// The boards that were passed over.
    pub enrolled: Vec<String>,
}

impl Keys {
    /// Whatever it certifies is of the next generation, and so newer than every key that there is.
    pub fn open(out: Layout) -> Result<Keys> {
        let (mut authority, grid) = (load_authority(&out)?, Grid::load(&out.grid())?);
        authority.generation.0 = authority.generation.0.checked_add(1).context("the generations have run out")?;
        let keepers = earlier_keepers(&grid, &out)?.into_iter().map(|keeper| keeper.name).collect();
        let membership = Membership::with_keepers(&grid, Some(keepers))?;
        let controllers = membership.members.iter().map(|member| {
            Board::controller(&out, member, member.address.as_ref().filter(|_| member.role == Role::Substation))
        });
        let gateways = plan_gateways(&grid, &membership)?.into_iter().map(|plan| Board::gateway(&out, &plan.name));
        let boards = controllers.chain(gateways).map(|board| (board.identity.name.clone(), board)).collect();
        Ok(Keys { out, authority, boards })
    }

    /// The board that each request is for. Only its name and its key come from the request.
    pub fn boards_for(&self, requests: &[Request]) -> Result<Vec<(&Board, PublicKey)>> {
        let (mut found, earlier) = (BTreeMap::new(), self.enrolled_keys()?);
        for Request { name, key } in requests {
            let board = self.boards.get(name).with_context(|| {
                format!("the grid has no controller or gateway `{name}`: add its row, and run `poletop init` again")
            })?;
            let is_known = Certificate::load(&board.file()).is_ok_and(|held| held.key == *key);
            ensure!(!is_known, "that key of `{name}` has its certificate already, in {}", board.folder.display());
            // In a later generation, a key that has been retired would work again.
            ensure!(
                !earlier.contains(&key.to_string()),
                "that request of `{name}` has been signed before, and its key may be retired: have the board make a new one"
            );
            ensure!(found.insert(name, (board, *key)).is_none(), "two of these requests are for `{name}`");
        }
        Ok(found.into_values().collect())
    }

    pub fn enrol(&self, boards: &[(&Board, PublicKey)]) -> Result<()> {
        self.begin_generation()?;
        let mut keys = self.enrolled_keys()?;
        for (board, key) in boards {
            let replaced = Certificate::load(&board.file()).ok().filter(|_| board.is_enrolled());
            keys.extend(replaced.iter().map(|held| &held.key).chain([key]).map(PublicKey::to_string));
        }
        install(&self.out.enrolled_keys(), &String::from_iter(keys.into_iter().map(|key| key + "\n")))?;
        boards.iter().try_for_each(|(board, key)| board.certify(&self.authority, *key, self.authority.generation))
    }

    fn enrolled_keys(&self) -> Result<BTreeSet<String>> {
        let file = self.out.enrolled_keys();
        let text = file.exists().then(|| fs::read_to_string(&file)).transpose();
        let text = text.with_context(|| format!("cannot read {}", file.display()))?.unwrap_or_default();
        Ok(text.lines().map(str::to_owned).collect())
    }

    /// Makes new keys for these boards and operators, or for all if none is named. Enrolled boards must make their own.
    pub fn issue(&self, names: &[String]) -> Result<Issued> {
        let is_wanted = |name: &String| names.is_empty() || names.contains(name);
        let mut profiles =
            Vec::from_iter(self.out.profiles()?.into_iter().filter_map(|it| Some((Profile::load(&it).ok()?, it))));
        profiles.retain(|(held, _)| {
            is_wanted(&held.credentials.identity().name) && self.authority.has_issued(&held.credentials.certificate())
        });
        for name in names {
            let is_an_operator = profiles.iter().any(|(held, _)| held.credentials.identity().name == *name);
            ensure!(
                is_an_operator || self.boards.contains_key(name),
                "there is no controller, gateway or operator `{name}`"
            );
            ensure!(
                !self.boards.get(name).is_some_and(Board::is_enrolled),
                "`{name}` makes its own keys: enrol it again"
            );
        }
        let wanted = self.boards.values().filter(|board| is_wanted(&board.identity.name));
        let (enrolled, boards): (Vec<_>, Vec<_>) = wanted.partition(|board| board.is_enrolled());
        let enrolled = enrolled.into_iter().map(|board| board.identity.name.clone()).collect();
        let issued = Issued { boards: boards.len(), operators: profiles.len(), enrolled };

        self.begin_generation()?;
        boards.par_iter().try_for_each(|board| board.issue(&self.authority))?;
        for (held, path) in profiles {
            Profile { credentials: self.authority.issue(held.credentials.identity())?, ..held }.save(&path)?;
        }
        Ok(issued)
    }

    fn begin_generation(&self) -> Result<()> {
        Ok(install(&self.out.key_generation(), &format!("{}\n", self.authority.generation))?)
    }
}

pub(super) fn load_authority(out: &Layout) -> Result<Authority> {
    let (mut authority, file) = (Authority::load(&out.authority_key())?, out.key_generation());
    if file.exists() {
        let read = || -> Result<std::num::NonZeroU32> { Ok(fs::read_to_string(&file)?.trim().parse()?) };
        authority.generation = KeyGeneration(read().with_context(|| format!("cannot use {}", file.display()))?.get());
    }
    Ok(authority)
}
