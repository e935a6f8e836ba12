//! How a listed node treats its peers.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::peek_key;
use keelway_peers::{Answer, Holding, MAX_SURVEY_SLOTS};
use keelway_testnet::traffic::SLOW_ANSWER;

/// A hostile node passes nothing down the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Conduct {
    /// Does as the protocol says.
    Honest,
    /// Offers what it holds, and sends none of it.
    Withholds,
    /// Claims every block, with false ids and proofs, and sends none of it.
    Boasts,
    /// Changes a byte of each fragment that it serves, and sends such fragments unasked.
    Forges,
    /// Sends what it gets back into the network, and answers with what it last answered.
    Echoes,
    /// Answers as late as it can, with one set at a time.
    Dawdles,
    /// Answers nothing.
    Silent,
    /// Tells the scenario's lies in its answers.
    Lies,
}

impl Conduct {
    /// What it sends to a random peer of a fragment that it got.
    pub(crate) fn unasked(self, fragment: &Bytes) -> Option<Bytes> {
        match self {
            Self::Echoes => Some(fragment.clone()),
            Self::Forges => Some(spoil(fragment)),
            _ => None,
        }
    }

    /// How long it sits on each answer.
    pub(crate) fn delay(self) -> Duration {
        if self == Self::Dawdles { SLOW_ANSWER } else { Duration::ZERO }
    }

    /// What it says in place of `honest`. `last` is the fragments that it last had to send, and
    /// `slots` are those of the run.
    pub(crate) fn answer(
        self,
        honest: Answer,
        last: &mut Vec<Bytes>,
        slots: Range<u64>,
    ) -> Option<Answer> {
        Some(match (self, honest) {
            (Self::Silent, _) => return None,
            (Self::Boasts, Answer::Holdings(_) | Answer::List { .. } | Answer::CatchingUp) => {
                Answer::Holdings(slots.map(|slot| (slot, boast(slot))).collect())
            }
            (Self::Withholds | Self::Boasts, Answer::Fragments(_)) => Answer::Fragments(Vec::new()),
            (Self::Boasts, Answer::Blocks { listed_below, reaches_from, .. }) => {
                let held = slots.take(MAX_SURVEY_SLOTS).map(|slot| (slot, boast(slot))).collect();
                Answer::Blocks { held, listed_below, reaches_from }
            }
            (Self::Withholds | Self::Boasts, Answer::Chain(_)) => Answer::Chain(Vec::new()),
            (Self::Forges, Answer::Chain(real)) => Answer::Chain(real.iter().map(spoil).collect()),
            (Self::Dawdles, Answer::Chain(real)) => {
                Answer::Chain(real.into_iter().take(1).collect())
            }
            (Self::Withholds | Self::Boasts, Answer::Proofs(_)) => Answer::Proofs(Vec::new()),
            (Self::Forges, Answer::Fragments(real)) => {
                Answer::Fragments(real.iter().map(spoil).collect())
            }
            (Self::Forges, Answer::Proofs(mut proofs)) => {
                let fragments = proofs.iter_mut().flat_map(|proof| &mut proof.fragments);
                fragments.for_each(|fragment| *fragment = spoil(fragment));
                Answer::Proofs(proofs)
            }
            (Self::Echoes, Answer::Fragments(real)) => {
                Answer::Fragments(std::mem::replace(last, real))
            }
            (Self::Dawdles, Answer::Fragments(mut real)) => {
                let first = real.first().and_then(|fragment| peek_key(fragment));
                real.retain(|fragment| peek_key(fragment) == first);
                Answer::Fragments(real)
            }
            (_, honest) => honest,
        })
    }
}

fn spoil(real: &Bytes) -> Bytes {
    let at = 300.min(real.len() - 1);
    [&real[..at], &[!real[at]], &real[at + 1..]].concat().into()
}

fn boast(slot: u64) -> Holding {
    Holding {
        ranges: std::iter::once(0..640).collect(),
        id: slot.is_multiple_of(4).then_some([0xb0; 32]),
        proof_kinds: if slot.is_multiple_of(7) { slot as u8 } else { 0 },
    }
}
