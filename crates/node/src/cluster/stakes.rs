//! Gives a member without a peer list the stakes of the epochs around its tip.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_api::proto::{EpochStatus, SetEpochRequest};
use keelway_epochs::{Epoch, Source};
use keelway_fragment::PublicKey;
use keelway_peers::Stakes;
use keelway_peers::net::Directory;
use keelway_pool::Queue;

use crate::core::Core;

const LOOK_GAP: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// The one before the tip's, the tip's own, and two more. Only their validators are served.
const MOST_EPOCHS: usize = 4;
/// Slots are drawn by stake if no more than one part in this many would have to change hands.
const MOST_DEVIATION_ONE_IN: f64 = 8.0;

/// Epochs with their weights.
type Known = Vec<(EpochStatus, BTreeMap<PublicKey, u64>)>;

/// The epochs whose stakes count now.
pub struct Around {
    epochs: Vec<Epoch>,
    /// The first slot of the tip's.
    present: u64,
}

impl Around {
    pub fn tip_of(core: &Core) -> Self {
        let (all, tip) = (core.epochs(), core.window().tip);
        // Without a tip the node can't tell, and the last epochs are the likeliest.
        let tip = if core.tip.lock().is_tip_known() { tip } else { u64::MAX };
        // The host's epochs come last, and so replace the RPC's.
        let by_slot = BTreeMap::from_iter(
            all.iter().filter(|it| it.source != Source::Upstream).map(|it| (*it.slots.start(), it)),
        );
        let begun = by_slot.range(..=tip).count();
        let first = if tip == u64::MAX {
            begun.saturating_sub(MOST_EPOCHS)
        } else {
            begun.saturating_sub(2)
        };
        let present = by_slot.keys().nth(begun.saturating_sub(1)).copied().unwrap_or(0);
        Self {
            epochs: by_slot.into_values().skip(first).take(MOST_EPOCHS).cloned().collect(),
            present,
        }
    }

    fn name(&self) -> (u64, Vec<EpochStatus>) {
        (self.present, self.epochs.iter().map(Epoch::status).collect())
    }

    /// It waits for the disk.
    pub fn read(&self, core: &Core) -> io::Result<Stakes> {
        if self.epochs.is_empty() {
            return Ok(Stakes::default());
        }
        let read = |it: &Epoch| Ok((*it.slots.start(), weights(it.source, &core.read_epoch(it)?)));
        Ok(Stakes::new(self.epochs.iter().map(read).collect::<io::Result<_>>()?, self.present))
    }

    /// Each epoch's weights. One whose file can't be read keeps those that are `known`, or else goes by its
    /// leaders. It also says whether all were read. It waits for the disk.
    fn read_each(&self, core: &Core, known: &Known) -> (Known, bool) {
        let mut are_all_read = true;
        let read = |it: &Epoch| {
            let read = core.read_epoch(it).map(|epoch| weights(it.source, &epoch));
            let weights = read.unwrap_or_else(|_| {
                are_all_read = false;
                let known = known.iter().find(|(epoch, _)| *epoch == it.status());
                known.map_or_else(|| slot_counts(it), |(_, weights)| weights.clone())
            });
            (it.status(), weights)
        };
        let each = self.epochs.iter().map(read).collect();
        (each, are_all_read)
    }
}

/// Follows the tip and the stored epochs, for as long as it is polled.
pub async fn follow(core: Arc<Core>, directory: Arc<Directory>) {
    let (mut given, mut known, mut retry_at) = (None, Arc::new(Known::new()), None);
    loop {
        let around = Around::tip_of(&core);
        let (name, present) = (Some(around.name()), around.present);
        if name != given || retry_at.is_some_and(|at| Instant::now() >= at) {
            let (core, before) = (core.clone(), known.clone());
            let read = move || around.read_each(&core, &before);
            let (each, are_all_read) = keelway_pool::run(Queue::Upkeep, read).await;
            if name != given || each != *known {
                let by_slot = each.iter().map(|(it, weights)| (it.first_slot, weights.clone()));
                directory.set_stakes(match each.is_empty() {
                    true => Stakes::default(),
                    false => Stakes::new(by_slot.collect(), present),
                });
            }
            if !are_all_read && retry_at.is_none() {
                tracing::warn!(
                    "can't read an epoch's stakes; going by what the node has in memory"
                );
            }
            (given, known) = (name, Arc::new(each));
            retry_at = (!are_all_read).then(|| Instant::now() + RETRY_AFTER);
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
}

fn slot_counts(epoch: &Epoch) -> BTreeMap<PublicKey, u64> {
    let mut counts = BTreeMap::new();
    epoch.leaders.iter().for_each(|(_, leader)| *counts.entry(*leader).or_default() += 1);
    counts
}

/// What each validator's duty and vote go by. All nodes must get the same, but only some RPCs give exact
/// stakes, while every source has the same leaders. So a validator's count of slots stands for its stake,
/// unless a host gives stakes that its leaders were not drawn by.
fn weights(source: Source, epoch: &SetEpochRequest) -> BTreeMap<PublicKey, u64> {
    let mut slots = vec![0u64; epoch.validators.len()];
    for &leader in &epoch.leaders {
        slots.get_mut(leader as usize).into_iter().for_each(|count| *count += 1);
    }
    let total: f64 = epoch.validators.iter().map(|it| it.stake as f64).sum();
    let validators = epoch.validators.iter().zip(slots);
    let excess = validators.clone().map(|(it, slots)| {
        (slots as f64 / epoch.leaders.len() as f64 - it.stake as f64 / total.max(1.0)).max(0.0)
    });
    let by_slots = source != Source::Host || excess.sum::<f64>() * MOST_DEVIATION_ONE_IN <= 1.0;
    let members =
        validators.filter(|(it, slots)| it.stake > 0 || source != Source::Host && *slots > 0);
    let weigh = |(it, slots): (&keelway_api::proto::Validator, u64)| {
        Some((PublicKey(*it.identity.first_chunk()?), if by_slots { slots } else { it.stake }))
    };
    members.filter_map(weigh).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn weights_by(source: Source, stakes: &[u64]) -> Vec<u64> {
        let leaders = [1, 1, 1, 2].map(|it| [it; 32]);
        let stakes = (1..).map(|it| [it; 32]).zip(stakes.iter().copied());
        weights(source, &SetEpochRequest::new(0, leaders, stakes)).into_values().collect()
    }

    #[test]
    fn nodes_get_the_same_weights_whether_or_not_their_source_has_exact_stakes() {
        let rpc = Source::Rpc { genesis: [0; 32] };
        for (source, stakes) in [(rpc, [3, 1]), (rpc, [7300, 2700]), (Source::Host, [7300, 2700])] {
            assert_eq!(weights_by(source, &stakes), [3, 1]);
        }
        assert_eq!(weights_by(rpc, &[7300, 2700, 5]), [3, 1, 0]);
    }

    #[test]
    fn a_hosts_stakes_count_if_its_leaders_were_not_drawn_by_them() {
        assert_eq!(weights_by(Source::Host, &[10, 10, 10, 0]), [10, 10, 10]);
    }
}
