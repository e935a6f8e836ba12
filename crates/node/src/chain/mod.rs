//! What the node knows of the chain, and where it learns that: leaders, stakes, slot lengths, the tip and the root.

pub mod agreement;
pub mod epochs;
pub mod gossip;
pub mod layers;
pub mod notes;
pub mod peers;
pub mod rpc;
pub mod schedules;
pub mod slot_timing;
pub mod tip_and_root;
