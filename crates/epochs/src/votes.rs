//! Which RPC's leaders are in force where RPCs disagree: those that most name, or the first one's in a tie.
//! See journal/trusting-the-rpc.md.
//!
//! Leaders appear here as their [`digest`]. `named` is always the names of the RPCs, in the setting's order.

use std::cmp::Reverse;
use std::hash::Hasher;

use prost::Message;
use twox_hash::XxHash3_64;

/// The leaders that each RPC last named for one epoch. They are stored in that epoch's file, so an RPC's
/// vote counts while it is down.
#[derive(Clone, PartialEq, Message)]
pub struct Votes {
    #[prost(fixed64, tag = 1)]
    pub(crate) in_force: u64,
    #[prost(message, repeated, tag = 2)]
    all: Vec<Vote>,
}

#[derive(Clone, PartialEq, Message)]
struct Vote {
    #[prost(string, tag = 1)]
    rpc: String,
    #[prost(fixed64, tag = 2)]
    leaders: u64,
    /// An epoch's leaders never change, so such an RPC has been wrong.
    #[prost(bool, tag = 3)]
    has_changed: bool,
    /// The RPC may never have named them.
    #[prost(bool, tag = 4)]
    is_assumed: bool,
}

/// How an RPC's last vote relates to the leaders in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has named none.
    Unheard,
    /// It named those.
    InForce,
    /// It named others, which win. Only their digest is kept, so it must send them again.
    Best,
    /// It named others, which lose.
    Outranked,
}

/// Stands for the keys of an epoch's leaders, slot by slot.
pub fn digest<'a>(leaders: impl Iterator<Item = &'a [u8]>) -> u64 {
    let mut digest = XxHash3_64::new();
    leaders.for_each(|key| digest.write(key));
    digest.finish()
}

impl Votes {
    /// For `leaders` that only this RPC has named.
    pub fn of(rpc: &str, leaders: u64) -> Self {
        let vote = Vote { rpc: rpc.into(), leaders, ..Vote::default() };
        Self { in_force: leaders, all: vec![vote] }
    }

    /// For `leaders` whose giver is unknown. They count as the vote of `rpc` until it casts one.
    pub fn assumed(rpc: &str, leaders: u64) -> Self {
        let mut votes = Self::of(rpc, leaders);
        votes.all[0].is_assumed = true;
        votes
    }

    /// Notes that `rpc` names these `leaders`, and says whether they replace those in force.
    pub fn cast(&mut self, named: &[String], rpc: &str, leaders: u64) -> bool {
        let last = self.cast_by(rpc);
        self.all.retain(|it| named.contains(&it.rpc) && (it.rpc != rpc || last == Some(leaders)));
        if last != Some(leaders) {
            let has_changed = last.is_some();
            self.all.push(Vote { rpc: rpc.into(), leaders, has_changed, is_assumed: false });
        }
        // The winner's RPC may be down, and any leaders that are named beat those that are not.
        let is_disowned = self.all.iter().all(|it| it.leaders != self.in_force);
        let replaces =
            leaders != self.in_force && (is_disowned || self.best(named) == Some(leaders));
        if replaces {
            self.in_force = leaders;
        }
        replaces
    }

    /// Whether these `leaders` are in force.
    pub fn are_in_force(&self, leaders: u64) -> bool {
        self.in_force == leaders
    }

    /// That of the last vote of `rpc`.
    pub fn standing(&self, named: &[String], rpc: &str) -> Standing {
        match self.cast_by(rpc) {
            None => Standing::Unheard,
            Some(leaders) if leaders == self.in_force => Standing::InForce,
            last if last == self.best(named) => Standing::Best,
            Some(_) => Standing::Outranked,
        }
    }

    /// Whether an RPC is known to have named wrong leaders for this epoch.
    pub fn show_an_error(&self) -> bool {
        self.all.iter().any(|it| it.has_changed || it.leaders != self.in_force)
    }

    fn cast_by(&self, rpc: &str) -> Option<u64> {
        self.all.iter().find(|it| it.rpc == rpc && !it.is_assumed).map(|it| it.leaders)
    }

    fn best(&self, named: &[String]) -> Option<u64> {
        let in_order = || named.iter().filter_map(|rpc| self.all.iter().find(|it| it.rpc == *rpc));
        let count = |vote: &&Vote| in_order().filter(|it| it.leaders == vote.leaders).count();
        in_order().min_by_key(|vote| Reverse(count(vote))).map(|it| it.leaders)
    }
}
