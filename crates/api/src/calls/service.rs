//! The calls of `keelway.v1.Keelway`: each checks its request and hands it to the feed or the node.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use keelway_proto::{
    BlockPart, CHAIN_HEADER, EventBatch, FetchBlockRequest, FollowBatch, FollowRequest,
    HEARTBEAT_HEADER, HistoryItem, HistoryPart, HistoryRequest, Inventory, MayLeadReply,
    MayLeadRequest, MemberStatus, NodeStatus, ProduceReply, ProduceRequest, Refusal, ReloadReply,
    ReloadRequest, SEATS_HEADER, ScheduleStatus, SetEpochRequest, SetIdentityRequest,
    SetRootRequest, SetTipRequest, StatusRequest, SubmitFragmentsReply, SubmitFragmentsRequest,
    SubscribeRequest, Window, block_id, history_part, keelway_server::Keelway,
};
use prost::Message;
use tonic::{Request, Response, Status, Streaming};

use crate::calls::admission::{ListedBytes, Undecoded};
use crate::calls::produce;
use crate::consumers::follower::{Located, SearchTasks};
use crate::consumers::frames::Opened;
use crate::limits::client::Caller;
use crate::limits::quota::Quota;
use crate::{Backend, Feed, Turn, WaitingBlock, WaitingHistory};

const LARGEST_PART_BYTES: usize = 1 << 20;
/// The longest time between two of a node's calls of [`Feed::heartbeat`].
const HEARTBEAT_MS: u32 = 400;

type Reply<T> = Result<Response<T>, Status>;

pub(crate) struct Service<B> {
    backend: Arc<B>,
    feed: Feed,
}

impl<B> Service<B> {
    pub fn new(backend: Arc<B>, feed: Feed) -> Self {
        Self { backend, feed }
    }

    /// Answers with the parts that `start` gives, if the node serves.
    async fn fetching<T, S: Stream<Item = Result<T, Refusal>> + Send + 'static>(
        &self,
        start: impl Future<Output = Result<S, Refusal>>,
    ) -> Reply<BoxStream<'static, Result<T, Status>>> {
        self.feed.check_serving()?;
        Ok(Response::new(start.await?.map(|part| Ok(part?)).boxed()))
    }
}

#[tonic::async_trait]
impl<B: Backend> Keelway for Service<B> {
    type FollowStream = BoxStream<'static, Result<FollowBatch, Status>>;
    type SubscribeStream = BoxStream<'static, Result<EventBatch, Status>>;
    type FetchBlockStream = BoxStream<'static, Result<BlockPart, Status>>;
    type HistoryStream = BoxStream<'static, Result<HistoryPart, Status>>;
    type ProduceStream = BoxStream<'static, Result<ProduceReply, Status>>;

    async fn follow(&self, mut request: Request<FollowRequest>) -> Reply<Self::FollowStream> {
        self.backend.check_caught_up()?;
        let (caller, backend) = (caller(&request), self.backend.clone());
        let memory = request.extensions().get::<Arc<Quota>>().expect("admission adds it").clone();
        let steers = caller.steers();
        let find = move |block, may_be_earlier| {
            let backend = backend.clone();
            let search = async move {
                if may_be_earlier && let Some(earlier) = backend.find_earlier(block).await {
                    return Some(Located::InSlot(earlier));
                }
                let found = match steers {
                    true => backend.find_ancestor(block).await,
                    false => backend.read_ancestor(block).await,
                };
                found.map(Located::from)
            };
            search.boxed()
        };
        let searches = SearchTasks::new(Box::new(find), memory, caller.client.clone());
        let listed = request.extensions_mut().remove::<ListedBytes>();
        let has = Inventory::try_from(request.into_inner())?;
        drop(listed);
        let mut response = Response::new(stream::empty().boxed());
        response.extensions_mut().insert(Opened::new(self.feed.follow_as(caller, has, searches)?));
        response.metadata_mut().insert(HEARTBEAT_HEADER, HEARTBEAT_MS.into());
        Ok(response)
    }

    async fn subscribe(&self, request: Request<SubscribeRequest>) -> Reply<Self::SubscribeStream> {
        let heartbeats = request.get_ref().heartbeats;
        let subscriber = self.feed.subscribe_as(caller(&request), request.into_inner()).await?;
        let mut response = Response::new(stream::empty().boxed());
        response.extensions_mut().insert(Opened::new(subscriber));
        let seats = self.feed.present().slot_length.seats();
        response.metadata_mut().insert(SEATS_HEADER, seats.into());
        if heartbeats {
            response.metadata_mut().insert(HEARTBEAT_HEADER, HEARTBEAT_MS.into());
        }
        Ok(response)
    }

    async fn status(&self, _: Request<StatusRequest>) -> Reply<NodeStatus> {
        Ok(Response::new(NodeStatus {
            subscribers: self.feed.subscribers() as u32,
            ..self.backend.status()
        }))
    }

    async fn fetch_block(
        &self,
        request: Request<FetchBlockRequest>,
    ) -> Reply<Self::FetchBlockStream> {
        let turn = turn(&request);
        let FetchBlockRequest { slot, id } = request.into_inner();
        let id = block_id(&id)?;
        let search = async { self.backend.fetch_block(slot, id, turn.clone()).await };
        self.fetching(async { Ok(into_parts(turn.lend_during(search).await??)) }).await
    }

    async fn history(&self, request: Request<HistoryRequest>) -> Reply<Self::HistoryStream> {
        let kinds = |item| match item {
            HistoryItem::Block(block) => into_parts(block).map_ok(history_part::Kind::Part).boxed(),
            HistoryItem::Gap(gap) => stream::iter([Ok(history_part::Kind::Gap(gap))]).boxed(),
        };
        let next = async |(mut items, turn): (WaitingHistory, Turn)| {
            let item = turn.lend_during(items.next()).await.transpose()?;
            Some((item.and_then(|item| item), (items, turn)))
        };
        let is_along_chain = request.get_ref().chain.is_some();
        let parts = async {
            let turn = turn(&request);
            let items = self.backend.history(request.into_inner(), turn.clone())?;
            let kinds = stream::unfold((items, turn), next).map_ok(kinds).try_flatten();
            Ok(kinds.map_ok(|kind| HistoryPart { kind: Some(kind) }))
        };
        let mut response = self.fetching(parts).await?;
        if is_along_chain {
            response.metadata_mut().insert(CHAIN_HEADER, 1.into());
        }
        Ok(response)
    }

    async fn may_lead(&self, request: Request<MayLeadRequest>) -> Reply<MayLeadReply> {
        Ok(Response::new(self.backend.may_lead(request.into_inner()).await?))
    }

    async fn produce(
        &self,
        mut request: Request<Streaming<ProduceRequest>>,
    ) -> Reply<Self::ProduceStream> {
        let body = request.extensions_mut().remove().expect("admission adds it");
        let memory = request.extensions().get().expect("admission adds it");
        let replies = produce::serve(self.backend.clone(), body, memory, &caller(&request).client)?;
        Ok(Response::new(replies.err_into().boxed()))
    }

    async fn submit_fragments(
        &self,
        request: Request<SubmitFragmentsRequest>,
    ) -> Reply<SubmitFragmentsReply> {
        let (_, mut extensions, mut request) = request.into_parts();
        let Undecoded(message) = extensions.remove().unwrap_or_default();
        request.merge(message).map_err(|why| Refusal::Invalid(why.to_string()))?;
        self.backend.submit_fragments(request.fragments).await?;
        Ok(Response::new(SubmitFragmentsReply {}))
    }

    async fn set_tip(&self, request: Request<SetTipRequest>) -> Reply<Window> {
        Ok(Response::new(self.backend.set_tip(request.into_inner().slot)?))
    }

    async fn set_root(&self, request: Request<SetRootRequest>) -> Reply<Window> {
        Ok(Response::new(self.backend.set_root(request.into_inner().slot).await?))
    }

    async fn set_epoch(&self, request: Request<SetEpochRequest>) -> Reply<ScheduleStatus> {
        Ok(Response::new(self.backend.set_epoch(request.into_inner()).await?))
    }

    async fn reload(&self, _: Request<ReloadRequest>) -> Reply<ReloadReply> {
        Ok(Response::new(self.backend.reload().await?))
    }

    async fn set_identity(&self, request: Request<SetIdentityRequest>) -> Reply<MemberStatus> {
        let SetIdentityRequest { seed, force } = request.into_inner();
        let seed = seed[..].try_into();
        let seed = seed.map_err(|_| Refusal::Invalid("a seed is 32 bytes".into()))?;
        Ok(Response::new(self.backend.set_identity(seed, force).await?))
    }
}

fn caller<T>(request: &Request<T>) -> Caller {
    request.extensions().get::<Caller>().expect("admission adds it").clone()
}

fn turn<T>(request: &Request<T>) -> Turn {
    request.extensions().get::<Turn>().expect("admission adds it").clone()
}

/// A piece is read only when the connection has room for it.
fn into_parts(
    WaitingBlock { block, batch_ends, sets, conflict, pieces }: WaitingBlock,
) -> impl Stream<Item = Result<BlockPart, Refusal>> {
    let first = BlockPart { block: Some(block), batch_ends, sets, conflict, data: Bytes::new() };
    let rest = stream::try_unfold((Bytes::new(), pieces), |(mut unsent, mut pieces)| async {
        while unsent.is_empty() {
            let Some(piece) = pieces.try_next().await? else { return Ok(None) };
            unsent = piece;
        }
        let data = unsent.split_to(unsent.len().min(LARGEST_PART_BYTES));
        Ok(Some((BlockPart { data, ..BlockPart::default() }, (unsent, pieces))))
    });
    stream::iter([Ok(first)]).chain(rest)
}
