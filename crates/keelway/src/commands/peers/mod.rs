//! `keelway peers import`: a peer list from Solana's stakes and gossip.
//!
//! Who is listed, and with what stake, depends on the stakes alone. So operators who import the same
//! epoch agree on the relay tree, whatever their gossip showed at the time.

mod imports;
mod rotations;
mod solana;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use keelway_fragment::Schedule;
use keelway_peers::{Peer, PeerList, StakeChange};
use keelway_signature::{PublicKey, without_secrets};

use self::imports::Imports;
use self::rotations::Rotation;
use self::solana::Snapshot;

/// An update keeps the stakes of this many epochs, its own included.
const EPOCHS_KEPT: u64 = 4;
const USUAL_PORT: u16 = 8002;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a peer list from Solana's stakes and gossip
    Import(Import),
}

#[derive(clap::Args)]
struct Import {
    /// What `solana validators` and `solana gossip` print with `--output json`, or the replies to
    /// getVoteAccounts and getClusterNodes, in any order
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// The port of each member's node, unless the --update list has its address [default: 8002]
    #[arg(long, value_name = "N")]
    port: Option<NonZero<u16>>,
    /// Use a member's `tvu` address instead, where getClusterNodes gives one
    #[arg(long)]
    tvu: bool,
    /// Keep this list's stakes before and after --from-slot, its planned rotations, its lines of stake 0, its ports and uploads, and addresses that gossip lacks
    #[arg(long, value_name = "LIST", requires = "from_slot")]
    update: Option<PathBuf>,
    /// The first slot with the imported stakes
    #[arg(long, value_name = "SLOT", requires = "update")]
    from_slot: Option<u64>,
    /// Replace this file with the list, in place of printing it
    #[arg(long, value_name = "LIST")]
    out: Option<PathBuf>,
}

pub fn run(Args { action: Action::Import(args) }: Args) -> anyhow::Result<ExitCode> {
    let mut snapshot = Snapshot::default();
    for file in &args.files {
        let named = |why| anyhow!("{}: {}", file.display(), without_secrets(format!("{why:#}")));
        snapshot.read(file).map_err(named)?;
    }
    let mut stakes = (snapshot.stakes.take())
        .context("no file gives stakes; add what `solana validators --output json` prints")?;
    stakes.retain(|_, stake| *stake > 0);
    ensure!(!stakes.is_empty(), "no validator has any stake");
    ensure!(
        args.update.is_some() || !snapshot.contacts.is_empty(),
        "no file gives addresses; add what `solana gossip --output json` prints"
    );

    let old = args.update.as_deref().map(PeerList::from_file).transpose()?;
    let from_slot = args.from_slot.unwrap_or(0);
    let mut imports = args.update.as_deref().map(Imports::in_file).transpose()?.unwrap_or_default();
    let is_repeat = imports.has(from_slot);
    let replaced = imports.add(from_slot);
    let mut old = old.map(|list| list.peers().to_vec()).unwrap_or_default();
    let later_imports = Vec::from_iter(imports.after(from_slot));
    for peer in &mut old {
        // A later import set every stake, though the list shows only those that it changed.
        let slots = peer.stakes.iter().map(|it| it.from_slot).chain(later_imports.iter().copied());
        let kept = BTreeSet::from_iter(slots.filter(|slot| !replaced.contains(slot)));
        let change = |from_slot| StakeChange { from_slot, stake: peer.stake_at(from_slot) };
        peer.stakes = kept.into_iter().map(change).collect();
    }
    let planned = imports.planned(&old);
    let kept = follow_rotations(&mut stakes, &planned, from_slot);
    let mut peers = with_stakes(&old, &stakes, from_slot, &later_imports);
    set_addresses(&mut peers, from_slot, |peer| {
        let contact = snapshot.contacts.get(&peer.identity)?;
        let port = match peer.address {
            Peer::UNKNOWN => args.port.map_or(USUAL_PORT, NonZero::get),
            listed => listed.port(),
        };
        Some(contact.tvu.filter(|_| args.tvu).unwrap_or((contact.ip, port).into()))
    });
    imports.note_rotations(&peers, &planned);
    let list = PeerList::new(peers)?;
    let changes = list.peers().iter().flat_map(|peer| &peer.stakes);
    let change_slots: BTreeSet<_> = changes.map(|change| change.from_slot).collect();
    let text = format!("{}{list}", imports.comment(&change_slots, from_slot));
    match &args.out {
        Some(path) => super::whole_file::write(path, &[text])?,
        None => write!(io::stdout(), "{text}")?,
    }
    let lacks_address = |key| list.find(key).is_some_and(|peer| peer.address == Peer::UNKNOWN);
    _ = writeln!(
        io::stderr(),
        "{} members from slot {from_slot}, {} of them without an address; stakes fingerprint in that slot: {:016x}",
        stakes.len(),
        stakes.keys().filter(|key| lacks_address(key)).count(),
        list.fingerprint(from_slot..=from_slot),
    );
    for slot in replaced {
        _ = writeln!(io::stderr(), "this replaces the import at slot {slot}");
    }
    for Rotation { slot, old, new } in &kept {
        _ = writeln!(
            io::stderr(),
            "kept the rotation at slot {slot}: {new} has the stake of {old}"
        );
    }
    for peer in old.iter().filter(|_| !is_repeat && from_slot > 0) {
        let stake = list.find(&peer.identity).and_then(|it| it.stake_at(from_slot));
        let is_kept = kept.iter().any(|it| it.new == peer.identity);
        if !is_kept && peer.stakes.iter().any(|it| it.from_slot == from_slot && it.stake != stake) {
            let key = peer.identity;
            _ = writeln!(io::stderr(), "this replaces the change of {key} at slot {from_slot}");
        }
    }
    for &slot in change_slots.iter().filter(|slot| **slot > from_slot) {
        let fingerprint = list.fingerprint(slot..=slot);
        _ = writeln!(
            io::stderr(),
            "kept a change at slot {slot}, with the fingerprint {fingerprint:016x}"
        );
    }
    Ok(ExitCode::SUCCESS)
}

/// Gives each new key its old key's stake, and returns those rotations. Stakes are taken in the epoch
/// before `from_slot`, so they may be older than a rotation in that epoch.
fn follow_rotations(
    stakes: &mut BTreeMap<PublicKey, u64>,
    planned: &[Rotation],
    from_slot: u64,
) -> Vec<Rotation> {
    let mut kept = Vec::new();
    for rotation in planned {
        if from_slot.checked_sub(rotation.slot).is_some_and(|age| age < Schedule::SLOTS_PER_EPOCH)
            && !stakes.contains_key(&rotation.new)
            && let Some(stake) = stakes.remove(&rotation.old)
        {
            stakes.insert(rotation.new, stake);
            kept.push(*rotation);
        }
    }
    kept
}

/// The old peers and the new, with `stakes` in force from `from_slot` until a peer's next change.
/// A new peer was in none of the `later_imports`.
fn with_stakes(
    old: &[Peer],
    stakes: &BTreeMap<PublicKey, u64>,
    from_slot: u64,
    later_imports: &[u64],
) -> Vec<Peer> {
    let earlier = earlier_slots_kept(old, from_slot);
    let new = stakes.keys().map(|&identity| {
        let absent = later_imports.iter().map(|&from_slot| StakeChange { from_slot, stake: None });
        (identity, Peer { stakes: absent.collect(), ..Peer::new(identity, Peer::UNKNOWN, 0) })
    });
    let mut peers: BTreeMap<_, _> = new.collect();
    peers.extend(old.iter().map(|peer| (peer.identity, peer.clone())));
    let updated = peers.into_values().map(|peer| {
        // The oldest stakes that are kept stand for all earlier slots.
        let kept = earlier.iter().enumerate().map(|(nth, &slot)| StakeChange {
            from_slot: if nth == 0 { 0 } else { slot },
            stake: peer.stake_at(slot),
        });
        // Solana knows nothing of a member that an operator has listed only to get fragments.
        let listener = peer.stake_at(from_slot).filter(|stake| *stake == 0);
        let next =
            StakeChange { from_slot, stake: stakes.get(&peer.identity).copied().or(listener) };
        let later = peer.stakes.iter().copied().filter(|change| change.from_slot > from_slot);
        let mut changes: Vec<_> =
            kept.chain([next]).chain(later).skip_while(|it| it.stake.is_none()).collect();
        changes.dedup_by_key(|change| change.stake);
        Peer { stakes: changes.into(), ..peer }
    });
    updated.filter(|peer| !peer.stakes.is_empty()).collect()
}

/// The slots before `from_slot` at which stakes that are kept begin. They are counted in slots, since a
/// change may be a key's rotation that is yet to come. Short epochs go once the list is full.
fn earlier_slots_kept(old: &[Peer], from_slot: u64) -> Vec<u64> {
    let all = old.iter().flat_map(|peer| &peer.stakes).map(|change| change.from_slot);
    let all: BTreeSet<_> = all.chain([0, from_slot]).collect();
    let horizon = from_slot.saturating_sub((EPOCHS_KEPT - 1) * Schedule::SLOTS_PER_EPOCH);
    let oldest = all.range(..=horizon).next_back().copied().unwrap_or(0);
    let room = PeerList::MOST_CHANGE_SLOTS.saturating_sub(all.range(from_slot..).count());
    let kept = all.range(oldest..from_slot).rev().take(room.max(EPOCHS_KEPT as usize - 1));
    Vec::from_iter(kept.copied()).into_iter().rev().collect()
}

/// Where two members would share an address in some slot, the larger stake gets it. The other is
/// found once its node greets this one. A validator that changes its identity keeps it under both.
fn set_addresses(peers: &mut [Peer], slot: u64, gossiped: impl Fn(&Peer) -> Option<SocketAddr>) {
    peers.sort_by_key(|peer| Reverse((gossiped(peer).is_some(), peer.stake_at(slot))));
    let changes = peers.iter().flat_map(|peer| &peer.stakes);
    let first_slots: BTreeSet<_> = changes.map(|change| change.from_slot).collect();
    let mut taken = BTreeSet::new();
    for peer in peers {
        let address = gossiped(peer).unwrap_or(peer.address);
        let staked = first_slots.iter().filter(|slot| peer.stake_at(**slot).is_some());
        let needed: BTreeSet<_> = staked.map(|&slot| (address, slot)).collect();
        peer.address = if taken.is_disjoint(&needed) { address } else { Peer::UNKNOWN };
        taken.extend(needed.into_iter().filter(|_| peer.address == address));
    }
}
