//! `keelway peers import`: a peer list from Solana's stakes and gossip.
//!
//! Who is listed, and with what stake, depends on the stakes alone. So operators who import the same
//! epoch agree on the relay tree, whatever their gossip showed at the time.

mod solana;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use keelway_peers::{Peer, PeerList, StakeChange};
use keelway_signature::{PublicKey, without_secrets};

use self::solana::Snapshot;

/// An update drops the oldest stakes beyond this many epochs.
const EPOCHS_KEPT: usize = 4;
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
    /// The port of every member's node [default: its port in the --update list, or 8002]
    #[arg(long, value_name = "N")]
    port: Option<NonZero<u16>>,
    /// Use a member's `tvu` address instead, where getClusterNodes gives one
    #[arg(long)]
    tvu: bool,
    /// Keep this list's stakes up to --from-slot, its lines of stake 0, its ports and uploads, and addresses that gossip lacks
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
    let mut peers = with_stakes(old.as_ref().map_or(&[], PeerList::peers), &stakes, from_slot);
    set_addresses(&mut peers, from_slot, |peer| {
        let contact = snapshot.contacts.get(&peer.identity)?;
        let listed = if peer.address == Peer::UNKNOWN { USUAL_PORT } else { peer.address.port() };
        let port = args.port.map_or(listed, NonZero::get);
        Some(contact.tvu.filter(|_| args.tvu).unwrap_or((contact.ip, port).into()))
    });
    let list = PeerList::new(peers)?;
    match &args.out {
        Some(path) => replace(path, &list).with_context(|| path.display().to_string())?,
        None => write!(io::stdout(), "{list}")?,
    }
    let lacks_address = |key| list.find(key).is_some_and(|peer| peer.address == Peer::UNKNOWN);
    eprintln!(
        "{} members from slot {from_slot}, {} of them without an address; stakes fingerprint in that slot: {:016x}",
        stakes.len(),
        stakes.keys().filter(|key| lacks_address(key)).count(),
        list.fingerprint(from_slot..=from_slot),
    );
    Ok(ExitCode::SUCCESS)
}

/// The old peers and the new, with `stakes` in force from `from_slot` on.
fn with_stakes(old: &[Peer], stakes: &BTreeMap<PublicKey, u64>, from_slot: u64) -> Vec<Peer> {
    let earlier = old.iter().flat_map(|peer| &peer.stakes).map(|change| change.from_slot);
    let earlier: BTreeSet<_> = earlier.chain([0]).filter(|slot| *slot < from_slot).collect();
    let earlier: Vec<_> = earlier.into_iter().rev().take(EPOCHS_KEPT - 1).rev().collect();
    let new = stakes.keys().map(|&identity| {
        (identity, Peer { stakes: Box::new([]), ..Peer::new(identity, Peer::UNKNOWN, 0) })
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
        let mut changes: Vec<_> = kept.chain([next]).skip_while(|it| it.stake.is_none()).collect();
        changes.dedup_by_key(|change| change.stake);
        Peer { stakes: changes.into(), ..peer }
    });
    updated.filter(|peer| !peer.stakes.is_empty()).collect()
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

/// By a rename, so that a node that reloads meanwhile never reads half a list.
fn replace(path: &Path, list: &PeerList) -> io::Result<()> {
    use std::os::unix::fs::PermissionsExt;
    let path = std::fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
    let mut file = tempfile::Builder::new()
        .permissions(std::fs::Permissions::from_mode(0o644))
        .tempfile_in(path.parent().unwrap_or(&path))?;
    file.write_all(list.to_string().as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(&path).map(drop).map_err(|failed| failed.error)
}
