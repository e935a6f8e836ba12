//! Builds the request of `SetEpoch`.

use std::collections::HashMap;

use bytes::Bytes;

use crate::{SetEpochRequest, Validator};

/// The most slots in one epoch. Solana's have 432,000.
pub const MOST_EPOCH_SLOTS: usize = 1 << 21;
/// The most validators in one epoch.
pub const MOST_VALIDATORS: usize = 1 << 14;

impl SetEpochRequest {
    /// An epoch with the leader of each slot from `first_slot` on. The stakes of one identity add up,
    /// as those of its vote accounts do, and a leader that `stakes` lacks has none.
    pub fn new(
        first_slot: u64,
        leaders: impl IntoIterator<Item = [u8; 32]>,
        stakes: impl IntoIterator<Item = ([u8; 32], u64)>,
    ) -> Self {
        let (mut validators, mut indices) = (Vec::new(), HashMap::new());
        let mut add = |identity: [u8; 32], stake: u64| {
            let index = *indices.entry(identity).or_insert_with(|| {
                validators
                    .push(Validator { identity: Bytes::copy_from_slice(&identity), stake: 0 });
                validators.len() - 1
            });
            validators[index].stake = validators[index].stake.saturating_add(stake);
            index as u32
        };
        stakes.into_iter().for_each(|(identity, stake)| _ = add(identity, stake));
        let leaders = leaders.into_iter().map(|identity| add(identity, 0)).collect();
        Self { first_slot, validators, leaders, slot_ms: None, proposers: None }
    }
}
