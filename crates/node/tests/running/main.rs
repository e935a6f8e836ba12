//! Nodes in this process, with real threads and sockets.

mod controls;
mod disks;
mod packets;
mod rig;
#[path = "../support/mod.rs"]
mod support;
