//! The status, as Prometheus metrics. Label values are fixed names, addresses, or consumers' names of plain letters.
//!
//! The page is in Prometheus's text format, which every scraper and `promtool` read. The library
//! writes OpenMetrics, which differs here only in leaving `_total` off a counter's `TYPE` line. So
//! counters are given their full name, and their values are written as a gauge's are.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use keelway_api::proto::{ConsumerStatus, SourceStatus, Window};
use keelway_api::{Latencies, NodeStatus};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use super::turn::paced_timing;
use crate::NodeHandle;

pub fn render(node: &NodeHandle) -> String {
    let history = node.core.history.lock().clone();
    let queued_bytes = node.core.shared.owner().report_bytes() as u64;
    let is_serving = node.core.verdict().serves.is_ok();
    let block_waits = history.chain.lock().waits.clone();
    let mut registry = Registry::default();
    registry.register_collector(Box::new(Snapshot {
        status: node.status(),
        is_serving,
        queued_bytes,
        block_waits,
        log_latency: history.log_latency,
        range_latency: history.range_latency,
        delivery_latency: node.core.feed.delivery_latency(),
        sync_latency: history.sync_latency,
    }));
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("writing to a string can't fail");
    page
}

#[derive(Debug)]
struct Snapshot {
    status: NodeStatus,
    is_serving: bool,
    queued_bytes: u64,
    block_waits: [Arc<Latencies>; 2],
    log_latency: Arc<Latencies>,
    range_latency: Arc<Latencies>,
    delivery_latency: Arc<Latencies>,
    sync_latency: Arc<Latencies>,
}

impl Collector for Snapshot {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        self.traffic(&mut page)?;
        self.floods(&mut page)?;
        self.chain(&mut page)?;
        self.validator(&mut page)?;
        self.resources(&mut page)?;
        self.relay(&mut page)?;
        self.observers(&mut page)?;
        self.peers(&mut page)
    }
}

#[rustfmt::skip] // One metric a line reads as a table.
impl Snapshot {
    fn traffic(&self, page: &mut Page) -> fmt::Result {
        let status = &self.status;
        page.counters("packets", "Packets, each under one outcome.", "outcome", &status.outcomes)?;
        page.by_source("source_first_fragments", "Authentic fragments that came from it first.", status, |it| it.first as f64)?;
        page.by_source("source_repeats", "Those that had come before.", status, |it| it.repeats as f64)?;
        page.by_source("source_trailed_seconds", "By how much those trailed, in all.", status, |it| it.trailed_us as f64 / 1e6)?;
        page.counter("recoveries", "Sets recovered.", status.recoveries)?;
        page.counter("repaired_sets", "Sets that needed a fragment from repair.", status.repaired_sets)?;
        page.counter("blocks", "Blocks completed.", status.blocks)?;
        page.counters("abandoned_slots", "Slots that will never complete.", "reason", &status.abandoned)?;
        page.counters("conflicts", "Conflicts reported.", "kind", &status.conflicts)?;
        page.counters("dropped_sets", "Incomplete sets let go.", "reason", &status.drops)?;
        page.histogram("log_latency_seconds", "From a set's k-th position until it is durable.", &self.log_latency)?;
        page.histogram("range_latency_seconds", "From a set and all before it being recoverable until its range is durable.", &self.range_latency)?;
        page.histogram("delivery_latency_seconds", "From the same moment until its bytes are written to a subscriber.", &self.delivery_latency)?;
        page.histogram("sync_seconds", "One write and sync of the log.", &self.sync_latency)
    }

    fn floods(&self, page: &mut Page) -> fmt::Result {
        let flood = self.status.flood.unwrap_or_default();
        page.gauge("flooded", "1 while a flood of bad packets is on.", u64::from(flood.is_flooded))?;
        let filter = self.status.filter.clone().unwrap_or_default();
        page.gauge("kernel_filter", "1 if the kernel's packet filter is loaded.", u64::from(filter.is_loaded))?;
        page.counter("kernel_filtered_packets", "Junk and duplicates that only the kernel saw.", filter.filtered_packets)?;
        page.counter("ring_overflows", "Datagrams or GRO batches that found the ring full, and went to the sockets.", filter.overflows)?;
        page.gauge("strangers_rationed", "1 while only some packets without a ticket are read.", u64::from(flood.is_rationing))?;
        page.counter("flooded_seconds", "How long all floods have lasted.", flood.flooded_ms / 1000)?;
        page.counter("ticketed_packets", "Packets that were read from the ticketed queue.", flood.ticketed_packets)?;
        page.counter("ticketed_drops", "Datagrams that the kernel dropped from that queue.", flood.ticketed_drops)?;
        page.gauge("ticket_holders", "Peers whose tickets the node knows.", u64::from(flood.ticket_holders))?;
        page.gauge("tickets_suspended", "Peers whose tickets have no priority now.", u64::from(flood.suspended_holders))?;
        page.counter("ticket_suspensions", "How often a ticket has been suspended.", flood.suspensions)?;
        page.gauge("tickets_unsteered", "Tickets that the kernel can't steer.", u64::from(flood.unsteered_tickets))
    }

    fn chain(&self, page: &mut Page) -> fmt::Result {
        let status = &self.status;
        let Window { tip, slot_ms, pace_ms, proposers, .. } = status.window.unwrap_or_default();
        let slots_left = status.schedule.unwrap_or_default().slots_left;
        page.gauge("ready", "1 while /ready answers 200.", u64::from(status.ready))?;
        page.gauge("serving", "1 while consumers may subscribe.", u64::from(self.is_serving))?;
        page.gauge("tip_slot", "The window's tip.", tip)?;
        page.seconds("slot_length_seconds", "The length that the tip's slot is set to have.", Duration::from_millis(slot_ms))?;
        page.seconds("slot_pace_seconds", "The time for each slot by which the tip really moves.", Duration::from_millis(pace_ms))?;
        page.gauge("proposers", "The seats in the tip's round. The two lengths are a round's.", proposers)?;
        page.gauge("last_block_slot", "The highest slot completed.", status.last_block_slot)?;
        page.signed_gauge("lag_slots", "The tip minus the highest slot completed. Negative if blocks are ahead of the tip.", status.last_block_slot.map(|slot| tip.wrapping_sub(slot) as i64))?;
        page.gauge("reload_refused", "1 if the last reload was refused.", u64::from(!status.reload_refusal.is_empty()))?;
        page.gauge("schedule_slots_left", "Slots from the tip on whose leader is known.", slots_left)?;
        page.seconds("schedule_left_seconds", "How long those slots last.", paced_timing(status).time_between(tip, tip.saturating_add(slots_left)))?;
        page.gauge("last_packet_age_seconds", "Time since a datagram of 64 bytes or more last came.", self.seconds_since(status.last_packet_unix_ms))
    }

    fn validator(&self, page: &mut Page) -> fmt::Result {
        let (status, window) = (&self.status, self.status.window.unwrap_or_default());
        let Some(chain) = &status.chain else { return Ok(()) };
        page.gauge("ancestor_missing", "1 while most of the newest blocks descend from one that the log lacks, and the host or a follower needs it.", u64::from(chain.ancestor_needed))?;
        page.gauge("owed_slots", "Slots that a block descends from, and that have not ended.", chain.owed_slots)?;
        page.counter("gaps", "Gap events.", chain.gaps)?;
        page.counter("late_blocks", "Blocks logged after their slot had ended.", chain.late_blocks)?;
        page.histogram("block_wait_seconds", "From a block's first fragment until it is whole and durable, without repair.", &self.block_waits[0])?;
        page.histogram("repaired_block_wait_seconds", "The same for blocks that needed repair.", &self.block_waits[1])?;
        page.gauge("host_silent_seconds", "For how long the host has been silent, or 0.", window.host_silent_ms.unwrap_or(0) / 1000)?;
        page.gauge("slots_until_own_slot", "Slots from the tip to the next that this node leads.", status.next_own_slot.map(|slot| slot.saturating_sub(window.tip)))?;
        page.seconds("until_own_slot_seconds", "How long those slots last.", status.next_own_slot.map(|slot| paced_timing(status).time_between(window.tip, slot)))?;
        page.gauge("own_slots_landed", "Its key's slots among the last 1,024 that the chain runs through.", status.own_slots.map(|it| u64::from(it.landed)))?;
        page.gauge("own_slots_missed", "Those that the chain has passed over.", status.own_slots.map(|it| u64::from(it.missed)))?;
        page.gauge("safe_to_restart", "1 while a restart would cost no block.", u64::from(status.restart_risk.is_empty()))?;
        page.labelled_gauge("build_info", "Always 1.", ("version", &status.version), 1)
    }

    fn resources(&self, page: &mut Page) -> fmt::Result {
        let status = &self.status;
        let log = status.log.unwrap_or_default();
        page.gauge("uptime_seconds", "Time since the start.", status.uptime_ms / 1000)?;
        page.gauge("subscribers", "Open subscriptions.", u64::from(status.subscribers))?;
        page.by_consumer("consumer_lag_events", "Logged events not yet written to it.", status, |it| it.lag_events as f64)?;
        page.by_consumer("consumer_lag_seconds", "While it lags, the age of the last event written to it.", status, |it| it.lag_ms as f64 / 1e3)?;
        page.counter("lost_log_lines", "Lines that standard error did not take.", status.lost_log_lines)?;
        page.gauge("incomplete_set_bytes", "Memory held by incomplete sets.", status.memory_bytes)?;
        page.gauge("unlogged_bytes", "Recovered sets that are not durable yet.", self.queued_bytes)?;
        page.gauge("resident_bytes", "The process's resident size.", resident_bytes())?;
        page.gauge("memory_limit_bytes", "The limit on that size.", status.memory_limit_bytes)?;
        page.gauge("socket_buffer_bytes", "Receive buffer of each socket.", status.socket_buffer_bytes)?;
        page.gauge("disk_stalled", "1 while a full disk or a hung write stops logging.", u64::from(log.disk_stalled))?;
        page.gauge("log_bytes", "The log's size on disk.", log.bytes)?;
        page.gauge("log_limit_bytes", "The limit on that size.", log.limit_bytes)?;
        page.gauge("log_kept_seconds", "Age of the oldest part of the log.", self.seconds_since(log.oldest_unix_ms))
    }

    fn relay(&self, page: &mut Page) -> fmt::Result {
        let Some(relay) = &self.status.relay else { return Ok(()) };
        page.counter("relay_packets", "Fragments passed on.", relay.packets)?;
        page.counter("relay_bytes", "Their size.", relay.bytes)?;
        page.counter("relay_dropped", "Fragments not passed on for lack of time.", relay.dropped)?;
        page.counter("relay_errors", "Datagrams that the kernel refused or a full uplink dropped.", relay.errors)?;
        page.counter("relay_unsegmented", "Datagrams whose route refuses batches.", relay.unsegmented)?;
        page.counter("relay_substituted", "Own fragments that went to a substitute relay.", relay.substituted)?;
        page.gauge("relay_duty_bytes_per_second", "What relay duty takes at full load.", relay.duty_bits_per_s / 8)?;
        page.gauge("relay_upload_bytes_per_second", "The upload in the peer list.", relay.upload_bits_per_s / 8)
    }

    fn observers(&self, page: &mut Page) -> fmt::Result {
        let Some(observing) = &self.status.observing else { return Ok(()) };
        page.gauge("upstreams_feeding", "Upstreams that have stripes and no trouble.", self.status.upstreams.iter().filter(|it| it.stripes > 0 && it.trouble.is_empty()).count() as u64)?;
        page.gauge("observers", "Observers that have a place at this node.", self.status.observers.len() as u64)?;
        page.counter("observers_refused", "Callers that got no place.", observing.refused)?;
        page.counter("observer_packets", "Datagrams sent to observers.", observing.packets)?;
        page.counter("observer_bytes", "Their size.", observing.bytes)?;
        page.counter("observer_dropped", "Datagrams that were left to observers' repair.", observing.dropped)
    }

    fn peers(&self, page: &mut Page) -> fmt::Result {
        let Some(peers) = &self.status.peers else { return Ok(()) };
        if let Some(member) = &self.status.member {
            page.labelled_gauge("member", "1 while the node says that it is the member.", ("identity", &member.member_identity), u64::from(member.role == "member"))?;
            page.gauge("spare", "1 while the node follows a member.", u64::from(member.role == "spare"))?;
            page.gauge("spares_following", "Spares that follow this node.", member.spares.len() as u64)?;
            page.gauge("peers_moved", "Members that are not at their listed address.", u64::from(member.moved_members))?;
            page.gauge("peers_with_other_stakes", "Peers whose list had other stakes when last met.", member.differing_peers.len() as u64)?;
            let (tip, timing) = (self.status.window.unwrap_or_default().tip, paced_timing(&self.status));
            let end = member.delegation.as_ref().map(|it| if it.lapse.is_empty() { it.last_slot.max(tip) } else { tip });
            page.seconds("delegation_left_seconds", "How long the node's delegation still holds.", end.map(|end| timing.time_between(tip, end)))?;
        }
        page.gauge("slots_to_fill", "Past slots that are still to come from peers.", peers.slots_to_fill)?;
        page.gauge("peers_listed", "Peers in the list.", u64::from(peers.listed))?;
        page.gauge("peers_connected", "Peers with an open connection.", u64::from(peers.connected))?;
        page.counter("proofs_relayed", "Proofs passed on.", peers.proofs_relayed)?;
        page.counter("peer_polls", "Times that a peer was asked what it holds.", peers.polls)?;
        page.counter("peer_stall_polls", "The polls that a stalled slot caused.", peers.stall_polls)?;
        page.counter("partners_silent", "Partners replaced for silence.", peers.silent_partners)?;
        page.counter("partners_fruitless", "Partners replaced for not giving what they offered.", peers.fruitless_partners)?;
        page.counter("peer_connections_refused", "Connections that proved no listed key.", peers.refused_connections)?;
        page.seconds("slowest_peer_answer_seconds", "What the slowest peer that was asked lately takes to answer.", Duration::from_micros(self.status.peer_reports.iter().map(|it| it.answer_us).max().unwrap_or(0)))?;
        page.counter("repair_requests_sent", "Repair requests made.", peers.repair_requests_sent)?;
        page.counter("repair_requests_served", "Repair requests answered.", peers.repair_requests_served)?;
        page.counter("repair_requests_refused", "Requests held back by a peer's rate limit.", peers.repair_requests_refused)?;
        page.counter("repair_fragments_received", "Fragments got by repair.", peers.repair_fragments_received)?;
        page.counter("repair_received_bytes", "Bytes got from peers, relay aside.", peers.repair_bytes_received)?;
        page.counter("repair_sent_bytes", "Bytes sent to peers, relay aside.", peers.repair_bytes_sent)
    }

    fn seconds_since(&self, unix_ms: Option<u64>) -> Option<u64> {
        unix_ms.map(|then| self.status.unix_ms.saturating_sub(then) / 1000)
    }
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    /// A gauge with no value yet is left out.
    fn gauge(&mut self, name: &str, help: &str, value: impl Into<Option<u64>>) -> fmt::Result {
        self.signed_gauge(name, help, value.into().map(|value| value.min(i64::MAX as u64) as i64))
    }

    fn signed_gauge(&mut self, name: &str, help: &str, value: Option<i64>) -> fmt::Result {
        let (name, Some(value)) = (full_name(name), value) else { return Ok(()) };
        self.0.encode_descriptor(&name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    fn seconds(
        &mut self,
        name: &str,
        help: &str,
        time: impl Into<Option<Duration>>,
    ) -> fmt::Result {
        let (name, Some(time)) = (full_name(name), time.into()) else { return Ok(()) };
        let seconds = time.as_secs_f64();
        self.0.encode_descriptor(&name, help, None, MetricType::Gauge)?.encode_gauge(&seconds)
    }

    fn counter(&mut self, name: &str, help: &str, count: u64) -> fmt::Result {
        let name = full_name(name) + "_total";
        self.0.encode_descriptor(&name, help, None, MetricType::Counter)?.encode_gauge(&count)
    }

    fn counters<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        counts: impl IntoIterator<Item = (&'a String, &'a u64)>,
    ) -> fmt::Result {
        let name = full_name(name) + "_total";
        let mut family = self.0.encode_descriptor(&name, help, None, MetricType::Counter)?;
        counts.into_iter().try_for_each(|(value, &count)| {
            family.encode_family(&[(label, value.as_str())])?.encode_gauge(&count)
        })
    }

    fn labelled_gauge(
        &mut self,
        name: &str,
        help: &str,
        label: (&str, &str),
        value: u64,
    ) -> fmt::Result {
        let name = full_name(name);
        let mut family = self.0.encode_descriptor(&name, help, None, MetricType::Gauge)?;
        family.encode_family(&[label])?.encode_gauge(&value)
    }

    /// Of subscriptions with one name, the largest value counts.
    fn by_consumer(
        &mut self,
        name: &str,
        help: &str,
        status: &NodeStatus,
        value: fn(&ConsumerStatus) -> f64,
    ) -> fmt::Result {
        let (name, mut largest) = (full_name(name), BTreeMap::<&str, f64>::new());
        for consumer in &status.consumers {
            let so_far = largest.entry(&consumer.name).or_default();
            *so_far = so_far.max(value(consumer));
        }
        let mut family = self.0.encode_descriptor(&name, help, None, MetricType::Gauge)?;
        largest.into_iter().try_for_each(|(consumer, value)| {
            family.encode_family(&[("consumer", consumer)])?.encode_gauge(&value)
        })
    }

    /// Leaves out sources with under 1% of the largest one's fragments, or thousands of relays would each
    /// get a series in turn.
    fn by_source(
        &mut self,
        name: &str,
        help: &str,
        status: &NodeStatus,
        count: fn(&SourceStatus) -> f64,
    ) -> fmt::Result {
        let (name, all) = (full_name(name) + "_total", |it: &SourceStatus| it.first + it.repeats);
        let least = status.sources.iter().map(all).max().unwrap_or(0) / 100;
        let mut family = self.0.encode_descriptor(&name, help, None, MetricType::Counter)?;
        status.sources.iter().filter(|it| all(it) >= least).try_for_each(|source| {
            family
                .encode_family(&[("source", source.address.as_str())])?
                .encode_gauge(&count(source))
        })
    }

    fn histogram(&mut self, name: &str, help: &str, samples: &Latencies) -> fmt::Result {
        let name = full_name(name);
        samples.buckets.encode(self.0.encode_descriptor(
            &name,
            help,
            None,
            MetricType::Histogram,
        )?)
    }
}

fn full_name(name: &str) -> String {
    format!("keelway_{name}")
}

fn resident_bytes() -> Option<u64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}
