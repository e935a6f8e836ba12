//! Gives a node's status and events to another machine, with each range's bytes replaced by their
//! hash and size. A link between machines need not carry 100 MB a second for each consumer.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Buf;
use tonic::codegen::{BoxStream, tokio_stream::StreamExt};
use tonic::{Request, Response, Status, transport::Server};
use xxhash_rust::xxh3::xxh3_128;

use crate::consumer::Link;
use crate::proto::keelway_server::{Keelway, KeelwayServer};
use crate::proto::{Event, EventBatch, NodeStatus, StatusRequest, SubscribeRequest, event::Kind};
use crate::record::Got;

pub async fn serve(listen: SocketAddr, node: Arc<Link>) -> Result<()> {
    let served = Server::builder().serve(listen, KeelwayServer::new(Gateway(node))).await;
    served.with_context(|| format!("serving {listen}"))
}

struct Gateway(Arc<Link>);

#[tonic::async_trait]
impl Keelway for Gateway {
    async fn subscribe(
        &self,
        request: Request<SubscribeRequest>,
    ) -> Result<Response<BoxStream<EventBatch>>, Status> {
        let batches = self.0.client().subscribe(request.into_inner()).await?.into_inner();
        Ok(Response::new(Box::pin(batches.map(|batch| batch.map(digest)))))
    }

    async fn status(&self, _: Request<StatusRequest>) -> Result<Response<NodeStatus>, Status> {
        self.0.client().status(StatusRequest {}).await
    }
}

fn digest(mut batch: EventBatch) -> EventBatch {
    for event in &mut batch.events {
        if let Some(Kind::Range(range)) = &mut event.kind {
            let digest = [xxh3_128(&range.data), range.data.len() as u128];
            range.data = digest.map(u128::to_be_bytes).concat().into();
        }
    }
    batch
}

/// What a consumer on the node's machine would have written down.
pub fn got(event: Event) -> Got {
    let Some(Kind::Range(range)) = &event.kind else { return event.into() };
    let mut data = &range.data[..];
    Got { digest: data.get_u128(), bytes: data.get_u128() as usize, ..event.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_reads_the_same_through_the_gateway() {
        let range =
            crate::proto::Range { slot: 7, data: vec![1; 999].into(), ..Default::default() };
        let event = Event { seq: 3, kind: Some(Kind::Range(range)), ..Default::default() };
        let mut batch = digest(EventBatch { events: vec![event.clone()], ..Default::default() });
        assert_eq!(got(batch.events.remove(0)), event.into());
    }
}
