//! What a certificate says of its holder. In the subject, CN is the name, OU the role, L the area and O the remit.

use std::fmt;

use poletop_plan::Remit;
use rcgen::{DistinguishedName, DnType};
use rustls::pki_types::CertificateDer;
use x509_parser::prelude::{AttributeTypeAndValue, FromDer, X509Certificate};

use crate::Error;

/// It comes before the role of a key that has a remit. A release that knows of no remits then takes it for no role at all.
const LIMITED: &str = "limited ";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub name: String,
    pub role: Role,
    /// The substation area whose devices a controller may reach. Only controllers have one.
    pub area: Option<String>,
    /// All that an operator may change, if that is not all that the role allows.
    pub remit: Option<Remit>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Pole,
    /// May be a keeper, and so may seal slices.
    Substation,
    Gateway,
    Operator(Access),
}

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    View,
    Operate,
    Administer,
}

impl Access {
    pub const ALL: [Access; 3] = [Access::View, Access::Operate, Access::Administer];

    pub fn word(self) -> &'static str {
        match self {
            Access::View => "view",
            Access::Operate => "operate",
            Access::Administer => "administer",
        }
    }
}

impl Role {
    pub fn is_controller(self) -> bool {
        matches!(self, Role::Pole | Role::Substation)
    }

    /// `None` for all but operators.
    pub fn access(self) -> Option<Access> {
        match self {
            Role::Operator(access) => Some(access),
            _ => None,
        }
    }

    pub fn word(self) -> &'static str {
        match self {
            Role::Pole => "pole",
            Role::Substation => "substation",
            Role::Gateway => "gateway",
            Role::Operator(access) => access.word(),
        }
    }

    fn from_word(word: &str) -> Option<Role> {
        let mut all = [Role::Pole, Role::Substation, Role::Gateway].into_iter().chain(Access::ALL.map(Role::Operator));
        all.find(|role| role.word() == word)
    }
}

impl Identity {
    pub fn controller(name: &str, role: Role, area: &str) -> Identity {
        Identity { name: name.to_owned(), role, area: Some(area.to_owned()), remit: None }
    }

    pub fn gateway(name: &str) -> Identity {
        Identity { name: name.to_owned(), role: Role::Gateway, area: None, remit: None }
    }

    pub fn operator(name: &str, access: Access) -> Identity {
        Identity { name: name.to_owned(), role: Role::Operator(access), area: None, remit: None }
    }

    /// Whether it is an operator who has this role or a higher one, over the whole cluster.
    pub fn has_in_full(&self, needed: Access) -> bool {
        self.role.access() >= Some(needed) && self.remit.is_none()
    }

    /// Who is at the other end of a connection, from rustls's `peer_certificates()`. The handshake has checked them.
    pub fn of_peer(certificates: Option<&[CertificateDer<'_>]>) -> Option<Identity> {
        Identity::claimed_by(certificates?.first()?).ok()
    }

    pub(crate) fn claimed_by(certificate: &[u8]) -> Result<Identity, Error> {
        fn first<'a>(mut values: impl Iterator<Item = &'a AttributeTypeAndValue<'a>>) -> Option<&'a str> {
            values.next()?.as_str().ok()
        }
        let read = || {
            let (_, certificate) = X509Certificate::from_der(certificate).ok()?;
            let subject = certificate.subject();
            let word = first(subject.iter_organizational_unit())?;
            let (word, remit) = match word.strip_prefix(LIMITED) {
                Some(word) => (word, Some(first(subject.iter_organization())?.parse().ok()?)),
                None => (word, None),
            };
            Some(Identity {
                name: first(subject.iter_common_name())?.to_owned(),
                role: Role::from_word(word)?,
                remit,
                area: first(subject.iter_locality()).map(str::to_owned),
            })
        };
        read().ok_or(Error::Malformed("a certificate with a name and a role"))
    }

    pub(crate) fn subject(&self) -> DistinguishedName {
        let mut subject = DistinguishedName::new();
        subject.push(DnType::CommonName, &self.name);
        let limited = if self.remit.is_some() { LIMITED } else { "" };
        subject.push(DnType::OrganizationalUnitName, format!("{limited}{}", self.role.word()));
        if let Some(remit) = &self.remit {
            subject.push(DnType::OrganizationName, remit.to_string());
        }
        if let Some(area) = &self.area {
            subject.push(DnType::LocalityName, area);
        }
        subject
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let limits = self.remit.as_ref().map(|remit| format!(", limited to {remit}")).unwrap_or_default();
        write!(f, "{} ({}{limits})", self.name, self.role.word())
    }
}
