//! Who is calling, and what they may do. Nothing else in the API looks at a certificate or a signature.

use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use poletop_keeper::Request;
use poletop_plan::{KeyId, Remit};
use poletop_trust::{Access, Credentials, Identity, Purpose, Trust, key_of_peer};
use tokio_rustls::rustls::{ServerConfig, ServerConnection};

use super::routes::Api;
use super::worker::Input;
use crate::api::{Answer, Change, SignedChange, access_needed};

pub type Refusal = (StatusCode, Json<Answer>);

/// An operator who is not revoked. A handler that takes one is for operators only.
#[derive(Clone)]
pub struct Caller {
    pub name: String,
    pub access: Access,
    pub remit: Option<Remit>,
    pub key: KeyId,
}

/// One who may make some changes. So a viewer cannot make a keeper read megabytes.
pub struct Changer(pub(super) Caller);

pub fn tls_config(keeper: &Credentials) -> ServerConfig {
    keeper.server_config(|client| client.role.access().is_some())
}

pub fn refusal(code: StatusCode, reason: impl Into<String>) -> Refusal {
    (code, Json(Answer::Refused { reason: reason.into() }))
}

impl Caller {
    pub fn of(connection: &ServerConnection) -> Option<Caller> {
        let Identity { name, role, remit, .. } = Identity::of_peer(connection.peer_certificates())?;
        Some(Caller { name, access: role.access()?, remit, key: key_of_peer(connection.peer_certificates())? })
    }

    fn require(&self, needed: Access) -> Result<(), Refusal> {
        let (name, has) = (&self.name, self.access.word());
        let reason = || format!("{name} has the role {has}, and this needs the role {}", needed.word());
        if self.access >= needed { Ok(()) } else { Err(refusal(StatusCode::FORBIDDEN, reason())) }
    }
}

impl Changer {
    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// For what bears on the whole cluster, and is no change. The keeper sets each change against the remit.
    pub fn require_in_full(&self, needed: Access) -> Result<(), Refusal> {
        self.0.require(needed)?;
        let limited =
            |remit| refusal(StatusCode::FORBIDDEN, format!("the key of {} is limited to {remit}", self.name()));
        self.0.remit.as_ref().map_or(Ok(()), |remit| Err(limited(remit)))
    }

    pub fn may_make(&self, change: &Change) -> Result<(), Refusal> {
        self.0.require(access_needed(change))
    }

    /// The request, if the caller may make it and has signed it.
    pub fn authorize(
        self,
        trust: &Trust,
        SignedChange { id, change, signature }: SignedChange,
    ) -> Result<Request, Refusal> {
        self.may_make(&change)?;
        let Changer(caller) = self;
        let signer = trust.signer(Purpose::Change, change.statement(&id).as_bytes(), &signature);
        let signer = signer.map_err(|error| refusal(StatusCode::FORBIDDEN, error.to_string()))?;
        if signer != (Identity { remit: caller.remit, ..Identity::operator(&caller.name, caller.access) }) {
            return Err(refusal(StatusCode::FORBIDDEN, format!("{} sent a change that another signed", caller.name)));
        }
        Ok(Request { id, change, operator: caller.name, signature, remit: signer.remit, dated: None })
    }
}

/// At each request, since a connection may be older than the revocation.
impl FromRequestParts<Api> for Caller {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Caller, Refusal> {
        let caller = parts.extensions.get::<Option<Caller>>().cloned().flatten();
        let caller = caller.ok_or_else(|| refusal(StatusCode::UNAUTHORIZED, "this needs an operator's certificate"))?;
        admit(api, &caller).await.map(|()| caller)
    }
}

pub async fn admit(api: &Api, caller: &Caller) -> Result<(), Refusal> {
    let bar = api.ask(|reply| Input::Bars(caller.clone(), reply)).await?;
    bar.map_or(Ok(()), |reason| Err(refusal(StatusCode::UNAUTHORIZED, reason)))
}

impl FromRequestParts<Api> for Changer {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Changer, Refusal> {
        let caller = Caller::from_request_parts(parts, api).await?;
        caller.require(Access::Operate)?;
        Ok(Changer(caller))
    }
}
