//! `keelway chain new`: a folder for each member of a new chain, with all that its node needs.

use std::fs;
use std::io::{self, Write};
use std::net::{Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::str::FromStr;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use keelway_node::settings::StakedKey;
use keelway_node::{Settings, SettingsArgs};
use keelway_peers::{Peer, PeerList};
use keelway_signature::{Keypair, PublicKey};

use super::init::{CONFIG_NAME, make_paths_absolute};
use super::{quoted, whole_file};

const KEY_NAME: &str = "identity.json";
const PEERS_NAME: &str = "peers.txt";
/// These differ between members, or would take the place of what the members' list gives.
const NOT_GIVEN: [&str; 9] = [
    "listen",
    "identity",
    "data-dir",
    "peers",
    "rotation",
    "entrypoint",
    "upstream",
    "rpc",
    "advertise",
];

/// Each names a port or a file that only one node can have.
const ONE_TO_A_MACHINE: [&str; 5] =
    ["api-listen", "api-socket", "entries-listen", "peer-listen", "solana-gossip"];

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write the folders DIR/1, DIR/2 and so on, each with everything that one member's node needs
    New {
        /// A new or empty folder
        #[arg(value_name = "DIR")]
        folder: PathBuf,
        /// One member: its public key, its node's IP address and port, and its stake. Leave out KEY@ to get a new key. The default stake is 1
        #[arg(long, value_name = "KEY@ADDR[=STAKE]", required = true, num_args = 1..)]
        member: Vec<Member>,
        #[command(flatten, next_help_heading = "Settings to write into each config")]
        settings: SettingsArgs,
    },
}

#[derive(Clone)]
struct Member {
    key: Option<PublicKey>,
    address: SocketAddr,
    stake: u64,
}

impl FromStr for Member {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (text, stake) = text.split_once('=').unwrap_or((text, "1"));
        let (key, address) = text.split_once('@').map_or((None, text), |(key, at)| (Some(key), at));
        Ok(Self {
            key: key.map(str::parse).transpose().map_err(|_| "KEY is a base58 public key")?,
            address: address
                .parse()
                .map_err(|_| "ADDR is an IP address with a port, such as 192.0.2.1:8002")?,
            stake: stake.parse().map_err(|_| "STAKE is a whole number")?,
        })
    }
}

pub fn run(
    Args { action: Action::New { folder, member: members, settings } }: Args,
) -> anyhow::Result<ExitCode> {
    let new_keys =
        Vec::from_iter(members.iter().map(|it| it.key.is_none().then(Keypair::generate)));
    let keys = members
        .iter()
        .zip(&new_keys)
        .filter_map(|(it, new)| it.key.or(new.as_ref().map(Keypair::public)));
    let rotation =
        Vec::from_iter(keys.zip(&members).map(|(key, it)| StakedKey { key, stake: it.stake }));
    let shared = Settings { rotation, ..shared_settings(&settings)? };
    let peers = shared.rotation.iter().zip(&members).map(|(it, member)| Peer {
        upload: shared.upload,
        ..Peer::new(it.key, member.address, it.stake)
    });
    let peers = PeerList::new(peers.collect())?;
    ensure!(members.iter().any(|it| it.stake > 0), "at least one member needs stake");
    shared.validate()?;
    let metrics = metrics_of_each(&members, shared.metrics)?;
    if members.iter().filter(|it| it.address.ip().is_loopback()).count() > 1 {
        for name in ONE_TO_A_MACHINE {
            ensure!(
                !settings.is_given(name),
                "members on one machine can't share `{name}`; set it in each one's config"
            );
        }
    }
    ensure!(
        folder.read_dir().map_or(true, |mut entries| entries.next().is_none()),
        "{} is not empty; name another folder",
        folder.display()
    );

    let has_ipv6 = members.iter().any(|it| it.address.is_ipv6());
    let mut report = format!("Chain version {} has these members:\n\n", shared.chain_version);
    for (place, (Member { address, .. }, new_key)) in members.iter().zip(&new_keys).enumerate() {
        // The others' address for it may be a router's.
        let ip = match address.ip() {
            ip if ip.is_loopback() => ip,
            _ if has_ipv6 => Ipv6Addr::UNSPECIFIED.into(),
            _ => shared.listen.ip(),
        };
        let (listen, metrics) = ((ip, address.port()).into(), metrics[place]);
        let settings = Settings { listen, metrics, ..shared.clone() };
        let own = folder.join((place + 1).to_string());
        write_member(&own, &settings, &peers, new_key.as_ref())
            .with_context(|| format!("folder {}", own.display()))?;
        let StakedKey { key, stake } = shared.rotation[place];
        report += &format!("  {}  {key:44}  {address}  stake {stake}", own.display());
        report += &metrics.map_or("\n".into(), |at| format!("  metrics {at}\n"));
    }
    report += "\nCopy each folder to its member's machine, and open its port for UDP and TCP.\n";
    if new_keys.iter().any(Option::is_none) {
        report += &format!(
            "Where you named the key, put its keypair file into the folder as {KEY_NAME}.\n"
        );
    }
    if new_keys.iter().any(Option::is_some) {
        report += &format!("Each new {KEY_NAME} is a secret, so keep no other copy.\n");
    }
    let [config, key] = [CONFIG_NAME, KEY_NAME].map(|name| quoted(&folder.join("1").join(name)));
    writeln!(
        io::stdout(),
        "{report}Then, for the first member:\n\n  keelway run --config {config}\n  \
         keelway submit FILE --next --identity {key} --config {config}"
    )?;
    Ok(ExitCode::SUCCESS)
}

/// Members on loopback share a machine, so each takes the port after the last one's.
fn metrics_of_each(
    members: &[Member],
    given: Option<SocketAddr>,
) -> anyhow::Result<Vec<Option<SocketAddr>>> {
    let mut ports = given.map_or(0, |it| it.port())..=u16::MAX;
    let of_member = |member: &Member| match given {
        Some(given) if given.port() > 0 && member.address.ip().is_loopback() => {
            let port = ports.next().context("`metrics` leaves too few ports for the members")?;
            Ok(Some((given.ip(), port).into()))
        }
        given => Ok(given),
    };
    members.iter().map(of_member).collect()
}

/// The chain starts now. A random version keeps its blocks apart from those of an earlier try with the same keys.
fn shared_settings(flags: &SettingsArgs) -> anyhow::Result<Settings> {
    for name in NOT_GIVEN {
        ensure!(!flags.is_given(name), "`{name}` follows from --member, so leave it out");
    }
    let (mut settings, missing) = flags.load_partial()?;
    make_paths_absolute(&mut settings)?;
    if missing.contains(&"chain-version") {
        settings.chain_version = rand::random_range(1..=u16::MAX);
    }
    if missing.contains(&"genesis-unix-ms") {
        settings.genesis_unix_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    }
    // Paths are relative to the config, so its folder can be moved.
    let (identity, peers) = (Some(KEY_NAME.into()), Some(PEERS_NAME.into()));
    Ok(Settings { identity, peers, data_dir: "data".into(), ..settings })
}

fn write_member(
    folder: &Path,
    settings: &Settings,
    peers: &PeerList,
    new_key: Option<&Keypair>,
) -> anyhow::Result<()> {
    fs::create_dir_all(folder)?;
    new_key.map(|key| key.write_new(folder.join(KEY_NAME))).transpose()?;
    peers.write_file(&folder.join(PEERS_NAME))?;
    whole_file::write(&folder.join(CONFIG_NAME), &[settings.to_commented_toml(&[])])
}
