//! The network. Each node has a namespace whose only link is a TUN device, and two threads here carry its packets.
//!
//! The kernel's own `netem` would do, but many kernels lack it, and it can't tell a fragment from a probe.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use keelway_fragment::{Fragment, SetKey};
use nix::sched::{CloneFlags, unshare};
use parking_lot::{Condvar, Mutex};

use crate::faults::DIES_AFTER;
use crate::{CHAIN_VERSION, Layout};

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 1, 0);
/// What Ethernet adds to an IP packet.
const FRAME_BYTES: usize = 38;
/// An uplink drops what would wait longer.
const UPLINK_QUEUE: Duration = Duration::from_millis(100);
/// Packets are handed over this much late at most, so that one wake-up serves several.
const TICK: Duration = Duration::from_micros(150);
const UDP: u8 = 17;
/// IPv4 and UDP.
const HEADER_BYTES: usize = 28;
const LATE: Duration = Duration::from_millis(5);

pub fn address(node: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + node as u32)
}

/// Moves the calling thread into a new namespace with the node's address, and returns its link.
pub fn enter(node: usize) -> anyhow::Result<File> {
    unshare(CloneFlags::CLONE_NEWNET).context("a network namespace needs root")?;
    let link = File::options().read(true).write(true).open("/dev/net/tun")?;
    attach(&link)?;
    let script = format!(
        "ip link set lo up; ip address add {}/16 dev tun0; ip link set tun0 txqueuelen 20000 up",
        address(node)
    );
    ensure!(Command::new("sh").args(["-ec", &script]).status()?.success(), "ip failed");
    Ok(link)
}

#[expect(unsafe_code, reason = "one ioctl")]
fn attach(link: &File) -> std::io::Result<()> {
    // SAFETY: all fields are integers. Without a name, the kernel calls the device `tun0`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
    // SAFETY: this request reads and writes one `ifreq`.
    let result = unsafe { libc::ioctl(link.as_raw_fd(), libc::TUNSETIFF, &raw mut request) };
    Ok(nix::Error::result(result).map(drop)?)
}

/// A packet on its way, by its time of arrival.
type Flying = Reverse<(Instant, Vec<u8>)>;

#[derive(Default)]
struct Downlink {
    packets: Mutex<BinaryHeap<Flying>>,
    changed: Condvar,
}

pub struct Links {
    layout: Arc<Layout>,
    downlinks: Vec<Downlink>,
    /// When the rack's uplink has carried all that it was given.
    rack_free_at: Mutex<Instant>,
    /// The sets after which their leaders die.
    last_sets: Vec<SetKey>,
    /// By node.
    dies_at: Vec<OnceLock<Instant>>,
    /// The fragments that have reached any node.
    pub fragments: AtomicU64,
    /// The IP bytes that the nodes have sent, lost or not.
    pub sent_bytes: AtomicU64,
    /// All packets that have been handed over, and those that were over 5 ms late by the rig's own fault.
    pub handed_over: [AtomicU64; 2],
}

impl Links {
    /// Carries packets between these devices until the process ends.
    pub fn start(
        layout: Arc<Layout>,
        devices: Vec<File>,
        last_sets: Vec<SetKey>,
    ) -> anyhow::Result<Arc<Self>> {
        let downlinks = devices.iter().map(|_| Downlink::default()).collect();
        let (fragments, sent_bytes, handed_over) = Default::default();
        let (rack_free_at, dies_at) =
            (Mutex::new(Instant::now()), devices.iter().map(|_| OnceLock::new()).collect());
        let links = Arc::new(Self {
            layout,
            downlinks,
            rack_free_at,
            last_sets,
            dies_at,
            fragments,
            sent_bytes,
            handed_over,
        });
        for (node, device) in devices.into_iter().enumerate() {
            let (up, down, copy) = (links.clone(), links.clone(), device.try_clone()?);
            std::thread::spawn(move || up.take_from(node, copy));
            std::thread::spawn(move || down.hand_to(node, device));
        }
        Ok(links)
    }

    fn take_from(&self, node: usize, mut device: File) {
        let (mut buffer, own_free_at) = ([0; 1500], Mutex::new(Instant::now()));
        while let Ok(length) = device.read(&mut buffer) {
            let (packet, now) = (&buffer[..length], Instant::now());
            let to = u32::from_be_bytes([16, 17, 18, 19].map(|at| buffer[at]));
            let to = to.wrapping_sub(FIRST_ADDRESS.to_bits()) as usize;
            let datagram = packet.get(HEADER_BYTES..).filter(|_| buffer[9] == UDP);
            let fragment = datagram.and_then(|it| Fragment::parse(it, CHAIN_VERSION).ok());
            let block =
                fragment.map(|it| it.slot().wrapping_sub(self.layout.first_slot()) as usize);
            if block.and_then(|it| self.layout.leaders.get(it)) == Some(&node)
                && fragment.is_some_and(|it| self.last_sets.contains(&it.key()))
            {
                self.dies_at[node].get_or_init(|| now + DIES_AFTER);
            }
            let (uplink, mbit) = self.layout.uplink(node, to);
            let mut free_at = uplink.map_or(&self.rack_free_at, |_| &own_free_at).lock();
            if buffer[0] >> 4 != 4
                || to >= self.downlinks.len()
                || [node, to].iter().any(|&it| self.dies_at[it].get().is_some_and(|&at| at <= now))
                || block.is_some_and(|it| self.layout.is_withheld(node, to, it))
                || *free_at > now + UPLINK_QUEUE
            {
                continue;
            }
            self.sent_bytes.fetch_add(length as u64, Relaxed);
            let bits = (length + FRAME_BYTES) as u64 * 8;
            let left_at = now.max(*free_at) + Duration::from_nanos(bits * 1000 / mbit);
            *free_at = left_at;
            drop(free_at);
            if rand::random_bool(self.layout.loss_percent(node, to, block) / 100.0) {
                continue;
            }
            self.fragments.fetch_add(block.is_some().into(), Relaxed);
            let (at, downlink) = (left_at + self.layout.delay(node, to), &self.downlinks[to]);
            let mut packets = downlink.packets.lock();
            if packets.peek().is_none_or(|first| at + TICK < first.0.0) {
                downlink.changed.notify_one();
            }
            packets.push(Reverse((at, packet.to_vec())));
        }
    }

    fn hand_to(&self, node: usize, mut device: File) {
        let Downlink { packets, changed } = &self.downlinks[node];
        loop {
            let mut waiting = packets.lock();
            match waiting.peek().map(|first| first.0.0) {
                None => changed.wait(&mut waiting),
                Some(at) if at > Instant::now() => _ = changed.wait_until(&mut waiting, at + TICK),
                Some(at) => {
                    let Some(Reverse((_, packet))) = waiting.pop() else { continue };
                    drop(waiting);
                    _ = device.write(&packet);
                    self.handed_over[0].fetch_add(1, Relaxed);
                    self.handed_over[1].fetch_add((at.elapsed() > LATE).into(), Relaxed);
                }
            }
        }
    }
}
