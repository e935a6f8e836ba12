//! Bounds on what clients hold. One process never gets all, so its leak shuts out only itself.

use std::collections::HashMap;
use std::sync::Arc;

use keelway_proto::Refusal;
use parking_lot::Mutex;

/// A client's process id, if the system tells it.
pub(crate) type Process = Option<i32>;

pub(crate) struct Quota {
    /// What is counted, in the plural, for messages.
    what: &'static str,
    limit: usize,
    held: Mutex<HashMap<Process, usize>>,
}

/// A part of a quota, which goes back when this is dropped.
pub(crate) struct Permit {
    quota: Arc<Quota>,
    process: Process,
    amount: usize,
}

impl Quota {
    pub fn new(what: &'static str, limit: usize) -> Arc<Self> {
        Arc::new(Self { what, limit, held: Mutex::default() })
    }

    pub fn take(self: &Arc<Self>, process: Process, amount: usize) -> Result<Permit, Refusal> {
        let mut permit = Permit { quota: self.clone(), process, amount: 0 };
        permit.grow_to(amount).map(|()| permit)
    }
}

impl Permit {
    pub fn grow_to(&mut self, amount: usize) -> Result<(), Refusal> {
        let Quota { what, limit, held } = &*self.quota;
        let (more, mut held) = (amount.saturating_sub(self.amount), held.lock());
        let (total, share) = (held.values().sum::<usize>(), limit / 4 * 3);
        let own = held.entry(self.process).or_default();
        if more > 0 && *own + more > share {
            return Err(Refusal::Busy(format!("one process may hold at most {share} {what}")));
        }
        if total + more > *limit {
            return Err(Refusal::Busy(format!(
                "the node's clients may hold at most {limit} {what}"
            )));
        }
        *own += more;
        self.amount += more;
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.quota.held.lock().retain(|process, held| {
            *held -= if *process == self.process { self.amount } else { 0 };
            *held > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_process_leaves_a_quarter_to_the_others() {
        let quota = Quota::new("things", 8);
        let take_all = |process| std::iter::from_fn(|| quota.take(process, 1).ok()).collect();
        let held: [Vec<Permit>; 3] = [1, 2, 3].map(Some).map(take_all);
        assert_eq!(held.each_ref().map(Vec::len), [6, 2, 0]);
        drop(held);
        assert!(quota.held.lock().is_empty());
    }
}
