//! What the leaders that a node hears say of an RPC's tip, however few of all leaders they are.
//!
//! See journal/what-bears-out-a-tip.md.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_fragment::PublicKey;

/// A leader's newest slot.
#[derive(Clone, Copy, Debug)]
struct NewestSlot {
    slot: u64,
    /// The monotonic time at which it was heard if it `is_dated`, or else first noticed.
    at: Duration,
    is_dated: bool,
    /// The time that the slots made since then are set to take.
    run: Duration,
}

#[derive(Clone, Debug, Default)]
pub(super) struct RecentSigners {
    newest: BTreeMap<PublicKey, NewestSlot>,
    /// The monotonic time up to which the leaders' newest slots have been moved on.
    run_to: Duration,
    /// The newest slot that came just when the RPC said that it would, its leader, and when.
    on_time: Option<(u64, PublicKey, Duration)>,
    /// The newest such slot of another leader.
    second_on_time: Option<u64>,
}

impl RecentSigners {
    pub fn note_on_time(&mut self, slot: u64, leader: PublicKey, at: Duration) {
        if let Some((earlier, other, _)) = self.on_time.replace((slot, leader, at))
            && other != leader
        {
            self.second_on_time = Some(earlier.min(slot));
        }
    }

    pub fn last_on_time(&self) -> Option<Duration> {
        self.on_time.map(|(_, _, at)| at)
    }

    /// The slot up to which two leaders' blocks have come on time.
    pub fn on_time_by_two(&self) -> Option<u64> {
        self.second_on_time
    }

    /// Moves the leaders' newest slots on at this multiple of the set pace. A pace counts only while it lasts, or a slow
    /// spell would move old ones far back.
    fn run_on(&mut self, speed: f64, now: Duration) {
        let run = now.saturating_sub(self.run_to).mul_f64(speed);
        self.run_to = self.run_to.max(now);
        self.newest.values_mut().for_each(|it| it.run += run);
    }

    /// Takes the `signed` slots, newest first. `heard` says when one had its first fragment, if that is known.
    /// No leader's vote goes back when its newest slot comes to count as early, since that would restart timers.
    pub fn note_signed(
        &mut self,
        signed: impl Iterator<Item = (u64, PublicKey)>,
        heard: impl Fn(u64) -> Option<Duration>,
        speed: f64,
        now: Duration,
    ) {
        self.run_on(speed, now);
        let before = std::mem::take(&mut self.newest);
        for (slot, leader) in signed {
            self.newest.entry(leader).or_insert_with(|| {
                let (known, heard) =
                    (before.get(&leader).filter(|it| it.slot >= slot), heard(slot));
                *known.unwrap_or(&NewestSlot {
                    slot,
                    at: heard.unwrap_or(now),
                    is_dated: heard.is_some(),
                    run: now.saturating_sub(heard.unwrap_or(now)).mul_f64(speed),
                })
            });
        }
    }

    /// Where the chain is by most of the leaders who have signed, or `None` if none has.
    ///
    /// Each says that it has run on from its newest slot, as `run_on` works out. Each counts by its turns
    /// among the `scheduled`. One leader alone can't hold the others back, unless it leads over a third.
    /// A slot from before a restart may be of any age, so it holds the others back only for the time that
    /// it `lasts`. Its leader then sides with the lowest that has been heard since.
    pub fn chain_at(
        &self,
        scheduled: impl Iterator<Item = PublicKey>,
        run_on: impl Fn(u64, Duration) -> u64,
        lasts: Duration,
        now: Duration,
    ) -> Option<u64> {
        let says = |it: &NewestSlot| run_on(it.slot, it.run);
        let lowest_dated = self.newest.values().filter(|it| it.is_dated).map(says).min();
        let vote = |it: &NewestSlot| match it.is_dated || now < it.at + lasts {
            true => says(it),
            false => says(it).max(lowest_dated.unwrap_or(u64::MAX)),
        };
        // A leader without a turn nearby still counts for something.
        let votes = self.newest.iter().map(|(leader, newest)| (leader, (vote(newest), 1)));
        let mut votes = BTreeMap::from_iter(votes);
        let mut slots = 0;
        for leader in scheduled {
            slots += 1;
            votes.get_mut(&leader).into_iter().for_each(|(_, share)| *share += 1);
        }
        let mut votes = Vec::from_iter(votes.into_values());
        votes.sort_unstable();
        let (all, mut so_far) = (votes.iter().map(|it| it.1).sum::<usize>(), 0);
        let median = votes.iter().position(|(_, share)| {
            so_far += share;
            2 * so_far >= all
        })?;
        Some(match (median, &votes[..]) {
            (0, [(_, share), (next, _), ..]) if 3 * share <= slots => *next,
            _ => votes[median].0,
        })
    }
}
