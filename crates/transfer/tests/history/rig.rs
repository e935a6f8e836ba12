//! A log and peers that only name their blocks, and a clock that counts their timeouts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use keelway_sequencer::FarLink;
use keelway_signature::PublicKey;
use keelway_transfer::history::{BlockName, Fetched, History, Listing, Sources, Step};
use keelway_transfer::{Limit, Miss, Plan, Report, Scope};
use keelway_types::{ANCHOR_SLOTS, Seats, SlotSet};

const PAGE: usize = 32;

/// Each block's parent.
pub type Blocks = BTreeMap<BlockName, BlockName>;

pub fn name(slot: u64, version: u8) -> BlockName {
    (slot, [version + 1; 32])
}

/// Each names the one before it, and the first names the slot before its own.
pub fn chain(slots: impl IntoIterator<Item = u64>) -> Blocks {
    let mut parent = None;
    let link = |slot| (name(slot, 0), name(parent.replace(slot).unwrap_or(slot - 1), 0));
    slots.into_iter().map(link).collect()
}

pub fn part(blocks: &Blocks, slots: Range<u64>) -> Blocks {
    blocks.clone().into_iter().filter(|((slot, _), _)| slots.contains(slot)).collect()
}

#[derive(Clone, Default)]
pub enum Peer {
    Holds(Blocks),
    /// Gives these by id, and lists none.
    Unlisted(Blocks),
    /// Lists so many blocks a page that don't exist, for ever.
    Invents(u64),
    /// Lists these blocks, and has trimmed those below this slot once it is asked for one.
    Trims(Blocks, u64),
    /// Takes 4 s for each page of these blocks.
    Dawdles(Blocks),
    /// Holds these blocks, and is dead once the call has made so many requests.
    Leaves(Blocks, usize),
    /// Is dead until this second, and then holds these blocks.
    Returns(Blocks, usize),
    /// Holds these blocks, but its handshakes take so many seconds once the call has made so many requests.
    Busy(Blocks, usize, usize),
    /// Answers listings, and lets each fetch wait for its timeout.
    Stalls,
    /// Lists these blocks, and lets each fetch wait for its timeout.
    Baits(Blocks),
    /// Lists these blocks, and gives one signed set in each fetch, which then runs out of time.
    Trickles(Blocks),
    /// Holds these blocks, behind a link so slow that only a fetch of a needed block has the time.
    Crawls(Blocks),
    /// Holds and lists the first blocks. It also lists the second, whose sets are of two versions.
    Spliced(Blocks, Blocks),
    /// Each call waits for its timeout.
    Mute,
    #[default]
    Dead,
}

#[derive(Default)]
pub struct Cluster {
    pub log: Blocks,
    pub peers: Vec<Peer>,
    /// The log lists these blocks, and can't read them.
    pub damaged: Vec<BlockName>,
    /// `None` is far above all slots.
    pub tip: Option<u64>,
    /// So many lead in turn. With 0, one leads every slot.
    pub leaders: u64,
    pub seats: Seats,
    /// Lower slots have no leader, so no peer's block of them can be fetched.
    pub scheduled_from: u64,
    /// Every peer that holds blocks or trickles lists these too.
    pub false_links: Vec<FarLink>,
    pub is_cut_off_from_members: bool,
    pub is_downstream: bool,
    pub calls: AtomicUsize,
    /// The calls that were paced.
    pub paced: AtomicUsize,
    pub fetches: AtomicUsize,
    pub seconds: AtomicUsize,
    /// The most blocks that were begun ahead of their turn at one time.
    pub most_ahead: AtomicUsize,
    ahead: AtomicUsize,
    /// Each fetch takes this long.
    pub seconds_per_fetch: usize,
}

fn page(held: impl Iterator<Item = BlockName>, runs: &[Range<u64>]) -> Listing {
    let mut held = held.filter(|(slot, _)| runs.iter().any(|run| run.contains(slot)));
    let blocks = held.by_ref().take(PAGE).collect();
    Listing { blocks, next: held.next().map_or(u64::MAX, |(slot, _)| slot), ..Listing::default() }
}

impl Sources for &Cluster {
    type Block = BlockName;
    type Error = ();

    fn peers(&self) -> Vec<PublicKey> {
        (0..self.peers.len()).map(|number| PublicKey([number as u8; 32])).collect()
    }

    fn now(&self) -> Duration {
        Duration::from_secs(self.seconds.load(Relaxed) as u64)
    }

    fn tip(&self) -> u64 {
        self.tip.unwrap_or(u64::MAX)
    }

    fn leader(&self, slot: u64) -> Option<PublicKey> {
        let leader = PublicKey([slot.checked_rem(self.leaders).unwrap_or(0) as u8; 32]);
        (slot >= self.scheduled_from).then_some(leader)
    }

    fn seats(&self) -> Seats {
        self.seats
    }

    fn cut_off(&self) {}

    fn is_cut_off_from_members(&self) -> bool {
        self.is_cut_off_from_members
    }

    fn is_downstream(&self) -> bool {
        self.is_downstream
    }

    async fn pace(&self) {
        self.paced.fetch_add(1, Relaxed);
    }

    async fn far_links(
        &self,
        peer: Option<PublicKey>,
        first_slot: u64,
        patience: Duration,
    ) -> Result<Result<Vec<FarLink>, Miss>, ()> {
        let blocks = match peer.map(|key| self.peer(&key)) {
            Some(peer) if self.is_too_slow(peer, patience) => return Ok(Err(Miss::Busy)),
            Some(Peer::Holds(blocks) | Peer::Busy(blocks, ..)) => blocks,
            Some(Peer::Trickles(_)) => return Ok(Ok(self.false_links.clone())),
            _ => return Ok(Ok(Vec::new())),
        };
        let far = blocks.iter().filter(|(child, parent)| child.0 - parent.0 > ANCHOR_SLOTS);
        let far = far.map(|(&child, &parent)| FarLink { parent, child });
        let mut far = Vec::from_iter(far.filter(|link| link.parent.0 >= first_slot));
        far.sort_unstable();
        far.truncate(FarLink::MOST);
        Ok(Ok([far, self.false_links.clone()].concat()))
    }

    fn far_parents(&self) -> SlotSet {
        let far = self.log.iter().filter(|(child, parent)| child.0 - parent.0 > ANCHOR_SLOTS);
        far.map(|(_, parent)| parent.0).collect()
    }

    async fn list_log(&self, slots: Range<u64>) -> Result<Listing, ()> {
        self.calls.fetch_add(1, Relaxed);
        Ok(page(self.log.keys().copied(), &[slots]))
    }

    async fn list_peer(
        &self,
        key: PublicKey,
        runs: Vec<Range<u64>>,
        patience: Duration,
    ) -> Result<Result<Listing, Miss>, ()> {
        self.calls.fetch_add(1, Relaxed);
        let (peer, first) = (self.peer(&key), runs[0].start);
        if self.is_too_slow(peer, patience) {
            return Ok(Err(Miss::Busy));
        }
        let seconds = match peer {
            Peer::Mute => 2,
            Peer::Dawdles(_) => 4,
            _ => 0,
        };
        self.seconds.fetch_add(seconds, Relaxed);
        let listing = match peer {
            &Peer::Invents(count) => {
                let blocks = (first..first + count).map(|slot| name(slot, 99)).collect();
                Some(Listing { blocks, next: first + count.max(1), ..Listing::default() })
            }
            Peer::Unlisted(_) | Peer::Stalls => Some(page([].into_iter(), &runs)),
            Peer::Spliced(whole, spliced) => Some(page(
                BTreeSet::from_iter(whole.keys().chain(spliced.keys()).copied()).into_iter(),
                &runs,
            )),
            Peer::Trickles(blocks) | Peer::Baits(blocks) => {
                Some(page(blocks.keys().copied(), &runs))
            }
            _ => self.held_by(peer).map(|(blocks, oldest)| {
                page(blocks.keys().copied().filter(|(slot, _)| *slot >= oldest), &runs)
            }),
        };
        Ok(listing.ok_or(if matches!(peer, Peer::Mute) { Miss::Unreached } else { Miss::Refused }))
    }

    fn fetch_ahead(&self, _: BlockName, _: Plan) {
        self.most_ahead.fetch_max(self.ahead.fetch_add(1, Relaxed) + 1, Relaxed);
    }

    async fn fetch(
        &self,
        block: BlockName,
        Plan { scope, limit }: Plan,
        report: &mut Report,
    ) -> Result<Fetched<BlockName>, ()> {
        self.calls.fetch_add(1, Relaxed);
        self.fetches.fetch_add(1, Relaxed);
        self.ahead.update(Relaxed, Relaxed, |ahead| ahead.saturating_sub(1));
        self.seconds.fetch_add(self.seconds_per_fetch, Relaxed);
        let has_no_time = limit == Limit::Within(Duration::ZERO);
        let asked = match scope {
            _ if has_no_time || block.0 < self.scheduled_from => Vec::new(),
            Scope::Everyone => self.peers(),
            Scope::Holders(holders) => holders,
        };
        let is_damaged = self.damaged.contains(&block);
        let mut parent = self.log.get(&block).filter(|_| !is_damaged);
        for key in asked {
            let held = self.held_by(self.peer(&key)).filter(|(_, oldest)| block.0 >= *oldest);
            match (self.peer(&key), held.and_then(|(blocks, _)| blocks.get(&block))) {
                (Peer::Mute | Peer::Stalls | Peer::Baits(_), _) => report.stalled.push(key),
                (Peer::Spliced(_, spliced), _) if spliced.contains_key(&block) => {
                    report.givers.insert(key);
                    return Ok(Fetched::Missing);
                }
                (Peer::Trickles(_), _) => _ = report.givers.insert(key),
                (Peer::Crawls(_), _) if limit != Limit::Needed => _ = report.givers.insert(key),
                (_, Some(named)) => (parent, _) = (Some(named), report.givers.insert(key)),
                (_, None) => {}
            }
        }
        if let Some(&parent) = parent {
            return Ok(Fetched::Block(block, parent));
        }
        let stall = if limit == Limit::Listed { 80 } else { 20 };
        let seconds = if !report.stalled.is_empty() { stall } else { 5 * report.givers.len() };
        self.seconds.fetch_add(seconds, Relaxed);
        report.is_out_of_time = seconds > 0 || has_no_time;
        Ok(if is_damaged { Fetched::Damaged } else { Fetched::Missing })
    }
}

impl Cluster {
    pub fn new(log: Blocks, peers: impl IntoIterator<Item = Peer>) -> Self {
        Self { log, peers: peers.into_iter().collect(), ..Self::default() }
    }

    fn peer(&self, key: &PublicKey) -> &Peer {
        &self.peers[usize::from(key.0[0])]
    }

    /// Lets a busy peer's handshake take its time, and returns whether that was too long.
    fn is_too_slow(&self, peer: &Peer, patience: Duration) -> bool {
        let &Peer::Busy(_, seconds, calls) = peer else { return false };
        let seconds = if self.calls.load(Relaxed) >= calls { seconds } else { 0 };
        let allowed = patience.as_secs() as usize / 2;
        self.seconds.fetch_add(seconds.min(allowed), Relaxed);
        seconds > allowed
    }

    /// The blocks of a peer that answers just now, and the oldest slot that it keeps of them.
    fn held_by<'a>(&self, peer: &'a Peer) -> Option<(&'a Blocks, u64)> {
        match peer {
            Peer::Holds(blocks)
            | Peer::Unlisted(blocks)
            | Peer::Dawdles(blocks)
            | Peer::Crawls(blocks)
            | Peer::Spliced(blocks, _)
            | Peer::Busy(blocks, ..) => Some((blocks, 0)),
            Peer::Trims(blocks, oldest) => {
                Some((blocks, if self.fetches.load(Relaxed) > 0 { *oldest } else { 0 }))
            }
            Peer::Leaves(blocks, calls) => {
                (self.calls.load(Relaxed) <= *calls).then_some((blocks, 0))
            }
            Peer::Returns(blocks, at) => (self.seconds.load(Relaxed) >= *at).then_some((blocks, 0)),
            _ => None,
        }
    }

    /// The steps up to the end, or to the error.
    pub async fn try_history(&self, slots: Range<u64>) -> (Vec<Step<BlockName>>, Result<(), ()>) {
        let (mut history, mut steps) = (History::new(self, slots), Vec::new());
        loop {
            match history.next().await {
                Ok(Some(step)) => steps.push(step),
                end => return (steps, end.map(drop)),
            }
            assert!(steps.len() < 100_000, "the call does not end");
        }
    }

    /// As a fill calls it.
    pub async fn without_last_round(&self, slots: Range<u64>) -> Vec<Step<BlockName>> {
        let (mut history, mut steps) = (History::new(self, slots).without_last_round(), Vec::new());
        while let Some(step) = history.next().await.unwrap() {
            steps.push(step);
        }
        steps
    }

    pub async fn history(&self, slots: Range<u64>) -> Vec<Step<BlockName>> {
        let (steps, end) = self.try_history(slots).await;
        end.unwrap();
        steps
    }
}

pub fn given(blocks: &Blocks, slots: Range<u64>) -> Vec<Step<BlockName>> {
    part(blocks, slots).into_keys().map(Step::Block).collect()
}

pub fn missing(slots: Range<u64>, id: Option<BlockName>) -> Step<BlockName> {
    Step::Missing { slots, id: id.map(|(_, id)| id) }
}
