//! Descriptors, what they stand for, and who is told when that changes.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use super::scheduler::Cause;
use super::tcp::{Listener, Stream};
use super::udp::Port;
use super::{Errno, Kernel, Process};

/// Real descriptors are below this number, and simulated ones from it on.
pub const FIRST_DESCRIPTOR: i32 = 1 << 24;

pub type ObjectId = usize;

pub enum Object {
    EventFd(u64),
    /// Holds the token and events of each object that has changed since the last wait.
    Epoll(BTreeMap<ObjectId, (u64, u32)>),
    Udp(Port),
    /// A TCP socket that neither listens nor connects yet.
    Tcp,
    Listener(Listener),
    Stream(Stream),
}

pub struct Entry {
    pub object: Object,
    pub machine: usize,
    pub address: Option<SocketAddrV4>,
    /// The token and events with which each epoll watches it. All are edge-triggered, as tokio's are.
    watchers: BTreeMap<ObjectId, (u64, u32)>,
    descriptors: usize,
}

/// No number is used twice.
#[derive(Default)]
pub struct Descriptors {
    pub entries: Vec<Entry>,
    open: Vec<Option<(ObjectId, Process)>>,
}

impl Kernel {
    pub(super) fn add_object(&mut self, object: Object, machine: usize) -> ObjectId {
        let entry =
            Entry { object, machine, address: None, watchers: BTreeMap::new(), descriptors: 0 };
        self.descriptors.entries.push(entry);
        self.descriptors.entries.len() - 1
    }

    pub(super) fn open_new(&mut self, object: Object) -> i32 {
        let id = self.add_object(object, self.own_machine());
        self.open(id)
    }

    pub(super) fn open(&mut self, id: ObjectId) -> i32 {
        let process = self.own_process();
        self.entry(id).descriptors += 1;
        self.descriptors.open.push(Some((id, process)));
        FIRST_DESCRIPTOR + self.descriptors.open.len() as i32 - 1
    }

    pub(super) fn id_of(&self, descriptor: i32) -> Result<ObjectId, Errno> {
        let open = self.descriptors.open.get((descriptor - FIRST_DESCRIPTOR) as usize);
        Ok(open.copied().flatten().ok_or(libc::EBADF)?.0)
    }

    pub(super) fn entry(&mut self, id: ObjectId) -> &mut Entry {
        &mut self.descriptors.entries[id]
    }

    pub(super) fn close(&mut self, descriptor: i32) -> Result<(), Errno> {
        let id = self.id_of(descriptor)?;
        self.descriptors.open[(descriptor - FIRST_DESCRIPTOR) as usize] = None;
        self.entry(id).descriptors -= 1;
        if self.entry(id).descriptors == 0 {
            self.entry(id).watchers.clear();
            self.unbind(id);
            self.hang_up(id);
        }
        Ok(())
    }

    pub(super) fn close_all(&mut self, process: Process) {
        for place in 0..self.descriptors.open.len() {
            if self.descriptors.open[place].is_some_and(|(_, owner)| owner == process) {
                _ = self.close(FIRST_DESCRIPTOR + place as i32);
            }
        }
    }

    /// Wakes whoever waits for this object.
    pub(super) fn announce(&mut self, id: ObjectId) {
        self.wake(Cause::Change(id), usize::MAX);
        for (epoll, interest) in self.entry(id).watchers.clone() {
            if let Object::Epoll(changed) = &mut self.entry(epoll).object {
                changed.insert(id, interest);
            }
            self.wake(Cause::Change(epoll), usize::MAX);
        }
    }

    /// Has `epoll` watch an object with a token for some events, or no longer.
    pub(super) fn watch(&mut self, epoll: ObjectId, id: ObjectId, interest: Option<(u64, u32)>) {
        self.entry(id).watchers.remove(&epoll);
        self.entry(id).watchers.extend(interest.map(|it| (epoll, it)));
        if interest.is_some_and(|(_, events)| self.events(id) & events != 0) {
            self.announce(id);
        }
    }

    /// The next token that has events, and those.
    pub(super) fn next_event(&mut self, epoll: ObjectId) -> Option<(u64, u32)> {
        loop {
            let Object::Epoll(changed) = &mut self.entry(epoll).object else { return None };
            let (id, (token, wanted)) = changed.pop_first()?;
            let events = self.events(id) & (wanted | (libc::EPOLLERR | libc::EPOLLHUP) as u32);
            if events != 0 && self.entry(id).watchers.contains_key(&epoll) {
                return Some((token, events));
            }
        }
    }

    /// What the object is ready for, as epoll's flags.
    pub(super) fn events(&self, id: ObjectId) -> u32 {
        let readable = |is_readable| if is_readable { libc::EPOLLIN } else { 0 };
        (match &self.descriptors.entries[id].object {
            Object::EventFd(count) => readable(*count > 0) | libc::EPOLLOUT,
            Object::Udp(port) => readable(!port.queue.is_empty()) | libc::EPOLLOUT,
            Object::Listener(listener) => readable(!listener.is_empty()),
            Object::Stream(stream) => stream.events(),
            Object::Epoll(_) | Object::Tcp => 0,
        }) as u32
    }
}
