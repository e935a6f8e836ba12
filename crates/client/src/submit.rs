//! A leader's calls. See journal/submitting.md.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::{Bytes, BytesMut};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use keelway_proto::{
    LARGEST_MESSAGE_BYTES, MOST_FRAGMENTS, Refusal, SubmitFragmentsReply, SubmitFragmentsRequest,
    encode_message,
};
use tokio::runtime::{self, Handle};
use tokio::sync::RwLock;

use crate::batches::Batches;
use crate::connection::Connection;
use crate::{Client, Error};

/// Sets that are ready together share a request of up to about 1 MB.
const SETS_PER_REQUEST: usize = 12;
/// One is being sent, one checked and one filed.
const REQUESTS_IN_FLIGHT: usize = 3;
/// For a submission that takes several requests. Each stays well under 4 MB.
const FRAGMENTS_PER_REQUEST: usize = 1024;
/// The tag and the length before each fragment in a request.
const FIELD_HEAD_BYTES: usize = 3;

/// A connection, and the memory in which its requests are encoded.
struct Line {
    connection: Connection,
    buffer: BytesMut,
    /// Its socket works only while this runs, so no other runtime gets it.
    runtime: runtime::Id,
}

/// Those that requests have finished with. Opening one takes as long as submitting a set.
#[derive(Clone, Default)]
pub(crate) struct IdleConnections(Arc<Mutex<Vec<Line>>>);

impl std::fmt::Debug for IdleConnections {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.lock().len().fmt(out)
    }
}

impl IdleConnections {
    fn lock(&self) -> MutexGuard<'_, Vec<Line>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn take(&self) -> Option<Line> {
        let here = Handle::current().id();
        self.lock()
            .extract_if(.., |it| it.runtime == here)
            .find_map(|mut it| (!it.connection.has_ended()).then_some(it))
    }

    fn put(&self, line: Line) {
        let mut idle = self.lock();
        idle.insert(0, line);
        idle.truncate(REQUESTS_IN_FLIGHT);
    }
}

impl Client {
    /// Hands the node fragments of the host's own block, to verify, log, deliver and relay.
    ///
    /// Those that fit one request, about 3,400, are refused whole if one is bad. More take several
    /// requests, and a bad or busy one after the first gives [`Refusal::PartlyTaken`].
    pub async fn submit_fragments(&self, fragments: &[Bytes]) -> Result<(), Error> {
        let bytes: usize = fragments.iter().map(|it| it.len() + FIELD_HEAD_BYTES).sum();
        if bytes <= LARGEST_MESSAGE_BYTES && fragments.len() <= MOST_FRAGMENTS {
            return self.request(fragments.to_vec()).await;
        }
        let parts = fragments.chunks(FRAGMENTS_PER_REQUEST);
        for (taken, part) in (0..).step_by(FRAGMENTS_PER_REQUEST).zip(parts) {
            self.request(part.to_vec()).await.map_err(|error| match error {
                Error::Refused(Refusal::Invalid(why) | Refusal::Busy(why)) if taken > 0 => {
                    Error::Refused(Refusal::PartlyTaken(format!(
                        "the node took {taken} fragments; of the rest, {why}"
                    )))
                }
                error => error,
            })?;
        }
        Ok(())
    }

    /// The same for a block that is still being made. Each item is a set's fragments.
    ///
    /// It sends each set as it comes, and does not wait for the node's answer to the last. That is several
    /// times as fast as a call for each. A bad fragment gives [`Refusal::PartlyTaken`], since other sets
    /// may have been taken. A request that finds the node busy is sent again by itself. If that fails too,
    /// the answer is [`Refusal::Busy`] only if nothing was taken.
    pub async fn submit_sets(&self, sets: impl Stream<Item = Vec<Bytes>>) -> Result<(), Error> {
        let requests = sets.ready_chunks(SETS_PER_REQUEST).flat_map(|sets| {
            let fragments = sets.concat();
            let parts = fragments.chunks(FRAGMENTS_PER_REQUEST).map(<[_]>::to_vec);
            stream::iter(Vec::from_iter(parts))
        });
        let has_taken_any = RwLock::default();
        let answers = requests.map(|fragments| self.request_beside(fragments, &has_taken_any));
        answers.buffer_unordered(REQUESTS_IN_FLIGHT).try_collect().await
    }

    /// Each open request of a submission holds its lock, so one that takes it for writing is alone.
    async fn request_beside(
        &self,
        fragments: Vec<Bytes>,
        has_taken_any: &RwLock<AtomicBool>,
    ) -> Result<(), Error> {
        let shared = has_taken_any.read().await;
        let outcome = self.request_noting(fragments.clone(), &shared).await;
        drop(shared);
        match outcome {
            Err(Error::Refused(Refusal::Busy(_))) => {
                let alone = has_taken_any.write().await;
                let outcome = self.request_noting(fragments, &alone).await;
                if alone.load(Relaxed) { outcome.map_err(maybe_taken) } else { outcome }
            }
            outcome => outcome,
        }
    }

    async fn request_noting(&self, fragments: Vec<Bytes>, taken: &AtomicBool) -> Result<(), Error> {
        match self.request(fragments).await {
            busy @ Err(Error::Refused(Refusal::Busy(_))) => busy,
            outcome => {
                taken.store(true, Relaxed);
                outcome.map_err(maybe_taken)
            }
        }
    }

    async fn request(&self, fragments: Vec<Bytes>) -> Result<(), Error> {
        let request = &SubmitFragmentsRequest { fragments };
        let Some(kept) = self.idle.take() else { return self.request_anew(request).await };
        match self.request_on(kept, request).await {
            // The node may have restarted since the last request, and a repeat does no harm.
            Err(Error::Disconnected(_)) => self.request_anew(request).await.map_err(maybe_taken),
            outcome => outcome,
        }
    }

    async fn request_anew(&self, request: &SubmitFragmentsRequest) -> Result<(), Error> {
        let connection = Connection::open(&self.address, Default::default()).await?;
        let line = Line { connection, buffer: BytesMut::new(), runtime: Handle::current().id() };
        self.request_on(line, request).await
    }

    async fn request_on(
        &self,
        mut line: Line,
        request: &SubmitFragmentsRequest,
    ) -> Result<(), Error> {
        let message = encode_message(request, &mut line.buffer);
        let mut call =
            Batches::open_on(line.connection, &self.address, "SubmitFragments", message).await?;
        let SubmitFragmentsReply {} = call.next().await?;
        self.idle.put(Line { connection: call.finish().await?, ..line });
        Ok(())
    }
}

/// `Invalid` or `Busy` would promise that nothing has gone out.
fn maybe_taken(error: Error) -> Error {
    match error {
        Error::Refused(Refusal::Invalid(why) | Refusal::Busy(why)) => {
            Error::Refused(Refusal::PartlyTaken(why))
        }
        error => error,
    }
}
