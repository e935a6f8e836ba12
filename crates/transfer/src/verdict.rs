//! Turns the peers' answers about a block into one verdict, for fetch, History and lookups alike.
//!
//! Only a successful read shows that a peer lacks a block. An error, silence or a refused connection shows
//! nothing, so that peer is asked again for [`ASK_AGAIN_TIME`]. After that it counts as unreachable, and the
//! verdict says how many do.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_signature::PublicKey;

/// How long a peer that does not know is asked again. A node hears of a member's move in less.
pub const ASK_AGAIN_TIME: Duration = Duration::from_secs(5);
/// The pause before each further try.
pub const ASK_AGAIN_PAUSE: Duration = Duration::from_millis(250);
/// A peer that has not been asked for this long gets its full time again.
const MEMORY: Duration = Duration::from_secs(30);

/// What one peer has said of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerAnswer {
    /// It has given checked sets.
    Found,
    /// It has read its log, which lacks the block.
    Lacks {
        /// How many of the nodes that it answers for were unreachable.
        unreachable: u32,
    },
    /// It has given no usable answer so far.
    Unknown,
    /// It has given none for [`ASK_AGAIN_TIME`].
    Unreachable,
}

/// Whom a peer answers for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standpoint {
    /// Another member answers for itself and its spares.
    Member,
    /// An observer's upstream, or a spare's primary, answers for the whole cluster.
    Upstream,
    /// Its answer does not show that this node reaches the cluster. The node's own spare is one.
    Aside,
}

/// What the answers add up to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// A peer has the block.
    Found,
    /// Too early to tell: the peers that don't know must be asked again.
    AskAgain,
    /// No peer that answered has it.
    Missing {
        /// How many may have it. Only with none does nobody have the block.
        unreachable: u32,
    },
    /// Nobody who speaks for the cluster has answered, so the trouble may be this node's own.
    CutOff,
}

impl Verdict {
    /// Takes one answer for each peer. A node without peers gives none.
    pub fn of(answers: impl IntoIterator<Item = (Standpoint, PeerAnswer)>) -> Self {
        let (mut is_open, mut needs_contact, mut has_contact) = (false, false, false);
        let (mut near, mut beyond_upstreams) = (0u32, 0);
        for (standpoint, answer) in answers {
            needs_contact |= standpoint != Standpoint::Aside;
            has_contact |=
                standpoint != Standpoint::Aside && matches!(answer, PeerAnswer::Lacks { .. });
            match (standpoint, answer) {
                (_, PeerAnswer::Found) => return Self::Found,
                (_, PeerAnswer::Unknown) => is_open = true,
                (_, PeerAnswer::Unreachable) => near += 1,
                // Upstreams all count the same cluster.
                (Standpoint::Upstream, PeerAnswer::Lacks { unreachable }) => {
                    beyond_upstreams = beyond_upstreams.max(unreachable);
                }
                // A member and its spares are one peer, whatever number it claims.
                (_, PeerAnswer::Lacks { unreachable }) => near += unreachable.min(1),
            }
        }
        match () {
            () if is_open => Self::AskAgain,
            () if needs_contact && !has_contact => Self::CutOff,
            () => Self::Missing { unreachable: near.saturating_add(beyond_upstreams) },
        }
    }
}

/// How long each peer has been asked without a usable answer.
///
/// A node's searches share this, so not each of them waits anew for a member that is down. Each still
/// asks that member, and its first answer ends the count.
#[derive(Debug, Default)]
pub struct Waits(BTreeMap<PublicKey, Wait>);

#[derive(Clone, Copy, Debug)]
struct Wait {
    length: Duration,
    until: Duration,
}

impl Waits {
    /// The peer has given a usable answer.
    pub fn note_answer(&mut self, peer: &PublicKey) {
        self.0.remove(peer);
    }

    /// A request that went out at `asked_at` has got none. Time in which nobody asked does not count.
    pub fn note_unknown(&mut self, peer: PublicKey, asked_at: Duration, now: Duration) {
        self.0.retain(|_, it| now < it.until + MEMORY);
        let wait = self.0.entry(peer).or_insert(Wait { length: Duration::ZERO, until: asked_at });
        let from = wait.until.max(asked_at.saturating_sub(2 * ASK_AGAIN_PAUSE));
        *wait = Wait { length: wait.length + now.saturating_sub(from), until: wait.until.max(now) };
    }

    /// What the peer's lack of an answer counts as. `in_contact_for` is how long the node has been hearing
    /// from members, if it is. Time before that was the node's own absence, and is not held against the peer.
    pub fn answer_of(&self, peer: &PublicKey, in_contact_for: Option<Duration>) -> PeerAnswer {
        let length = self.0.get(peer).map_or(Duration::ZERO, |it| it.length);
        match length.min(in_contact_for.unwrap_or(Duration::MAX)) < ASK_AGAIN_TIME {
            true => PeerAnswer::Unknown,
            false => PeerAnswer::Unreachable,
        }
    }
}
