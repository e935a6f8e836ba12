//! Quantities as people read them.

use std::time::Duration;

/// Such as `16.0 GiB`.
pub fn bytes(count: u64) -> String {
    bytesize::ByteSize(count).to_string()
}

/// Such as `0.35 ms`, `12 s` or `3.5 h`.
pub fn span(duration: Duration) -> String {
    match duration.as_secs_f64() {
        seconds @ ..0.1 => format!("{:.2} ms", seconds * 1e3),
        seconds @ ..10.0 => format!("{seconds:.1} s"),
        seconds @ ..180.0 => format!("{seconds:.0} s"),
        seconds @ ..7_200.0 => format!("{:.0} min", seconds / 60.0),
        seconds @ ..172_800.0 => format!("{:.1} h", seconds / 3_600.0),
        seconds => format!("{:.1} days", seconds / 86_400.0),
    }
}
