//! The checker: one consumer for each node, which holds every event against what the leader signed.

pub(crate) mod consumer;
pub(crate) mod fetch;
mod follow_rules;
pub(crate) mod follower;
mod holds;
pub(crate) mod judge;
pub(crate) mod receiver;
mod rules;

pub use fetch::fetched_version;
pub use follow_rules::FollowRules;
pub(crate) use holds::Holds;
use holds::check_sync;
pub(crate) use judge::Note;
pub use rules::StreamRules;
