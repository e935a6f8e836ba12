//! An observer's upstreams, and the observers that a node feeds.

use std::time::Duration;

use keelway_client::NodeStatus;
use keelway_client::proto::{ObserverStatus, UpstreamStatus};

use super::interval::Interval;
use crate::commands::findings::{Finding, is_observer, upstream_fix};
use crate::commands::units::span;

/// `--json` has them all.
const MOST_OBSERVER_ROWS: usize = 8;

pub fn rows(interval: &Interval) -> Vec<(&'static str, String)> {
    let status = &interval.after;
    let mut rows = Vec::from_iter(is_observer(status).then(|| ("role", "observer".into())));
    rows.extend(status.upstreams.iter().map(|it| ("upstream", upstream(it))));
    if let places @ 1.. = status.observing.unwrap_or_default().most_observers {
        let sent = interval.per_second(|it| it.observing.unwrap_or_default().packets);
        let taken = status.observers.len();
        rows.push(("observers", format!("{taken} of {places} places taken; {sent:.0}/s sent")));
    }
    rows.extend(
        status.observers.iter().take(MOST_OBSERVER_ROWS).map(|it| ("observer", observer(it))),
    );
    rows
}

fn upstream(it: &UpstreamStatus) -> String {
    let name =
        if it.trusted { format!("{}@{}", it.identity, it.address) } else { it.address.clone() };
    match Duration::from_micros(it.round_trip_us) {
        Duration::ZERO => format!("{name}: not connected"),
        time => format!("{name}: {} of 8 stripes, answers in {}", it.stripes, span(time)),
    }
}

fn observer(it: &ObserverStatus) -> String {
    match it.proved {
        true => format!("{} at {}: {} of 8 stripes", it.identity, it.address, it.stripes),
        false => format!("{} at {}: its UDP port has not answered", it.identity, it.address),
    }
}

pub fn findings(interval: &Interval) -> impl Iterator<Item = Finding> {
    let troubled = interval.after.upstreams.iter().filter(|it| !it.trouble.is_empty());
    let troubles = troubled.map(|it| {
        Finding::warn(
            "upstream_trouble",
            format!("{}: {}", it.address, it.trouble),
            upstream_fix(&interval.after),
        )
    });
    let dropped = interval.rise(|it: &NodeStatus| it.observing.unwrap_or_default().dropped);
    let detail = format!("{dropped} packets/s for observers are left to their repair");
    let fix = "lower `observers`, or raise `upload` if the link carries more";
    troubles.chain((dropped > 0).then(|| Finding::warn("observers_underfed", detail, fix)))
}
