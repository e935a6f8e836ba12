//! What every call passes before it reaches a service, so that no client can take the node's memory.

use std::pin::pin;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use futures_util::future::BoxFuture;
use http_body_util::{BodyExt, Full};
use hyper::{Request, Response};
use keelway_proto::{MOST_TIME_PER_BYTE, PREFIX_BYTES, Refusal, keelway_server};
use tokio::time::{Instant, timeout_at};
use tonic::body::Body;
use tonic::service::Routes;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::calls::produce::Unread;
use crate::consumers::frames::Opened;
use crate::limits::client::Caller;
use crate::limits::fetches::Fetches;
use crate::limits::memory::{BULK_BYTE, CALL, decoded_list_bytes, largest_request, method_bytes};
use crate::limits::quota::{Permit, Quota};
use crate::limits::seats::OpenCall;
use crate::transport::connection::holding;
use crate::transport::request_body::{Failure, REQUEST_TIME, RequestBody};

/// For the requests that are being read or worked on.
const MOST_REQUEST_BYTES: usize = 16 << 20;
/// Not charged, so that large requests can't crowd out `SetTip`. It is all that the stock services get.
const SMALL_REQUEST_BYTES: usize = 4 << 10;

pub(crate) type Answer = BoxFuture<'static, Result<Response<Body>, Refusal>>;

/// A large request, which goes past the gRPC library since that would copy it. The library gets an empty one.
#[derive(Clone, Default)]
pub(crate) struct Undecoded(pub Bytes);

/// What a `Follow` request takes until it has become the call's own list. The call gives it back before it pays for
/// that list, so that the two never count together.
#[derive(Clone)]
pub(crate) struct ListedBytes {
    _permit: Arc<Permit>,
}

pub(crate) struct Admission {
    routes: Routes,
    method_bytes: Arc<Quota>,
    /// For the messages and unsigned sets of `Produce` calls.
    block_bytes: Arc<Quota>,
    calls: Arc<Quota>,
    request_bytes: Arc<Quota>,
    fetches: Arc<Fetches>,
}

impl Admission {
    pub fn new(
        routes: Routes,
        memory: &Arc<Quota>,
        for_requests: &Arc<Quota>,
        most_calls: usize,
    ) -> Self {
        Self {
            routes: routes.prepare(),
            calls: memory.of_things("open calls", most_calls, CALL),
            request_bytes: for_requests.of_things(
                "bytes of unanswered requests",
                MOST_REQUEST_BYTES,
                BULK_BYTE,
            ),
            method_bytes: memory.of_things("bytes for streams", usize::MAX, BULK_BYTE),
            block_bytes: for_requests.of_things("bytes for blocks", usize::MAX, BULK_BYTE),
            fetches: Fetches::new(),
        }
    }

    /// Refuses at once, so that a call without a permit holds next to nothing.
    pub fn admit(
        self: &Arc<Self>,
        caller: Caller,
        open: OpenCall,
        request: Request<RequestBody>,
    ) -> Result<Answer, Refusal> {
        let (call, admission) = (self.calls.take(&caller.client, 1)?, self.clone());
        Ok(Box::pin(async move { admission.call(caller, call, open, request).await }))
    }

    async fn call(
        &self,
        caller: Caller,
        call: Permit,
        open: OpenCall,
        request: Request<RequestBody>,
    ) -> Result<Response<Body>, Refusal> {
        let client = caller.client.clone();
        let mut bytes = self.request_bytes.take(&client, 0)?;
        let (mut head, body) = request.into_parts();
        head.extensions.insert(caller);
        head.extensions.insert(self.method_bytes.clone());
        let (service, method) = head.uri.path().rsplit_once('/').unwrap_or_default();
        let mut failure = None::<Failure>;
        let is_keelway = service.get(1..) == Some(keelway_server::SERVICE_NAME);
        let (body, more_bytes) = if is_keelway && method == "Produce" {
            head.extensions.insert(Unread::new(body));
            head.extensions.insert(self.block_bytes.clone());
            (Body::empty(), method_bytes(method, &[]))
        } else if is_keelway {
            let mut whole = read_whole(body, largest_request(method), &mut bytes).await?;
            let more_bytes = method_bytes(method, whole.get(PREFIX_BYTES..).unwrap_or_default());
            if method == "Follow" {
                let decoded = decoded_list_bytes(whole.get(PREFIX_BYTES..).unwrap_or_default())?;
                let mut permit =
                    std::mem::replace(&mut bytes, self.request_bytes.take(&client, 0)?);
                permit.grow_to((whole.len() + decoded).saturating_sub(SMALL_REQUEST_BYTES))?;
                head.extensions.insert(ListedBytes { _permit: Arc::new(permit) });
            } else if method == "SubmitFragments" && is_one_plain_message(&whole) {
                head.extensions.insert(Undecoded(whole.slice(PREFIX_BYTES..)));
                whole = Bytes::from_static(&[0; PREFIX_BYTES]);
            }
            (Body::new(Full::new(whole)), more_bytes)
        } else {
            let body =
                body.read_ahead(SMALL_REQUEST_BYTES, failure.get_or_insert_default().clone());
            (Body::new(body), method_bytes(method, &[]))
        };
        let is_fetch = matches!(method, "FetchBlock" | "History");
        let turn = if is_fetch { Some(self.fetches.take_turn(&client).await?) } else { None };
        let memory = match &turn {
            Some(turn) => {
                head.extensions.insert(turn.clone());
                self.fetches.take_for_turn(&self.method_bytes, &client, more_bytes?).await?
            }
            None => self.fetches.take(&self.method_bytes, &client, more_bytes?).await?,
        };
        let permits = Arc::new([call, memory]);
        let Ok(mut response) = self.routes.clone().oneshot(Request::from_parts(head, body)).await;
        // The library's own refusals, such as of a message that it can't decode. No retry cures them.
        if let Some(status) = response.extensions().get::<Status>()
            && status.code() == Code::Internal
        {
            return Err(Refusal::Invalid(status.message().into()));
        }
        let batches = response.extensions_mut().remove::<Opened>().and_then(Opened::take);
        Ok(response.map(|body| {
            let body = batches.unwrap_or(match failure {
                Some(failure) => failure.ending(body),
                None => body,
            });
            // An answer takes memory until it is written, though its call may have ended.
            let body =
                body.map_frame(move |frame| frame.map_data(|it| holding(it, permits.clone())));
            match turn {
                Some(turn) => self.fetches.watch(client, open, turn, Body::new(body)),
                None => Body::new(body.map_frame(move |frame| {
                    let _held_while_the_answer_is = &open;
                    frame
                })),
            }
        }))
    }
}

/// Anything else is for the library to refuse.
fn is_one_plain_message(mut body: &[u8]) -> bool {
    body.try_get_u8() == Ok(0) && body.try_get_u32() == Ok(body.len() as u32)
}

/// Reads on after a refusal, since a client that is cut off while it sends may never see the answer.
async fn read_whole(
    body: RequestBody,
    largest: usize,
    permit: &mut Permit,
) -> Result<Bytes, Refusal> {
    let (mut body, mut whole) = (pin!(body), Ok(BytesMut::new()));
    let late = |_| Refusal::Busy(format!("the request fell {REQUEST_TIME:?} behind 32 kbit/s"));
    let mut deadline = Instant::now() + REQUEST_TIME;
    while let Some(frame) = timeout_at(deadline, body.frame()).await.map_err(late)? {
        let frame = frame.map_err(|error| Refusal::Invalid(error.to_string()))?;
        if let (Ok(so_far), Some(data)) = (&mut whole, frame.data_ref()) {
            let earned = MOST_TIME_PER_BYTE * data.len() as u32;
            deadline = (deadline + earned).min(Instant::now() + REQUEST_TIME);
            whole = append(so_far, data, largest, permit).map(|()| std::mem::take(so_far));
        }
    }
    whole.map(BytesMut::freeze)
}

/// Takes room for the whole message as soon as its prefix has come, so that of several that
/// compete, some are sure to finish.
fn append(
    so_far: &mut BytesMut,
    data: &[u8],
    largest: usize,
    permit: &mut Permit,
) -> Result<(), Refusal> {
    so_far.extend_from_slice(data);
    let stated = so_far.get(1..PREFIX_BYTES).map_or(0, |mut length| length.get_u32() as usize);
    let bytes = so_far.len().max(PREFIX_BYTES + stated);
    if bytes > PREFIX_BYTES + stated {
        // The library would decode a second message before it refused it, and nothing has counted that one.
        return Err(Refusal::Invalid("a request holds one message, and this has more".into()));
    } else if bytes > PREFIX_BYTES + largest {
        let mib = largest as f64 / f64::from(1 << 20);
        return Err(Refusal::Invalid(format!(
            "a request holds at most {mib} MiB, and this has {bytes} bytes; send less in each"
        )));
    }
    permit.grow_to(bytes.saturating_sub(SMALL_REQUEST_BYTES))?;
    so_far.reserve(bytes - so_far.len());
    Ok(())
}
