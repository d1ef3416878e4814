//! Limits the memory that answers take while they wait for a caller who does not read them.

use std::sync::Arc;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::auth::Caller;
use super::body::{Budget, Share};
use super::routes::unavailable;

struct Unsent {
    bytes: Bytes,
    _share: Share,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A large answer holds a share of its caller's budget until it has been sent. That to a change is never withheld.
pub async fn limit(State(budget): State<Arc<Budget>>, request: Request, next: Next) -> Response {
    let caller = request.extensions().get::<Option<Caller>>().cloned().flatten();
    let caller = caller.filter(|_| request.uri().path() != "/v1/changes");
    let response = next.run(request).await;
    let Some((caller, length)) = caller.zip(response.body().size_hint().exact()) else { return response };
    let Some(share) = budget.share_now(&caller.name, length) else {
        return unavailable("too many answers to you are waiting to be read").into_response();
    };
    let (parts, body) = response.into_parts();
    match axum::body::to_bytes(body, usize::MAX).await {
        Ok(bytes) => Response::from_parts(parts, Body::from(Bytes::from_owner(Unsent { bytes, _share: share }))),
        Err(error) => unavailable(error.to_string()).into_response(),
    }
}

#[cfg(test)]
mod tests {
    use axum::{Extension, Router};
    use hyper::service::Service;
    use poletop_plan::{KeyGeneration, KeyId, NodeId};

    use super::*;

    #[test]
    fn a_caller_gets_no_more_large_answers_until_earlier_ones_have_gone() {
        let key = KeyId { holder: NodeId(1), generation: KeyGeneration(1) };
        // Freeing so large a block would make the allocator keep more, which the test of `heap` measures.
        let answer: &[u8] = vec![0; 30 << 20].leak();
        let router = Router::new()
            .fallback(async move || answer)
            .layer(axum::middleware::from_fn_with_state(Arc::<Budget>::default(), limit))
            .layer(Extension(Some(Caller {
                name: "view".into(),
                access: poletop_trust::Access::View,
                remit: None,
                key,
            })));
        let service = hyper_util::service::TowerToHyperService::new(router);
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let ask = || runtime.block_on(service.call(Request::new(Body::empty()))).unwrap();
        let unread = [ask(), ask(), ask()];
        assert_eq!(unread.map(|answer| answer.status().as_u16()), [200, 200, 503]);
        assert_eq!(ask().status(), 200);
    }
}
