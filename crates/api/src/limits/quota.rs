//! Bounds on what clients hold. One client gets at most three quarters, so its leak shuts out only itself.

use std::collections::HashMap;
use std::sync::Arc;

use keelway_proto::Refusal;
use parking_lot::Mutex;

use crate::limits::client::Client;

pub(crate) struct Quota {
    /// What is counted, in the plural, for messages.
    what: &'static str,
    limit: usize,
    /// The most that one client may hold.
    share: usize,
    held: Mutex<HashMap<Client, usize>>,
    /// The quota of memory that these things are charged to as well.
    memory: Option<(Arc<Quota>, Weight)>,
}

/// What a thing takes of the quota of memory.
#[derive(Clone, Copy)]
pub(crate) struct Weight {
    pub bytes: usize,
    /// What must still be free afterwards.
    pub leaves_bytes: usize,
}

/// A part of a quota, which goes back when this is dropped.
pub(crate) struct Permit {
    quota: Arc<Quota>,
    client: Client,
    amount: usize,
    memory: Option<Box<Permit>>,
}

impl Quota {
    pub fn new(what: &'static str, limit: usize) -> Arc<Self> {
        Arc::new(Self::of(what, limit))
    }

    fn of(what: &'static str, limit: usize) -> Self {
        Self { what, limit, share: limit - limit / 4, held: Mutex::default(), memory: None }
    }

    /// A quota that bounds only what each client holds.
    pub fn for_each_client(what: &'static str, share: usize) -> Arc<Self> {
        Arc::new(Self { share, ..Self::of(what, usize::MAX) })
    }

    /// A quota that bounds only what all clients hold together.
    pub fn without_shares(what: &'static str, limit: usize) -> Arc<Self> {
        Arc::new(Self { share: limit, ..Self::of(what, limit) })
    }

    /// A quota of which one client may hold `share`.
    pub fn with_share(what: &'static str, share: usize) -> Arc<Self> {
        Self::new(what, share + share / 3)
    }

    /// A quota of things that each take `weight` of this one too.
    pub fn of_things(
        self: &Arc<Self>,
        what: &'static str,
        limit: usize,
        weight: Weight,
    ) -> Arc<Self> {
        Arc::new(Self { memory: Some((self.clone(), weight)), ..Self::of(what, limit) })
    }

    /// Whether only what other clients hold could keep `client` from taking this much more.
    pub fn is_within_share(&self, client: &Client, amount: usize) -> bool {
        let own = self.held.lock().get(client).copied().unwrap_or(0);
        let fits = |(memory, weight): &(Arc<Self>, Weight)| {
            memory.is_within_share(client, amount * weight.bytes + weight.leaves_bytes)
        };
        own + amount <= self.share && self.memory.as_ref().is_none_or(fits)
    }

    /// Whether `client` would still have half of its share of memory after taking this much more.
    pub fn leaves_half(&self, client: &Client, amount: usize) -> bool {
        match &self.memory {
            Some((memory, weight)) => memory.leaves_half(client, amount * weight.bytes),
            None => self.is_within_share(client, amount + self.share / 2),
        }
    }

    pub fn take(self: &Arc<Self>, client: &Client, amount: usize) -> Result<Permit, Refusal> {
        let memory = self.memory.as_ref().map(|(memory, _)| memory.take(client, 0)).transpose()?;
        let memory = memory.map(Box::new);
        let mut permit = Permit { quota: self.clone(), client: client.clone(), amount: 0, memory };
        permit.grow_to(amount).map(|()| permit)
    }
}

impl Permit {
    pub fn grow_to(&mut self, amount: usize) -> Result<(), Refusal> {
        self.grow_leaving(amount, 0)
    }

    fn grow_leaving(&mut self, amount: usize, leaves: usize) -> Result<(), Refusal> {
        let Quota { what, limit, share, held, memory } = &*self.quota;
        let (more, mut held) = (amount.saturating_sub(self.amount), held.lock());
        let total = held.values().sum::<usize>();
        let own = held.entry(self.client.clone()).or_default();
        if more > 0 && *own + more + leaves > *share {
            let one = if self.client.role().is_some() { "address" } else { "process" };
            return Err(Refusal::Busy(format!("one {one} may hold at most {share} {what}")));
        }
        if more > 0 && total + more + leaves > *limit {
            return Err(Refusal::Busy(format!(
                "the node's clients may hold at most {limit} {what}"
            )));
        }
        if let Some((permit, (_, weight))) = self.memory.as_mut().zip(memory.as_ref()) {
            let leaves = leaves * weight.bytes + weight.leaves_bytes;
            permit.grow_leaving(amount * weight.bytes, leaves)?;
        }
        *own += more;
        self.amount += more;
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.quota.held.lock().retain(|client, held| {
            *held -= if *client == self.client { self.amount } else { 0 };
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
        let take_all = |client| std::iter::from_fn(|| quota.take(&client, 1).ok()).collect();
        let held: [Vec<Permit>; 3] = [1, 2, 3].map(Client::Process).map(take_all);
        assert_eq!(held.each_ref().map(Vec::len), [6, 2, 0]);
        drop(held);
        assert!(quota.held.lock().is_empty());
    }

    /// Bug 3042.
    #[test]
    fn things_without_a_limit_of_their_own_may_take_half_of_the_share_of_memory() {
        let weight = Weight { bytes: 10, leaves_bytes: 0 };
        let things = Quota::with_share("bytes", 600).of_things("things", usize::MAX, weight);
        let _held = things.take(&Client::Host, 10).unwrap();
        assert_eq!([20, 21].map(|more| things.leaves_half(&Client::Host, more)), [true, false]);
    }

    #[test]
    fn things_of_all_kinds_share_the_memory_and_large_ones_leave_some() {
        let memory = Quota::new("bytes", 1000);
        let [large, small] = [(250, 20), (10, 0)].map(|(bytes, leaves_bytes)| {
            memory.of_things("things", 100, Weight { bytes, leaves_bytes })
        });
        let take_all =
            |quota: &Arc<Quota>| std::iter::from_fn(|| quota.take(&Client::Host, 1).ok()).collect();
        let held: [Vec<Permit>; 2] = [&large, &small].map(take_all);
        assert_eq!(held.each_ref().map(Vec::len), [2, 25]);
        drop(held);
        assert!(memory.held.lock().is_empty());
    }
}
