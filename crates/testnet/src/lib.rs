//! A leader, hostile senders and a checker for real node processes.

pub mod capture;
pub mod traffic;

use std::net::Ipv4Addr;

/// The chain version of all test traffic.
pub const CHAIN_VERSION: u16 = 4242;

/// The loopback address of one of the hundreds of sources.
fn source_address(source: u16) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 255, 0, 1).to_bits() + u32::from(source))
}
