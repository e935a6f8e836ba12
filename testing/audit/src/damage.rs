//! A flipped bit in the last commit before a crash, which a node could take for a torn tail.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::time::sleep;

use crate::consumer::Link;
use crate::fetcher::fetch;
use crate::findings::hold;
use crate::leader::Leaders;
use crate::record::{Conduct, now_us};
use crate::resubmit::submit;
use crate::run::Audit;
use crate::wire::CHAIN_VERSION;

/// Twice the second after which a commit must no longer pass for a torn one.
const IDLE: Duration = Duration::from_secs(2);

impl Audit {
    /// Runs a node of its own, at the address of node 0, which has stopped.
    pub async fn try_damage(&mut self) -> Result<()> {
        let (setup, data) = (self.setup.clone(), self.setup.folder.join("damaged"));
        let (link, said) = (Link::to_folder(&data), data.with_extension("txt"));
        let mut command = setup.run_command(self.nodes[0].address, &data, CHAIN_VERSION, 0);
        let mut node = command.stderr(File::create(&said)?).spawn()?;
        link.wait_for(|status| status.ready).await?;
        let slot = setup.chain.slot_at(now_us()) + 2;
        let (signed, sets) = Leaders::new(setup.chain, 1, false).produce(slot, Conduct::Honest);
        submit(&link, &sets).await?;
        let id = signed.sets[0].root;
        link.wait_for(|status| status.log.is_some_and(|log| log.next_seq > 2)).await?;
        sleep(IDLE).await;
        node.kill().await?;
        let file = flip_a_bit(&data.join("log"), &sets[0][0][200..232])?;

        let verify =
            setup.command(&["log", "verify"]).arg("--data-dir").arg(&data).output().await?;
        let report = String::from_utf8_lossy(&[verify.stdout, verify.stderr].concat()).into_owned();
        let kept = verify.status.code() == Some(1) && report.contains(&file);
        hold!(self.findings, "damage-named", kept, "log verify said {report:?}");

        let mut node = command.spawn()?;
        tokio::select! {
            exit = node.wait() => {
                let (exit, said) = (exit?, fs::read_to_string(said)?);
                let kept = !exit.success() && said.contains(&file);
                hold!(self.findings, "damage-named", kept, "the start gave {exit}: {said}");
            }
            ready = link.wait_for(|status| status.ready) => {
                ready?;
                let got = fetch(&link, slot, id, &[], Duration::ZERO).await.answer.map(|it| it.bytes);
                let kept = got == Err(Some("damaged_log".into()));
                hold!(self.findings, "damage-named", kept, "the damaged block gave {got:?}");
                node.kill().await?;
            }
        }
        Ok(())
    }
}

/// Returns the name of the file that held those bytes.
fn flip_a_bit(log: &Path, bytes: &[u8]) -> Result<String> {
    for entry in fs::read_dir(log)? {
        let entry = entry?;
        if let Some(at) = fs::read(entry.path())?.windows(bytes.len()).position(|it| it == bytes) {
            let file = File::options().write(true).open(entry.path())?;
            file.write_all_at(&[bytes[0] ^ 1], at as u64)?;
            file.sync_all()?;
            return entry.file_name().into_string().ok().context("the name is not text");
        }
    }
    bail!("{} does not hold the block", log.display())
}
