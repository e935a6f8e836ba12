//! A leader, hostile senders and a checker for real node processes.
//!
//! [`traffic`] makes packets from a seed, without I/O. A [`plan::Plan`] fixes one test. Each machine
//! [plays](host::play) its part of the plan and records what it sent and saw, and a [`report::Tally`] of
//! all the records gives the verdict. [`local::run`] does all of that on one machine.

mod blocks;
mod busy_cores;
mod busy_disk;
pub mod capture;
pub mod check;
mod clock;
mod histogram;
pub mod host;
pub mod launcher;
pub mod local;
mod member;
mod nodes;
pub mod plan;
mod record;
pub mod report;
mod run;
mod send;
pub mod sockets;
pub mod traffic;

use std::net::Ipv4Addr;

pub use clock::unix_now;

/// The chain version of all test traffic.
pub const CHAIN_VERSION: u16 = 4242;

/// The loopback address of one of the hundreds of sources.
fn source_address(source: u16) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 255, 0, 1).to_bits() + u32::from(source))
}
