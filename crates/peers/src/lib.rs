//! What makes nodes a cluster: relay, repair, catching up, history and fetch by id.
//!
//! [`PeerList`], [`Tree`], [`repair`], [`serve`] and [`transfer`] do no I/O and read no clock, so a
//! simulator can drive them. [`net`] runs them over TLS, and [`relay`] sends fragments over UDP.

pub mod checked;
mod counters;
pub mod draft;
pub mod duty;
pub mod fetch;
pub mod history;
mod list;
pub mod local;
mod message;
pub mod net;
pub mod relay;
pub mod repair;
mod rivals;
pub mod serve;
pub mod transfer;
mod tree;
mod upload;

pub use counters::{Counter, Counters};
pub use list::{Peer, PeerIndex, PeerList, PeerListError, StakeChange};
pub use message::*;
pub use tree::{FragmentId, SUBSTITUTES, Tree};
pub use upload::Upload;
