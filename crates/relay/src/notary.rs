//! Signs permits on a thread of its own. A host's signer may be slow, as a hardware key is, and the
//! rest of the block must not wait for it.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use keelway_intake::Relayed;
use keelway_peers::{Counter, Peer, PeerIndex};

use crate::echoes::ECHO_WAIT;
use crate::permit::Permits;
use crate::route::{Routes, fragment_id};
use crate::{Shared, Slots};

/// The notary is given no more than it can sign in this time, and at most 5 MB.
const LONGEST_BACKLOG: Duration = Duration::from_millis(50);
const MOST_WAITING: usize = 4096;
/// A round waits for its permits if they should take no longer than this. On a local network a
/// substitute would otherwise recover the set first, and then it takes no permit.
const QUICK: Duration = Duration::from_millis(2);
/// That wait ends after this long, so a signer that hangs costs one round this much.
const PATIENCE: Duration = Duration::from_millis(20);
/// Signed fragments are handed over together, unless the first would wait longer than this.
const GATHERING: Duration = Duration::from_micros(500);

struct Request {
    routes: Arc<Routes>,
    substitute: PeerIndex,
    fragment: Relayed,
    asked_at: Instant,
}

#[derive(Default)]
struct Load {
    waiting: AtomicUsize,
    /// A moving average. The fragments of one run and position share a permit.
    nanos_per_fragment: AtomicU64,
}

/// Its thread starts with the first request, and ends when this is dropped.
#[derive(Default)]
pub(super) struct Notary {
    requests: Option<mpsc::Sender<Request>>,
    load: Arc<Load>,
}

impl Notary {
    /// How many more fragments it can sign in time. An idle one takes one, or it would never learn
    /// that its signer is quick again.
    pub fn room(&self) -> usize {
        let each = self.load.nanos_per_fragment.load(Relaxed).max(1);
        let most = (LONGEST_BACKLOG.as_nanos() as u64 / each) as usize;
        most.clamp(1, MOST_WAITING).saturating_sub(self.load.waiting.load(Relaxed))
    }

    /// Takes fragments with their substitutes, and returns the datagrams that have their permits by now.
    pub fn exchange(
        &mut self,
        shared: &Arc<Shared>,
        slots: &impl Slots,
        routes: &Arc<Routes>,
        fragments: &[(PeerIndex, &Relayed)],
    ) -> Vec<(SocketAddr, Vec<u8>)> {
        let load = self.load.clone();
        let takes =
            Duration::from_nanos(load.nanos_per_fragment.load(Relaxed) * fragments.len() as u64);
        let is_quick = load.waiting.load(Relaxed) == 0 && takes <= QUICK;
        fragments.iter().for_each(|&(to, it)| self.ask(shared, slots, routes, to, it));
        let mut queue = shared.queue.lock();
        shared.changed.wait_while_for(
            &mut queue,
            |_| is_quick && load.waiting.load(Relaxed) > 0,
            PATIENCE,
        );
        std::mem::take(&mut queue.permitted)
    }

    fn ask(
        &mut self,
        shared: &Arc<Shared>,
        slots: &impl Slots,
        routes: &Arc<Routes>,
        substitute: PeerIndex,
        fragment: &Relayed,
    ) {
        if self.requests.is_none() {
            let (sender, requests) = mpsc::channel();
            let (shared, slots, load) = (shared.clone(), slots.clone(), self.load.clone());
            let thread = std::thread::Builder::new().name("kw-permits".into()).spawn(move || {
                slots.place_thread();
                serve(&requests, &shared, &load);
            });
            self.requests = thread.ok().map(|_| sender);
        }
        let (routes, fragment, asked_at) = (routes.clone(), fragment.clone(), Instant::now());
        let request = Request { routes, substitute, fragment, asked_at };
        self.load.waiting.fetch_add(1, Relaxed);
        if self.requests.as_ref().is_none_or(|it| it.send(request).is_err()) {
            // Without a thread it is as slow as can be, so that fragments stay with their relays.
            self.load.nanos_per_fragment.store(LONGEST_BACKLOG.as_nanos() as u64, Relaxed);
            self.load.waiting.fetch_sub(1, Relaxed);
            shared.counters.add(Counter::RelayDropped, 1);
        }
    }
}

fn serve(requests: &mpsc::Receiver<Request>, shared: &Shared, load: &Load) {
    let mut permits = Permits::default();
    while let Ok(first) = requests.recv() {
        let (began, mut permitted, mut taken) = (Instant::now(), Vec::new(), 0);
        let more = || (began.elapsed() < GATHERING).then(|| requests.try_recv().ok())?;
        for request in [first].into_iter().chain(std::iter::from_fn(more)) {
            let Request { routes, substitute, fragment, asked_at } = request;
            if let Some((list, key)) = routes.list.as_ref().zip(routes.signer.as_deref())
                && asked_at.elapsed() < ECHO_WAIT
            {
                let (to, since) = (list.peer(substitute), Instant::now());
                let permit =
                    permits.sign(fragment_id(fragment.key, fragment.position), &to.identity, key);
                let (took, mean) = (since.elapsed().as_nanos() as u64, &load.nanos_per_fragment);
                // One signature that the scheduler interrupts must count for little.
                mean.store((mean.load(Relaxed) * 63 + took) / 64, Relaxed);
                let datagram = [&fragment.bytes[..], &permit].concat();
                permitted.extend((to.address != Peer::UNKNOWN).then_some((to.address, datagram)));
            } else {
                shared.counters.add(Counter::RelayDropped, 1);
            }
            taken += 1;
        }
        let mut queue = shared.queue.lock();
        queue.permitted.append(&mut permitted);
        load.waiting.fetch_sub(taken, Relaxed);
        drop(queue);
        shared.changed.notify_one();
    }
}
