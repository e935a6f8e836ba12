//! What an observer needs before it can open its log: a key, the chain version and the slot lengths.

use std::sync::Arc;

use futures_util::{StreamExt, stream::FuturesOrdered};
use keelway_epochs::{EPOCH_FOLDER, Epochs};
use keelway_fragment::{Keypair, Signer};
use keelway_ledger::{LOG_FOLDER, LedgerError};
use keelway_log::state_file::{read_text, replace_text};
use keelway_log::{Disk, RealDisk};
use keelway_observers::Upstream;
use keelway_observers::message::Welcome;
use keelway_observers::net::{ask_chain, with_default_timing, without_dropped};
use keelway_peers::net::Endpoint;
use keelway_types::{Rules, SlotTiming};

use crate::chain::rpc;
use crate::settings::MemoryPlan;
use crate::{NodeError, Settings};

const KEY_FILE: &str = "observer-key.json";
/// The slot lengths that an upstream gave last, so that a restart needs none to answer.
const TIMING_FILE: &str = "upstream-slot-ms";
/// Likewise for the rules.
const RULES_FILE: &str = "upstream-rules";
/// A line for each named upstream that has a new address or key: as the setting has it, and as it is now.
const MOVES_FILE: &str = "upstream-moves";
/// Which upstream gave which leaders, and who signs for those that have a delegate.
const NOTES_FILE: &str = "upstream-notes";

/// The key in the data folder, which is made if it is missing.
pub fn own_key(settings: &Settings) -> Result<Arc<dyn Signer>, NodeError> {
    let folder = RealDisk::open_unlocked(&settings.data_dir).map_err(LedgerError::from)?;
    let path = settings.data_dir.join(KEY_FILE);
    if !path.try_exists()? {
        // A crash must not leave half a key, on which every later start would fail.
        let unfinished = format!("{KEY_FILE}.next");
        _ = folder.remove(&unfinished);
        let key = Keypair::generate();
        key.write_new(settings.data_dir.join(&unfinished))?;
        folder.rename(&unfinished, KEY_FILE).and_then(|()| folder.sync_folder())?;
        tracing::info!(identity = %key.public(), file = KEY_FILE, "made a key for this node");
    }
    Ok(Arc::new(Keypair::read(path)?))
}

/// Fills in what the settings leave to a trusted upstream. Only a node that has no log yet asks,
/// or one that has never been told the rules, as after an upgrade from 0.7.0.
pub fn adopt_chain(
    mut settings: Settings,
    signer: Arc<dyn Signer>,
    hosts_disk: Option<Arc<dyn Disk>>,
) -> Result<Settings, NodeError> {
    let is_new = rpc::lacks_log(&settings, hosts_disk);
    let needs_version = is_new && settings.leaves_version_open() && settings.rpc.is_empty();
    let takes_timing = settings.takes_timing_from_upstream();
    let mut timing = stored_timing(&settings);
    settings.upstreams_rules = stored_rules(&settings);
    let needs_rules =
        settings.takes_rules_from_upstream() && (is_new || settings.upstreams_rules.is_none());
    if needs_version || needs_rules || is_new && takes_timing {
        match rpc::block_on_own_thread(0, || ask(&settings, signer))? {
            Ok((welcome, rules))
                if [0, welcome.chain_version].contains(&settings.chain_version) =>
            {
                settings.upstreams_rules = rules;
                if is_new {
                    timing = welcome.timing();
                }
                if needs_version {
                    settings.chain_version = welcome.chain_version;
                }
            }
            Err(causes) if needs_version => return Err(NodeError::NoChainVersion(causes)),
            _ => {}
        }
    }
    Ok(with_timing(settings, timing))
}

/// Fails where an observer's start would on what its folder holds. It changes nothing.
pub fn check_folder(settings: &Settings, has_key: bool) -> Result<(), NodeError> {
    let key_file = settings.data_dir.join(KEY_FILE);
    if !has_key && key_file.try_exists()? {
        Keypair::read(key_file)?;
    }
    MemoryPlan::new(&with_timing(settings.clone(), stored_timing(settings)))?;
    Ok(())
}

fn with_timing(mut settings: Settings, upstreams: Option<SlotTiming>) -> Settings {
    if settings.takes_timing_from_upstream() {
        settings.slot_ms = upstreams.unwrap_or_default().changes().to_vec();
        settings.slot_ms_from_upstream = true;
    }
    settings.scaled_to_slots()
}

/// All are asked at once. Of those that answer, the first in the setting counts.
async fn ask(
    settings: &Settings,
    signer: Arc<dyn Signer>,
) -> Result<(Welcome, Option<Rules>), String> {
    let source = settings.peer_listen.unwrap_or(settings.listen).ip();
    let endpoint = &Endpoint::new(signer, settings.chain_version).with_source(source);
    // A reset of the log keeps the moves.
    let folder = RealDisk::open_read_only(&settings.data_dir);
    let moves = folder.map(|it| stored_moves(&it)).unwrap_or_default();
    let places = |&named: &Upstream| {
        moves.iter().filter(move |it| it[0] == named).map(|it| it[1]).chain([named])
    };
    let trusted = settings.upstream.iter().filter(|it| it.key.is_some()).flat_map(places);
    let calls = trusted.map(async |it| {
        ask_chain(endpoint, it).await.map_err(|error| format!("{}: {error}", it.address))
    });
    let (mut answers, mut failures) = (FuturesOrdered::from_iter(calls), Vec::new());
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(answer) => return Ok(answer),
            Err(cause) => failures.push(cause),
        }
    }
    let key = endpoint.identity();
    Err(format!("no upstream has given the chain version to {key}: {}", failures.join("; ")))
}

pub fn stored_timing(settings: &Settings) -> Option<SlotTiming> {
    let text = read_text(&RealDisk::open_read_only(&settings.data_dir).ok()?, TIMING_FILE);
    let changes = text.split_whitespace().map(|word| word.parse().ok());
    SlotTiming::new(changes.collect::<Option<Vec<_>>>()?).ok()
}

/// Stores the rules and slot lengths that a start has taken, or would take without the setting.
pub fn store_first_timing(folder: &dyn Disk, settings: &Settings) {
    // First, since stored lengths without a note count as the first upstream's.
    if settings.may_take_timing_from_upstream() && read_text(folder, TIMING_FILE).trim().is_empty()
    {
        store_notes(folder, with_default_timing(&stored_notes(folder)));
    }
    if settings.slot_ms_from_upstream {
        store_timing(folder, &settings.slot_timing());
    }
    settings.upstreams_rules.inspect(|&rules| store_rules(folder, rules));
}

fn stored_rules(settings: &Settings) -> Option<Rules> {
    let text = read_text(&RealDisk::open_read_only(&settings.data_dir).ok()?, RULES_FILE);
    Rules::from_repr(text.trim().parse().ok()?)
}

pub fn store_rules(folder: &dyn Disk, rules: Rules) {
    let text = (rules as u8).to_string();
    if read_text(folder, RULES_FILE).trim() != text
        && let Err(error) = replace_text(folder, RULES_FILE, text)
    {
        tracing::warn!(%error, %rules, "could not store the upstream's rules; set `rules`");
    }
}

/// Says whether the file has changed. If that fails, the next start has the old lengths until an upstream answers.
pub fn store_timing(folder: &dyn Disk, timing: &SlotTiming) -> bool {
    let text = String::from_iter(timing.changes().iter().map(|change| format!("{change}\n")));
    read_text(folder, TIMING_FILE).trim_end() != text.trim_end()
        && replace_text(folder, TIMING_FILE, text).is_ok()
}

pub fn stored_moves(folder: &dyn Disk) -> Vec<[Upstream; 2]> {
    let parse = |line: &str| {
        let (named, present) = line.split_once(' ')?;
        Some([named.parse().ok()?, present.trim().parse().ok()?])
    };
    read_text(folder, MOVES_FILE).lines().filter_map(parse).collect()
}

pub fn store_moves(folder: &dyn Disk, moves: &[[Upstream; 2]]) {
    let text = String::from_iter(moves.iter().map(|[named, now]| format!("{named} {now}\n")));
    if let Err(error) = replace_text(folder, MOVES_FILE, text) {
        tracing::warn!(%error, "could not store where an upstream is now; put that into `upstream`");
    }
}

/// Revokes the leaders that came only from upstreams whose keys the settings no longer name.
/// If they were only left out, they would be back in force once another upstream is noted for their slots.
pub fn forget_dropped_upstreams(settings: &Settings) -> Result<(), NodeError> {
    let Ok(folder) = RealDisk::open_read_only(&settings.data_dir) else { return Ok(()) };
    let moves = stored_moves(&folder);
    let is_named = |key| settings.upstream.iter().any(|it| it.key == key);
    let is_renamed = |key| moves.iter().any(|[old, new]| old.key == key && is_named(new.key));
    let is_dropped = |key| !is_named(Some(key)) && !is_renamed(Some(key));
    let (stored, timing) = (stored_notes(&folder), stored_timing(settings));
    let (notes, slots) = without_dropped(&stored, timing.as_ref(), &settings.upstream, is_dropped);
    if !slots.is_empty() || notes.trim_end() != stored.trim_end() {
        let folder = RealDisk::open_unlocked(&settings.data_dir).map_err(LedgerError::from)?;
        // A node that still runs in this folder keeps its leaders.
        let _lock = folder.subfolder(LOG_FOLDER).map_err(LedgerError::from)?;
        let disk = folder.subfolder(EPOCH_FOLDER).map_err(LedgerError::from)?;
        Epochs::in_data_dir(&settings.data_dir, settings.chain_version).revoke(&slots, &disk)?;
        store_notes(&folder, notes);
    }
    Ok(())
}

pub fn stored_notes(folder: &dyn Disk) -> String {
    read_text(folder, NOTES_FILE)
}

pub fn store_notes(folder: &dyn Disk, notes: String) {
    if let Err(error) = replace_text(folder, NOTES_FILE, notes) {
        tracing::warn!(%error, "could not store which upstream gave which leaders");
    }
}
