//! The status's lines about where fragments come from.

use std::time::Duration;

use keelway_client::NodeStatus;
use keelway_client::proto::SourceStatus;

use crate::commands::units::span;

/// `--json` has them all.
const MOST_ROWS: usize = 4;

/// For the sources that have lately brought the most, the best first.
pub fn rows(status: &NodeStatus) -> Vec<String> {
    let all_firsts = status.sources.iter().map(|it| it.recent_first).sum::<u64>().max(1);
    let mut largest = Vec::from_iter(&status.sources);
    largest.sort_by_key(|it| std::cmp::Reverse(it.recent_first + it.recent_repeats));
    largest.truncate(MOST_ROWS);
    let row = |source: &SourceStatus| {
        let percent = 100.0 * source.recent_first as f64 / all_firsts as f64;
        let mut text = format!("{}: first with {percent:.0}%", source.address);
        if source.recent_repeats > 0 {
            text +=
                &format!(", else {} behind", span(Duration::from_micros(source.recent_trail_us)));
        }
        text
    };
    status.sources.iter().filter(|it| largest.contains(it)).map(row).collect()
}
