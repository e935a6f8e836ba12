//! How long a dawdler has been catching up without getting anything, by a clock of its own.

use std::time::Duration;

use anyhow::{Result, ensure};

use crate::conduct::Conduct;
use crate::node::Node;
use crate::world::{LONGEST_CATCHING_UP, Moment};

#[derive(Default)]
pub(crate) struct Starving {
    since: Duration,
    /// The node's sets and proofs at that time.
    logged: usize,
}

/// Call it at each step. The time runs from the storm's end, and only the node's own progress renews it.
pub(crate) fn check_starving(node: &mut Node, at: &Moment<'_>) -> Result<()> {
    let logged = node.history.sets_and_proofs();
    let is_waiting = at.scenario.conduct.get(node.index) == Some(&Conduct::Dawdles)
        && at.now > at.scenario.start_of(at.scenario.storm_ends)
        && node.run.is_some()
        && !node.is_ready();
    if !is_waiting || logged != node.starving.logged {
        node.starving = Starving { since: at.now, logged };
    }
    let waited = at.now - node.starving.since;
    ensure!(waited < LONGEST_CATCHING_UP, "node {} has starved for {waited:?}", node.index);
    Ok(())
}
