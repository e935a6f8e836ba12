//! Puts requests and packets to a quiet node on both sides of each documented limit.

use std::collections::HashMap;
use std::net::UdpSocket;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use tonic::Status;

use crate::consumer::{Link, trailer};
use crate::findings::hold;
use crate::leader::Leaders;
use crate::proto::subscribe_request::{Live, Start};
use crate::proto::{
    FetchBlockRequest, ReloadRequest, SetRootRequest, SetTipRequest, SubmitFragmentsRequest,
};
use crate::record::{Answer, Conduct, MOST_SETS, Question, SECOND, Sent, now_us};
use crate::run::Audit;
use crate::wire::{CHAIN_VERSION, Draft};

const PATIENCE_US: u64 = 10 * SECOND;
/// So many packets fit the smallest socket buffer.
const IN_FLIGHT: usize = 64;
/// The order of Ed25519's group, little-endian.
const ORDER: [u128; 2] = [0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed, 1 << 124];

/// Offset, width and value.
type Field = (usize, usize, u64);

/// Changes to the first data fragment of a 32:32 set at index 64, and whether it stays well formed.
const DATA_EDGES: &[(&[Field], bool)] = &[
    (&[(64, 1, 0x90)], false),
    (&[(64, 1, 0x99)], false),
    (&[(64, 1, 0x86)], false),
    (&[(64, 1, 0xA5)], false),
    (&[(64, 1, 0x98), (86, 2, 88)], true),
    (&[(73, 4, 63)], false),
    (&[(73, 4, 64 + 63)], true),
    (&[(73, 4, 64 + 64)], false),
    (&[(64, 1, 0x97), (86, 2, 88), (73, 4, 64 + 66)], true),
    (&[(64, 1, 0x97), (86, 2, 88), (73, 4, 64 + 67)], false),
    (&[(79, 4, 65_535), (73, 4, 65_535)], true),
    (&[(79, 4, 65_535), (73, 4, 65_536)], false),
    (&[(86, 2, 87)], false),
    (&[(86, 2, 88)], true),
    (&[(86, 2, 1052)], false),
    (&[(85, 1, 0x80)], false),
    (&[(85, 1, 0xC0)], true),
    (&[(83, 2, 0)], false),
    (&[(83, 2, 65_535)], false),
];

/// The same for its first parity fragment.
const PARITY_EDGES: &[(&[Field], bool)] = &[
    (&[(83, 2, 0), (85, 2, 64)], false),
    (&[(83, 2, 64), (85, 2, 0)], false),
    (&[(64, 1, 0x68), (83, 2, 67), (85, 2, 67)], true),
    (&[(64, 1, 0x68), (83, 2, 68), (85, 2, 67)], false),
    (&[(64, 1, 0x68), (83, 2, 67), (85, 2, 68)], false),
    (&[(64, 1, 0x67)], false),
    (&[(85, 2, 33)], false),
    (&[(87, 2, 31)], true),
    (&[(87, 2, 32)], false),
    (&[(87, 2, 5), (73, 4, 5)], true),
    (&[(87, 2, 5), (73, 4, 4)], false),
    (&[(79, 4, 65_504)], true),
    (&[(79, 4, 65_505)], false),
    (&[(73, 4, 131_040)], true),
    (&[(73, 4, 131_041)], false),
];

impl Audit {
    pub async fn try_edges(&mut self, sent: &mut Sent) -> Result<()> {
        for count in [MOST_SETS, MOST_SETS + 1] {
            self.crumble(count, sent).await?;
        }
        self.try_cursors().await?;
        self.try_subscriptions().await?;
        self.try_bad_requests().await?;
        self.try_packets().await?;
        self.try_window().await
    }

    fn link(&self) -> &Link {
        &self.nodes[0].link
    }

    fn note(&mut self, question: Question, details: impl std::fmt::Debug, got: String) {
        self.nodes[0].record.answers.push(Answer {
            question,
            details: format!("{details:?}"),
            got,
        });
    }

    /// A slot that nobody has signed for, nor for its parent.
    pub fn free_slot(&self) -> u64 {
        self.setup.chain.slot_at(now_us()) + 8
    }

    /// A set that the leader signed. It is never sent unaltered.
    fn signed_set(&self, slot: u64) -> Vec<Bytes> {
        Draft::usual(slot, 64, 1).code(slot).seal([1; 32], &self.setup.chain.leader(slot)).1
    }

    /// Sends packets, waits until the node has counted them, and names the outcomes that rose.
    pub async fn outcomes(&self, packets: &[impl AsRef<[u8]>]) -> Result<String> {
        let counts = async || anyhow::Ok(self.link().status().await.context("no status")?.outcomes);
        let total = |counts: &HashMap<_, u64>| counts.values().sum::<u64>();
        let (socket, before, since_us) =
            (UdpSocket::bind("127.0.0.1:0")?, counts().await?, now_us());
        for packet in packets {
            socket.send_to(packet.as_ref(), self.nodes[0].address)?;
        }
        loop {
            let after = counts().await?;
            if total(&after) >= total(&before) + packets.len() as u64 {
                let risen = after.iter().filter(|&(name, n)| n > before.get(name).unwrap_or(&0));
                return Ok(risen.map(|(name, _)| &**name).collect::<Vec<_>>().join(" "));
            }
            ensure!(now_us() < since_us + PATIENCE_US, "a packet was never counted");
            sleep(Duration::from_millis(1)).await;
        }
    }

    async fn crumble(&mut self, count: usize, sent: &mut Sent) -> Result<()> {
        let slot = self.free_slot().max(sent.slots.keys().last().map_or(0, |last| last + 2));
        // On a busy machine, signing and sending it can take longer than the window.
        let root = Some(self.setup.chain.slot_at(now_us()));
        self.link().client().set_root(SetRootRequest { slot: root }).await?;
        let mut leaders = Leaders::new(self.setup.chain, 0, false);
        let honest = sent.slots.iter().rfind(|it| it.1.conduct == Conduct::Honest);
        leaders.parent = honest.and_then(|(&slot, it)| Some((slot, it.sets.last()?.root)));
        let (mut signed, sets) = leaders.produce(slot, Conduct::Crumble(count));
        for (truths, sets) in signed.sets.chunks_mut(IN_FLIGHT).zip(sets.chunks(IN_FLIGHT)) {
            for truth in truths {
                (truth.first_sent_us, truth.enough_sent_us) = (now_us(), now_us());
            }
            self.outcomes(&sets.iter().map(|set| &set[1]).collect::<Vec<_>>()).await?;
        }
        sent.slots.insert(slot, signed);
        // The slot is owed only if the node is now left alone.
        self.idle(1600..1601).await;
        self.link().client().set_root(SetRootRequest { slot: None }).await?;
        Ok(())
    }

    async fn try_cursors(&mut self) -> Result<()> {
        let intact = self.link().subscribe(Start::Live(Live {})).await?.1.cursor;
        let mut cursors = vec![(Question::IntactCursor, intact.clone())];
        for (at, letter) in intact.char_indices() {
            let (head, tail) = (&intact[..at], &intact[at + letter.len_utf8()..]);
            let other = if letter == 'A' { 'B' } else { 'A' };
            let altered = [head.to_owned(), format!("{head}{other}{tail}")];
            cursors.extend(altered.map(|cursor| (Question::AlteredCursor, cursor)));
        }
        let strange = [format!("{intact}AAAA"), "é\0 ".into(), "A".repeat(100_000)];
        cursors.extend(strange.map(|cursor| (Question::AlteredCursor, cursor)));
        cursors.push((Question::OtherChainsCursor, self.other_chains_cursor().await?));
        for (question, cursor) in cursors {
            let got = name(&self.link().subscribe(Start::Cursor(cursor.clone())).await);
            self.note(question, format_args!("{cursor:.500}"), got);
        }
        Ok(())
    }

    async fn other_chains_cursor(&self) -> Result<String> {
        let (data, listen) = (self.setup.folder.join("other-chain"), ([127, 0, 0, 1], 0).into());
        let mut command = self.setup.run_command(listen, &data, CHAIN_VERSION + 1, 0);
        let _node = command.stderr(Stdio::null()).spawn()?;
        let (link, since_us) = (Link::to_folder(&data), now_us());
        loop {
            match link.subscribe(Start::Live(Live {})).await {
                Ok((_, first)) => return Ok(first.cursor),
                Err(error) => ensure!(now_us() < since_us + PATIENCE_US, error),
            }
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn try_subscriptions(&mut self) -> Result<()> {
        let mut open = Vec::new();
        // Time for the node to see that the callers before have hung up.
        self.idle(500..501).await;
        for _ in 0..40 {
            let others = self.link().status().await.context("no status")?.subscribers;
            let answer = self.link().subscribe(Start::Live(Live {})).await;
            self.note(Question::Subscription(others), (), name(&answer));
            open.extend(answer);
        }
        // This process has used up its share, which must cost another program nothing.
        let mut command = Command::new(&self.setup.keelway);
        command.args(["tail", "--json", "--data-dir"]).arg(&self.nodes[0].data);
        let mut other = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let mut lines = BufReader::new(other.stdout.take().context("no pipe")?).lines();
        let line = timeout(Duration::from_micros(PATIENCE_US), lines.next_line()).await;
        let is_served = matches!(line, Ok(Ok(Some(_))));
        hold!(self.findings, "own-share", is_served, "another program got {line:?}");
        Ok(())
    }

    async fn try_bad_requests(&mut self) -> Result<()> {
        let (mut client, slot) = (self.link().client(), self.free_slot());
        let other_key = self.setup.chain.leader(slot + 1);
        let wrong = Draft::usual(slot, 0, 1).code(slot).seal([1; 32], &other_key).1;
        // The record has no such slot, so any event for a fragment that was taken fails a check.
        let sound = self.signed_set(slot);
        let submitted = [
            ("a short fragment", vec![sound[0].slice(..1202)]),
            ("a fragment ahead of the window", self.signed_set(slot + 100)),
            ("a fragment behind the window", self.signed_set(slot - 500)),
            ("sound fragments and one of another key", [&sound[..20], &wrong[..1]].concat()),
            ("a set signed with another key", wrong),
            ("over 4 MiB", sound[..20].iter().cycle().take(3600).cloned().collect()),
        ];
        for (what, fragments) in submitted {
            let request = SubmitFragmentsRequest {
                fragments: fragments.into_iter().map(Vec::from).collect(),
            };
            self.note(Question::BadRequest, what, name(&client.submit_fragments(request).await));
        }
        let answer = client.fetch_block(FetchBlockRequest { slot, id: vec![7; 31] }).await;
        self.note(Question::BadRequest, "a short id", name(&answer));
        // The packets that follow show that the old schedule is still in force.
        std::fs::write(self.setup.schedule(), "{")?;
        let answer = client.reload(ReloadRequest {}).await;
        self.note(Question::BadRequest, "a bad schedule", name(&answer));
        Ok(self.setup.chain.write_schedule(&self.setup.schedule())?)
    }

    async fn try_packets(&mut self) -> Result<()> {
        let set = self.signed_set(self.free_slot());
        let mut packets = Vec::new();
        for (fragment, edges) in [(&set[0], DATA_EDGES), (&set[32], PARITY_EDGES)] {
            for &(fields, sound) in edges {
                let question = if sound { Question::WellFormed } else { Question::Malformed };
                packets.push((question, format!("{fields:?}"), changed(fragment, fields)));
            }
            let short = fragment[..fragment.len() - 1].to_vec();
            packets.push((Question::Malformed, "a byte short".into(), short));
            let other = changed(fragment, &[(77, 2, u64::from(CHAIN_VERSION) + 1)]);
            packets.push((Question::OtherChainsPacket, String::new(), other));
            packets.push((Question::LaxSignature, "S plus the order".into(), unreduced(fragment)));
        }
        for (question, details, packet) in packets {
            let got = self.outcomes(&[packet]).await?;
            self.note(question, details, got);
        }
        Ok(())
    }

    async fn try_window(&mut self) -> Result<()> {
        // Ahead of the clock, so that the tail has not been let go and the clock's edges differ.
        let (mut client, tip) = (self.link().client(), self.free_slot());
        client.set_tip(SetTipRequest { slot: Some(tip) }).await?;
        self.idle(500..501).await;
        let behind = self.setup.scenario.window_behind as i64;
        for ahead in [-behind - 1, -behind, 16, 17] {
            let forged = unreduced(&self.signed_set(tip.saturating_add_signed(ahead))[0]);
            let got = self.outcomes(&[forged]).await?;
            self.note(Question::FromTip(ahead), tip, got);
        }
        client.set_tip(SetTipRequest { slot: None }).await?;
        Ok(())
    }
}

fn name<T>(answer: &Result<T, Status>) -> String {
    let refusal = |status| trailer(status, "keelway-error").unwrap_or_else(|| status.to_string());
    answer.as_ref().map_or_else(refusal, |_| "ok".into())
}

fn changed(fragment: &[u8], fields: &[Field]) -> Vec<u8> {
    let mut packet = fragment.to_vec();
    // A field may have had its value already, and the packet must not stay authentic.
    packet[200] ^= 1;
    for &(at, width, value) in fields {
        packet[at..at + width].copy_from_slice(&value.to_le_bytes()[..width]);
    }
    packet
}

/// Adds the group's order to the signature's scalar, which leaves its equation true.
fn unreduced(fragment: &[u8]) -> Vec<u8> {
    let (mut packet, mut carry) = (fragment.to_vec(), false);
    for (half, order) in packet[32..64].as_chunks_mut::<16>().0.iter_mut().zip(ORDER) {
        let (sum, over) = u128::from_le_bytes(*half).carrying_add(order, carry);
        (*half, carry) = (sum.to_le_bytes(), over);
    }
    packet
}
