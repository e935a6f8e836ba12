//! What leaders signed and sent, what was done to the nodes, and what consumers got.
//! Times are microseconds since 1970 on the auditor's clock.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::{Range, RangeInclusive};
use std::time::{SystemTime, UNIX_EPOCH};

use crate::leader::Chain;
use crate::proto::{
    Block, Event, HistoryGap, Late, LogStatus, NodeStatus, event::Kind, subscribe_request::Start,
};
use crate::wire::Root;

pub const MS: u64 = 1000;
pub const SECOND: u64 = 1000 * MS;
pub const SLOT_US: u64 = 400 * MS;
pub const WINDOW_AHEAD: u64 = 16;
pub const MOST_SETS: usize = 16_384;

pub fn now_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("it is after 1970").as_micros() as u64
}

pub struct Record {
    pub chain: Chain,
    pub sent: Sent,
    pub nodes: Vec<NodeRecord>,
    /// Consumers that take their cursor from one node to the next.
    pub nomads: Vec<Life>,
    pub partitions: Vec<Partition>,
    pub followers: Vec<Following>,
}

/// One consumer of `Follow`, through all of its calls.
#[derive(Clone, Default)]
pub struct Following {
    /// Its node, unless it goes from one to the next.
    pub home: Option<usize>,
    pub early: bool,
    pub from_slot: u64,
    pub given: Vec<Given>,
    /// The name of each kind of refusal that it met.
    pub refusals: BTreeSet<String>,
    /// The audit was over, and the node had nothing more to give.
    pub is_drained: bool,
}

#[derive(Clone)]
pub struct Given {
    pub at_us: u64,
    pub node: usize,
    pub got: Got,
}

impl std::fmt::Display for Following {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let place = self.home.map_or("any node".into(), |number| format!("node {number}"));
        write!(out, "{place}, {}follower", if self.early { "early " } else { "" })
    }
}

/// A time in which the nodes were split in two.
#[derive(Debug)]
pub struct Partition {
    pub time: Range<u64>,
    /// When the first packet was surely dropped.
    pub cut_us: u64,
    /// The nodes of one side.
    pub side: Vec<usize>,
}

#[derive(Default)]
pub struct Sent {
    pub slots: BTreeMap<u64, SignedSlot>,
    /// A hash of every authentic fragment, where relay is checked.
    pub fragments: HashSet<u64>,
    /// Packets sent in each whole second since 1970.
    pub packets: BTreeMap<u64, u64>,
    /// A slot whose whole block node 0 took from its host, after the slot had ended there.
    pub resubmitted: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// Sends too little of one set.
    Withhold,
    /// Sends one fragment too few of each of many sets.
    Hoard,
    /// Sends one fragment as early as the window allows, and no more.
    Early,
    /// Cuts a sound block into this many sets of one data fragment.
    Crumble(usize),
    /// Signs thousands of sets that overlap, and that are not chained.
    Sprawl,
    /// Breaks the rule with this conflict kind, and no other.
    Lie(&'static str),
}

pub struct SignedSlot {
    pub conduct: Conduct,
    pub sets: Vec<SignedSet>,
}

#[derive(Clone, Default)]
pub struct SignedSet {
    pub start: u32,
    pub end: u32,
    pub root: Root,
    pub chained_root: Root,
    pub parent_slot: u64,
    pub ends_block: bool,
    pub bytes: usize,
    pub digest: u128,
    pub batch_ends: Vec<u32>,
    /// This is the set that breaks the rule.
    pub culprit: bool,
    /// How many positions were sent, if fewer than k.
    pub starved_at: Option<u32>,
    /// When node 0 was sent its first fragment, or 0.
    pub first_sent_us: u64,
    /// When node 0 was sent its k-th position, or the last of fewer, or 0.
    pub enough_sent_us: u64,
}

impl SignedSlot {
    /// From the first send until every set had enough, unless some were never sent.
    pub fn sending(&self) -> Option<Range<u64>> {
        let first = self.sets.iter().map(|set| set.first_sent_us).min()?;
        let last = self.sets.iter().map(|set| set.enough_sent_us).max()?;
        (first > 0 && self.sets.iter().all(|set| set.enough_sent_us > 0)).then_some(first..last)
    }

    /// The sets of the version whose last root is `id`, in order.
    pub fn version(&self, id: &[u8]) -> Vec<&SignedSet> {
        let by_root: HashMap<_, _> = self.sets.iter().map(|set| (&set.root[..], set)).collect();
        let back = |set: &&SignedSet| by_root.get(&set.chained_root[..]).copied();
        let mut sets: Vec<_> = std::iter::successors(by_root.get(id).copied(), back).collect();
        sets.reverse();
        sets
    }
}

#[derive(Default)]
pub struct NodeRecord {
    pub runs: Vec<Run>,
    /// When the node was down, paused, cut off or catching up.
    pub disturbed: Vec<Range<u64>>,
    /// When none of its syncs could begin.
    pub held_syncs: Vec<Range<u64>>,
    pub lives: Vec<Life>,
    pub fetches: Vec<Fetch>,
    pub histories: Vec<History>,
    pub answers: Vec<Answer>,
    pub full_disks: Vec<FullDisk>,
}

/// A time in which another program took all of the disk, and the node was restarted.
pub struct FullDisk {
    /// The first status that said that the log had stalled.
    pub stalled: Option<NodeStatus>,
    pub before: LogStatus,
    pub after: LogStatus,
}

/// One call of `History`.
#[derive(Clone)]
pub struct History {
    pub slots: RangeInclusive<u64>,
    pub time: Range<u64>,
    pub answer: Result<Vec<Piece>, String>,
}

#[derive(Clone)]
pub enum Piece {
    Block(Fetched),
    Gap(HistoryGap),
}

/// One call of `FetchBlock`.
#[derive(Clone, Debug)]
pub struct Fetch {
    pub slot: u64,
    pub id: Root,
    pub time: Range<u64>,
    /// An error is the refusal's name, or `None` if the connection broke.
    pub answer: Result<Fetched, Option<String>>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Fetched {
    pub head: Option<Block>,
    pub batch_ends: Vec<u32>,
    pub bytes: usize,
    /// A hash of the bytes at each set's place.
    pub digests: Vec<u128>,
}

/// What a quiet node made of one request or packet.
#[derive(Clone, Debug)]
pub struct Answer {
    pub question: Question,
    pub details: String,
    /// The refusal's name or `ok`, or the packet's outcome.
    pub got: String,
}

#[derive(Clone, Copy, Debug)]
pub enum Question {
    IntactCursor,
    AlteredCursor,
    OtherChainsCursor,
    /// A subscription beside this many others.
    Subscription(u32),
    BadRequest,
    /// A forgery that keeps every rule of form, if only just.
    WellFormed,
    Malformed,
    OtherChainsPacket,
    /// The leader's fragment, with a signature that only a lax check takes.
    LaxSignature,
    /// A forgery this many slots ahead of the tip that the host set.
    FromTip(i64),
}

/// One process.
#[derive(Clone, Debug, Default)]
pub struct Run {
    pub started_us: u64,
    /// When it first answered, if it did.
    pub up_us: Option<u64>,
    /// It could reach no peer at first.
    pub began_cut_off: bool,
    /// How far its clock was ahead.
    pub clock_error_ms: i64,
    pub stopped_us: u64,
    pub stopped_cleanly: bool,
    pub disk: Disk,
    /// A hash of each packet that reached this run's `forward-to` address.
    pub forwarded: Vec<u64>,
    pub peak_rss_kib: Option<u64>,
    /// The node's count of packets at times on its own clock, if it is on another machine.
    pub counted: Vec<(u64, u64)>,
}

/// What a run found in its data folder.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Disk {
    #[default]
    Own,
    Empty,
    Snapshot,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// Reads everything from the first event on, as fast as it can.
    Prompt,
    /// Stalls, and hangs up in the middle of batches.
    Fickle,
    /// Stalls until the log has wrapped.
    Sleeper,
    /// Starts somewhere, reads a little and leaves.
    Visitor,
    /// Asks from the moment of a start, and reads what the node had when it first agreed.
    Newcomer,
    /// Starts late, from before the first block, and stays.
    Latecomer,
    /// Starts from the root that the host has just set on an empty disk, and stays.
    Rooted,
    /// Stalls and hangs up as `Fickle` does, and then resumes on any node.
    Nomad,
}

impl Role {
    /// Whether it asks for a `gap` in place of `too_old`.
    pub fn accepts_trims(self) -> bool {
        matches!(self, Self::Latecomer | Self::Nomad)
    }
}

/// One consumer from its first subscription on, through all resumes.
#[derive(Clone)]
pub struct Life {
    pub role: Role,
    pub start: Start,
    pub entries: Vec<Entry>,
}

impl Life {
    /// Whether a trim may end this slot for the consumer, in place of `too_old`. One that started at
    /// the oldest accepts that only for the slots that the log may have held by then.
    pub fn accepts_trim_of(&self, slot: u64, record: &Record) -> bool {
        let opened = self.entries.iter().find(|it| matches!(it.seen, Seen::Opened { .. }));
        let was_admitted = opened.is_some_and(|it| slot <= record.chain.slot_at(it.at_us) + 16);
        let joined_at_oldest = matches!(self.start, Start::Oldest(_)) && self.role != Role::Prompt;
        self.role.accepts_trims() || (joined_at_oldest && was_admitted)
    }
}

#[derive(Clone, Debug)]
pub struct Entry {
    pub at_us: u64,
    pub seen: Seen,
}

#[derive(Clone, Debug)]
pub enum Seen {
    Opened {
        run: usize,
        log_changed: bool,
    },
    Event(Got),
    /// The answer when it asked for the block of a `late`.
    Fetched(Box<Fetch>),
    /// What follows came from this node.
    Moved {
        node: usize,
    },
    /// The audit was over, and the node had nothing more to give.
    Drained,
    Refused {
        name: String,
        oldest_slot: Option<u64>,
        oldest_seq: Option<u64>,
    },
}

/// How far a consumer has read.
#[derive(Clone, Debug, Default)]
pub struct Place {
    /// The process that last served it.
    pub run: Option<usize>,
    pub last_seq: u64,
    log_changed: bool,
    begun: BTreeSet<u64>,
    parents: BTreeSet<u64>,
    ended: Slots,
    /// The slots for which no `late` can be owed any more.
    closed: BTreeSet<u64>,
}

/// Slots that were named one by one or in stretches.
#[derive(Clone, Debug, Default)]
pub struct Slots {
    pub single: BTreeSet<u64>,
    pub gaps: Vec<RangeInclusive<u64>>,
}

impl Slots {
    pub fn in_gap(&self, slot: u64) -> bool {
        self.gaps.iter().any(|gap| gap.contains(&slot))
    }

    pub fn contains(&self, slot: u64) -> bool {
        self.single.contains(&slot) || self.in_gap(slot)
    }

    /// Adds the slots that an event ends.
    pub fn end(&mut self, kind: &Kind) {
        match kind {
            Kind::Block(it) => _ = self.single.insert(it.slot),
            Kind::Abandoned(it) => _ = self.single.insert(it.slot),
            Kind::Gap(it) => self.gaps.push(it.first_slot..=it.last_slot),
            _ => {}
        }
    }
}

impl Place {
    pub fn follow(&mut self, seen: &Seen) {
        match seen {
            Seen::Opened { run, log_changed } => {
                self.run = Some(*run);
                if *log_changed {
                    (self.last_seq, self.log_changed) = (0, true);
                }
            }
            Seen::Event(got) => {
                // An event that only this consumer gets has no number.
                if got.seq > 0 {
                    self.last_seq = got.seq;
                }
                got.kind.iter().for_each(|kind| self.ended.end(kind));
                match &got.kind {
                    Some(Kind::Range(it)) => {
                        self.begun.insert(it.slot);
                        self.parents.insert(it.parent_slot);
                    }
                    Some(Kind::Block(_) | Kind::Late(_) | Kind::Conflict(_)) => {
                        self.closed.extend(got.slot());
                    }
                    _ => {}
                }
            }
            Seen::Refused { .. } | Seen::Fetched(_) | Seen::Moved { .. } | Seen::Drained => {}
        }
    }

    pub fn has_ended(&self, slot: u64) -> bool {
        self.ended.contains(slot)
    }

    /// Whether it has had the slot's `block`, `late` or `conflict`.
    pub fn has_closed(&self, slot: u64) -> bool {
        self.closed.contains(&slot)
    }

    /// The slots that it has a part of, and their parents, that have not ended.
    pub fn awaited(&self) -> Vec<u64> {
        let parents = self.parents.range(self.begun.first().copied().unwrap_or(0)..);
        self.begun.iter().chain(parents).copied().filter(|&it| !self.ended.contains(it)).collect()
    }

    /// Whether a new log rightly keeps this event from it, since the slot ended in an earlier one.
    /// If it ended there without its block, the block is still owed.
    pub fn is_spared(&self, got: &Got) -> bool {
        let is_whole = matches!(got.kind, Some(Kind::Block(_) | Kind::Late(_)));
        let is_done =
            |slot| if is_whole { self.closed.contains(&slot) } else { self.ended.contains(slot) };
        self.log_changed && got.slot().is_some_and(is_done)
    }

    /// A number counts only once `run` has served the consumer, and so said whether the log changed.
    pub fn has_all(&self, run: usize, next_seq: u64) -> bool {
        self.run == Some(run) && self.last_seq + 1 >= next_seq
    }
}

/// An event without its cursor. A range's data is replaced by its size and hash.
#[derive(Clone, Debug, PartialEq)]
pub struct Got {
    pub seq: u64,
    pub unix_us: u64,
    pub kind: Option<Kind>,
    pub bytes: usize,
    pub digest: u128,
}

impl From<Event> for Got {
    fn from(mut event: Event) -> Self {
        let data = match &mut event.kind {
            Some(Kind::Range(range)) => std::mem::take(&mut range.data),
            _ => Default::default(),
        };
        let (bytes, digest) = (data.len(), xxhash_rust::xxh3::xxh3_128(&data));
        Self { seq: event.seq, unix_us: event.unix_us, kind: event.kind, bytes, digest }
    }
}

impl Got {
    pub fn slot(&self) -> Option<u64> {
        match self.kind.as_ref()? {
            Kind::Range(it) => Some(it.slot),
            Kind::Block(it) => Some(it.slot),
            Kind::Abandoned(it) => Some(it.slot),
            Kind::Conflict(it) => Some(it.slot),
            Kind::Drop(it) => Some(it.slot),
            Kind::Late(late) => Some(late.slot),
            Kind::Overload(_) | Kind::Restart(_) | Kind::Gap(_) => None,
        }
    }
}

impl Life {
    /// Each event with the time at which the consumer had it.
    pub fn events(&self) -> impl Iterator<Item = (u64, &Got)> {
        self.entries.iter().filter_map(|entry| match &entry.seen {
            Seen::Event(got) => Some((entry.at_us, got)),
            _ => None,
        })
    }

    pub fn kinds(&self) -> impl Iterator<Item = (&Got, &Kind)> {
        self.events().filter_map(|(_, got)| Some((got, got.kind.as_ref()?)))
    }

    pub fn is_drained(&self) -> bool {
        self.entries.last().is_some_and(|entry| matches!(entry.seen, Seen::Drained))
    }

    /// The slots that have ended for it.
    pub fn endings(&self) -> Slots {
        let mut ended = Slots::default();
        self.kinds().for_each(|(_, kind)| ended.end(kind));
        ended
    }

    /// The `block` events by slot, with the times at which they were had and logged.
    pub fn blocks(&self) -> BTreeMap<u64, (u64, &Got)> {
        let blocks = self.events().filter(|(_, got)| matches!(got.kind, Some(Kind::Block(_))));
        blocks.filter_map(|(at_us, got)| Some((got.slot()?, (at_us, got)))).collect()
    }

    /// The same, and each `late` whose block it has fetched.
    pub fn whole_blocks(&self) -> BTreeMap<u64, (u64, &Got)> {
        let late = self.kinds().filter_map(|(got, kind)| {
            let Kind::Late(late) = kind else { return None };
            let fetch = self.fetch_of(late).filter(|fetch| fetch.answer.is_ok())?;
            Some((late.slot, (fetch.time.end, got)))
        });
        late.chain(self.blocks()).collect()
    }

    pub fn fetch_of(&self, late: &Late) -> Option<&Fetch> {
        self.entries.iter().find_map(|entry| match &entry.seen {
            Seen::Fetched(it) if (it.slot, &it.id[..]) == (late.slot, &late.id) => Some(&**it),
            _ => None,
        })
    }
}

impl NodeRecord {
    pub fn prompt(&self) -> &Life {
        self.lives.iter().find(|life| life.role == Role::Prompt).expect("each node has one")
    }

    pub fn undisturbed(&self, time: Range<u64>) -> bool {
        self.disturbed.iter().all(|fault| fault.end < time.start || time.end < fault.start)
    }

    /// When the node was next up with a right clock, if it had none through all of `time`.
    pub fn outage_until_us(&self, time: Range<u64>) -> Option<u64> {
        let sound = || self.runs.iter().filter(|run| run.clock_error_ms == 0);
        let mut pauses = sound().zip(sound().skip(1)).map(|(a, b)| a.stopped_us..b.started_us);
        pauses.find(|it| it.start < time.start && time.end < it.end).map(|it| it.end)
    }

    /// The last run that had started by then.
    pub fn run_at(&self, at_us: u64) -> usize {
        self.runs.partition_point(|run| run.started_us <= at_us).saturating_sub(1)
    }

    /// Whether what `writer` logged is part of the log that `run` goes on with.
    pub fn inherits(&self, run: usize, writer: usize) -> bool {
        let parent = |&run: &usize| match self.runs[run].disk {
            Disk::Own => run.checked_sub(1),
            // A snapshot undoes the one run before it.
            Disk::Snapshot => run.checked_sub(2),
            Disk::Empty => None,
        };
        std::iter::successors(Some(run), parent).any(|it| it == writer)
    }

    /// The run that began the log which `run` writes.
    pub fn log_of(&self, run: usize) -> usize {
        self.runs[..=run].iter().rposition(|run| run.disk != Disk::Own).unwrap_or(0)
    }
}

impl std::fmt::Display for Piece {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Block(it) => write!(out, "{}", it.head.as_ref().map_or(0, |head| head.slot)),
            Self::Gap(it) => write!(out, "{}..={} {}", it.first_slot, it.last_slot, it.reason),
        }
    }
}

impl std::fmt::Display for Got {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "#{} at {}: ", self.seq, self.unix_us)?;
        match &self.kind {
            Some(Kind::Range(it)) => write!(out, "slot {} range {}..{}", it.slot, it.start, it.end),
            Some(Kind::Block(it)) => write!(out, "slot {} block", it.slot),
            Some(Kind::Late(it)) => {
                write!(out, "slot {} late, maybe had: {}", it.slot, it.maybe_had)
            }
            Some(Kind::Abandoned(it)) => write!(out, "slot {} abandoned, {}", it.slot, it.reason),
            Some(Kind::Conflict(it)) => {
                let (slot, set, count) = (it.slot, it.set, it.proof.len());
                write!(out, "slot {slot} set {set} {} with {count} fragments", it.kind)
            }
            other => write!(out, "{other:?}"),
        }
    }
}
