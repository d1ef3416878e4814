//! What one site is given, and the envelope in which it travels and is stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Contact, ControllerId, Part, Revision, SignedRevocation, SiteId};

const COMPRESSION_LEVEL: u8 = 3;
const LARGEST_SLICE: usize = 256 << 20;

/// Enough to pass a slice on without opening it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub site: SiteId,
    /// The revision at which anything in the slice last changed.
    pub revision: Revision,
    /// Who may host the site, best first: its home, then its standbys.
    pub hosts: Vec<ControllerId>,
    /// The substation controllers that stock the slice and pass it to its hosts. With none, the keepers do.
    pub depots: Vec<ControllerId>,
}

/// Every controller's site has one, even if it has no parts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    pub label: Label,
    pub parts: Vec<Arc<Part>>,
    /// The hosts of each parent and child. Not in the parts, so that a new standby makes no new plan.
    pub neighbours: BTreeMap<SiteId, Vec<ControllerId>>,
    /// Every site whose slice this site's home keeps, as a host or a depot.
    pub keeps: Vec<SiteId>,
    pub keepers: Vec<ControllerId>,
    /// For gateways on the device link. Controllers go by `revocations`.
    pub revoked: Revocation,
    /// Every revocation that has been saved. The keeper adds them as it seals the slice.
    pub revocations: Vec<SignedRevocation>,
    /// For the hosts, depots, neighbours' hosts and keepers.
    pub contacts: Vec<Contact>,
}

/// The controllers that are revoked. It has a seal of its own, so that a gateway can be shown it without the slice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub controllers: Vec<ControllerId>,
    /// Over their [`text`](Revocation::text). Empty until a keeper seals the slice, and if there are none.
    pub seal: Vec<u8>,
}

impl Revocation {
    pub fn unsealed(controllers: Vec<ControllerId>) -> Revocation {
        Revocation { controllers, seal: Vec::new() }
    }

    /// A slice's body begins with a hash, so its seal cannot pass for a list's.
    pub fn text(controllers: &[ControllerId]) -> Vec<u8> {
        let ids = controllers.iter().flat_map(|controller| controller.0.to_le_bytes());
        b"revoked controllers:".iter().copied().chain(ids).collect()
    }
}

/// An encoded slice with a keeper's seal, so that it can be taken from anyone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedSlice {
    /// A copy of the one inside. The seal does not cover it, so see `is_truly_labelled`.
    pub label: Label,
    pub body: Arc<[u8]>,
    /// A signature over `body`, with what is needed to check it.
    pub seal: Arc<[u8]>,
}

impl Slice {
    /// The site's name, which is its home's.
    pub fn name(&self) -> &str {
        let home = self.contacts.iter().find(|contact| contact.id() == self.label.site.home());
        home.map_or("of a revoked controller", |home| &home.name)
    }

    /// The body is the label, and then the whole slice deflated: a part says much the same of each of its devices.
    pub fn seal(&self, sign: impl FnOnce(&[u8]) -> Vec<u8>) -> SealedSlice {
        let mut body = postcard::to_stdvec(&self.label).expect("a label always encodes");
        let plain = postcard::to_stdvec(self).expect("a slice always encodes");
        body.extend(miniz_oxide::deflate::compress_to_vec(&plain, COMPRESSION_LEVEL));
        SealedSlice { label: self.label.clone(), seal: sign(&body).into(), body: body.into() }
    }
}

impl SealedSlice {
    /// The longest message that a pole can be sent. A slice must fit in one.
    pub const LONGEST_MESSAGE: usize = 4 << 20;
    /// The longest body that keepers accept. It leaves room for the seal, and for revocations, which are never refused.
    pub const LONGEST_BODY: usize = SealedSlice::LONGEST_MESSAGE - (256 << 10);

    /// Whether a pole could be sent it, and could then open it.
    pub fn can_be_delivered(&self) -> bool {
        // Deflating never makes anything 1,100 times smaller, so most need not be opened to know that they will fit.
        let size = self.body.len();
        size <= SealedSlice::LONGEST_BODY && (size < LARGEST_SLICE / 1_100 || self.open().is_some())
    }

    /// Whether the label is the one that the body begins with.
    pub fn is_truly_labelled(&self) -> bool {
        postcard::take_from_bytes(&self.body).is_ok_and(|(label, _): (Label, _)| label == self.label)
    }

    /// Decodes the slice. The caller has checked the seal and the label. No part may be newer than its slice.
    pub fn open(&self) -> Option<Slice> {
        let (_, deflated): (Label, _) = postcard::take_from_bytes(&self.body).ok()?;
        let plain = miniz_oxide::inflate::decompress_to_vec_with_limit(deflated, LARGEST_SLICE).ok()?;
        let slice: Slice = postcard::from_bytes(&plain).ok()?;
        let is_as_labelled =
            slice.label == self.label && slice.parts.iter().all(|part| part.revision <= self.label.revision);
        is_as_labelled.then_some(slice)
    }
}
