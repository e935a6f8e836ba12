//! Chooses which old blocks to compare with whose. While two sides of a cluster are apart, a leader
//! can give each its own version of a block, and polls show that only while it is in the window.
//!
//! The node compares the slots that left its window while a peer was silent, once that peer
//! answers. It also compares the slots around an old block with the peer that supplied it, since
//! that peer was somewhere that this node was not.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use keelway_signature::PublicKey;
use rangemap::RangeSet;

use super::{Action, Repairer, View};

const MOST_RUNNING: usize = 4;
/// The blocks that the node lacks go first: a comparison waits until the peer has given none for this long.
const DELAY: Duration = Duration::from_secs(2);
/// A peer that is not a partner is called at most this often.
const RETRY: Duration = Duration::from_secs(30);
/// An old block is a sign that the peers are back that fell silent up to this many windows before it.
const WINDOWS_BACK: u64 = 3;

#[derive(Debug, Default)]
struct Due {
    slots: RangeSet<u64>,
    /// The start of the window when the peer fell silent, or at the last look since.
    silent_from: Option<u64>,
    /// When to compare the next page. `None` while the node waits for a sign of the peer.
    at: Option<Duration>,
    failed_at: Option<Duration>,
    is_running: bool,
}

impl Due {
    fn add(&mut self, slots: Range<u64>) {
        self.slots.extend((!slots.is_empty()).then_some(slots));
    }

    /// The peer has answered, or may be expected to.
    fn wake(&mut self, window_from: u64, at: Duration) {
        if let Some(from) = self.silent_from.take() {
            self.add(from..window_from);
        }
        self.at.get_or_insert(at);
    }
}

#[derive(Debug, Default)]
pub(super) struct Comparisons {
    /// At most one for each listed peer.
    due: BTreeMap<PublicKey, Due>,
    /// The regular window at the last step.
    window: Range<u64>,
}

impl Comparisons {
    pub fn keep_only(&mut self, is_listed: impl Fn(&PublicKey) -> bool) {
        self.due.retain(|peer, due| due.is_running || is_listed(peer));
    }

    /// Has these slots compared with the peer's, no sooner than `at`.
    pub fn add(&mut self, peer: PublicKey, slots: Range<u64>, at: Duration) {
        let due = self.due.entry(peer).or_default();
        due.add(slots);
        due.at = Some(at);
    }

    pub fn note_silence(&mut self, peer: PublicKey) {
        self.due.entry(peer).or_default().silent_from.get_or_insert(self.window.start);
    }

    /// `peer` has supplied `slot`, which had left the window.
    pub fn note_old_block(&mut self, peer: PublicKey, slot: u64, now: Duration) {
        let Range { start: window_from, end } = self.window;
        let reach = end - window_from;
        let around = slot.saturating_sub(reach)..slot.saturating_add(reach).min(window_from);
        self.add(peer, around, now + DELAY);
        let lately = Some(slot.saturating_sub(WINDOWS_BACK * reach));
        for due in self.due.values_mut().filter(|due| due.silent_from >= lately) {
            due.wake(window_from, due.failed_at.map_or(now + DELAY, |at| at + RETRY));
        }
    }
}

impl Repairer {
    pub(super) fn compare(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        let Comparisons { due, window } = &mut self.comparisons;
        *window = view.polled.clone();
        if self.catch_up.is_some() {
            return;
        }
        for partner in self.partners.iter().filter(|partner| partner.is_serving) {
            let Some(due) = due.get_mut(&partner.identity) else { continue };
            due.wake(window.start, now + DELAY);
        }
        due.retain(|_, it| it.is_running || it.silent_from.is_some() || !it.slots.is_empty());
        let running = due.values().filter(|it| it.is_running).count();
        let is_due = |it: &Due| !it.is_running && it.at.is_some_and(|at| at <= now);
        let mut waiting: Vec<_> = due.iter_mut().filter(|(_, it)| is_due(it)).collect();
        // Peers take turns, a page each, so one that trickles holds up no other.
        waiting.sort_by_key(|(_, it)| it.at);
        for (&peer, due) in waiting.into_iter().take(MOST_RUNNING - running) {
            let Some(slots) = due.slots.first().cloned() else {
                due.at = None;
                continue;
            };
            due.is_running = true;
            out.push(Action::Compare { peer, slots });
        }
    }

    /// An [`Action::Compare`] has ended. It dealt with the `compared` slots, or else the peer failed.
    pub fn on_compared(&mut self, peer: PublicKey, compared: Option<Range<u64>>, now: Duration) {
        let Some(due) = self.comparisons.due.get_mut(&peer) else { return };
        due.is_running = false;
        match compared.filter(|slots| !slots.is_empty()) {
            Some(slots) => {
                due.slots.remove(slots);
                due.at = due.at.max(Some(now));
            }
            None => {
                (due.at, due.failed_at) = (None, Some(now));
                self.comparisons.note_silence(peer);
            }
        }
    }
}
