//! Writes a consumer's batches as the body of a gRPC answer. They go past the gRPC library, whose
//! encoder reads ahead and does not say when a batch is written.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures_util::{Stream, StreamExt, stream};
use http_body_util::StreamBody;
use hyper::{HeaderMap, body::Frame};
use keelway_proto::{Refusal, encode_message};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tonic::{Status, body::Body};

use crate::consumers::progress::Receipt;
use crate::transport::connection::holding;

/// A subscriber or a follower.
pub(crate) trait Batches: Send + 'static {
    type Batch: prost::Message;

    fn next_with_receipt(
        &mut self,
    ) -> impl Future<Output = Result<(Self::Batch, Receipt), Refusal>> + Send;
}

/// Carries the body in the extensions of the library's answer.
#[derive(Clone)]
pub(crate) struct Opened(Arc<Mutex<Option<Body>>>);

impl Opened {
    /// Each batch is read only once the one before has been written, so one buffer serves for
    /// all, and a stalled consumer holds nothing else.
    pub fn new(batches: impl Batches) -> Self {
        let state = (batches, BytesMut::new(), Arc::new(Semaphore::new(1)));
        Self::of_encoded(stream::try_unfold(state, |(mut batches, mut buffer, turns)| async {
            let turn = turns.clone().acquire_owned().await;
            let (batch, mut receipt) = batches.next_with_receipt().await?;
            let message = encode_message(&batch, &mut buffer);
            receipt.bytes = message.len();
            Ok(Some((holding(message, (receipt, turn)), (batches, buffer, turns))))
        }))
    }

    /// For messages that are encoded already. The stream must end with a refusal.
    pub fn of_encoded(bytes: impl Stream<Item = Result<Bytes, Refusal>> + Send + 'static) -> Self {
        let frames = bytes.map(|next| {
            next.map(Frame::data).or_else(|refusal| {
                let mut trailers = HeaderMap::new();
                Status::from(refusal).add_header(&mut trailers).map(|()| Frame::trailers(trailers))
            })
        });
        Self(Arc::new(Mutex::new(Some(Body::new(StreamBody::new(frames))))))
    }

    pub fn take(self) -> Option<Body> {
        self.0.lock().take()
    }
}
