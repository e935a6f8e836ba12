//! Node processes that have no schedule file, and get their epochs from a host or an RPC.

mod delegates;
mod joining;
mod mock_rpc;
mod rig;
mod rpc;
mod set_epoch;
#[path = "../support/mod.rs"]
mod support;
