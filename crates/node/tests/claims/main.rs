//! A running node against listed peers whose answers are wrong, slow or out of range.

#![allow(clippy::single_range_in_vec_init, reason = "requests and answers hold lists of ranges")]

mod edges;
mod follow;
mod history;
mod images;
mod late;
mod mock;
mod proofs;
#[allow(dead_code, reason = "the cluster's tests use the rest")]
#[path = "../cluster/rig.rs"]
mod rig;
mod rules;
mod standing;
#[path = "../support/mod.rs"]
mod support;
mod unsigned;
