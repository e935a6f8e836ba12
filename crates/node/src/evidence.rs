//! What a node knows of itself and its peers, and the one function that judges it.
//!
//! `/ready`, `MayLead`, `Produce`'s parent and every denial go by a [`Verdict`], which is made anew for each
//! question. So a node that was paused never answers from what it knew before.

use std::sync::Weak;
use std::time::Duration;

use keelway_fragment::PublicKey;
use keelway_peers::net::Role;
use keelway_produce::Lists;
use tokio::time::Instant;

use crate::core::Core;
use crate::monitor::status::health;

/// No parent rests on an older answer of a partner than this.
const ANSWER_LASTS: Duration = Duration::from_secs(2);

/// The evidence that other threads report when it changes.
#[derive(Clone, Debug)]
pub struct Readiness {
    /// Cursors name this run's mark, so it must be durable first.
    pub mark_is_logged: bool,
    /// Why peers' lists are not enough yet. Once they are, they stay so.
    pub peers: Result<(), String>,
    /// No call of a consumer waits for `peers`, since those wait for an epoch from the host, or have all gone.
    pub serves_all_calls: bool,
    /// Why the node is not up to date. Consumers are served all the same.
    pub lag: Option<String>,
    /// A trusted upstream's rules, if the node started without knowing them. It takes them at its next start.
    pub other_rules: Option<keelway_types::Rules>,
    pub is_observer: bool,
    /// `None` if it has no peers.
    pub partners: Option<Partners>,
}

/// What repair has heard, as of its last step.
#[derive(Clone, Debug)]
pub struct Partners {
    /// The name under which it asked them.
    pub name: PublicKey,
    /// When one last answered.
    pub heard_at: Option<Instant>,
    /// `None` until they have listed their blocks after the last start or silence.
    pub lists: Option<Lists>,
    /// One of them is ready and keeps up.
    pub has_source: bool,
}

impl Default for Readiness {
    fn default() -> Self {
        let (mark_is_logged, serves_all_calls, lag, other_rules, is_observer, partners) =
            Default::default();
        Self {
            mark_is_logged,
            peers: Ok(()),
            serves_all_calls,
            lag,
            other_rules,
            is_observer,
            partners,
        }
    }
}

impl Readiness {
    /// [`Verdict::serves`], which depends on nothing else.
    pub fn may_serve(&self) -> Result<(), String> {
        match self.mark_is_logged {
            true if self.serves_all_calls => Ok(()),
            true => self.peers.clone(),
            false => Err("the disk is too full to log this start".into()),
        }
    }
}

/// The node at one moment. Each error says what is wrong.
#[derive(Clone, Debug)]
struct Evidence {
    reported: Readiness,
    /// It can log, and its folder is its own.
    health: Result<(), String>,
    /// Most other members don't contradict its seats, slot length or leaders.
    agreement: Result<(), String>,
    /// It has a tip and its leader, and the chain's packets don't contradict them.
    chain: Result<(), String>,
    /// It has been given any leaders at all.
    leaders: Result<(), String>,
    /// Its tip is not far ahead of the other members'.
    tip: Result<(), String>,
    /// It would take its host's block.
    takes_blocks: Result<(), String>,
    /// Its role and its name for repair, if it is a member or a spare.
    place: Option<(Role, PublicKey)>,
    now: Instant,
}

/// What the node may say. Each error is the cause that the caller is given.
#[derive(Clone, Debug, PartialEq)]
pub struct Verdict {
    /// Consumers get events and blocks.
    pub serves: Result<(), String>,
    /// History and fetches run, which may say that a block is not to be had.
    pub denies: Result<(), String>,
    /// `/ready`.
    pub ready: Result<(), String>,
    /// The partners' lists by which a parent is chosen. `None` if it has no peers.
    pub lists: Result<Option<Lists>, String>,
    /// A key may lead through it, on the parent that follows from those.
    pub leads: Result<(), String>,
    /// A peer would have the blocks that it missed in a restart.
    pub has_source: bool,
}

impl Evidence {
    fn judge(self) -> Verdict {
        let Self { reported, health, agreement, chain, leaders, tip, takes_blocks, place, now } =
            self;
        let serves = reported.may_serve();
        let Readiness { peers, lag, is_observer, partners, .. } = reported;
        let has_source = partners.as_ref().is_some_and(|it| it.has_source);
        // A node with other leaders than its peers can't catch up, so that cause comes first.
        let ready = (health.and(agreement).and(serves.clone()).and(peers.clone()))
            .and(lag.map_or(Ok(()), Err))
            .and(chain)
            .and(takes_blocks);
        let lists = peers.and_then(|()| {
            let Some(Partners { name, heard_at, lists, .. }) = partners else { return Ok(None) };
            if heard_at.is_none_or(|at| now >= at + ANSWER_LASTS) {
                return Err(
                    "no peer has answered for 2 s, or a slow disk keeps the node from asking"
                        .into(),
                );
            }
            let lists = lists.filter(|_| place.is_none_or(|(_, own)| own == name));
            lists.map(Some).ok_or("the node's peers have yet to list their newest blocks".into())
        });
        let leads = match (&ready, place) {
            _ if is_observer => Err("the node is an observer".into()),
            (Err(why), _) => Err(format!("the node is not ready: {why}")),
            (_, Some((role @ (Role::Joining | Role::Spare), _))) => {
                Err(format!("the node's role is `{role}`, and not `member`"))
            }
            _ => tip.and(lists.as_ref().map(drop).map_err(String::clone)),
        };
        Verdict { denies: serves.clone().and(leaders), serves, ready, lists, leads, has_source }
    }
}

impl Core {
    /// Judges the evidence as it is now. It never waits for the disk.
    pub fn verdict(&self) -> Verdict {
        let directory = self.directory.get().and_then(Weak::upgrade);
        let reported = self.readiness.lock().clone();
        let evidence = Evidence {
            reported,
            health: health(self).and_then(|()| self.folder.verdict()),
            agreement: self.peers_chain_verdict(),
            chain: self.chain_verdict(),
            leaders: self.require_leaders(),
            tip: self.tip_verdict(),
            takes_blocks: crate::cluster::takes_hosts_blocks(self),
            place: directory.map(|it| (it.role(), it.repair_name())),
            now: Instant::now(),
        };
        evidence.judge()
    }
}

#[cfg(test)]
mod tests;
