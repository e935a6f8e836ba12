//! The client's fill, as `keelway tail --fill` shows it. One such program follows each node through
//! every fault. Another is killed again and again, and resumes from a stored cursor on any node.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use serde_json::Value;
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::findings::{Findings, hold};
use crate::node::{Node, Setup};
use crate::record::{Conduct, Sent, Slots, now_us};

pub struct Filler {
    program: Child,
    output: PathBuf,
}

impl Filler {
    pub fn start(setup: &Setup, node: &Node, from_slot: u64) -> Result<Self> {
        let output = setup.folder.join(format!("fill{}.json", node.number));
        Self::start_at(&setup.keelway, &node.data, &format!("--from-slot={from_slot}"), output)
    }

    fn start_at(keelway: &Path, data: &Path, start: &str, output: PathBuf) -> Result<Self> {
        let mut command = Command::new(keelway);
        command.args(["tail", "--fill", "--json", start]);
        command.arg("--data-dir").arg(data).stdout(File::create(&output)?);
        command.stderr(File::create(output.with_extension("txt"))?);
        Ok(Self { program: command.kill_on_drop(true).spawn()?, output })
    }

    /// Ends the program, which must still be running, and returns the events that it printed.
    pub async fn finish(mut self, findings: &mut Findings) -> Result<Vec<Value>> {
        let exit = self.program.try_wait()?;
        let said = fs::read_to_string(self.output.with_extension("txt"))?;
        hold!(findings, "fill-runs", exit.is_none(), "{}: {exit:?}, {said}", self.output.display());
        if exit.is_none() {
            self.program.kill().await?;
        }
        let text = fs::read_to_string(&self.output)?;
        let whole_lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        Ok(whole_lines.map(serde_json::from_str).collect::<Result<_, _>>()?)
    }
}

/// A fill that is killed every second or two. Half of the time it has not stored its last events.
pub struct Roamer {
    stage: watch::Sender<Stage>,
    task: JoinHandle<Result<(Vec<Value>, Findings)>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// It is the last release's program, and stays on node 0.
    Older,
    Roaming,
    /// It stays on node 0.
    Settled,
    Finished,
}

impl Roamer {
    pub fn start(setup: &Setup, nodes: &[Node], from_slot: u64) -> Self {
        let (older, setup) = (nodes[0].setup.keelway.clone(), setup.clone());
        let folders: Vec<_> = nodes.iter().map(|node| node.data.clone()).collect();
        let first = if older == setup.keelway { Stage::Roaming } else { Stage::Older };
        let (stage, mut stages) = watch::channel(first);
        let task = tokio::spawn(async move {
            let mut rng = SmallRng::seed_from_u64(setup.chain.seed);
            let (mut events, mut findings) = (Vec::<Value>::new(), Findings::default());
            let mut diary = File::create(setup.folder.join("roamer.txt"))?;
            let mut start = format!("--from-slot={from_slot}");
            loop {
                let stage = *stages.borrow();
                let keelway = if stage == Stage::Older { &older } else { &setup.keelway };
                let data = folders.choose(&mut rng).filter(|_| stage == Stage::Roaming);
                let data = data.unwrap_or(&folders[0]);
                writeln!(diary, "{} on {}", now_us(), data.display())?;
                let filler =
                    Filler::start_at(keelway, data, &start, setup.folder.join("leg.json"))?;
                match stage {
                    Stage::Roaming => {
                        sleep(Duration::from_millis(rng.random_range(100..3000))).await
                    }
                    _ => _ = stages.wait_for(|&it| it > stage.min(Stage::Settled)).await?,
                }
                let mut leg = filler.finish(&mut findings).await?;
                if stage == Stage::Roaming && rng.random_bool(0.5) {
                    leg.truncate(rng.random_range(0..=leg.len()));
                }
                if let Some(last) = leg.last() {
                    start = format!("--cursor={}", last["cursor"].as_str().context("no cursor")?);
                }
                leg.iter().try_for_each(|event| writeln!(diary, "{event}"))?;
                events.extend(leg);
                if stage >= Stage::Settled {
                    return Ok((events, findings));
                }
            }
        });
        Self { stage, task }
    }

    pub fn roam(&self) {
        self.stage.send_replace(Stage::Roaming);
    }

    pub fn settle(&self) {
        self.stage.send_replace(Stage::Settled);
    }

    /// Returns the events that it stored.
    pub async fn finish(self, findings: &mut Findings) -> Result<Vec<Value>> {
        self.stage.send_replace(Stage::Finished);
        let (events, its) = self.task.await??;
        findings.absorb(its);
        Ok(events)
    }
}

/// Each block comes at most once, as the leader's sets from index 0. Each sound one of `owed` comes,
/// unless a `late` leaves it to the consumer. No slot has two endings, but for a block after another.
pub fn check(
    who: &str,
    events: &[Value],
    sent: &Sent,
    owed: impl Iterator<Item = u64>,
    findings: &mut Findings,
) {
    let (mut open, mut blocks, mut left) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    let mut ended = Slots::default();
    for event in events {
        if let Some((first, last)) = event["first_slot"].as_u64().zip(event["last_slot"].as_u64()) {
            let again = (first..=last).find(|&slot| ended.contains(slot));
            hold!(
                findings,
                "fill-endings",
                again.is_none(),
                "{who}: {again:?} in {first}..={last}"
            );
            ended.gaps.push(first..=last);
        }
        let Some(slot) = event["slot"].as_u64() else { continue };
        let sets = sent.slots.get(&slot).map_or(&[][..], |it| &it.sets);
        let named = |field: &str| sets.iter().find(|set| event[field] == hex(&set.root));
        let kept = match event["event"].as_str() {
            Some("range") => named("root").is_some_and(|set| {
                let follows = match open.insert(slot, set) {
                    Some(last) => (last.end, last.root) == (set.start, set.chained_root),
                    None => set.start == 0,
                };
                let is_exact = event["start"] == set.start
                    && event["end"] == set.end
                    && event["bytes"] == set.bytes;
                follows && is_exact && !blocks.contains(&slot)
            }),
            Some("block") => {
                ended.single.insert(slot);
                let last = open.remove(&slot).filter(|last| last.ends_block);
                blocks.insert(slot) && last.is_some_and(|last| event["id"] == hex(&last.root))
            }
            Some("abandoned") => {
                hold!(findings, "fill-endings", !ended.contains(slot), "{who}: {slot} ended again");
                ended.single.insert(slot);
                open.remove(&slot);
                !blocks.contains(&slot)
            }
            Some("late") if event["maybe_had"] == true => {
                left.insert(slot);
                continue;
            }
            _ => continue,
        };
        let (kind, seq) = (&event["event"], &event["seq"]);
        hold!(findings, "fill-order", kept, "{who} got {kind} #{seq} of slot {slot}");
    }
    for slot in owed.filter(|slot| sent.slots[slot].conduct == Conduct::Honest) {
        let kept = blocks.contains(&slot) || left.contains(&slot);
        hold!(findings, "fill-complete", kept, "{who} never got {slot}");
    }
    for &child in blocks.iter().filter(|slot| sent.slots.contains_key(slot)) {
        let parent = sent.slots[&child].sets[0].parent_slot;
        if sent.slots.contains_key(&parent) {
            let kept = ended.contains(parent);
            hold!(findings, "fill-parents", kept, "{who} got {child}, and no ending of {parent}");
        }
    }
    let filled = events.iter().filter(|it| it["event"] == "block" && it["seq"] == 0).count();
    findings.figures.push(format!("{who} gave {} blocks, {filled} of them filled", blocks.len()));
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::leader::{Chain, Leaders};

    #[test]
    fn a_repeat_a_splice_and_a_lost_block_are_caught() {
        let signed = Leaders::new(Chain::in_progress(1), 2, false).produce(7, Conduct::Honest).0;
        let [first, second] = [0, 1].map(|at| {
            let set = &signed.sets[at];
            json!({"event": "range", "slot": 7, "start": set.start, "end": set.end,
                   "root": hex(&set.root), "bytes": set.bytes})
        });
        let block = json!({"event": "block", "slot": 7, "id": hex(&signed.sets[1].root)});
        let abandoned = json!({"event": "abandoned", "slot": 7});
        let late = json!({"event": "late", "slot": 7});
        let gap = json!({"event": "gap", "first_slot": 6, "last_slot": 7});
        let mut sent = Sent { slots: [(7, signed)].into(), ..Sent::default() };
        for (events, broken) in [
            (&[&first, &abandoned, &first, &second, &block][..], None),
            (&[&first, &second, &block, &first, &second, &block], Some("fill-order")),
            (&[&first, &abandoned, &second, &block], Some("fill-order")),
            (&[&gap, &first, &abandoned, &first, &second, &block], Some("fill-endings")),
            (&[&first, &second, &block, &gap], Some("fill-endings")),
            (&[&first, &block], Some("fill-order")),
            (&[&first, &abandoned, &late], Some("fill-complete")),
        ] {
            let events: Vec<_> = events.iter().copied().cloned().collect();
            let mut findings = Findings::default();
            check("it", &events, &sent, 7..8, &mut findings);
            assert_eq!(findings.broken(), Vec::from_iter(broken), "{events:?}");
        }
        sent.slots
            .insert(6, Leaders::new(Chain::in_progress(1), 2, false).produce(6, Conduct::Honest).0);
        let mut findings = Findings::default();
        check("it", &[first, second, block], &sent, 7..8, &mut findings);
        assert_eq!(findings.broken(), ["fill-parents"]);
    }
}
