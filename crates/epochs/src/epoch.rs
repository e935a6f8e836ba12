//! One epoch that has been checked.

use std::collections::HashSet;
use std::hash::Hasher;
use std::io;
use std::ops::RangeInclusive;

use keelway_fragment::{PublicKey, Schedule};
use keelway_log::Disk;
use keelway_proto::{EpochStatus, MOST_EPOCH_SLOTS, MOST_VALIDATORS, SetEpochRequest, Validator};
use keelway_types::{Parameter, SlotLength, Steps};
use prost::Message;
use twox_hash::XxHash3_64;

use crate::Votes;
use crate::file::{self, Content};

/// Who gave an epoch. The greater wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// An observer's upstream. It gives no stakes.
    Upstream,
    /// A Solana RPC.
    Rpc {
        /// The hash of its chain's genesis.
        genesis: [u8; 32],
    },
    /// The host, by `SetEpoch`.
    Host,
}

impl Source {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Upstream => "upstream",
            Self::Rpc { .. } => "rpc",
            Self::Host => "host",
        }
    }
}

/// What a node keeps in memory of one epoch.
#[derive(Clone, Debug)]
pub struct Epoch {
    /// Who gave it.
    pub source: Source,
    /// Its slots.
    pub slots: RangeInclusive<u64>,
    /// The sum of its stakes.
    pub total_stake: u64,
    /// Who leads each of them.
    pub leaders: Schedule,
    /// What each RPC last named, if RPCs gave it and its file says so.
    pub votes: Option<Votes>,
    staked_validators: u32,
    /// The same for the same stakes in any order.
    pub(crate) stakes_digest: u64,
    /// By [`Parameter`]: the value that it states from its first slot on, and the steps of deleted epochs.
    pub(crate) stated: [Option<u64>; 2],
    pub(crate) inherited: [Steps; 2],
    pub(crate) file_bytes: usize,
}

impl Epoch {
    pub(crate) fn check(content: &Content) -> Result<Self, String> {
        let SetEpochRequest { first_slot, ref validators, ref leaders, slot_ms, proposers } =
            content.request;
        let count = leaders.len();
        if !(1..=MOST_EPOCH_SLOTS).contains(&count) {
            return Err(format!("an epoch has from 1 to {MOST_EPOCH_SLOTS} slots, not {count}"));
        }
        let end = first_slot.checked_add(count as u64).ok_or("its slots don't fit 64 bits")?;
        let keys = identities(validators)?;
        let stakes = keys.iter().zip(validators).map(|(key, it)| (*key, it.stake));
        let mut stakes = Vec::from_iter(stakes.filter(|(_, stake)| *stake > 0));
        stakes.sort_unstable();
        let total_stake = stakes.iter().try_fold(0u64, |sum, (_, stake)| sum.checked_add(*stake));
        let mut digest = XxHash3_64::new();
        for (key, stake) in &stakes {
            digest.write(&key.0);
            digest.write(&stake.to_le_bytes());
        }
        let stated = [slot_ms, proposers];
        let inherited = [content.inherited_slot_ms.clone(), content.inherited_proposers.clone()];
        for it in Parameter::ALL {
            for &value in stated[it as usize].iter().chain(inherited[it as usize].values()) {
                let named = |error| format!("`{}` {error}", it.name());
                it.set(SlotLength::DEFAULT, value).map_err(named)?;
            }
        }
        Ok(Self {
            source: match content.rpc_genesis.as_deref() {
                Some(hash) => Source::Rpc { genesis: hash.try_into().or(Err("a bad genesis"))? },
                None if content.is_from_upstream => Source::Upstream,
                None => Source::Host,
            },
            slots: first_slot..=end - 1,
            total_stake: total_stake.ok_or("the sum of its stakes does not fit 64 bits")?,
            leaders: Schedule::from_indices(first_slot, keys, leaders)
                .ok_or("`leaders` has an index that is past the end of `validators`")?,
            votes: content.votes.clone(),
            staked_validators: stakes.len() as u32,
            stakes_digest: digest.finish(),
            stated,
            inherited,
            file_bytes: content.encoded_len(),
        })
    }

    /// Reads all of it from its file, with the stakes.
    pub fn read(&self, disk: &dyn Disk) -> io::Result<SetEpochRequest> {
        Ok(file::read(disk, &self.file_name())?.request)
    }

    /// Whether each leader's count of slots stands for its stake, as from an RPC that has given no exact ones.
    pub fn has_counts_for_stakes(&self) -> bool {
        self.total_stake == self.slots.end() - self.slots.start() + 1
    }

    /// As much of it as memory has.
    pub fn with_counts_for_stakes(&self) -> SetEpochRequest {
        let leaders = || self.leaders.iter().map(|(_, key)| key.0);
        SetEpochRequest::new(*self.slots.start(), leaders(), leaders().map(|key| (key, 1)))
    }

    /// As [`Self::read`], but it fails unless a start would find this epoch in its file.
    pub fn verify(&self, disk: &dyn Disk) -> io::Result<SetEpochRequest> {
        let content = file::read(disk, &self.file_name())?;
        let found = Self::check(&content).map_err(io::Error::other)?;
        let is_same = found.status() == self.status()
            && (found.stated, &found.leaders) == (self.stated, &self.leaders);
        is_same.then_some(content.request).ok_or_else(|| io::Error::other("it holds another epoch"))
    }

    /// In the API's terms.
    pub fn status(&self) -> EpochStatus {
        EpochStatus {
            first_slot: *self.slots.start(),
            last_slot: *self.slots.end(),
            source: self.source.name().into(),
            staked_validators: self.staked_validators,
            total_stake: self.total_stake,
            stakes_fingerprint: format!("{:016x}", self.stakes_digest),
        }
    }

    /// The value that it states, with the slot from which that holds.
    pub(crate) fn step(&self, parameter: Parameter) -> Option<(u64, u64)> {
        Some((*self.slots.start(), self.stated[parameter as usize]?))
    }

    pub(crate) fn file_name(&self) -> String {
        format!("{}.{}", self.slots.start(), self.source.name())
    }
}

/// The key of each slot's leader.
pub fn leaders_of(epoch: &SetEpochRequest) -> impl Iterator<Item = &[u8]> {
    epoch.leaders.iter().filter_map(|&it| Some(&epoch.validators.get(it as usize)?.identity[..]))
}

/// The opposite of [`Epoch::has_counts_for_stakes`].
pub fn has_exact_stakes(epoch: &SetEpochRequest) -> bool {
    let stake = epoch.validators.iter().fold(0, |sum, it| it.stake.saturating_add(sum));
    stake != epoch.leaders.len() as u64
}

fn identities(validators: &[Validator]) -> Result<Vec<PublicKey>, String> {
    if validators.len() > MOST_VALIDATORS {
        return Err(format!("an epoch has at most {MOST_VALIDATORS} validators"));
    }
    let mut seen = HashSet::new();
    let check = |Validator { identity, .. }: &Validator| {
        let key = identity[..].try_into().map(PublicKey);
        let key = key.map_err(|_| format!("an identity is 32 bytes, not {}", identity.len()))?;
        seen.insert(key).then_some(key).ok_or_else(|| format!("`validators` has {key} twice"))
    };
    validators.iter().map(check).collect()
}
