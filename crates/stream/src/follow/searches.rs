//! Which missing ancestor to look for next.
//!
//! A lying leader can name parents that don't exist, or a long chain of its own blocks. So each search
//! is charged to the leader whose block began it. A leader has one search at a time and a bounded
//! rate, and the leader that has waited longest goes first.
//!
//! A search that fails can take half a minute. So the newest one makes way for a leader that has had no failure.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelway_ancestry::NO_ID;
use keelway_backoff::Backoff;
use keelway_fragment::PublicKey;
use keelway_proto::BlockName;
use keelway_types::LeakyBucket;

/// The consumer is told of an ancestor that has been wanted for this long.
pub const MISSING_AFTER: Duration = Duration::from_secs(2);
/// How many searches one follower has at once. One lasts until its block has been given.
pub const MOST_SEARCHES: usize = 4;
/// A follower is polled at each commit, but goes through its wanted blocks in vain only this often.
pub const SCAN_PERIOD: Duration = Duration::from_millis(50);
/// A leader that has had no failure keeps its place at least this long.
const LEAST_TURN: Duration = Duration::from_secs(1);
/// Where there is room for only one search, a block that has made way for this long gets a whole one.
const LONGEST_YIELD: Duration = Duration::from_secs(30);
/// The pause before a block is looked for again. It doubles with each failure.
const PAUSE: Backoff = Backoff::from_millis(100, 4000);
/// These bound a leader to 10 failed searches a second, or 10,000 blocks, or 500 MB.
const FAILURE_COST: Duration = Duration::from_millis(100);
const BLOCK_COST: Duration = Duration::from_micros(100);
const NANOS_PER_BYTE: u64 = 2;
const BURST: Duration = Duration::from_millis(500);
/// Keeps a batch of `missing` events small.
const MOST_TOLD_AT_ONCE: usize = 1024;

/// Blocks of unscheduled slots share the account `None`.
type Leader = Option<PublicKey>;

/// The ancestors that one follower lacks. There is at most one for each block that it has, or that is damaged.
#[derive(Default)]
pub struct Searches {
    wanted: BTreeMap<BlockName, Wanted>,
    running: BTreeMap<BlockName, Running>,
    /// The last block that each leader's search has not found. It counts while that is wanted.
    failures: BTreeMap<Leader, BlockName>,
    accounts: BTreeMap<Leader, LeakyBucket>,
    /// Each leader's wanted blocks by when they are due, so that a turn need not go through them all.
    queues: Queues,
    next_scan_to_begin: Duration,
    next_scan_to_tell: Duration,
}

struct Running {
    leader: Leader,
    /// `None` once the block is found, and is being given.
    seeks_since: Option<Duration>,
}

#[derive(Default)]
struct Queues(BTreeMap<Leader, BTreeSet<(Duration, BlockName)>>);

impl Queues {
    fn insert(&mut self, block: BlockName, wanted: &Wanted) {
        for &leader in &wanted.leaders {
            self.0.entry(leader).or_default().insert((wanted.due, block));
        }
    }

    fn remove(&mut self, block: BlockName, wanted: &Wanted) {
        for leader in &wanted.leaders {
            if let Some(queue) = self.0.get_mut(leader)
                && queue.remove(&(wanted.due, block))
                && queue.is_empty()
            {
                self.0.remove(leader);
            }
        }
    }
}

struct Wanted {
    /// Any of them may spend its turn on it. So a liar can't delay a block by naming it first.
    leaders: Vec<Leader>,
    /// False for a damaged block that no block of the consumer names. That is `lost`, and not `missing`.
    is_ancestor: bool,
    /// The log has this block, but could not give it.
    has_tried_log: bool,
    /// `None` once the consumer has been told.
    missing_at: Option<Duration>,
    due: Duration,
    pause: Duration,
    /// Since when each of its searches has had to make way.
    yields_since: Option<Duration>,
}

impl Searches {
    /// How many blocks are wanted.
    pub fn wanted(&self) -> usize {
        self.wanted.len()
    }

    pub(super) fn want(&mut self, block: BlockName, leaders: &[Leader], now: Duration) {
        let wanted = self.add(block, leaders, now);
        if !std::mem::replace(&mut wanted.is_ancestor, true) {
            wanted.missing_at = Some(now + MISSING_AFTER);
        }
    }

    pub(super) fn want_damaged(
        &mut self,
        block: BlockName,
        leader: Leader,
        is_told: bool,
        now: Duration,
    ) {
        if !self.wanted.contains_key(&block) {
            self.add(block, &[leader], now).missing_at = (!is_told).then_some(now + MISSING_AFTER);
        }
        self.wanted.entry(block).and_modify(|it| it.has_tried_log = true);
    }

    fn add(&mut self, block: BlockName, leaders: &[Leader], now: Duration) -> &mut Wanted {
        // Without an id there is nothing to look for, so it joins no queue.
        let leaders = if block.1 == NO_ID { &[] } else { leaders };
        let new = Wanted {
            leaders: Vec::new(),
            is_ancestor: false,
            has_tried_log: false,
            missing_at: None,
            due: now,
            pause: PAUSE.first,
            yields_since: None,
        };
        let wanted = self.wanted.entry(block).or_insert(new);
        wanted.leaders = [&wanted.leaders, leaders].concat();
        wanted.leaders.sort_unstable();
        wanted.leaders.dedup();
        self.queues.insert(block, wanted);
        self.next_scan_to_begin = now;
        wanted
    }

    /// The consumer has the block now. Returns who wanted it.
    pub(super) fn end(&mut self, block: BlockName) -> Option<Vec<Leader>> {
        self.running.remove(&block);
        self.failures.retain(|_, failed| *failed != block);
        let wanted = self.wanted.remove(&block)?;
        self.queues.remove(block, &wanted);
        Some(wanted.leaders)
    }

    /// Whether a search that has begun is still of use.
    pub fn is_running(&self, block: BlockName) -> bool {
        self.running.contains_key(&block)
    }

    /// Begins the search whose turn it is, but none in a slot where the block `may_be_here` already.
    pub fn begin(&mut self, may_be_here: impl Fn(u64) -> bool, now: Duration) -> Option<BlockName> {
        (self.running.len() < MOST_SEARCHES).then_some(())?;
        self.begin_among(true, may_be_here, now)
    }

    /// Like [`Self::begin`], for when there is no room: the newest search ends in its favour. The older
    /// ones go on, so that a slow search can still succeed.
    pub fn begin_instead(
        &mut self,
        may_be_here: impl Fn(u64) -> bool,
        now: Duration,
    ) -> Option<BlockName> {
        let seeking = self
            .running
            .iter()
            .filter_map(|(block, it)| Some((it.seeks_since?, *block, it.leader)));
        let (since, newest, leader) = seeking.clone().max()?;
        let yields_since = self.wanted.get(&newest)?.yields_since.unwrap_or(now);
        let has_had_turn = self.failures.contains_key(&leader) || now >= since + LEAST_TURN;
        let is_spared = seeking.count() == 1 && self.has_yielded_enough(newest, since);
        (has_had_turn && !is_spared).then_some(())?;
        let begun = self.begin_among(false, may_be_here, now)?;
        self.note_failed(newest, now);
        self.wanted.entry(newest).and_modify(|it| it.yields_since = Some(yields_since));
        Some(begun)
    }

    /// Like [`Self::begin_instead`], for when the only search is spared: it begins a second one.
    pub fn begin_beside_spared(
        &mut self,
        may_be_here: impl Fn(u64) -> bool,
        now: Duration,
    ) -> Option<BlockName> {
        let (&block, only) = self.running.first_key_value().filter(|_| self.running.len() == 1)?;
        self.has_yielded_enough(block, only.seeks_since?).then_some(())?;
        self.begin_among(false, may_be_here, now)
    }

    fn has_yielded_enough(&self, block: BlockName, by: Duration) -> bool {
        let yields_since = self.wanted.get(&block).and_then(|it| it.yields_since);
        yields_since.is_some_and(|since| by >= since + LONGEST_YIELD)
    }

    fn begin_among(
        &mut self,
        takes_failed: bool,
        may_be_here: impl Fn(u64) -> bool,
        now: Duration,
    ) -> Option<BlockName> {
        (now >= self.next_scan_to_begin).then_some(())?;
        self.next_scan_to_begin = now + SCAN_PERIOD;
        let account = |leader| self.accounts.get(leader).copied().unwrap_or_default();
        let (.., block, leader) = (self.queues.0.iter())
            .filter(|(leader, _)| takes_failed || !self.failures.contains_key(leader))
            .map(|(leader, queue)| (account(leader), queue, *leader))
            .filter(|(account, .., leader)| {
                account.debt(now) <= BURST && self.running.values().all(|it| it.leader != *leader)
            })
            .filter_map(|(account, queue, leader)| {
                let &(due, block) = (queue.iter().take_while(|(due, _)| *due <= now))
                    .find(|&&(_, block)| !self.is_running(block) && !may_be_here(block.0))?;
                Some((account, due, block, leader))
            })
            .min()?;
        self.running.insert(block, Running { leader, seeks_since: Some(now) });
        self.next_scan_to_begin = now;
        Some(block)
    }

    /// The search has found a block of this size.
    pub fn note_found(&mut self, block: BlockName, bytes: u64, now: Duration) {
        self.charge(block, BLOCK_COST + Duration::from_nanos(bytes * NANOS_PER_BYTE), now);
        self.running.entry(block).and_modify(|it| it.seeks_since = None);
    }

    /// Ends the search for a block that the log has meanwhile, unless that has had its chance. Says whether it did.
    pub(super) fn leave_to_log(&mut self, block: BlockName) -> bool {
        let wanted = self.wanted.get_mut(&block);
        wanted.is_some_and(|it| !std::mem::replace(&mut it.has_tried_log, true))
            && self.running.remove(&block).is_some()
    }

    /// The search has ended without giving the block, and will begin again.
    pub fn note_failed(&mut self, block: BlockName, now: Duration) {
        self.charge(block, FAILURE_COST, now);
        if let Some((ended, wanted)) = self.running.remove(&block).zip(self.wanted.get_mut(&block))
        {
            self.failures.insert(ended.leader, block);
            self.queues.remove(block, wanted);
            (wanted.due, wanted.yields_since) = (now + wanted.pause, None);
            wanted.pause = PAUSE.after(wanted.pause);
            self.queues.insert(block, wanted);
        }
    }

    fn charge(&mut self, block: BlockName, cost: Duration, now: Duration) {
        if let Some(&Running { leader, .. }) = self.running.get(&block) {
            self.accounts.entry(leader).or_default().charge(cost, now);
        }
    }

    /// Each block is returned only once, with whether it is an ancestor.
    pub(super) fn take_overdue(
        &mut self,
        must_wait: impl Fn(BlockName, bool) -> bool,
        now: Duration,
    ) -> Vec<(BlockName, bool)> {
        if now < self.next_scan_to_tell {
            return Vec::new();
        }
        self.next_scan_to_tell = now + SCAN_PERIOD;
        let overdue = self.wanted.iter_mut().filter_map(|(&block, wanted)| {
            let is_due = |at: &mut _| *at <= now && !must_wait(block, wanted.is_ancestor);
            wanted.missing_at.take_if(is_due).map(|_| (block, wanted.is_ancestor))
        });
        overdue.take(MOST_TOLD_AT_ONCE).collect()
    }
}
