//! A member on a new disk that can't check its peers' blocks must give no byte of them.

use std::fs::{self, File};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::consumer::Link;
use crate::fetcher::{fetch, history};
use crate::findings::hold;
use crate::node::Setup;
use crate::proto::subscribe_request::Start;
use crate::proto::{ReloadRequest, SetRootRequest, event::Kind};
use crate::record::{Conduct, Piece, Sent};
use crate::run::Audit;
use crate::wire::CHAIN_VERSION;

/// How long the node gets to log what its peers offer.
const LISTENING: Duration = Duration::from_secs(2);

impl Audit {
    /// Takes the place of `node`, which has stopped, with a schedule that begins after the last block.
    pub async fn try_unscheduled(&mut self, node: usize, sent: &mut Sent) -> Result<()> {
        let held = self.nodes[0].link.prompt.lock().clone();
        let honest = sent.slots.iter().filter(|it| it.1.conduct == Conduct::Honest);
        let newest = honest
            .rev()
            .find_map(|(&slot, it)| held.has_closed(slot).then_some((slot, it.sets.last()?.root)));
        let (slot, id) = newest.context("node 0 has no block")?;
        let (slots, signed) = (slot - 5..=slot, Mutex::new(std::mem::take(sent)));

        let setup =
            Setup { folder: self.setup.folder.join("unscheduled"), ..Setup::clone(&self.setup) };
        fs::create_dir(&setup.folder)?;
        setup.chain.write_schedule_from(slot + 1, &setup.schedule())?;
        let (file, data) = (|name: &str| self.setup.folder.join(name), setup.folder.join("data"));
        let mut command = setup.run_command(self.nodes[node].address, &data, CHAIN_VERSION, 0);
        command.arg("--peers").arg(file("peers.txt"));
        command.arg("--identity").arg(file(&format!("identity{node}.json")));
        let mut process = command.stderr(File::create(setup.folder.join("stderr.txt"))?).spawn()?;
        let link = Link::to_folder(&data);
        link.wait_for(|status| status.ready).await.context("unready without an old schedule")?;
        link.client().set_root(SetRootRequest { slot: Some(*slots.start()) }).await?;
        link.wait_for(|status| status.ready).await.context("unready after SetRoot")?;

        let got = fetch(&link, slot, id, &[], Duration::ZERO).await.answer.map(|it| it.bytes);
        let kept = got == Err(Some("not_found".into()));
        hold!(self.findings, "unscheduled", kept, "a fetch of slot {slot} gave {got:?}");
        let pieces = history(&link, slots.clone(), &signed).await.answer.unwrap_or_default();
        let is_named = |it: &Piece| matches!(it, Piece::Gap(gap) if gap.reason == "unscheduled");
        let kept = !pieces.is_empty() && pieces.iter().all(is_named);
        let pieces: Vec<_> = pieces.iter().map(Piece::to_string).collect();
        hold!(self.findings, "unscheduled", kept, "History of {slots:?} gave {pieces:?}");
        let streamed = timeout(LISTENING, first_with_bytes(&link, *slots.start()..slot + 1)).await;
        hold!(self.findings, "unscheduled", streamed.is_err(), "the stream gave {streamed:?}");

        // With the schedule the same call works, so the peers did have the block.
        setup.chain.write_schedule(&setup.schedule())?;
        link.client().reload(ReloadRequest {}).await?;
        let got = fetch(&link, slot, id, &[], Duration::ZERO).await.answer.map(|it| it.bytes);
        hold!(self.findings, "fetch", got.is_ok(), "after a reload, slot {slot} gave {got:?}");
        *sent = signed.into_inner();
        Ok(process.kill().await?)
    }
}

/// The first of those slots for which the stream gives or announces bytes.
async fn first_with_bytes(link: &Link, slots: std::ops::Range<u64>) -> Result<u64> {
    let (mut stream, mut batch) = loop {
        match link.subscribe(Start::FromSlot(slots.start)).await {
            Err(status) if status.code() == tonic::Code::Unavailable => {}
            answer => break answer?,
        }
    };
    loop {
        for event in batch.events {
            match event.kind {
                Some(Kind::Range(it)) if slots.contains(&it.slot) => return Ok(it.slot),
                Some(Kind::Late(it)) if slots.contains(&it.slot) => return Ok(it.slot),
                _ => {}
            }
        }
        batch = stream.message().await?.context("the stream ended")?;
    }
}
