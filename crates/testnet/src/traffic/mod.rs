//! What leaders and forgers send, as pure functions of a seed. Nothing here does I/O or reads a
//! clock, so live senders, capture writers and simulators all get the same traffic.
//!
//! A [`Chain`] says what each slot's leader does. Its [`BlockPlan`] lists the sets without signing
//! them, and signing gives a [`SignedBlock`]. [`Weather`] turns a block into a timeline of packets.
//! A [`Forger`] makes everything that no leader signed, and a [`Liar`] twists what a peer answers.

mod block;
mod chain;
mod content;
mod floods;
mod forger;
mod liar;
mod lies;
mod seats;
mod seed;
mod stakes;
mod tactics;
mod weather;

use std::time::Duration;

pub use block::{BlockPlan, Damage, Link, SetSpec, Shapes, SignedBlock};
pub use chain::{BlockIds, Chain, ChainSigner};
pub use content::Content;
pub use floods::Floods;
pub use forger::{Forger, SetIndices};
pub use liar::{Forgery, Liar, PeerLie, SLOW_ANSWER};
pub use lies::Lie;
pub use seats::Seats;
pub use seed::Seed;
pub use stakes::{MEAN_STAKE, stakes};
pub use tactics::Tactic;
pub(crate) use weather::run_of;
pub use weather::{Packet, Timeline, Weather};

/// The length of a slot at full load.
pub const FULL_SLOT: Duration = Duration::from_millis(400);
/// How far a node's default window reaches behind its tip.
pub const WINDOW_BEHIND: Duration = Duration::from_secs(60);
/// How far it reaches ahead.
pub const WINDOW_AHEAD: Duration = Duration::from_millis(6400);
/// The size of a block at full load.
pub const FULL_BLOCK_BYTES: usize = 40_000_000;
/// Bogus set keys a second at full load.
pub const FULL_BOGUS_PER_S: u32 = 50_000;
/// Sources below this number are honest peers. As many again only forge.
pub const HONEST_SOURCES: u16 = 300;
