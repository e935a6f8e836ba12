//! Gives a member without a peer list the stakes of the epochs around its tip.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use keelway_api::proto::SetEpochRequest;
use keelway_epochs::{EPOCH_FOLDER, Epoch, Source};
use keelway_fragment::PublicKey;
use keelway_log::RealDisk;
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

    fn name(&self) -> (u64, Vec<keelway_api::proto::EpochStatus>) {
        (self.present, self.epochs.iter().map(Epoch::status).collect())
    }

    /// It waits for the disk.
    pub fn read(&self, core: &Core) -> io::Result<Stakes> {
        if self.epochs.is_empty() {
            return Ok(Stakes::default());
        }
        let folder = RealDisk::open_read_only(core.settings.data_dir.join(EPOCH_FOLDER));
        let folder = folder.map_err(io::Error::other)?.buffered();
        let read = |it: &Epoch| Ok((*it.slots.start(), weights(it.source, &it.read(&folder)?)));
        Ok(Stakes::new(self.epochs.iter().map(read).collect::<io::Result<_>>()?, self.present))
    }
}

/// Follows the tip and the stored epochs, for as long as it is polled.
pub async fn follow(core: Arc<Core>, directory: Arc<Directory>) {
    let mut given = None;
    loop {
        let around = Around::tip_of(&core);
        let name = Some(around.name());
        if name != given {
            let core = core.clone();
            match keelway_pool::run(Queue::Upkeep, move || around.read(&core)).await {
                Ok(stakes) => {
                    directory.set_stakes(stakes);
                    given = name;
                }
                Err(error) => {
                    tracing::warn!(%error, "can't read the stored stakes; keeping the last ones");
                    tokio::time::sleep(RETRY_AFTER).await;
                }
            }
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
}

/// What each validator's duty and word go by. All nodes must get the same, but only some RPCs give exact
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
