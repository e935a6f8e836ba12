//! The cores that an operator has set aside for the node, and which thread gets which.

use std::fmt;
use std::str::FromStr;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::size::parse_value;
use super::{Settings, SettingsError};

/// Core numbers, written as for `taskset -c`: `3`, `2,5`, `2-4` or `0-14:2`. Never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoreList(Vec<usize>);

impl FromStr for CoreList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut cores = Vec::new();
        for part in text.split(',') {
            let refusal = || format!("{text:?} is not a list of cores like \"2-4\" or \"2,5,7\"");
            cores.extend(parse_range(part.trim()).ok_or_else(refusal)?);
        }
        cores.sort_unstable();
        cores.dedup();
        Ok(Self(cores))
    }
}

fn parse_range(text: &str) -> Option<impl Iterator<Item = usize>> {
    let (first, rest) = text.split_once('-').unwrap_or((text, text));
    let (last, stride) = rest.split_once(':').unwrap_or((rest, "1"));
    let (first, last, stride) = (first.parse().ok()?, last.parse().ok()?, stride.parse().ok()?);
    (first <= last && last < CpuSet::MAX_CPU && stride > 0).then(|| (first..=last).step_by(stride))
}

impl fmt::Display for CoreList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.iter().map(usize::to_string).collect::<Vec<_>>().join(","))
    }
}

impl Serialize for CoreList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for CoreList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        parse_value(deserializer)
    }
}

impl Settings {
    /// The core on which the reader spins: the lowest dedicated one.
    pub(crate) fn reader_core(&self) -> Option<usize> {
        self.dedicated().first().copied()
    }

    /// The core on which the ledger's thread spins: the second dedicated one.
    pub(crate) fn ledger_core(&self) -> Option<usize> {
        self.dedicated().get(1).copied()
    }

    /// Refuses a dedicated core that the kernel would not run the node on. An isolated core is missing
    /// from the process's own set and can still be used, so each one is tried.
    pub(super) fn check_dedicated_cores(&self) -> Result<(), SettingsError> {
        let Ok(own) = sched_getaffinity(None) else { return Ok(()) };
        let is_refused = |&&core: &&usize| {
            let is_refused = sched_setaffinity(None, &set_of([core])).is_err();
            let _ = sched_setaffinity(None, &own);
            is_refused
        };
        self.dedicated().iter().find(is_refused).map_or(Ok(()), |core| {
            let cause = format!("has core {core}, which is offline or not this process's to use");
            Err(SettingsError::Invalid { name: "dedicated-cores", cause })
        })
    }

    /// Pins a new thread to its `own` core. One that has none keeps off the cores on which others
    /// spin, unless those are all that there is.
    pub(crate) fn place_thread(&self, own: Option<usize>) {
        let (spinning, rest) = self.dedicated().split_at(self.dedicated().len().min(2));
        let Ok(mut others) = sched_getaffinity(None) else { return };
        rest.iter().for_each(|&core| others.set(core));
        spinning.iter().for_each(|&core| others.unset(core));
        if !spinning.is_empty() {
            // The kernel refuses an empty set, and the thread then stays where it is.
            let _ = sched_setaffinity(None, &own.map_or(others, |core| set_of([core])));
        }
    }

    fn dedicated(&self) -> &[usize] {
        self.dedicated_cores.as_ref().map_or(&[], |list| &list.0)
    }
}

fn set_of(cores: impl IntoIterator<Item = usize>) -> CpuSet {
    let mut set = CpuSet::new();
    cores.into_iter().for_each(|core| set.set(core));
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dedicating(list: &str) -> Settings {
        Settings { dedicated_cores: Some(list.parse().unwrap()), ..Settings::default() }
    }

    #[test]
    fn lists_are_read_as_taskset_reads_them() {
        for (text, cores) in [("3", "3"), ("7,2-4,3", "2,3,4,7"), ("0-6:3", "0,3,6")] {
            assert_eq!(text.parse::<CoreList>().unwrap().to_string(), cores);
        }
        for text in ["", "a", "1,", "4-2", "-1", "1-", "0-4:0", "2:2", "0-99999999999"] {
            assert!(text.parse::<CoreList>().unwrap_err().contains("is not a list"), "{text}");
        }
    }

    #[test]
    fn a_core_that_the_machine_lacks_is_refused() {
        let before = sched_getaffinity(None).unwrap();
        let refusal = dedicating("1023").check_dedicated_cores().unwrap_err().to_string();
        assert!(refusal.starts_with("`dedicated-cores` has core 1023"), "{refusal}");
        assert_eq!(sched_getaffinity(None).unwrap(), before);
    }

    #[test]
    fn other_threads_keep_off_a_core_that_spins() {
        let allowed = sched_getaffinity(None).unwrap();
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let settings = dedicating(&cores[0].to_string());
        let placed = |own| {
            let place = || (settings.place_thread(own), sched_getaffinity(None).unwrap()).1;
            std::thread::scope(|threads| threads.spawn(place).join().unwrap())
        };
        assert_eq!(placed(settings.reader_core()), set_of([cores[0]]));
        let others = if cores.len() > 1 { set_of(cores[1..].to_vec()) } else { allowed };
        assert_eq!(placed(settings.ledger_core()), others);
    }
}
