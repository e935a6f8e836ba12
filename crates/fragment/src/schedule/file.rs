//! The file that `solana leader-schedule --output json` writes, or a `getLeaderSchedule` reply. It
//! is read as a stream, because an epoch's file is twenty times the size of the schedule in it.

use std::error::Error;
use std::ffi::OsStr;
use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use foldhash::HashMap;
use serde::Deserialize;
use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use super::{Builder, Schedule, ScheduleError};
use crate::PublicKey;

const UTF8_MARK: &[u8] = b"\xEF\xBB\xBF";

const NO_FIRST_SLOT: &str = "a getLeaderSchedule reply does not name its epoch, so end the file's \
    name with the epoch's first slot, as in leaders@864000.json";
const EXPECTED: &str = "an object with \"leaderScheduleEntries\", as `solana leader-schedule \
    --output json` writes, or a getLeaderSchedule reply";

/// Reads either kind of document. A reply counts its slots from the start of an epoch that it does
/// not name, which is `first_slot`.
#[derive(Clone, Copy)]
struct Document {
    first_slot: Option<u64>,
}

impl<'de> DeserializeSeed<'de> for Document {
    type Value = Builder;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Builder, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Document {
    type Value = Builder;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(EXPECTED)
    }

    fn visit_unit<E: de::Error>(self) -> Result<Builder, E> {
        Err(E::custom("the reply is null, so the RPC node does not know that epoch"))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Builder, A::Error> {
        let mut builder: Option<Builder> = None;
        while let Some(name) = map.next_key::<String>()? {
            match (name.as_str(), name.parse()) {
                ("leaderScheduleEntries", _) => builder = Some(map.next_value::<Entries>()?.0),
                ("result", _) => builder = Some(map.next_value_seed(self)?),
                ("error", _) => {
                    let error = map.next_value::<serde_json::Value>()?;
                    return Err(de::Error::custom(format!("the RPC call failed: {error}")));
                }
                (_, Ok(leader)) => {
                    let first = self.first_slot.ok_or_else(|| de::Error::custom(NO_FIRST_SLOT))?;
                    let offsets = map.next_value::<Vec<u32>>()?.into_iter();
                    let slots = offsets.map(|offset| (first.saturating_add(offset.into()), leader));
                    builder.get_or_insert_default().extend(slots);
                }
                // In a reply's result, a mistyped key would silently leave its slots out.
                (_, Err(error)) if name.len() >= 32 => {
                    return Err(de::Error::custom(format!("leader {name:?}: {error}")));
                }
                _ => drop(map.next_value::<IgnoredAny>()?),
            }
        }
        builder.ok_or_else(|| de::Error::custom(format!("expected {EXPECTED}")))
    }
}

#[derive(Deserialize)]
struct Entries(#[serde(deserialize_with = "read_entries")] Builder);

#[derive(Deserialize)]
#[serde(expecting = "an object with \"slot\" and \"leader\"")]
struct Entry {
    slot: u64,
    leader: String,
}

fn read_entries<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Builder, D::Error> {
    struct EachEntry;

    impl<'de> Visitor<'de> for EachEntry {
        type Value = Builder;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("a list of slots with their leaders")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut entries: A) -> Result<Builder, A::Error> {
            // Base58 is slow to decode, and a few thousand leaders share all the slots.
            let (mut builder, mut numbers) =
                (Builder::default(), HashMap::<String, u32>::default());
            while let Some(Entry { slot, leader }) = entries.next_element()? {
                let number = match numbers.get(&leader) {
                    Some(number) => *number,
                    None => {
                        let key = leader.parse::<PublicKey>();
                        let key = key.map_err(|error| {
                            de::Error::custom(format!("leader of slot {slot}: {error}"))
                        })?;
                        *numbers.entry(leader).or_insert(builder.number(key))
                    }
                };
                builder.push(slot, number);
            }
            Ok(builder)
        }
    }

    deserializer.deserialize_seq(EachEntry)
}

fn slot_in_name(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.rsplit_once('@')?.1.parse().ok()
}

fn read(path: &Path, content: std::io::Result<impl Read>) -> Result<Schedule, Box<dyn Error>> {
    let mut reader = BufReader::with_capacity(64 * 1024, content?);
    match reader.fill_buf()? {
        [] => return Err("the file is empty".into()),
        [0xFF, 0xFE, ..] | [0xFE, 0xFF, ..] | [0, _, ..] | [_, 0, ..] => {
            return Err("the file is UTF-16, UTF-32 or binary; save it as UTF-8 JSON".into());
        }
        [0x1F, 0x8B, ..] => return Err("the file is compressed with gzip; unpack it first".into()),
        start if start.starts_with(UTF8_MARK) => reader.consume(UTF8_MARK.len()),
        _ => {}
    }
    let first_slot = slot_in_name(path);
    let mut json = serde_json::Deserializer::from_reader(reader);
    let builder = Document { first_slot }.deserialize(&mut json);
    let builder = builder.and_then(|builder| json.end().map(|()| builder));
    let builder = builder.map_err(|error| match error.classify() {
        serde_json::error::Category::Syntax => format!("not valid JSON: {error}"),
        serde_json::error::Category::Eof => format!("the file is cut short: {error}"),
        _ => keelway_signature::without_secrets(error),
    })?;
    let schedule = builder.finish_strictly()?;
    if schedule.is_empty() { Err("it schedules no slot".into()) } else { Ok(schedule) }
}

fn write(schedule: &Schedule, path: &Path) -> std::io::Result<()> {
    let mut names = HashMap::<&PublicKey, String>::default();
    let mut file = BufWriter::new(File::create(path)?);
    let epoch = schedule.first_slot().unwrap_or_default() / Schedule::SLOTS_PER_EPOCH;
    write!(file, "{{\"epoch\":{epoch},\"leaderScheduleEntries\":[")?;
    let mut separator = "";
    for (slot, leader) in schedule.iter() {
        let name = names.entry(leader).or_insert_with(|| leader.to_string());
        write!(file, "{separator}\n{{\"slot\":{slot},\"leader\":\"{name}\"}}")?;
        separator = ",";
    }
    writeln!(file, "\n]}}")?;
    file.flush()
}

impl Schedule {
    /// Reads a schedule file. Slots may be in any order. A file with none, or with two leaders for one, is an error.
    ///
    /// The name of a `getLeaderSchedule` reply must end in `@` and its epoch's first slot, before the extension.
    pub fn from_file(path: impl AsRef<Path>) -> Result<Self, ScheduleError> {
        let path = path.as_ref();
        read(path, File::open(path))
            .map_err(|cause| ScheduleError::File { path: path.into(), cause: cause.to_string() })
    }

    /// What [`Self::from_file`] would give if the file at `path` had this content.
    pub fn from_content(path: &Path, content: &[u8]) -> Result<Self, ScheduleError> {
        read(path, Ok(content))
            .map_err(|cause| ScheduleError::File { path: path.into(), cause: cause.to_string() })
    }

    /// Whether a file of this name counts in a folder of schedules.
    pub fn is_file_name(name: &OsStr) -> bool {
        // Editors and copying tools keep their unfinished files under hidden names.
        let bytes = name.as_encoded_bytes().to_ascii_lowercase();
        bytes.ends_with(b".json") && !bytes.starts_with(b".")
    }

    /// Where a file's slots probably begin, from its name or its first entry. It checks nothing.
    pub fn guess_first_slot(path: &Path) -> Option<u64> {
        slot_in_name(path).or_else(|| {
            let mut start = String::new();
            File::open(path).ok()?.take(4096).read_to_string(&mut start).ok()?;
            let value = start.split_once("\"slot\"")?.1.trim_start().strip_prefix(':')?;
            u64::deserialize(&mut serde_json::Deserializer::from_str(value)).ok()
        })
    }

    /// Writes a file that [`Self::from_file`] reads.
    pub fn write_file(&self, path: impl AsRef<Path>) -> Result<(), ScheduleError> {
        let path = path.as_ref();
        write(self, path)
            .map_err(|cause| ScheduleError::File { path: path.into(), cause: cause.to_string() })
    }
}
