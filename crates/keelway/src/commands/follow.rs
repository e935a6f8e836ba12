//! `keelway follow`: prints every block from a slot on, and their ancestors.

use std::io::{self, Write};
use std::process::ExitCode;

use keelway_client::proto::{FollowPrinter, MOST_ENTRIES};
use keelway_client::{Inventory, Style};

use super::node::NodesArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    nodes: NodesArgs,
    /// Print this slot and all higher ones
    #[arg(long, value_name = "SLOT", group = "start")]
    from_slot: Option<u64>,
    /// Start at the present slot, which is the default
    #[arg(long, group = "start")]
    live: bool,
    /// Print each new range before it is durable; its block still waits for the disk. With --api, use the host's token
    #[arg(long)]
    early: bool,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(follow(args))
}

async fn follow(args: Args) -> anyhow::Result<ExitCode> {
    let has = args.from_slot.map(Inventory::from_slot).unwrap_or_default().early(args.early);
    let mut chain = (args.nodes.client()?.follow(has))
        .on_wait(|why| super::warn(format_args!("waiting: {why}")));
    let mut printer = FollowPrinter::new(if args.json { Style::Json } else { Style::Human });
    let (mut out, mut lines) = (io::stdout().lock(), Vec::new());
    loop {
        lines.clear();
        printer.print(chain.next_batch().await?, &mut lines)?;
        out.write_all(&lines)?;
        out.flush()?;
        if chain.inventory().entries() >= MOST_ENTRIES
            && let Some(slot) = chain.inventory().middle_slot()
        {
            super::warn(format_args!(
                "the list of what was printed has {MOST_ENTRIES} entries; letting go of the slots below {slot}"
            ));
            chain.forget_below(slot);
            printer.forget_below(slot);
        }
    }
}
