//! Whole blocks from the log or from peers: for callers, for followers, and for the log itself.

pub mod at_hand;
pub mod failed_searches;
pub mod fetch;
pub mod follow;
pub mod forwarding;
pub mod history;
pub mod remade;
pub mod split_blocks;
pub mod torn;
pub mod unoffered;
pub mod usual_ids;
