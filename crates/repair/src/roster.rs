//! Picks partners, and keeps those that failed on the bench for a while. Nobody is banned.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keelway_backoff::Backoff;
use keelway_signature::PublicKey;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use keelway_peers::PeerList;

/// Why a partner was replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// No connection, or no answer in time.
    Silent,
    /// It did not give what it had offered.
    Fruitless,
}

impl Fault {
    /// Silence is what a partition looks like, so its bench stays short.
    fn bench_time(self, earlier_faults: u32) -> Duration {
        let backoff = match self {
            Self::Silent => Backoff::from_millis(250, 1000),
            Self::Fruitless => Backoff::from_secs(1, 16),
        };
        backoff.nth(earlier_faults)
    }
}

#[derive(Debug, Default)]
struct Record {
    faults: u32,
    benched_until: Duration,
    last_fault: Option<Fault>,
}

#[derive(Debug)]
pub(super) struct Roster {
    pub me: PublicKey,
    pub list: Arc<PeerList>,
    /// At most one for each listed peer.
    records: BTreeMap<PublicKey, Record>,
    /// The latest failure, with the peer's address.
    pub last_error: Option<String>,
    pub rng: ChaCha8Rng,
}

impl Roster {
    pub fn new(me: PublicKey, list: Arc<PeerList>, seed: u64) -> Self {
        Self {
            me,
            list,
            records: BTreeMap::new(),
            last_error: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn set_list(&mut self, list: Arc<PeerList>) {
        // Addresses may have been mended, so everybody gets a new chance.
        self.records.clear();
        self.list = list;
    }

    /// The number of listed peers besides this node.
    pub fn others(&self) -> usize {
        self.list.peers().len() - usize::from(!self.is_spare())
    }

    /// The most peers that can lie, if liars are under a third of the members.
    fn most_liars(&self) -> usize {
        self.others() / 3
    }

    /// Whether these peers are few enough to be liars, or where keys are cheap, have little enough stake.
    pub fn may_all_lie<'a>(&self, peers: impl IntoIterator<Item = &'a PublicKey>) -> bool {
        match self.list.is_weighed() {
            true => self.list.may_all_lie(self.list.weight(peers)),
            false => peers.into_iter().count() <= self.most_liars(),
        }
    }

    /// What the votes of all other members count for.
    pub fn others_weight(&self) -> u128 {
        self.list.total_weight() - self.list.weight([&self.me])
    }

    /// Whether these peers have over half of [that](Self::others_weight).
    pub fn are_most_others<'a>(&self, peers: impl IntoIterator<Item = &'a PublicKey>) -> bool {
        2 * self.list.weight(peers) > self.others_weight()
    }

    /// A node under an unlisted key has one peer, its primary.
    pub fn is_spare(&self) -> bool {
        self.list.index_of(&self.me).is_none()
    }

    pub fn note_error(&mut self, peer: &PublicKey, why: &str) {
        self.last_error = self.list.find(peer).map(|peer| match peer.address {
            keelway_peers::Peer::UNKNOWN => format!("{}: {why}", peer.identity),
            address => format!("{address}: {why}"),
        });
    }

    pub fn is_available(&self, peer: &PublicKey, now: Duration) -> bool {
        *peer != self.me && self.records.get(peer).is_none_or(|record| record.benched_until <= now)
    }

    pub fn benched_until(&self, peer: &PublicKey) -> Duration {
        self.records.get(peer).map_or(Duration::ZERO, |record| record.benched_until)
    }

    pub fn bench(&mut self, peer: PublicKey, fault: Fault, now: Duration) {
        let record = self.records.entry(peer).or_default();
        record.benched_until = now + fault.bench_time(record.faults);
        record.last_fault = Some(fault);
        record.faults = record.faults.saturating_add(1);
    }

    /// Of the peers that answered and gave nothing, the one whose time on the bench ends first.
    pub fn next_fruitless(&self) -> Option<PublicKey> {
        let fruitless = self.records.iter().filter(|it| it.1.last_fault == Some(Fault::Fruitless));
        fruitless.min_by_key(|it| it.1.benched_until).map(|it| *it.0)
    }

    pub fn forgive(&mut self, peer: &PublicKey) {
        self.records.remove(peer);
    }

    /// An available peer that `suits`, drawn by stake alone if the list [is weighed](PeerList::is_weighed).
    pub fn pick_by_stake(
        &mut self,
        now: Duration,
        suits: impl Fn(&PublicKey) -> bool,
    ) -> Option<PublicKey> {
        let mut rng = self.list.is_weighed().then(|| ChaCha8Rng::from_rng(&mut self.rng))?;
        self.list.draw_by_weight(&mut rng, |peer| self.is_available(peer, now) && suits(peer))
    }

    /// An available peer that `suits`. Half the draws go by stake, so that many keys with little
    /// stake can't surround a node; the rest are even, so that every node is polled by some.
    pub fn pick(
        &mut self,
        slot: u64,
        now: Duration,
        suits: impl Fn(&PublicKey) -> bool,
    ) -> Option<PublicKey> {
        // Where keys are cheap, an even draw would nearly always hit a liar.
        if self.list.is_weighed() {
            let by_duty = self.list.tree(slot).draw_by_stake(self.rng.random());
            let by_duty =
                by_duty.filter(|_| self.rng.random()).map(|it| self.list.peer(it).identity);
            let by_duty = by_duty.filter(|peer| self.is_available(peer, now) && suits(peer));
            if let Some(peer) = by_duty.or_else(|| self.pick_by_stake(now, &suits)) {
                return Some(peer);
            }
        }
        let (peers, rng) = (self.list.peers(), &mut self.rng);
        let by_stake = self.list.tree(slot).draw_by_stake(rng.random()).filter(|_| rng.random());
        let (before, after) = peers.split_at(rng.random_range(0..peers.len()));
        let candidates = by_stake.map(|index| self.list.peer(index)).into_iter();
        let mut candidates = candidates.chain(after).chain(before).map(|peer| peer.identity);
        candidates.find(|peer| self.is_available(peer, now) && suits(peer))
    }
}
