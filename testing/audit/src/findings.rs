//! How often each promise was put to the test, and how it was broken.

use std::collections::BTreeMap;

const EXAMPLES: usize = 8;
/// A busy machine can break these without any wrong answer.
const SPEED: [&str; 7] = [
    "catch-up-time",
    "latency",
    "load-offered",
    "move-time",
    "no-overload",
    "peer-latency",
    "start-time",
];

#[derive(Default)]
pub struct Findings {
    pub promises: BTreeMap<&'static str, Tally>,
    pub figures: Vec<String>,
}

#[derive(Default)]
pub struct Tally {
    pub checked: u64,
    pub broken: u64,
    pub examples: Vec<String>,
}

/// `hold!(findings, "promise", condition, "what went wrong, as for format!")`
macro_rules! hold {
    ($findings:expr, $promise:literal, $kept:expr, $($how:tt)+) => {{
        let kept: bool = $kept;
        $findings.note($promise, (!kept).then(|| format!($($how)+)))
    }};
}
pub(crate) use hold;

impl Findings {
    pub fn note(&mut self, promise: &'static str, breach: Option<String>) {
        let tally = self.promises.entry(promise).or_default();
        tally.checked += 1;
        tally.broken += u64::from(breach.is_some());
        tally.examples.extend(breach.filter(|_| tally.broken <= EXAMPLES as u64));
    }

    pub fn absorb(&mut self, other: Self) {
        for (promise, more) in other.promises {
            let tally = self.promises.entry(promise).or_default();
            tally.checked += more.checked;
            tally.broken += more.broken;
            tally.examples.extend(more.examples);
        }
    }

    pub fn broken(&self) -> Vec<&'static str> {
        self.promises.iter().filter(|(_, it)| it.broken > 0).map(|(&name, _)| name).collect()
    }

    /// Prints everything, and says whether all promises were kept.
    pub fn report(&self, title: &str) -> bool {
        let mut lines = vec![format!("== {title}")];
        lines.extend(self.figures.iter().cloned());
        for (name, Tally { checked, broken, examples }) in &self.promises {
            lines.push(format!("  {name:<16} {checked:>9} checks {broken:>7} violations"));
            lines.extend(examples.iter().map(|example| format!("      {example}")));
        }
        let broken = self.broken();
        let (slow, wrong): (Vec<&str>, Vec<_>) = broken.iter().partition(|it| SPEED.contains(it));
        lines.push(match broken.is_empty() {
            true => format!("PASS {title}"),
            false => format!("FAIL {title}: answers {wrong:?}, speed {slow:?}"),
        });
        println!("{}", lines.join("\n"));
        broken.is_empty()
    }
}
