//! A node that was away knows neither its spares nor where members have moved. Until they have had
//! time to show up, a search would pass them over, and so proves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use keelway_signature::PublicKey;
use tokio::time::{Instant, sleep};

use super::directory::{Directory, Role};
use super::followers::LEASE;
use super::greeting::Move;
use super::state::State;

/// A node that no member has reached in this time is cut off, and nobody waits for it to settle.
pub(super) const CONTACT_TIME: Duration = Duration::from_secs(4);
/// On a bad link, one wait may run into the next.
const LONGEST_SETTLING: Duration = Duration::from_secs(15);
const LOOK_GAP: Duration = Duration::from_millis(20);

/// Begins at a start, a takeover or the end of a lease, which may be this node's own doing. It ends one
/// lease after the next contact with a member.
pub(super) struct Reunion {
    began_at: Instant,
    contact_at: Option<Instant>,
    /// The addresses of the followers whose leases have ended.
    lapsed: BTreeSet<SocketAddr>,
    /// `None` if only leases have ended.
    arrival: Option<Arrival>,
}

#[derive(Default)]
struct Arrival {
    has_heard_of_moves: bool,
    reported: BTreeMap<PublicKey, SocketAddr>,
}

/// How often a reunion has begun, by its cause.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Absences {
    arrivals: u64,
    lapses: u64,
}

/// A moment at which the node was settled.
#[derive(Clone, Copy, Debug)]
pub struct SettledMark {
    absences: Absences,
    is_spare: bool,
}

impl State {
    fn open_reunion(&self) -> Option<&Reunion> {
        let reunion = self.reunion.as_ref().filter(|_| self.role != Role::Spare)?;
        let since = reunion.contact_at.or_else(|| (!self.has_peers()).then_some(reunion.began_at));
        since.is_none_or(|it| it.elapsed() < LEASE).then_some(reunion)
    }

    /// Whoever is still awaited stays so.
    fn begin_reunion(&mut self) -> &mut Reunion {
        let is_open = self.open_reunion().is_some();
        let open = self.reunion.take().filter(|_| is_open);
        let (lapsed, arrival) = open.map(|it| (it.lapsed, it.arrival)).unwrap_or_default();
        self.reunion.insert(Reunion { began_at: Instant::now(), contact_at: None, lapsed, arrival })
    }

    /// The node has started, or has taken a member's place.
    pub fn note_arrival(&mut self) {
        self.absences.arrivals += 1;
        self.begin_reunion().arrival = Some(Arrival::default());
    }

    /// A move that the node hears of late voids its open searches, as an arrival does.
    pub fn note_move(&mut self) {
        self.absences.arrivals += u64::from(self.may_have_missed_moves());
    }

    fn is_other_member(&self, peer: &PublicKey) -> bool {
        *peer != self.member && self.membership.list.find(peer).is_some()
    }

    pub fn note_lapsed(&mut self, follower: SocketAddr) {
        self.absences.lapses += 1;
        self.begin_reunion().lapsed.insert(follower);
    }

    pub fn note_contact(&mut self, peer: &PublicKey) {
        if self.is_other_member(peer)
            && let Some(reunion) = self.reunion.as_mut().filter(|it| it.contact_at.is_none())
        {
            reunion.contact_at = Some(Instant::now());
        }
    }

    pub fn note_reported_moves(&mut self, moves: &[Move]) {
        if let Some(arrival) = self.reunion.as_mut().and_then(|it| it.arrival.as_mut()) {
            let moves = moves.iter().map(|it| (PublicKey(it.0), it.1));
            arrival.reported.extend(moves.filter(|it| self.membership.list.find(&it.0).is_some()));
            arrival.has_heard_of_moves = true;
        }
    }

    fn lacks_contact(&self) -> bool {
        let reunion = self.open_reunion();
        reunion.is_some_and(|it| it.contact_at.is_none() && it.began_at.elapsed() > CONTACT_TIME)
    }

    fn is_settled(&self) -> bool {
        !self.awaits_spares() && !self.awaits_moves()
    }

    fn awaits_spares(&self) -> bool {
        let Some(reunion) = self.open_reunion() else { return false };
        // The node that had this key before may run on, and no setting names it.
        let has_moved =
            self.membership.takeover > 0 || self.membership.last_seen.contains_key(&self.member);
        let mut keys = self.spares().chain(has_moved.then_some(&self.member));
        reunion.arrival.is_some() && keys.any(|key| self.relatives().all(|it| it.key != *key))
            || reunion.lapsed.iter().any(|at| self.relatives().all(|it| it.address != *at))
    }

    fn awaits_moves(&self) -> bool {
        let Some(arrival) = self.open_reunion().and_then(|it| it.arrival.as_ref()) else {
            return false;
        };
        self.peers().map(|peer| peer.identity).any(|key| {
            let reported = arrival.reported.get(&key).copied();
            let said = [self.hint(&key), self.book.address(&key), reported];
            !arrival.has_heard_of_moves
                || said.into_iter().flatten().any(|at| self.is_news(key, at))
        })
    }
}

impl Directory {
    /// Whether a spare that does not follow this node may be just about to.
    pub fn awaits_spares(&self) -> bool {
        let state = self.state();
        state.awaits_spares() && !state.lacks_contact()
    }

    /// Whether a search that begins now would ask every spare and member that can be reached.
    pub fn is_settled(&self) -> bool {
        self.state().is_settled()
    }

    /// What a search notes as it begins, for [`Self::has_stayed_settled`]. `None` if the node is not settled.
    pub fn settled_mark(&self) -> Option<SettledMark> {
        let state = self.state();
        let mark = SettledMark { absences: state.absences, is_spare: state.role == Role::Spare };
        state.is_settled().then_some(mark)
    }

    /// Whether a search that began at `mark` could ask every node that can be reached now. It could
    /// not if this node's role has changed, or a spare has been away, unless all have gone for good.
    pub fn has_stayed_settled(&self, mark: SettledMark) -> bool {
        let state = self.state();
        let have_all_gone = || state.is_settled() && state.relatives().next().is_none();
        mark.is_spare == (state.role == Role::Spare)
            && !state.may_have_missed_moves()
            && mark.absences.arrivals == state.absences.arrivals
            && (mark.absences.lapses == state.absences.lapses || have_all_gone())
    }

    /// Whether the node is not [settled](Self::is_settled) or may have missed a move. That ends in seconds,
    /// or it turns out to be cut off.
    pub fn is_settling(&self) -> bool {
        let state = self.state();
        !state.lacks_contact() && !state.is_settled() || state.will_soon_know_moves()
    }

    /// Waits while the node [is settling](Self::is_settling).
    pub async fn settle(&self) {
        let began = Instant::now();
        while self.is_settling() && began.elapsed() < LONGEST_SETTLING {
            sleep(LOOK_GAP).await;
        }
    }

    /// Notes that a request or an answer has come from `peer`, so that spares can reach this node too.
    pub fn note_contact(&self, peer: &PublicKey) {
        let mut state = self.state();
        state.note_contact(peer);
        if state.is_other_member(peer) {
            state.silence.note_member();
        }
    }
}
