//! The checker: one consumer for each node, which holds every event against what the leader signed.

pub(crate) mod consumer;
pub(crate) mod fetch;
pub(crate) mod follower;
pub(crate) mod judge;
pub(crate) mod receiver;
mod rules;

pub use fetch::fetched_version;
pub(crate) use judge::Note;
pub use rules::StreamRules;
