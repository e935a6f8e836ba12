//! All stored epochs, and the rules by which one is added and old ones go.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::path::Path;

use keelway_fragment::Schedule;
use keelway_log::{Disk, LogError, RealDisk};
use keelway_proto::SetEpochRequest;
use keelway_types::{Parameter, SlotTiming, Steps};

use crate::file::{self, Content};
use crate::learned;
use crate::room::{self, Room};
use crate::{EPOCH_FOLDER, Epoch, Source, Votes};

/// Follows a number, which is higher for each epoch that is revoked.
const REVOKED: &str = ".revoked";

/// The epochs that a folder holds for one chain. Clones share their leaders.
#[derive(Clone, Debug, Default)]
pub struct Epochs {
    chain_version: u16,
    /// By source and then by slot, so that a later one wins. Those of one source don't overlap.
    epochs: Vec<Epoch>,
    /// Those of dropped upstreams, and those that upstreams took back, by their files' numbers.
    revoked: BTreeMap<u32, Epoch>,
    /// By [`Parameter`]: the changes that the node had lost, and has taken from its peers.
    learned: [Steps; 2],
    /// What is wrong with each file that can't be used, by its name.
    faults: BTreeMap<String, String>,
    /// Those of other chains, and 0.7.0's `.trial` copies. They go when the next epoch is stored.
    obsolete_files: Vec<String>,
}

/// Why an epoch is not added.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// It is malformed, or contradicts one that is stored.
    #[error("{0}")]
    Invalid(String),
    /// It may be given again later.
    #[error("there is no room for it until the tip has left older epochs behind")]
    NoRoom,
}

/// An epoch that may be added.
pub struct Addition {
    /// What is in force once it is stored.
    pub after: Epochs,
    name: String,
    content: Content,
    obsolete_files: Vec<String>,
}

impl Epochs {
    /// Reads a data folder's epochs. A node may be running in it.
    pub fn in_data_dir(data_dir: &Path, chain_version: u16) -> Self {
        let none = Self { chain_version, ..Self::default() };
        match RealDisk::open_read_only(data_dir.join(EPOCH_FOLDER)) {
            Ok(disk) => Self::load(&disk.buffered(), chain_version),
            Err(LogError::NoLog { .. }) => none,
            Err(error) => Self { faults: [(String::new(), error.to_string())].into(), ..none },
        }
    }

    /// Reads the epochs' own folder. A bad file is left out, since its source can give it again.
    pub fn load(disk: &dyn Disk, chain_version: u16) -> Self {
        let (mut all, mut names) = (Self { chain_version, ..Self::default() }, Vec::new());
        let fault = |name: &str, error: io::Error| {
            (name.to_owned(), format!("{}: {error}", disk.folder().join(name).display()))
        };
        let listed = disk.list(&mut |name| {
            all.obsolete_files.extend(name.ends_with(".trial").then(|| name.to_owned()));
            names.extend(
                [".host", ".rpc", ".upstream", REVOKED, learned::FILE_NAME]
                    .iter()
                    .any(|it| name.ends_with(it))
                    .then(|| name.to_owned()),
            )
        });
        all.faults.extend(listed.err().map(|error| fault("", error)));
        for name in names {
            // A running node may have deleted the file since it was listed.
            let error = all.load_file(disk, &name).err();
            let error = error.filter(|error| error.kind() != io::ErrorKind::NotFound);
            all.faults.extend(error.map(|error| fault(&name, error)));
        }
        all
    }

    fn load_file(&mut self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        let content = file::read(disk, name)?;
        if content.chain_version != u32::from(self.chain_version) {
            self.obsolete_files.push(name.into());
            return Ok(());
        } else if name == learned::FILE_NAME {
            self.learned = learned::changes_in(content)?;
            return Ok(());
        }
        let epoch = Epoch::check(&content).map_err(io::Error::other)?;
        if let Some(Ok(number)) = name.strip_suffix(REVOKED).map(str::parse) {
            self.revoked.insert(number, epoch);
            return Ok(());
        }
        if epoch.file_name() != name {
            return Err(io::Error::other(format!("its name should be {}", epoch.file_name())));
        }
        self.insert(epoch);
        Ok(())
    }

    fn insert(&mut self, epoch: Epoch) {
        self.epochs.push(epoch);
        self.epochs.sort_by_key(|epoch| (epoch.source, *epoch.slots.start()));
    }

    /// The upstreams' epochs, the RPC's and then the host's, each in the order of their slots.
    pub fn iter(&self) -> impl Iterator<Item = &Epoch> {
        self.epochs.iter()
    }

    /// The epoch that counts for `slot`.
    pub fn at(&self, slot: u64) -> Option<&Epoch> {
        self.epochs.iter().rfind(|epoch| epoch.slots.contains(&slot))
    }

    /// All but the epoch of `source` that begins at `first_slot`.
    pub fn without(&self, source: Source, first_slot: u64) -> Self {
        let mut rest = self.clone();
        rest.epochs.retain(|it| (it.source, *it.slots.start()) != (source, first_slot));
        rest
    }

    /// Takes the leaders that upstreams gave for these `slots` out of force, in the epochs' folder.
    /// They stay among [`Self::leaders_of_log`]. It returns what is then in force.
    pub fn revoke(mut self, slots: &[RangeInclusive<u64>], disk: &dyn Disk) -> io::Result<Self> {
        let is_hit = |epoch: &mut Epoch| {
            let (first, last) = (epoch.slots.start(), epoch.slots.end());
            epoch.source == Source::Upstream
                && slots.iter().any(|it| it.start() <= last && first <= it.end())
        };
        let hit = Vec::from_iter(self.epochs.extract_if(.., is_hit));
        for epoch in &hit {
            let number = self.revoked.keys().next_back().map_or(1, |last| last.saturating_add(1));
            match disk.rename(&epoch.file_name(), &format!("{number}{REVOKED}")) {
                // A call that failed later may have renamed it.
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => self.revoked.insert(number, epoch.clone()),
            };
            self.faults.remove(&epoch.file_name());
        }
        for epoch in hit {
            let is_kept = |slot: &u64| !slots.iter().any(|it| it.contains(slot));
            for run in Vec::from_iter(epoch.slots.filter(is_kept)).chunk_by(|a, b| a + 1 == *b) {
                let leaders = run.iter().filter_map(|&slot| Some(epoch.leaders.leader(slot)?.0));
                let rest = SetEpochRequest::new(run[0], leaders, []);
                // What finds no room is left for its upstream to give again.
                let room = Room { needed_from: 0, has_reserve: true };
                if let Ok(Some(rest)) =
                    self.plan(Source::Upstream, rest, room, &SlotTiming::default())
                    && rest.store(disk).is_ok()
                {
                    self = rest.after;
                }
            }
        }
        disk.sync_folder().map(|()| self)
    }

    /// The epoch of `source` that begins at `first_slot`.
    pub fn given_by(&self, source: Source, first_slot: u64) -> Option<&Epoch> {
        self.iter().find(|it| (it.source, *it.slots.start()) == (source, first_slot))
    }

    /// Names each file that was left out, with the cause.
    pub fn faults(&self) -> impl Iterator<Item = &String> {
        self.faults.values()
    }

    /// Whether the file of this epoch, which is in force, could not be read when that was last tried.
    pub fn is_damaged(&self, epoch: &Epoch) -> bool {
        self.faults.contains_key(&epoch.file_name())
    }

    /// Notes how a read of this epoch's file in `folder` went. The epoch stays in force.
    pub fn note_read(&mut self, epoch: &Epoch, folder: &Path, error: Option<&io::Error>) {
        let name = epoch.file_name();
        self.faults.remove(&name);
        let error = error.filter(|_| self.given_by(epoch.source, *epoch.slots.start()).is_some());
        let fault = error.map(|error| format!("{}: {error}", folder.join(&name).display()));
        self.faults.extend(fault.map(|fault| (name, fault)));
    }

    /// The leaders of all epochs.
    pub fn leaders(&self) -> Schedule {
        self.iter().fold(Schedule::default(), |all, epoch| all.corrected_by(&epoch.leaders))
    }

    /// The same, with revoked leaders where there are no others. Those admit nothing new, but a logged set
    /// that they did not sign must stay hidden.
    pub fn leaders_of_log(&self) -> Schedule {
        let all = self.revoked.values().chain(self.iter());
        all.fold(Schedule::default(), |all, epoch| all.corrected_by(&epoch.leaders))
    }

    /// The settings' slot lengths and seats with the epochs' changes. Where both change the same value at one
    /// slot, the settings win.
    pub fn timing(&self, settings: &SlotTiming) -> SlotTiming {
        self.timing_with(&self.learned, settings)
    }

    /// The same with these [learned](Self::learned) changes, over which the settings' and the epochs' win.
    pub fn timing_with(&self, learned: &[Steps; 2], settings: &SlotTiming) -> SlotTiming {
        timing_of(|parameter| {
            let set = || settings.stated(parameter).clone().into_iter();
            let own = self.iter().flat_map(|epoch| {
                epoch.inherited[parameter as usize].clone().into_iter().chain(epoch.step(parameter))
            });
            let learned = learned[parameter as usize].clone();
            set().take(1).chain(learned).chain(own).chain(set().skip(1)).collect()
        })
    }

    /// The changes of slot length and seats that the node had lost, and has taken from its peers.
    pub fn learned(&self) -> &[Steps; 2] {
        &self.learned
    }

    /// Puts other such changes in force. Their values must be valid.
    pub fn set_learned(&mut self, changes: [Steps; 2]) {
        self.learned = changes;
        self.faults.remove(learned::FILE_NAME);
        self.obsolete_files.retain(|name| name != learned::FILE_NAME);
    }

    /// Makes those changes durable in the epochs' folder.
    pub fn store_learned(&self, disk: &dyn Disk) -> io::Result<()> {
        learned::write(disk, self.chain_version, &self.learned)
    }

    /// An upstream's lengths and seats, without its changes in epochs for which the host has stated that value.
    /// One that comes after such an epoch's first slot counts from the epoch's end.
    pub fn overrule(&self, upstreams: &SlotTiming) -> SlotTiming {
        timing_of(|parameter| {
            let covers = |epoch: &Epoch, slot| {
                epoch.step(parameter).is_some() && epoch.slots.contains(&slot)
            };
            let states = |epoch: &Epoch, slot| {
                covers(epoch, slot) || epoch.inherited[parameter as usize].contains_key(&slot)
            };
            let steps = upstreams.steps(parameter);
            let put_off = steps.keys().filter_map(|&slot| {
                let hides = |epoch: &&Epoch| covers(epoch, slot) && *epoch.slots.start() < slot;
                let from_slot = self.iter().find(hides)?.slots.end().checked_add(1)?;
                Some((from_slot, parameter.of(upstreams.length_at(from_slot))))
            });
            let all = steps.clone().into_iter().chain(put_off);
            all.filter(|&(slot, _)| !self.iter().any(|epoch| states(epoch, slot))).collect()
        })
    }

    /// Checks a new epoch, and gives `None` if it is stored already. To make room, it picks the
    /// oldest epochs that the `room` allows. An upstream's epoch replaces those that
    /// upstreams gave for its slots, since their bounds move as the upstream's schedule grows.
    pub fn plan(
        &self,
        source: Source,
        request: SetEpochRequest,
        room: Room,
        settings: &SlotTiming,
    ) -> Result<Option<Addition>, Refused> {
        self.plan_beside(self, source, request, None, room, settings)
    }

    /// As [`Self::plan`], but it takes the file of the epoch that `source` gave for the same first slot.
    pub fn plan_anew(
        &self,
        source: Source,
        request: SetEpochRequest,
        votes: Option<Votes>,
        room: Room,
        settings: &SlotTiming,
    ) -> Result<Option<Addition>, Refused> {
        let others = self.without(source, request.first_slot);
        self.plan_beside(&others, source, request, votes, room, settings)
    }

    /// The new epoch must not contradict the `others`.
    fn plan_beside(
        &self,
        others: &Self,
        source: Source,
        request: SetEpochRequest,
        votes: Option<Votes>,
        room: Room,
        settings: &SlotTiming,
    ) -> Result<Option<Addition>, Refused> {
        let mut content = Content {
            chain_version: self.chain_version.into(),
            rpc_genesis: if let Source::Rpc { genesis } = source {
                Some(genesis.into())
            } else {
                None
            },
            request,
            is_from_upstream: source == Source::Upstream,
            votes,
            ..Content::default()
        };
        let mut new = Epoch::check(&content).map_err(Refused::Invalid)?;
        if source != Source::Upstream && others.has_already(&new).map_err(Refused::Invalid)? {
            return Ok(None);
        }
        let (mut after, name) = (self.clone(), new.file_name());
        after.epochs.retain(|epoch| epoch.file_name() != name);
        after.faults.remove(&name);
        let is_replaced = |old: &Epoch| {
            old.source == Source::Upstream
                && new.slots.contains(old.slots.start())
                && new.slots.contains(old.slots.end())
        };
        let mut deleted = Vec::from_iter(after.epochs.extract_if(.., |it| is_replaced(it)));
        after.revoked.retain(|_, it| !is_replaced(it));
        deleted.extend(after.make_room(&new, room)?);
        deleted.iter().for_each(|epoch| _ = after.faults.remove(&epoch.file_name()));

        // A host may state the same length in every epoch. Only real changes are handed on.
        let timing = self.timing(settings);
        new.inherited = Parameter::ALL.map(|parameter| {
            let real = timing.steps(parameter);
            let steps = deleted.iter().filter_map(|epoch| epoch.step(parameter));
            let steps = steps.filter(|(slot, value)| real.get(slot) == Some(value));
            let earlier = self.iter().flat_map(|epoch| epoch.inherited[parameter as usize].clone());
            earlier.chain(steps).collect()
        });
        [content.inherited_slot_ms, content.inherited_proposers] = new.inherited.clone();

        let mut obsolete_files = std::mem::take(&mut after.obsolete_files);
        obsolete_files.retain(|other| *other != name);
        obsolete_files.extend(deleted.iter().map(Epoch::file_name));
        let gone = self.revoked.keys().filter(|it| !after.revoked.contains_key(it));
        obsolete_files.extend(gone.map(|number| format!("{number}{REVOKED}")));
        after.insert(new);
        Ok(Some(Addition { after, name, content, obsolete_files }))
    }

    /// Fails if `new` contradicts what its source gave earlier.
    fn has_already(&self, new: &Epoch) -> Result<bool, String> {
        let overlaps = |old: &&Epoch| {
            old.source.name() == new.source.name()
                && old.slots.start() <= new.slots.end()
                && new.slots.start() <= old.slots.end()
        };
        let Some(old) = self.iter().find(overlaps) else { return Ok(false) };
        let difference = if old.slots != new.slots {
            "other bounds".into()
        } else if let Some(slot) = old.leaders.last_change_in(&new.leaders) {
            format!("another leader for slot {slot}")
        } else if let Some(it) = Parameter::ALL.iter().find(|&&it| old.step(it) != new.step(it)) {
            format!("another `{}`", it.name())
        } else if old.stakes_digest == new.stakes_digest {
            return Ok(true);
        } else if new.source == Source::Host {
            "other stakes".into()
        } else {
            // An RPC may give the exact stakes later than the leaders, and a slower one the counts later still.
            return Ok(new.has_counts_for_stakes());
        };
        let (first, last) = old.slots.clone().into_inner();
        Err(format!("the stored epoch of slots {first} to {last} has {difference}"))
    }

    /// Takes out epochs until `new` fits, and returns those that were in force.
    fn make_room(&mut self, new: &Epoch, room: Room) -> Result<Vec<Epoch>, Refused> {
        let needed_from = room.needed_from.min(*new.slots.start());
        let mut deleted = Vec::new();
        while !self.fit_with(new, 1) {
            let ends = self.iter().map(|epoch| *epoch.slots.end()).zip(0..);
            let oldest = ends.min().filter(|(end, _)| *end < needed_from);
            let revoked = self.revoked.iter().map(|(&number, it)| (*it.slots.end(), number)).min();
            if let Some((_, number)) = revoked.filter(|it| oldest.is_none_or(|own| it.0 <= own.0)) {
                self.revoked.remove(&number);
            } else if let Some((_, place)) = oldest {
                deleted.push(self.epochs.remove(place));
            } else if room.has_reserve && self.fit_with(new, 2) {
                break;
            } else {
                return Err(Refused::NoRoom);
            }
        }
        Ok(deleted)
    }

    fn fit_with(&self, new: &Epoch, times: usize) -> bool {
        room::fit(self.iter().chain(self.revoked.values()).chain([new]), times)
    }
}

fn timing_of(steps: impl Fn(Parameter) -> Steps) -> SlotTiming {
    SlotTiming::from_steps(Parameter::ALL.map(steps)).expect("each value has been checked")
}

impl Addition {
    /// Makes the epoch durable in the epochs' folder. A crash leaves all of it or nothing.
    pub fn store(&self, disk: &dyn Disk) -> io::Result<()> {
        file::write(disk, &self.name, &self.content)?;
        // A file that stays is read by the next start, and goes with the first epoch after that.
        self.obsolete_files.iter().for_each(|name| _ = disk.remove(name));
        Ok(())
    }
}
