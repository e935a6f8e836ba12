//! The client's fill, as `keelway tail --fill` shows it. One such program follows each node through every fault.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde_json::Value;
use tokio::process::{Child, Command};

use crate::findings::{Findings, hold};
use crate::record::{Conduct, Sent};

pub struct Filler {
    program: Child,
    output: PathBuf,
}

impl Filler {
    pub fn start(keelway: &Path, data: &Path, from_slot: u64) -> Result<Self> {
        let output = data.with_extension("fill.json");
        let mut command = Command::new(keelway);
        command.args(["tail", "--fill", "--json", &format!("--from-slot={from_slot}")]);
        command.arg("--data-dir").arg(data).stdout(File::create(&output)?);
        command.stderr(File::create(data.with_extension("fill.txt"))?);
        Ok(Self { program: command.kill_on_drop(true).spawn()?, output })
    }

    /// Ends the program, which must still be running, and returns the events that it printed.
    pub async fn finish(mut self, findings: &mut Findings) -> Result<Vec<Value>> {
        let exit = self.program.try_wait()?;
        hold!(findings, "fill-runs", exit.is_none(), "{}: {exit:?}", self.output.display());
        if exit.is_none() {
            self.program.kill().await?;
        }
        let text = fs::read_to_string(&self.output)?;
        let whole_lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        Ok(whole_lines.map(serde_json::from_str).collect::<Result<_, _>>()?)
    }
}

/// Each block comes at most once, as the leader's sets from index 0. Each sound one of `owed` comes,
/// unless a `late` leaves it to the consumer.
pub fn check(
    who: &str,
    events: &[Value],
    sent: &Sent,
    owed: impl Iterator<Item = u64>,
    findings: &mut Findings,
) {
    let (mut open, mut blocks, mut left) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    for event in events {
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
                let last = open.remove(&slot).filter(|last| last.ends_block);
                blocks.insert(slot) && last.is_some_and(|last| event["id"] == hex(&last.root))
            }
            Some("abandoned") => {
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
        let sent = Sent { slots: [(7, signed)].into(), ..Sent::default() };
        for (events, broken) in [
            (&[&first, &abandoned, &first, &second, &block][..], None),
            (&[&first, &second, &block, &first, &second, &block], Some("fill-order")),
            (&[&first, &abandoned, &second, &block], Some("fill-order")),
            (&[&first, &block], Some("fill-order")),
            (&[&first, &abandoned, &late], Some("fill-complete")),
        ] {
            let events: Vec<_> = events.iter().copied().cloned().collect();
            let mut findings = Findings::default();
            check("it", &events, &sent, 7..8, &mut findings);
            assert_eq!(findings.broken(), Vec::from_iter(broken), "{events:?}");
        }
    }
}
