//! Whether a node knows enough of the chain to take its blocks.

use std::time::Duration;

use crate::cluster::NO_TIP;
use crate::core::Core;
use crate::settings::TipSource;

/// A working RPC gives several slots in this time.
const UNHEARD_AFTER: Duration = Duration::from_secs(3);

/// How the cause begins for which a node with a wrong tip is not ready.
pub const OUTSIDE_WINDOW: &str = "leaders sign ever newer slots outside its window";

impl Core {
    /// Says what is missing, if anything.
    pub fn chain_verdict(&self) -> Result<(), String> {
        if let Some(why) = self.other_chain() {
            return Err(format!("no blocks come, and the chain may have restarted: {why}"));
        }
        if let Some(rules) = self.readiness.lock().other_rules {
            return Err(format!(
                "its upstream has the rules `{rules}`, and this node does not yet"
            ));
        }
        let (window, source) = (self.window(), self.source_name());
        let is_tip_known = self.tip.lock().is_tip_known();
        if !is_tip_known && self.settings.tip != TipSource::Host {
            Err(format!("no {source} has given a tip and its leaders yet"))
        } else if !is_tip_known {
            Err(NO_TIP.into())
        } else if self.schedule().leader(window.tip).is_none() {
            Err(match self.settings.is_told_of_chain() {
                true => format!("no {source} has given the leader of the current slot"),
                false => "its schedule lacks the leader of the current slot".into(),
            })
        } else if self.may_be_past_schedule() {
            Err("no RPC gives a tip, and by now the chain may have passed the stored schedule"
                .into())
        } else if window.last_in_doubt > window.last && self.missed_at_start().is_some() {
            Err("every RPC may lag far, so the node is still looking for the chain".into())
        } else {
            self.signers_verdict(window.tip)
        }
    }

    /// Fails while the node refuses the chain's packets, since its window is not where the chain is.
    fn signers_verdict(&self, tip: u64) -> Result<(), String> {
        let outside = self.tip.lock().chain_outside_window(self.now());
        match outside.filter(|_| !self.settings.trust_own_tip) {
            Some(slot) => Err(format!(
                "{OUTSIDE_WINDOW}: they are at slot {slot}, and its tip is {tip}; --trust-own-tip overrides this"
            )),
            None => Ok(()),
        }
    }

    /// Fails while its first leaders are on their way, since it would deny every block meanwhile.
    pub fn require_leaders(&self) -> Result<(), String> {
        match self.settings.is_told_of_chain() && self.schedule().is_empty() {
            true => Err(format!("no {} has given any leaders yet", self.source_name())),
            false => Ok(()),
        }
    }

    /// Without an RPC only blocks move the tip, and those need a known leader. So the tip stays inside
    /// the schedule however far the chain runs on.
    fn may_be_past_schedule(&self) -> bool {
        let (window, now, polled_at) = (self.window(), self.now(), *self.rpcs.polled_at.lock());
        let slot_by_time = window.least_tip.saturating_add(window.slots_since_host_tip);
        self.settings.takes_tip_from_rpc()
            && polled_at.is_none_or(|at| now.monotonic > at + UNHEARD_AFTER)
            && self.schedule().leader(slot_by_time).is_none()
            && !self.tip.lock().are_blocks_coming(now)
    }

    /// What an RPC says of another chain, unless a second RPC or new blocks show that this one goes on.
    fn other_chain(&self) -> Option<String> {
        let heard = self.rpcs.chains.lock().clone();
        let why = heard.iter().flatten().find_map(|it| it.clone().err())?;
        let goes_on =
            heard.contains(&Some(Ok(()))) || self.tip.lock().are_blocks_coming(self.now());
        (!goes_on).then_some(why)
    }

    fn source_name(&self) -> &'static str {
        if self.settings.rpc.is_empty() { "upstream" } else { "RPC" }
    }
}
