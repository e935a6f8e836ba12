//! Full load on a machine that loses power, whose link could not carry it.
//! `serve` sends on loopback while `watch` holds a connection to it, and names on it each slot
//! that it has sent. `watch` makes the same blocks from the seed, to know what is right.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::consumer::Link;
use crate::leader::{Chain, unchained_block};
use crate::node::Setup;
use crate::record::{SLOT_US, Sent, now_us};
use crate::scenario::Scenario;
use crate::traffic::{SLOTS_ENCODED_AHEAD, Traffic};

/// Enough to reach back over a quick reboot, to sets that the node has logged.
const SLOTS_SENT_AGAIN: u64 = 8;
const POLL: Duration = Duration::from_millis(50);

fn next_port(address: SocketAddr) -> Result<SocketAddr> {
    Ok(SocketAddr::new(address.ip(), address.port().checked_add(1).context("no next port")?))
}

/// Loads the node on `listen` for as long as a connection to the next port lasts.
pub async fn serve(setup: &Setup, listen: SocketAddr, link: Arc<Link>) -> Result<()> {
    let (chain, sets, orders) = (setup.chain, setup.scenario.sets_per_block, next_port(listen)?);
    let listener = TcpListener::bind(orders).await.with_context(|| format!("binding {orders}"))?;
    let ip = if listen.ip().is_unspecified() { Ipv4Addr::LOCALHOST.into() } else { listen.ip() };
    let node = SocketAddr::new(ip, listen.port());
    loop {
        let (mut watcher, _) = listener.accept().await?;
        let traffic = Traffic::start(chain, &setup.scenario, vec![node], link.clone())?;
        let again = tokio::task::spawn_blocking(move || send_again(chain, sets, node));
        // It fails once the watcher has hung up.
        name_sent_slots(&traffic.sent(), &mut watcher).await.ok();
        traffic.finish().await;
        again.await??;
    }
}

/// Tempts the node to repeat what it logged just before the loss, and finishes the slot it cut.
fn send_again(chain: Chain, sets: usize, node: SocketAddr) -> std::io::Result<()> {
    let (socket, tip) = (UdpSocket::bind((node.ip(), 0))?, chain.slot_at(now_us()));
    for slot in tip - SLOTS_SENT_AGAIN..tip {
        for fragments in unchained_block(chain, sets, slot).1 {
            fragments[16..48].iter().try_for_each(|it| socket.send_to(it, node).map(drop))?;
        }
    }
    Ok(())
}

async fn name_sent_slots(sent: &Mutex<Sent>, watcher: &mut TcpStream) -> std::io::Result<()> {
    let mut named = BTreeSet::new();
    loop {
        let times: Vec<_> = sent.lock().slots.iter().map(|it| (*it.0, it.1.sending())).collect();
        for (slot, time) in times {
            if let Some(time) = time.filter(|_| named.insert(slot)) {
                let words = [slot, time.start, time.end].map(u64::to_be_bytes);
                watcher.write_all(words.as_flattened()).await?;
            }
        }
        sleep(POLL).await;
    }
}

/// The watcher's side.
pub struct Order {
    listener: JoinHandle<()>,
    times: Arc<Mutex<Vec<[u64; 3]>>>,
    finished: Arc<AtomicBool>,
    leaders: thread::JoinHandle<Sent>,
}

impl Order {
    pub fn place(
        chain: Chain,
        scenario: &Scenario,
        node: SocketAddr,
        link: Arc<Link>,
    ) -> Result<Self> {
        let (times, finished) = (Arc::default(), Arc::new(AtomicBool::new(false)));
        // The other machine's clock may be a little behind.
        let (first, sets) =
            (chain.slot_at(now_us()) - SLOTS_SENT_AGAIN - 1, scenario.sets_per_block);
        let for_leaders = finished.clone();
        let leaders = thread::spawn(move || make_blocks(chain, sets, first, &for_leaders));
        let listener = tokio::spawn(listen(next_port(node)?, link, Arc::clone(&times)));
        Ok(Self { listener, times, finished, leaders })
    }

    pub async fn finish(self) -> Sent {
        self.listener.abort();
        // `serve` notices within two slots, and then sends what it has encoded.
        sleep(Duration::from_micros((SLOTS_ENCODED_AHEAD + 6) * SLOT_US)).await;
        self.finished.store(true, SeqCst);
        let mut sent = self.leaders.join().expect("panics abort");
        for &[slot, first_us, enough_us] in self.times.lock().iter() {
            for set in sent.slots.get_mut(&slot).into_iter().flat_map(|it| &mut it.sets) {
                (set.first_sent_us, set.enough_sent_us) = (first_us, enough_us);
            }
        }
        sent
    }
}

fn make_blocks(chain: Chain, sets: usize, mut slot: u64, finished: &AtomicBool) -> Sent {
    let (mut sent, mut end) = (Sent::default(), None);
    while end.is_none_or(|end| slot < end) {
        thread::sleep(Duration::from_micros(chain.start_us(slot).saturating_sub(now_us())));
        sent.slots.insert(slot, unchained_block(chain, sets, slot).0);
        slot += 1;
        end = end.or(finished.load(SeqCst).then(|| chain.slot_at(now_us())));
    }
    sent
}

/// Connects once to each run's `serve`.
async fn listen(orders: SocketAddr, link: Arc<Link>, times: Arc<Mutex<Vec<[u64; 3]>>>) {
    loop {
        let run = link.run.load(SeqCst);
        let read = async {
            if let Ok(mut sender) = TcpStream::connect(orders).await {
                let mut words = [[0; 8]; 3];
                while sender.read_exact(words.as_flattened_mut()).await.is_ok() {
                    times.lock().push(words.map(u64::from_be_bytes));
                }
            }
            std::future::pending::<Result<(), _>>().await
        };
        link.unless_replaced(run, read).await.ok();
    }
}
