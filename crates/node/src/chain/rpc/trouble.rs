//! What can be wrong with an RPC.

use keelway_api::Refusal;
use keelway_fragment::PublicKey;
use keelway_rpc::Fault;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Trouble {
    #[error(transparent)]
    Call(#[from] keelway_rpc::Error),
    #[error(transparent)]
    NotTaken(#[from] Refusal),
    #[error("it is on another chain, with version {0} in place of {1}")]
    OtherVersion(u16, u16),
    #[error("it is on another chain, with genesis {}", PublicKey(*.0))]
    OtherGenesis([u8; 32]),
    #[error("by its epoch schedule, slot {0} is in no epoch that a node can hold")]
    NoEpoch(u64),
    #[error("it is behind at slot {0}; unless the chain has halted, that is near slot {1}")]
    Behind(u64, u64),
    #[error("it is far ahead at slot {0}, while leaders are signing slot {1}")]
    Ahead(u64, u64),
    #[error("for the epoch at slot {0}, it names other leaders than those in force")]
    OtherLeaders(u64),
    #[error("for the next epoch, {0}")]
    NextEpoch(Box<Self>),
}

impl Trouble {
    pub fn fault(&self) -> Option<&Fault> {
        if let Self::Call(error) = self { Some(&error.fault) } else { None }
    }

    pub fn is_other_chain(&self) -> bool {
        matches!(self, Self::OtherVersion(..) | Self::OtherGenesis(_))
    }
}
