//! Node processes that have no schedule file, and get their epochs from a host or an RPC.

mod delegates;
mod gossip;
mod joining;
mod mock_rpc;
#[path = "../../../gossip/tests/mock_cluster/validator.rs"]
mod mock_validator;
mod rig;
mod rpc;
mod set_epoch;
#[path = "../support/mod.rs"]
mod support;
