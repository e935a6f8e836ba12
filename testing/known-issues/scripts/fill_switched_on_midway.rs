//! Prints a node's events, and switches the fill on after a while: `DATA_DIR FROM_SLOT SECONDS`.

use std::time::Duration;

use keelway_client::{Client, Printer, Start, Style};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let args = Vec::from_iter(std::env::args());
    let mut events = Client::for_data_dir(&args[1]).subscribe(Start::Slot(args[2].parse()?));
    let seconds = args[3].parse()?;
    if seconds > 0 {
        _ = tokio::time::timeout(Duration::from_secs(seconds), events.next()).await;
    }
    let (mut events, mut printer) = (events.fill_gaps(), Printer::new(Style::Json));
    loop {
        printer.print(&events.next().await?, &mut std::io::stdout())?;
    }
}
