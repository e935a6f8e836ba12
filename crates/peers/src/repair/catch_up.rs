//! Decides when a node that has just started may answer consumers and peers.

use std::collections::BTreeSet;
use std::fmt;

use keelway_reassembly::SLOT_DURATION;
use keelway_signature::PublicKey;

use super::PATIENCE;

/// A node is ready once it has all that this many peers held.
const WITNESSES: usize = 3;

/// Whether a node serves consumers and peers. Once ready, it stays ready.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// It serves.
    Ready,
    /// No peer has answered yet.
    NoPeerReached {
        /// The latest failure, with the peer's address.
        last_error: Option<String>,
    },
    /// Peers have answered, and the node is fetching what they held.
    CatchingUp {
        /// The peers whose holdings it has.
        matched: usize,
        /// How many it needs.
        needed: usize,
        /// The most slots that it lacks of any one peer's holdings.
        slots_behind: usize,
    },
}

impl Readiness {
    /// For [`WindowTracker::let_tail_lag`](keelway_reassembly::WindowTracker::let_tail_lag). What
    /// peers held when they were asked must not slide out of the window while it is fetched.
    pub fn tail_lag_slots(&self) -> u32 {
        match self {
            Self::Ready => 0,
            Self::NoPeerReached { .. } => PATIENCE.div_duration_f32(SLOT_DURATION).round() as u32,
            Self::CatchingUp { .. } => u32::MAX,
        }
    }
}

impl fmt::Display for Readiness {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ready => write!(out, "ready"),
            Self::NoPeerReached { last_error: None } => write!(out, "no peer has answered yet"),
            Self::NoPeerReached { last_error: Some(error) } => {
                write!(out, "no peer can be reached (last try: {error})")
            }
            Self::CatchingUp { matched, needed, slots_behind } => {
                write!(
                    out,
                    "has all that {matched} of {needed} peers held; {slots_behind} slots to go"
                )
            }
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    /// Peers of which the node has everything.
    pub matched: BTreeSet<PublicKey>,
    /// Peers that were replaced.
    pub given_up: BTreeSet<PublicKey>,
    pub reached_any: bool,
    pub last_error: Option<String>,
}

impl CatchUp {
    pub fn has_tried(&self, peer: &PublicKey) -> bool {
        self.matched.contains(peer) || self.given_up.contains(peer)
    }

    pub fn give_up_on(&mut self, peer: PublicKey) {
        if !self.matched.contains(&peer) {
            self.given_up.insert(peer);
        }
    }

    /// A peer has answered. Failures from before the first answer may have been this node's own
    /// network, or peers that had not started yet, so those peers are tried again.
    pub fn note_answer(&mut self) {
        if !std::mem::replace(&mut self.reached_any, true) {
            self.given_up.clear();
        }
    }

    /// Judges the node, given how many peers there are besides it.
    pub fn judge(&mut self, others: usize, slots_behind: usize) -> Readiness {
        let (matched, needed) = (self.matched.len(), WITNESSES.min(others));
        let none_left = matched + self.given_up.len() >= others;
        if matched >= needed || (none_left && self.reached_any) {
            return Readiness::Ready;
        }
        if self.reached_any {
            return Readiness::CatchingUp { matched, needed, slots_behind };
        }
        if none_left {
            self.given_up.clear();
        }
        Readiness::NoPeerReached { last_error: self.last_error.clone() }
    }
}
