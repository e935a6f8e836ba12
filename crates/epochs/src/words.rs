//! Which RPC's leaders are in force where RPCs disagree. See journal/who-may-replace-leaders.md.
//!
//! Leaders appear here as their digest. `named` is always the names of the RPCs, in the setting's order.

use std::cmp::Reverse;

use keelway_proto::SetEpochRequest;
use prost::Message;

/// What an epoch's file has beside its leaders, if RPCs gave them.
#[derive(Default)]
pub struct RpcNotes {
    /// See [`Epoch::words`](crate::Epoch::words).
    pub words: Option<Words>,
    /// See [`Epoch::displaced`](crate::Epoch::displaced).
    pub displaced: Option<SetEpochRequest>,
}

/// The leaders that each RPC last named for one epoch. They are stored in that epoch's file.
#[derive(Clone, PartialEq, Message)]
pub struct Words {
    #[prost(fixed64, tag = 1)]
    in_force: u64,
    /// The oldest first.
    #[prost(message, repeated, tag = 2)]
    all: Vec<Word>,
}

#[derive(Clone, PartialEq, Message)]
struct Word {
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

/// How an RPC's last word relates to the leaders in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has named none.
    Unheard,
    /// It named those.
    InForce,
    /// It named others, which rank first.
    Best,
    /// It named others, which don't.
    Outranked,
}

/// What blocks say about the leaders in force, in the slots that a reply would change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// One of those leaders has signed, or the epoch is over.
    Settled,
    /// Nothing.
    None,
    /// No blocks come, but the leaders were put on trial a moment ago.
    OnTrial,
    /// No blocks come.
    Lull {
        /// The reply changes most of the slots that have passed empty, or in a long lull some.
        is_explained: bool,
        /// The RPCs that have stopped answering.
        silent: Vec<String>,
    },
}

/// What a reply does to the leaders in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// They stay.
    Keep,
    /// The reply's take their place.
    Replace,
    /// The same, but only to see whether that ends a lull.
    Try,
}

impl Words {
    /// For `leaders` that only this RPC has named.
    pub fn of(rpc: &str, leaders: u64) -> Self {
        let word = Word { rpc: rpc.into(), leaders, ..Word::default() };
        Self { in_force: leaders, all: vec![word] }
    }

    /// For `leaders` whose giver is unknown. They count as the word of `rpc` until it speaks.
    pub fn assumed(rpc: &str, leaders: u64) -> Self {
        let mut words = Self::of(rpc, leaders);
        words.all[0].is_assumed = true;
        words
    }

    /// Notes that `rpc` names these `leaders`, and says whether they come into force.
    pub fn hear(&mut self, named: &[String], rpc: &str, leaders: u64, by: &Evidence) -> Verdict {
        let last = self.spoken_by(rpc);
        self.all.retain(|it| named.contains(&it.rpc) && (it.rpc != rpc || last == Some(leaders)));
        if last != Some(leaders) {
            let has_changed = last.is_some();
            self.all.push(Word { rpc: rpc.into(), leaders, has_changed, is_assumed: false });
        }
        let givers = || self.all.iter().filter(|it| it.leaders == self.in_force);
        let verdict = match by {
            _ if leaders == self.in_force => Verdict::Keep,
            Evidence::Settled => Verdict::Keep,
            _ if givers().next().is_none() => Verdict::Replace,
            Evidence::OnTrial => Verdict::Keep,
            _ if self.best(named) == Some(leaders) => Verdict::Replace,
            Evidence::Lull { is_explained, silent }
                if *is_explained || givers().all(|it| silent.contains(&it.rpc)) =>
            {
                Verdict::Try
            }
            _ => Verdict::Keep,
        };
        if verdict != Verdict::Keep {
            self.in_force = leaders;
        }
        verdict
    }

    /// That of the last word of `rpc`.
    pub fn standing(&self, named: &[String], rpc: &str) -> Standing {
        match self.last_of(rpc) {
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

    /// The best leaders, unless they are in force.
    pub fn displaced(&self, named: &[String]) -> Option<u64> {
        self.best(named).filter(|&it| it != self.in_force)
    }

    /// Puts those in force.
    pub fn end_trial(&mut self, named: &[String]) {
        self.in_force = self.best(named).unwrap_or(self.in_force);
    }

    /// The leaders that `rpc` itself last named.
    fn spoken_by(&self, rpc: &str) -> Option<u64> {
        self.all.iter().find(|it| it.rpc == rpc && !it.is_assumed).map(|it| it.leaders)
    }

    fn last_of(&self, rpc: &str) -> Option<u64> {
        self.all.iter().find(|it| it.rpc == rpc).map(|it| it.leaders)
    }

    /// The leaders that most RPCs name. In a tie, the words that never changed rank by the setting, and
    /// after them the others by age.
    fn best(&self, named: &[String]) -> Option<u64> {
        let place = |word: &Word| named.iter().position(|it| *it == word.rpc);
        let words = || self.all.iter().filter(|it| place(it).is_some());
        let rank = |word: &&Word| {
            let votes = words().filter(|it| it.leaders == word.leaders).count();
            (Reverse(votes), word.has_changed, place(word).filter(|_| !word.has_changed))
        };
        words().min_by_key(rank).map(|it| it.leaders)
    }
}
