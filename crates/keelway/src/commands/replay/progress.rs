//! Shows on standard error how far a long replay has come. A short one shows nothing.

use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

use crate::commands::units;

const ERASE_LINE: &str = "\r\x1b[K";
const REDRAW_EVERY: Duration = Duration::from_millis(500);
const NEW_LINE_EVERY: Duration = Duration::from_secs(5);

pub struct Progress {
    started: Instant,
    last_shown: Option<Instant>,
    packets: usize,
    /// One line is redrawn, unless it would go to a file or get mixed with the events.
    in_place: bool,
}

impl Progress {
    pub fn new() -> Self {
        let in_place = io::stderr().is_terminal() && !io::stdout().is_terminal();
        Self { started: Instant::now(), last_shown: None, packets: 0, in_place }
    }

    /// Says whether it was time to show a line.
    pub fn advance(&mut self, packets: usize, fraction_read: Option<f64>) -> bool {
        self.packets += packets;
        let every = if self.in_place { REDRAW_EVERY } else { NEW_LINE_EVERY };
        if self.last_shown.unwrap_or(self.started).elapsed() < every {
            return false;
        }
        self.last_shown = Some(Instant::now());
        let (erase, end) = if self.in_place { (ERASE_LINE, "") } else { ("", "\n") };
        let line = describe(self.packets, self.started.elapsed(), fraction_read);
        let _ = write!(io::stderr(), "{erase}keelway: {line}{end}");
        true
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if self.in_place && self.last_shown.is_some() {
            let _ = write!(io::stderr(), "{ERASE_LINE}");
        }
    }
}

fn describe(packets: usize, elapsed: Duration, fraction_read: Option<f64>) -> String {
    let rate = format!("{packets} packets, {:.0} a second", packets as f64 / elapsed.as_secs_f64());
    let Some(read) = fraction_read.map(|read| read.clamp(1e-6, 1.0)) else { return rate };
    let left = units::span(elapsed.mul_f64(1.0 / read - 1.0));
    format!("{:.0}%, {rate}, {left} left", read * 100.0)
}

#[test]
fn a_file_gets_an_estimate_and_a_pipe_does_not() {
    let line = |fraction| describe(3_000, Duration::from_secs(10), fraction);
    assert_eq!(line(Some(0.25)), "25%, 3000 packets, 300 a second, 30 s left");
    assert_eq!(line(None), "3000 packets, 300 a second");
}
