//! `status --watch` on a terminal: a few figures, a row for each of the newest slots, and the findings.
//! It fits 80 by 24, and a taller terminal shows more slots.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use keelway_client::proto::SlotStatus;
use ratatui::Frame;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::Layout;
use ratatui::style::{Color, Stylize};
use ratatui::text::{Line, Text};
use ratatui::widgets::{Paragraph, Row, Table, Wrap};
use signal_hook::consts::{SIGINT, SIGTERM};

use super::interval::{Interval, packets, repaired};
use super::view::latency;
use crate::commands::findings::{Finding, Level};
use crate::commands::units::{bytes, span};

const KEY_POLL: Duration = Duration::from_millis(100);
/// Each column's heading and width. The best source gets the rest.
const COLUMNS: [(&str, u16); 7] = [
    ("slot", 9),
    ("leader", 6),
    ("state", 8),
    ("size", 8),
    ("first", 9),
    ("last", 7),
    ("repair", 6),
];

/// A node's last two answers, if it gave them, and what they show.
pub type View = (Option<Interval>, Vec<Finding>);

/// Draws each view until the user ends it, and leaves the terminal as it was.
pub fn run(views: &Receiver<View>) -> io::Result<()> {
    let must_end = Arc::<AtomicBool>::default();
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, must_end.clone())?;
    }
    let shown = ratatui::try_init().and_then(|mut terminal| {
        let mut view = (None, Vec::new());
        while !must_end.load(Relaxed) {
            view = views.try_iter().last().unwrap_or(view);
            terminal.draw(|frame| draw(frame, &view))?;
            if event::poll(KEY_POLL)? && is_quit(&event::read()?) {
                break;
            }
        }
        Ok(())
    });
    ratatui::try_restore().and(shown)
}

fn is_quit(event: &Event) -> bool {
    event.as_key_press_event().is_some_and(|key| match key.code {
        KeyCode::Char('c') => key.modifiers == KeyModifiers::CONTROL,
        code => matches!(code, KeyCode::Char('q') | KeyCode::Esc),
    })
}

fn draw(frame: &mut Frame<'_>, (interval, findings): &View) {
    let (area, head) = (frame.area(), interval.as_ref().map(figures).unwrap_or_default());
    let findings = worst_first(findings);
    // Words wrap whole, so a row holds somewhat less than its width.
    let row_width = usize::from(area.width).max(2) * 7 / 8;
    let rows: usize = findings.lines.iter().map(|it| it.width().div_ceil(row_width)).sum();
    let heights = [Length(head.len() as u16), Fill(1), Length((rows as u16).min(area.height / 3))];
    let [top, middle, bottom] = Layout::vertical(heights).spacing(1).areas(area);
    frame.render_widget(Text::from_iter(head), top);
    frame.render_widget(table(interval.as_ref().map_or(&[], |it| &it.after.slots)), middle);
    frame.render_widget(Paragraph::new(findings).wrap(Wrap { trim: false }), bottom);
}

fn figures(interval: &Interval) -> Vec<String> {
    let status = &interval.after;
    let (tip, up) =
        (status.window.unwrap_or_default().tip, Duration::from_millis(status.uptime_ms));
    let [packets, repaired] = [packets, repaired].map(|count| interval.per_second(count));
    let (delivery, consumers) = (latency(status.delivery_latency), status.subscribers);
    let mut lines = vec![
        format!("node     {}, up {}, at slot {tip}; q quits", status.listen, span(up)),
        format!("packets  {packets:.0}/s, and {repaired:.0}/s by repair"),
        format!("delivery {delivery}; {consumers} consumers"),
    ];
    lines.extend(super::sources::rows(status).iter().map(|row| format!("source   {row}")));
    lines
}

fn worst_first(findings: &[Finding]) -> Text<'static> {
    let colours =
        [(Level::Fail, Color::Red), (Level::Warn, Color::Yellow), (Level::Ok, Color::Reset)];
    let mut text = Text::default();
    for (level, colour) in colours {
        for finding in findings.iter().filter(|it| it.level == level) {
            text.extend(
                finding.to_string().lines().map(|line| Line::from(line.to_owned()).fg(colour)),
            );
        }
    }
    text
}

fn table(slots: &[SlotStatus]) -> Table<'static> {
    let widths = COLUMNS.iter().map(|&(_, width)| Length(width)).chain([Fill(1)]);
    let headings = cells(COLUMNS.map(|(heading, _)| heading.into()), "best source");
    Table::new(slots.iter().map(row), widths).header(headings.bold())
}

fn cells(figures: [String; COLUMNS.len()], source: &str) -> Row<'static> {
    let figures = figures.into_iter().map(|it| Line::from(it).right_aligned());
    Row::new(figures.chain([Line::from(source.to_owned())]))
}

fn row(slot: &SlotStatus) -> Row<'static> {
    let (state, colour) = match &*slot.ending {
        "" => ("open", Color::Cyan),
        "block" if slot.repaired_fragments == 0 => ("block", Color::Reset),
        ending @ ("block" | "late") => (ending, Color::Yellow),
        reason => (reason, Color::Red),
    };
    let first_ms = slot.first_packet_unix_us / 1000;
    let [size, first, last, repair] = [
        bytes(slot.bytes).replace(' ', ""),
        format!("{:02}:{:02}.{:03}", first_ms / 60_000 % 60, first_ms / 1000 % 60, first_ms % 1000),
        match slot.last_packet_unix_us.saturating_sub(slot.first_packet_unix_us) / 1000 {
            ms @ ..10_000 => format!("+{ms}ms"),
            ms => format!("+{}s", ms / 1000),
        },
        format!(
            "{}%",
            (100 * u64::from(slot.repaired_fragments)).div_ceil(slot.data_fragments.max(1).into())
        ),
    ]
    .map(|text| if slot.data_fragments > 0 { text } else { "-".into() });
    let (leader, state) = (format!("{:.6}", slot.leader), format!("{state:.8}"));
    cells([slot.slot.to_string(), leader, state, size, first, last, repair], &slot.best_source)
        .fg(colour)
}

#[cfg(test)]
mod tests {
    use keelway_client::NodeStatus;
    use ratatui::{Terminal, backend::TestBackend};

    use super::*;

    #[test]
    fn a_small_terminal_shows_whole_rows_and_the_worst_finding_and_obeys_no_escape_code() {
        let slot = SlotStatus {
            slot: 356_797_362,
            leader: "E7mWcBBg9QM1".into(),
            ending: "block".into(),
            bytes: 949_152,
            first_packet_unix_us: 61_005_000,
            last_packet_unix_us: 61_385_000,
            data_fragments: 1000,
            repaired_fragments: 1,
            best_source: "198.51.100.200:8002".into(),
        };
        let after =
            NodeStatus { slots: vec![slot; 64], listen: "\x1b[2J".into(), ..Default::default() };
        let mut findings = Vec::from_iter((0..20).map(|_| Finding::warn("minor", "a", "b")));
        findings.push(Finding::fail("disk", "it is full\x1b[2J", "make room"));
        let view = (Some(Interval { after, ..Default::default() }), findings);
        let screen = |width, height| {
            let mut terminal = Terminal::new(TestBackend::new(width, height)).unwrap();
            terminal.draw(|frame| draw(frame, &view)).unwrap();
            terminal.backend().to_string()
        };
        let (text, row) = (
            screen(80, 24),
            "356797362 E7mWcB    block 926.9KiB 01:01.005  +380ms     1% 198.51.100.200:8002",
        );
        assert!(text.matches(row).count() >= 10 && text.contains("fix: make room"), "{text}");
        assert!(![text, screen(1, 1)].concat().contains('\x1b'));
    }
}
