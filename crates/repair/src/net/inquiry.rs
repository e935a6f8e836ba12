//! Keeps the answers of one fetch or lookup, and says whom to ask again until there is a [`Verdict`].

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use keelway_peers::Answer;
use keelway_signature::PublicKey;
use keelway_transfer::links::Room;
use keelway_transfer::verdict::{
    ASK_AGAIN_PAUSE, ASK_AGAIN_TIME, PeerAnswer, Standpoint, Verdict, Waits,
};
use tokio::time::sleep;

use super::fetcher::is_own_trouble;
use super::{Host, Service};

/// So many peers that lack the block are asked again in each round, to show that the node still reaches some.
const MOST_RECHECKED: usize = 3;
/// A node whose contact keeps breaking gives no peer up. Its inquiry ends this long after the first round.
const LONGEST_REPEATS: Duration = ASK_AGAIN_TIME.saturating_mul(4);

/// An answer that gave no sets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Said {
    /// It lacks them, and so many of the nodes that it answers for were unreachable.
    Lacks(u32),
    /// The same, from an upstream that is cut off from the members.
    CutOff(u32),
    /// An upstream is still looking them up.
    Searching,
    /// It gave no usable answer while it was asked from the one time to the other.
    Unknown(Duration, Duration),
    /// This node could not make the request.
    Unsent,
}

pub(super) struct Inquiry<'a, H> {
    service: &'a Service<H>,
    /// Each peer's last answer, and its voice at that time.
    answers: BTreeMap<PublicKey, (Said, Standpoint)>,
    /// The peers of the round that is running.
    asked: Vec<PublicKey>,
    round_began: Duration,
    ends_at: Option<Duration>,
    /// Unlike the node's, these are not ended by a peer's answers about other blocks.
    waits: Waits,
}

impl<H: Host> Service<H> {
    /// What the outcome of a request for sets says, if it brought no good ones.
    pub(super) fn said_by(
        &self,
        answered: &io::Result<(Answer, Room)>,
        asked_at: Duration,
    ) -> Said {
        match answered {
            Ok((Answer::Chain(_), _)) => Said::Lacks(0),
            Ok((Answer::Partial { unreachable, is_cut_off: true, .. }, _)) => {
                Said::CutOff(*unreachable)
            }
            Ok((Answer::Partial { unreachable, .. }, _)) => Said::Lacks(*unreachable),
            Ok((Answer::CatchingUp, _)) if self.parts.directory.is_downstream() => Said::Searching,
            Err(error) if is_own_trouble(error) => Said::Unsent,
            _ => Said::Unknown(asked_at, self.now()),
        }
    }

    /// Notes that a request has got no usable answer, and returns whether the peer now counts as unreachable.
    pub(super) fn gives_up_on(&self, peer: PublicKey, asked_at: Duration) -> bool {
        let (contact, mut waits) = (self.parts.directory.in_contact_for(), self.waits.lock());
        waits.note_unknown(peer, asked_at, self.now());
        waits.answer_of(&peer, contact) == PeerAnswer::Unreachable
    }

    pub(super) fn standpoint_of(&self, peer: &PublicKey) -> Standpoint {
        let directory = &self.parts.directory;
        match self.list().find(peer).is_some() && directory.is_towards_members(peer) {
            true if directory.is_downstream() => Standpoint::Upstream,
            true => Standpoint::Member,
            false => Standpoint::Aside,
        }
    }
}

impl<'a, H: Host> Inquiry<'a, H> {
    /// Begins with a round that asks these peers.
    pub fn new(service: &'a Service<H>, asked: Vec<PublicKey>) -> Self {
        let (answers, waits, round_began) = (BTreeMap::new(), Waits::default(), service.now());
        Self { service, answers, asked, round_began, ends_at: None, waits }
    }

    /// Whom to ask in this round.
    pub fn asked(&self) -> Vec<PublicKey> {
        self.asked.clone()
    }

    /// Takes a peer's last answer in this round, if it gave one.
    pub fn note(&mut self, peer: PublicKey, said: Option<Said>) {
        let said = said.unwrap_or(Said::Unknown(self.round_began, self.service.now()));
        match said {
            Said::Unknown(from, to) => {
                self.waits.note_unknown(peer, from, to);
                self.service.waits.lock().note_unknown(peer, from, to);
            }
            Said::Lacks(_) | Said::CutOff(_) => self.service.waits.lock().note_answer(&peer),
            Said::Searching | Said::Unsent => {}
        }
        self.answers.insert(peer, (said, self.service.standpoint_of(&peer)));
    }

    /// Sets have come, so the answers so far are about others than are wanted now.
    pub fn start_over(&mut self) {
        (self.answers, self.ends_at) = (BTreeMap::new(), None);
    }

    /// The peers whose last answer was of no use.
    pub fn unknown(&self) -> Vec<PublicKey> {
        self.answers.keys().copied().filter(|it| self.is_unknown(it)).collect()
    }

    fn is_unknown(&self, peer: &PublicKey) -> bool {
        matches!(self.answers.get(peer), Some((Said::Unknown(..), _)))
    }

    /// Whether that is some peer's last answer.
    pub fn has_heard(&self, said: Said) -> bool {
        self.answers.values().any(|it| it.0 == said)
    }

    fn answer_of(&self, peer: &PublicKey, contact: Option<Duration>) -> (Standpoint, PeerAnswer) {
        let Some(&(said, standpoint)) = self.answers.get(peer) else {
            return (self.service.standpoint_of(peer), PeerAnswer::Unknown);
        };
        match said {
            // An earlier round's answer does not show that the node still reaches that peer.
            Said::Lacks(unreachable) if !self.asked.contains(peer) => {
                (Standpoint::Aside, PeerAnswer::Lacks { unreachable })
            }
            Said::Lacks(unreachable) => (standpoint, PeerAnswer::Lacks { unreachable }),
            Said::CutOff(unreachable) if standpoint == Standpoint::Aside => {
                (standpoint, PeerAnswer::Lacks { unreachable })
            }
            Said::CutOff(_) | Said::Searching | Said::Unsent => {
                (standpoint, PeerAnswer::Unreachable)
            }
            Said::Unknown(..) => match self.waits.answer_of(peer, contact) {
                PeerAnswer::Unknown => {
                    (standpoint, self.service.waits.lock().answer_of(peer, contact))
                }
                answer => (standpoint, answer),
            },
        }
    }

    /// Ends a round. `peers` are all that would be asked now, so a takeover or a new spare brings in
    /// further ones. `is_everyone` is false if they are only a block's known holders.
    ///
    /// Gives `None` if another round is due, and [`Verdict::AskAgain`] if the node has given up.
    pub fn end_round(&mut self, peers: &[PublicKey], is_everyone: bool) -> Option<Verdict> {
        let (directory, now) = (&self.service.parts.directory, self.service.now());
        let contact = directory.in_contact_for();
        let mut all = Vec::from_iter(peers.iter().map(|peer| self.answer_of(peer, contact)));
        let unknown = peers.iter().zip(&all).filter(|(_, it)| it.1 == PeerAnswer::Unknown);
        let unknown = Vec::from_iter(unknown.map(|(peer, _)| *peer));
        if is_everyone {
            all.extend(
                directory.awaits_spares().then_some((Standpoint::Aside, PeerAnswer::Unknown)),
            );
            all.extend(
                (0..directory.absent_spares())
                    .map(|_| (Standpoint::Aside, PeerAnswer::Unreachable)),
            );
            // Observers that have all lost their members still answer each other.
            let has_no_upstream = directory.is_orphaned()
                || directory.is_downstream() && all.iter().all(|it| it.0 == Standpoint::Aside);
            if has_no_upstream || directory.may_have_unmet_members() {
                all.iter_mut().for_each(|it| it.0 = Standpoint::Aside);
                all.push((Standpoint::Member, PeerAnswer::Unreachable));
            }
        }
        let verdict = Verdict::of(all);
        // The others have answered long before a silent peer is given up.
        let is_stale = now >= self.round_began + ASK_AGAIN_TIME
            && self.asked.iter().any(|it| self.is_unknown(it));
        let lacks_block = |peer: &&PublicKey| {
            matches!(
                self.answers.get(peer),
                Some((Said::Lacks(_), Standpoint::Member | Standpoint::Upstream))
            )
        };
        let rechecked =
            Vec::from_iter(peers.iter().filter(lacks_block).take(MOST_RECHECKED).copied());
        match verdict {
            Verdict::Missing { .. } if is_stale && !rechecked.is_empty() => {}
            Verdict::AskAgain => {}
            _ => return Some(verdict),
        }
        self.asked = [unknown, rechecked].concat();
        let is_late = now >= *self.ends_at.get_or_insert(now + LONGEST_REPEATS);
        is_late.then_some(Verdict::AskAgain)
    }

    /// Waits until the next round is due.
    pub async fn pause(&mut self) {
        sleep(ASK_AGAIN_PAUSE).await;
        self.round_began = self.service.now();
    }
}
