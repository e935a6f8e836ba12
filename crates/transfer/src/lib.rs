//! Moves whole blocks from peers: for late blocks, fetch by id and History alike. It does no I/O
//! and reads no clock, so the node and the simulator run the same code, each over its own [`Route`].
//!
//! Blocks move side by side. Each is fetched backwards from its id by a race among peers, and all
//! races share what is known of each peer, so one that is dead or slow is found out once.
//!
//! No request is cut short because another peer might be quicker: a slow peer may finish its
//! answer, and others are asked meanwhile. Only checked sets give a transfer more time.
//!
//! A node has one [`Transfers`], and calls [`Transfers::run`] for each block, with a [`Plan`] that says whom to ask.
//! The block's id is its last set's root, and each set names the root before it. So a set can be checked as it comes,
//! whoever sent it. The exception to "no I/O" is [`links`], the node's own connections.

mod breadth;
pub mod draft;
pub mod fetch;
pub mod history;
mod limit;
pub mod links;
mod race;
mod shared;
pub mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use keelway_fragment::Root;
use keelway_signature::PublicKey;
use parking_lot::Mutex;

pub use self::limit::{Limit, SMALL_BYTES, VERSIONS_TIME};
use self::race::Race;
use self::shared::Shared;
pub use self::shared::{FIRST_PATIENCE, MOST_BACKGROUND_BLOCKS};

/// How one block's requests reach peers, and its sets reach its [`Draft`](crate::draft::Draft).
pub trait Route {
    /// The time on a monotonic clock. All routes of a node use the same.
    fn now(&self) -> Duration;
    /// Waits until that clock shows `time`.
    fn sleep_until(&self, time: Duration) -> impl Future<Output = ()>;
    /// See [`Draft::wanted`](crate::draft::Draft::wanted).
    fn wanted(&self) -> Option<Root>;
    /// Sends a [`keelway_peers::Request::Chain`], and gives the answer to the draft.
    fn ask(&self, ask: Ask) -> impl Future<Output = Outcome>;
}

/// Which peers to ask for a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Any of them.
    Everyone,
    /// Only those that say that they hold it, the preferred one first.
    Holders(Vec<PublicKey>),
}

/// Whom to ask for a block, and for how long.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Whom.
    pub scope: Scope,
    /// For how long.
    pub limit: Limit,
}

impl Plan {
    /// For a block that is needed, and that any peer may have.
    pub const ANYWHERE: Self = Self { scope: Scope::Everyone, limit: Limit::Needed };
}

/// One request for sets.
#[derive(Clone, Copy, Debug)]
pub struct Ask {
    /// Whom to ask.
    pub peer: PublicKey,
    /// The root of the last set wanted.
    pub root: Root,
    /// How many data indices to ask for.
    pub indices: u32,
    /// See [`Query::patience`](crate::links::Query::patience).
    pub patience: Duration,
}

/// What came of an [`Ask`].
#[derive(Clone, Copy, Debug)]
pub enum Outcome {
    /// The peer answered with sets, or with none.
    Gain(Gain),
    /// The peer refused the connection, or gave an answer of the wrong kind or size.
    Refused,
    /// Nothing came back from the peer's machine, which says nothing of what it holds.
    Interrupted,
    /// The peer's machine took the connection, but the peer hung up, was too slow with its handshake or is catching up.
    Busy,
    /// The peer was reached, and its answer stood still for longer than the patience.
    Stalled,
    /// The node itself could not make the request, as when it has no descriptor left.
    Unsent,
}

/// Why a request got no answer. None of these says what the peer holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Miss {
    /// The peer is down, or gave an answer of the wrong kind.
    Refused,
    /// Nothing came back from its machine.
    Unreached,
    /// Its machine took the connection, so it is up, and may answer if it is given time. It may be catching up.
    Busy,
    /// It was refused or unreached, or does not know, but has not had its [time](verdict::ASK_AGAIN_TIME) yet.
    Unknown,
}

/// What one answer was worth.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gain {
    /// The data indices of the sets that were asked for, that the leader signed and that fit the block.
    pub proven: u32,
    /// Those of them that no other peer gave first.
    pub added: u32,
    /// The size of the sets that they added.
    pub added_bytes: u64,
}

/// What the peers did in one transfer.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// Those that gave checked sets.
    pub givers: BTreeSet<PublicKey>,
    /// Those that left a request unanswered, and gave no set after it. They are what makes a transfer slow to fail.
    pub stalled: Vec<PublicKey>,
    /// Those of them that did answer in the end, and how long they had kept it waiting.
    pub answered_after: BTreeMap<PublicKey, Duration>,
    /// Its [`Limit`] ended it.
    pub is_out_of_time: bool,
    /// A request went out.
    pub has_asked: bool,
    /// A peer answered, with sets or without.
    pub is_answered: bool,
    /// Nobody who speaks for the cluster answered. See [`Verdict::CutOff`](verdict::Verdict::CutOff).
    pub is_cut_off: bool,
    /// How many peers may have the block, though they did not give it.
    pub unreachable: u32,
    /// Those that kept refusing the connection, or saying that they don't know.
    pub unknown: Vec<PublicKey>,
    /// It ended before each peer had been asked, so it does not show that they lack the block.
    pub is_unfinished: bool,
    /// How long this node was paused meanwhile, for which no peer is to blame.
    pub paused: Duration,
}

impl Report {
    /// Adds what the peers did in an `earlier` transfer of the same block.
    pub fn follow(&mut self, earlier: Self) {
        let is_news = |it: &PublicKey| !self.givers.contains(it) && !self.stalled.contains(it);
        self.stalled.extend(Vec::from_iter(earlier.stalled.into_iter().filter(is_news)));
        self.givers.extend(earlier.givers);
        self.answered_after.extend(earlier.answered_after);
        self.has_asked |= earlier.has_asked;
        self.is_answered |= earlier.is_answered;
        self.paused += earlier.paused;
    }
}

/// All transfers of one node.
#[derive(Debug, Default)]
pub struct Transfers(Mutex<Shared>);

impl Transfers {
    /// How many bytes of checked sets this peer has given lately. It grows while the peer is serving.
    pub fn given_by(&self, peer: &PublicKey) -> u64 {
        self.0.lock().given_by(peer)
    }

    /// Books a call to one more peer in a search of the whole cluster, and returns when to make it.
    pub fn book_search_call(&self, now: Duration) -> Duration {
        self.0.lock().book_search_call(now)
    }

    /// Notes how long a peer took over a short answer.
    pub fn note_answer(&self, peer: PublicKey, took: Duration, now: Duration) {
        self.0.lock().load.note(peer, took, now);
    }

    /// Whether over a third of the peers that have answered lately were slow.
    pub fn is_overloaded(&self, now: Duration) -> bool {
        self.0.lock().load.is_over(now)
    }

    /// Asks peers for sets until the route wants no more, none gives any, or the limit is reached.
    /// `everyone` lists the peers for [`Scope::Everyone`], in the order in which to ask them.
    pub async fn run(
        &self,
        route: &impl Route,
        plan: Plan,
        everyone: impl FnOnce() -> Vec<PublicKey>,
    ) -> Report {
        let mut race = Race::new(&self.0, plan, everyone, route.now());
        let outcome_of = async |ask: Ask| (ask.peer, route.ask(ask).await);
        let (mut asks, mut open) = (Vec::new(), FuturesUnordered::new());
        while let Some(due) = race.step(route.wanted(), route.now(), &mut asks) {
            open.extend(asks.drain(..).map(&outcome_of));
            let next = async {
                match open.next().await {
                    Some(outcome) => outcome,
                    None => pending().await,
                }
            };
            if let Either::Left(((peer, outcome), _)) =
                select(pin!(next), pin!(route.sleep_until(due))).await
            {
                race.on_outcome(peer, outcome, route.now());
            }
        }
        let report = race.finish();
        Report { is_unfinished: report.is_unfinished && route.wanted().is_some(), ..report }
    }
}
