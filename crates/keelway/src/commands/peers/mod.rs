//! `keelway peers import`: a peer list from Solana's stakes and gossip.
//!
//! Who is listed, and with what stake, depends on the stakes alone. So operators who import the same
//! epoch agree on the relay tree, whatever their gossip showed at the time.

mod epochs;
mod imports;
mod merge;
mod rotations;
mod solana;

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use keelway_fragment::Schedule;
use keelway_peers::{Peer, PeerList, StakeChange};
use keelway_signature::without_secrets;

use self::epochs::Epochs;
use self::imports::Imports;
use self::merge::{follow_rotations, set_addresses, with_stakes};
use self::rotations::Rotation;
use self::solana::Snapshot;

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
    /// Add the imported stakes to this list. Its other stakes, ports, uploads and planned key rotations are kept, as are addresses that gossip lacks
    #[arg(long, value_name = "LIST", requires = "from_slot")]
    update: Option<PathBuf>,
    /// The slot from which the imported stakes apply
    #[arg(long, value_name = "SLOT", requires = "update")]
    from_slot: Option<u64>,
    /// An epoch's length and first slot, such as 8192@16384 [default: Solana's epochs of 432,000 slots, if this import or an earlier one begins such an epoch]
    #[arg(long, value_name = "SLOTS@FIRST", requires = "update")]
    epochs: Option<Epochs>,
    /// Write the list to this file instead of printing it
    #[arg(long, value_name = "LIST")]
    out: Option<PathBuf>,
}

impl Import {
    fn port_of_new_members(&self) -> u16 {
        self.port.map_or(USUAL_PORT, NonZero::get)
    }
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

    let old = args.update.as_deref().map(PeerList::from_file_with_text).transpose()?;
    let from_slot = args.from_slot.unwrap_or(0);
    let mut imports = Imports::in_comments_of(old.as_ref().map_or("", |(_, text)| text))?;
    let is_repeat = imports.slots().contains(&from_slot);
    let epochs = args.epochs.or_else(|| Epochs::shown_by(imports.slots(), from_slot));
    let epoch_slots = epochs.map_or(Schedule::SLOTS_PER_EPOCH, |it| it.slots);
    let replaced = imports.add(from_slot, epochs);
    let mut old = old.map(|(list, _)| list.peers().to_vec()).unwrap_or_default();
    let later_imports = Vec::from_iter(imports.after(from_slot));
    for peer in &mut old {
        // A later import set every stake, though the list shows only those that it changed.
        let slots = peer.stakes.iter().map(|it| it.from_slot).chain(later_imports.iter().copied());
        let kept = BTreeSet::from_iter(slots.filter(|slot| !replaced.contains(slot)));
        let change = |from_slot| StakeChange { from_slot, stake: peer.stake_at(from_slot) };
        peer.stakes = kept.into_iter().map(change).collect();
    }
    let planned = imports.planned(&old);
    let kept = follow_rotations(&mut stakes, &planned, from_slot, epoch_slots);
    let mut peers = with_stakes(&old, &stakes, from_slot, epoch_slots, &later_imports);
    set_addresses(&mut peers, from_slot, |peer| {
        // Gossip does not know a planned key yet. If it shares the old key's address, it moves with that.
        let contact = snapshot.contacts.get(&peer.identity).or_else(|| {
            let old_key = planned.iter().find(|it| it.new == peer.identity)?.old;
            old.iter().find(|it| (it.identity, it.address) == (old_key, peer.address))?;
            snapshot.contacts.get(&old_key)
        })?;
        let port = match peer.address {
            Peer::UNKNOWN => args.port_of_new_members(),
            listed => listed.port(),
        };
        Some(contact.tvu.filter(|_| args.tvu).unwrap_or((contact.ip, port).into()))
    });
    let rotations = imports.rotations(&old);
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
    tell(format!(
        "{} members from slot {from_slot}, {} of them without an address; stakes fingerprint in that slot: {:016x}",
        stakes.len(),
        stakes.keys().filter(|key| lacks_address(key)).count(),
        list.fingerprint(from_slot..=from_slot),
    ));
    for slot in replaced {
        tell(format!("this replaces the import at slot {slot}"));
    }
    for slot in later_imports.iter().filter(|_| epochs.is_none()) {
        tell(format!(
            "kept the import at slot {slot}, which may be a later epoch's; if it is a mistake in this one, add --epochs"
        ));
    }
    for Rotation { slot, old, new } in &kept {
        tell(format!("kept the rotation at slot {slot}: {new} has the stake of {old}"));
    }
    for Rotation { slot, old: old_key, new } in rotations {
        let was_in_force =
            old.iter().any(|it| it.identity == new && it.stake_at(from_slot) > Some(0));
        if was_in_force && stakes.contains_key(&old_key) && !stakes.contains_key(&new) {
            tell(format!(
                "this undoes the rotation at slot {slot}: {old_key} has the stake of {new}"
            ));
        }
    }
    for peer in old.iter().filter(|_| !is_repeat && from_slot > 0) {
        let stake = list.find(&peer.identity).and_then(|it| it.stake_at(from_slot));
        let is_kept = kept.iter().any(|it| it.new == peer.identity);
        if !is_kept && peer.stakes.iter().any(|it| it.from_slot == from_slot && it.stake != stake) {
            tell(format!("this replaces the change of {} at slot {from_slot}", peer.identity));
        }
    }
    for &slot in change_slots.iter().filter(|slot| **slot > from_slot) {
        let fingerprint = list.fingerprint(slot..=slot);
        tell(format!("kept a change at slot {slot}, with the fingerprint {fingerprint:016x}"));
    }
    Ok(ExitCode::SUCCESS)
}

/// Standard output may be the list, and standard error may be closed.
fn tell(line: String) {
    _ = writeln!(io::stderr(), "{line}");
}
