//! `keelway init`: a folder with a commented config and an identity key. It replaces nothing.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{self, Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use keelway_node::settings::{Size, TipSource};
use keelway_node::{Settings, SettingsArgs};
use keelway_signature::Keypair;

use super::log_room::{describe_cover, room_bytes};
use super::quoted;

pub const CONFIG_NAME: &str = "keelway.toml";

#[derive(clap::Args)]
pub struct Args {
    /// The folder for keelway.toml and identity.json. It is created if necessary, and no file in it is replaced
    #[arg(default_value = ".")]
    folder: PathBuf,
    #[command(flatten, next_help_heading = "Settings to write into the config")]
    settings: SettingsArgs,
}

pub fn run(Args { folder, settings }: Args) -> anyhow::Result<ExitCode> {
    let config = folder.join(CONFIG_NAME);
    ensure!(
        !config.exists(),
        "{} already exists; edit it, or name another folder",
        config.display()
    );

    let has_log_limit = settings.is_given("log-limit");
    let (mut settings, mut missing) = settings.load_partial()?;
    make_paths_absolute(&mut settings)?;
    // The paths chosen here are relative to the config, so the folder can be moved.
    let mut new_folders = vec![folder.clone()];
    // A node that joins by entrypoint gets its leaders with its stakes, from an RPC or its host.
    // A host that sets the tip may give them too, and an empty folder would stop the start.
    if settings.schedule.is_empty()
        && !settings.is_told_of_chain()
        && settings.entrypoint.is_empty()
        && settings.rotation.is_empty()
        && settings.tip != TipSource::Host
    {
        settings.schedule.push("schedules".into());
        new_folders.push(folder.join("schedules"));
    }
    if settings.data_dir.as_os_str().is_empty() {
        settings.data_dir = "data".into();
    }
    if !has_log_limit {
        let data_dir = folder.join(&settings.data_dir);
        let room = room_bytes(&data_dir).with_context(|| format!("folder {}", data_dir.display()));
        settings.log_limit = log_limit_for(room?);
    }
    missing.retain(|name| *name != "data-dir");
    let identity = folder.join(settings.identity.get_or_insert_with(|| "identity.json".into()));
    settings.validate()?;

    for folder in new_folders {
        fs::create_dir_all(&folder).with_context(|| format!("folder {}", folder.display()))?;
    }
    let kept_key = identity.exists();
    if !kept_key {
        let name = identity.file_name().unwrap_or_default().to_string_lossy();
        let is_key = keelway_signature::without_secrets(&name) != name;
        anyhow::ensure!(!is_key, "`identity` must be the path of a keypair file, and not a key");
        Keypair::generate().write_new(&identity)?;
    }
    let public = Keypair::read(&identity)?.public();
    // An RPC's URL may hold a secret.
    let mode = if settings.rpc.is_empty() { 0o666 } else { 0o600 };
    write_new(&folder, &config, &settings.to_commented_toml(&missing), mode)
        .with_context(|| format!("config {}", config.display()))?;

    let mut out = io::stdout().lock();
    writeln!(out, "Wrote {}", config.display())?;
    writeln!(out, "{} {}", if kept_key { "Kept " } else { "Wrote" }, identity.display())?;
    writeln!(out, "\nA log-limit of {} {}.", settings.log_limit, describe_cover(&settings))?;
    writeln!(out, "\nIdentity, for peer lists: {public}\n\nNext:")?;
    if !missing.is_empty() {
        writeln!(out, "  set {} in the config", missing.join(" and "))?;
    }
    if settings.schedule.first().is_some_and(|path| path.is_relative()) {
        let schedules = quoted(&folder.join("schedules/EPOCH.json"));
        writeln!(
            out,
            "  solana leader-schedule --output json | keelway schedule save {schedules}"
        )?;
    }
    writeln!(out, "  keelway doctor --config {0}\n  keelway run --config {0}", quoted(&config))?;
    Ok(ExitCode::SUCCESS)
}

/// Half of the room, since a validator's own ledger often shares the disk, as a round number.
fn log_limit_for(room_bytes: u64) -> Size {
    match (room_bytes / 2) >> 20 {
        mib @ 1024.. => Size::mib(mib / 1024 * 1024),
        mib => Size::mib(mib.max(1)),
    }
}

/// A flag's path starts at the working folder, but the same text in the config would start there.
pub fn make_paths_absolute(settings: &mut Settings) -> anyhow::Result<()> {
    for path in settings.paths_mut() {
        *path = path::absolute(&path)?;
        ensure!(path.to_str().is_some(), "{path:?} is not UTF-8, so a config can't name it");
    }
    Ok(())
}

/// All or nothing, so that a failed run can be repeated.
fn write_new(folder: &Path, path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let permissions = fs::Permissions::from_mode(mode);
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(folder)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    fs::File::open(folder)?.sync_all()
}
