//! `keelway reload` and `keelway set-identity`: changes to a running node. Each exits 0 only if the
//! node took the change, and 1 if it refused and so changed nothing, or could not store the change.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use keelway_client::{Client, Error, Refusal};
use keelway_fragment::Keypair;

use super::node::{NodeArgs, unless_frozen, within};

/// A node that runs may still hang on a file, as on a network mount.
const TIME_LIMIT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct ReloadArgs {
    #[command(flatten)]
    node: NodeArgs,
}

#[derive(clap::Args)]
pub struct SetIdentityArgs {
    /// The Solana keypair file of the key to switch to
    #[arg(value_name = "FILE")]
    keypair: PathBuf,
    /// Switch even if the node does not know the current slot, or has not caught up since it started
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    node: NodeArgs,
}

pub fn reload(args: ReloadArgs) -> anyhow::Result<ExitCode> {
    let client = args.node.client()?;
    report(&client, async {
        let reply = client.reload().await?;
        let last_slot = reply.schedule.unwrap_or_default().last_slot;
        let mut text = format!("reloaded: leaders up to slot {last_slot}, {} peers", reply.peers);
        if !reply.need_restart.is_empty() {
            text += &format!(
                "\nchanged since the start, and not reloaded: {}",
                reply.need_restart.join(", ")
            );
        }
        if reply.settings_unread {
            text +=
                "\nthe settings were not read again: the node's host gives them only at a start";
        }
        Ok(text)
    })
}

pub fn set_identity(args: SetIdentityArgs) -> anyhow::Result<ExitCode> {
    let (keypair, client) = (Keypair::read(&args.keypair)?, args.node.client()?);
    report(&client, async {
        let role = match args.force {
            true => client.force_identity(keypair.seed()).await?.role,
            false => client.set_identity(keypair.seed()).await?.role,
        };
        Ok(format!("the node is now {}, as a {role}", keypair.public()))
    })
}

fn report(
    client: &Client,
    call: impl Future<Output = Result<String, Error>>,
) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    match runtime.block_on(within(TIME_LIMIT, unless_frozen(client, call))) {
        Err(error @ Error::Disconnected(_)) => {
            super::warn(format_args!(
                "{error}. The change may still take effect; see `keelway status`"
            ));
            Ok(ExitCode::FAILURE)
        }
        Err(Error::Refused(Refusal::Invalid(why))) => {
            super::warn(format_args!("the node changed nothing: {why}"));
            Ok(ExitCode::FAILURE)
        }
        Err(Error::Refused(Refusal::NotStored(why))) => {
            super::warn(why);
            Ok(ExitCode::FAILURE)
        }
        taken => {
            super::say(taken?)?;
            Ok(ExitCode::SUCCESS)
        }
    }
}
