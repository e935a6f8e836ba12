//! Relay, repair, catching up and fetch by id.

mod list;
mod tree;

pub use list::{Peer, PeerIndex, PeerList, PeerListError, StakeChange};
pub use tree::{FAN_OUT, FragmentId, Tree};
