//! The turns of fetches and histories. One that its caller has stopped reading keeps its turn and its
//! memory only until another process needs them.

mod turn;

use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hyper::HeaderMap;
use hyper::body::{Body as HttpBody, Frame};
use keelway_proto::Refusal;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use tonic::body::Body;

use self::turn::Call;
pub use self::turn::Turn;
use crate::limits::client::Client;
use crate::limits::quota::{Permit, Quota};
use crate::limits::seats::OpenCall;

/// Each fetch or history holds a block on the disk, and a few parts in memory, until its caller has read it.
const MOST_FETCHES: usize = 5;
/// Those that wait for a turn count too.
const MOST_OF_ONE_CLIENT: usize = 4;
/// A call waits this long for a turn. Without a queue, callers that call again at once would keep them all.
const QUEUE_TIME: Duration = Duration::from_secs(2);
/// A call whose next part has not been taken for this long makes way.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// The memory of a call that has made way is free once its connection has closed.
const CLOSING_TIME: Duration = Duration::from_millis(50);

/// The server holds one reference to it, and each [`Turn`] another.
pub(crate) struct Fetches {
    shares: Arc<Quota>,
    /// It serves its waiters in order.
    turns: Arc<Semaphore>,
    calls: Mutex<Vec<Weak<Call>>>,
    /// Calls take their memory in order, so that what is freed for one goes to that one.
    line: tokio::sync::Mutex<()>,
    /// Each is `None` once it has made way.
    open: Mutex<Vec<Weak<Mutex<Option<Fetch>>>>>,
}

/// What a stuck call is ended for.
#[derive(Clone, Copy, PartialEq)]
enum Need {
    Turn,
    Memory,
}

struct Fetch {
    client: Client,
    parts: Body,
    /// `None` while the connection waits for the next part.
    unread_since: Option<Instant>,
    call: OpenCall,
    turn: Turn,
}

impl Fetches {
    pub fn new() -> Arc<Self> {
        let shares = Quota::for_each_client("fetches and histories", MOST_OF_ONE_CLIENT);
        Arc::new(Self {
            shares,
            turns: Arc::new(Semaphore::new(MOST_FETCHES)),
            calls: Mutex::default(),
            line: Default::default(),
            open: Mutex::default(),
        })
    }

    pub async fn take_turn(self: &Arc<Self>, client: &Client) -> Result<Turn, Refusal> {
        let share = self.shares.take(client, 1)?;
        if self.turns.available_permits() == 0 && self.end_stuck(client, Need::Turn) {
            sleep(CLOSING_TIME).await;
        }
        let turn = timeout(QUEUE_TIME, self.turns.clone().acquire_owned()).await;
        let why =
            format!("the node's clients may hold at most {MOST_FETCHES} fetches and histories");
        let permit = turn.ok().and_then(Result::ok).ok_or(Refusal::Busy(why))?;
        let (turn, call) = Turn::new(self.clone(), client.clone(), share, permit);
        let mut calls = self.calls.lock();
        calls.retain(|it| it.strong_count() > 0);
        calls.push(call);
        Ok(turn)
    }

    /// For a call that has lent its turn. It is under way, so it is not refused.
    pub async fn wait_for_turn(&self, client: &Client) -> OwnedSemaphorePermit {
        let mut turn = pin!(self.turns.clone().acquire_owned());
        loop {
            match timeout(QUEUE_TIME, &mut turn).await {
                Ok(permit) => return permit.expect("the semaphore is never closed"),
                Err(_) => _ = self.end_stuck(client, Need::Turn),
            }
        }
    }

    /// As [`Self::take`], for a call that has a turn. Beside others it must leave half as much free.
    /// Otherwise waiting histories could use the memory up, and a new connection could not even ask
    /// them to make way.
    pub async fn take_for_turn(
        self: &Arc<Self>,
        quota: &Arc<Quota>,
        client: &Client,
        amount: usize,
    ) -> Result<Permit, Refusal> {
        let calls = Arc::strong_count(self) - 1;
        let kept_free = if calls > 1 { amount / 2 } else { 0 };
        let _in_line = self.line.lock().await;
        // Nothing is held during the wait, or that could shut connections out.
        drop(self.take(quota, client, amount + kept_free).await?);
        quota.take(client, amount)
    }

    /// Takes of `quota`. While other clients have used it up, their stuck calls are ended one by one.
    /// Calls that wait for peers go next.
    pub async fn take(
        &self,
        quota: &Arc<Quota>,
        client: &Client,
        amount: usize,
    ) -> Result<Permit, Refusal> {
        let began = Instant::now();
        loop {
            let taken = quota.take(client, amount);
            let Err(_) = taken else { return taken };
            let is_within_share = quota.is_within_share(client, amount);
            let may_help = |call: &Call| is_within_share || call.client == *client;
            let comes_free = (is_within_share && self.end_stuck(client, Need::Memory))
                || (began.elapsed() < QUEUE_TIME && self.end_waiting(may_help));
            if !comes_free {
                return taken;
            }
            sleep(CLOSING_TIME).await;
        }
    }

    /// Ends the call that began to wait for peers last. The one that began first is spared, so each
    /// gets its answer in the end. Returns whether one was ended, or may soon be.
    fn end_waiting(&self, may_help: impl Fn(&Call) -> bool) -> bool {
        let calls = Vec::from_iter(self.calls.lock().iter().filter_map(Weak::upgrade));
        let mut waiting =
            Vec::from_iter(calls.iter().filter_map(|it| Some((it.waits_since()?, it))));
        waiting.sort_by_key(|(since, _)| *since);
        if let Some((_, last)) = waiting.iter().skip(1).rfind(|(_, it)| may_help(it)) {
            last.end();
            return true;
        }
        calls.iter().any(|it| it.is_searching() && it.waits_since().is_none() && may_help(it))
    }

    /// Holds `turn` for as long as `parts` are being read.
    pub fn watch(&self, client: Client, call: OpenCall, turn: Turn, parts: Body) -> Body {
        let fetch = Fetch { client, parts, unread_since: None, call, turn };
        let (fetch, mut open) = (Arc::new(Mutex::new(Some(fetch))), self.open.lock());
        open.retain(|it| it.strong_count() > 0);
        open.push(Arc::downgrade(&fetch));
        Body::new(Watched { fetch, has_ended: false })
    }

    /// Ends the call that has been stuck longest, unless it is this client's. Returns whether there was one.
    fn end_stuck(&self, client: &Client, need: Need) -> bool {
        let is_of_use =
            |it: &Fetch| it.client != *client && (need == Need::Memory || !it.turn.is_lent());
        let stuck_since = |it: &Fetch| {
            it.unread_since.filter(|since| is_of_use(it) && since.elapsed() >= STUCK_AFTER)
        };
        let open = Vec::from_iter(self.open.lock().iter().filter_map(Weak::upgrade));
        let stuck = open.iter().filter_map(|it| Some((stuck_since(it.try_lock()?.as_ref()?)?, it)));
        let longest = stuck.min_by_key(|(since, _)| *since);
        let ended = longest.and_then(|(_, it)| it.lock().take_if(|it| stuck_since(it).is_some()));
        ended.map(|it| it.call.close_connection_if_alone()).is_some()
    }
}

struct Watched {
    fetch: Arc<Mutex<Option<Fetch>>>,
    has_ended: bool,
}

impl HttpBody for Watched {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        if let Some(fetch) = &mut *self.fetch.lock() {
            let polled = Pin::new(&mut fetch.parts).poll_frame(cx);
            fetch.unread_since = polled.is_ready().then(Instant::now);
            return polled;
        }
        let why = "this call was not being read, and has made way for another process's";
        let mut trailers = HeaderMap::new();
        Status::from(Refusal::Busy(why.into())).add_header(&mut trailers)?;
        let is_first = !std::mem::replace(&mut self.has_ended, true);
        Poll::Ready(is_first.then(|| Ok(Frame::trailers(trailers))))
    }

    /// A refusal is sent as headers alone.
    fn is_end_stream(&self) -> bool {
        self.fetch.lock().as_ref().map_or(self.has_ended, |it| it.parts.is_end_stream())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, stream};
    use http_body_util::{BodyExt, StreamBody};

    use super::*;
    use crate::limits::seats::Seats;

    #[tokio::test(start_paused = true)]
    async fn callers_that_call_again_at_once_keep_nobody_from_a_turn() {
        let fetches = Fetches::new();
        let call_for_ever = async |pid| {
            loop {
                let _turn = fetches.take_turn(&Client::Process(pid)).await;
                sleep(Duration::from_millis(300)).await;
            }
        };
        let others = async {
            for pid in 100..120 {
                sleep(Duration::from_millis(70)).await;
                assert!(fetches.take_turn(&Client::Process(pid)).await.is_ok());
            }
        };
        tokio::select! {
            _ = futures_util::future::join_all((0..8).map(call_for_ever)) => {}
            () = others => {}
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_stuck_call_makes_way_and_only_for_a_process_that_is_within_its_share() {
        let (fetches, seats) = (Fetches::new(), Seats::new(Quota::new("connections", 99)));
        let [lone, shared] = [1, 2].map(|pid| seats.ask(Client::Process(pid)));
        let open = async |pid, call, has_parts| {
            let part = || Ok::<_, Status>(Frame::data(Bytes::new()));
            let mut parts = match has_parts {
                true => Body::new(StreamBody::new(stream::repeat_with(part))),
                false => {
                    Body::new(StreamBody::new(stream::pending::<Result<Frame<Bytes>, Status>>()))
                }
            };
            let client = Client::Process(pid);
            parts = fetches.watch(client.clone(), call, fetches.take_turn(&client).await?, parts);
            parts.frame().now_or_never();
            Ok::<_, Refusal>(parts)
        };
        let mut held = Vec::new();
        for _ in 0..4 {
            held.push(open(2, shared.open_call(), false).await.unwrap());
        }
        let _stuck = open(1, lone.open_call(), true).await.unwrap();
        assert!(open(3, shared.open_call(), true).await.is_err(), "it is not stuck yet");
        sleep(STUCK_AFTER).await;
        assert!(open(2, shared.open_call(), true).await.is_err(), "it has had its share");
        assert!(lone.closing_time().now_or_never().is_none());

        let mut stuck = open(3, shared.open_call(), true).await.unwrap();
        assert!(lone.closing_time().now_or_never().is_some());
        sleep(STUCK_AFTER).await;
        held.push(open(4, shared.open_call(), false).await.unwrap());
        let trailers = stuck.frame().await.unwrap().unwrap().into_trailers().unwrap();
        let status = Status::from_header_map(&trailers).unwrap();
        assert!(matches!(Refusal::from_status(&status), Some(Refusal::Busy(_))));
        assert!(shared.closing_time().now_or_never().is_none(), "it carries other calls");

        sleep(STUCK_AFTER).await;
        assert!(open(5, shared.open_call(), true).await.is_err(), "all wait for the node");
    }
}
