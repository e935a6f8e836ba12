//! Moves the incomplete sets' fragments together while the process is short of pages.
//!
//! If old and new sets share every page, dropping the oldest frees only cells, which recovered sets can't use.

use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use keelway_types::SetMemory;

use super::MEASURE_EVERY;
use crate::shard::{Age, Keep, SHARDS, Shards};

/// About 1 GB a second, which is ten times what full load adds to the reports.
const FRAGMENTS_PER_TURN: usize = 4096;
/// It is worth the copies once idle cells take this part of what is reserved.
const IDLE_ONE_IN: usize = 4;

/// The set that was packed last.
#[derive(Default)]
pub(super) struct Packing {
    shard: usize,
    age: Age,
    due: Duration,
}

impl Packing {
    pub fn take_turn_if_due(&mut self, memory: SetMemory, shards: &Shards, now: Duration) {
        let is_short = memory.free_bytes.is_some_and(|free| free < 0);
        if !is_short || memory.idle_bytes < memory.reserved_bytes / IDLE_ONE_IN || now < self.due {
            return;
        }
        self.due = now + MEASURE_EVERY;
        let mut fragments = 0;
        for _ in 0..SHARDS {
            let mut shard = shards.lock(self.shard);
            while let Some((&age, &key)) = shard.by_age[Keep::WhileYoung as usize]
                .range((Excluded(self.age), Unbounded))
                .next()
            {
                let set = &mut shard.incomplete(key).expect("it has an age").partial;
                set.pack();
                (self.age, fragments) = (age, fragments + set.held().len());
                if fragments >= FRAGMENTS_PER_TURN {
                    return;
                }
            }
            (self.shard, self.age) = ((self.shard + 1) % SHARDS, Age::default());
        }
    }
}
