//! The names (ALPN) by which two nodes agree on a chain, a purpose and a version of the protocol.
//!
//! A caller offers every version that it speaks for one purpose, and the callee takes the newest of
//! its own. So a release can add a version and still talk to the release before it.

use std::ops::RangeInclusive;

/// The versions of repair, transfers and the relay tree that a node speaks. To add a request, raise
/// the end, and send it only where [`Connection::version`](super::Connection::version) allows.
/// Raising the start cuts off the releases that speak nothing newer: 0.7.0 speaks only 3.
/// Version 4 adds [`Answer::Unknown`](crate::Answer::Unknown) and [`Answer::Partial`](crate::Answer::Partial).
/// Version 5 adds [`Answer::List`](crate::Answer::List), and version 6 [`PackedPoll`](crate::PackedPoll).
pub const PROTOCOL_VERSIONS: RangeInclusive<u16> = 3..=6;
/// Version 3 adds the callee's [view of the chain](super::ChainView).
const GREETING_VERSIONS: RangeInclusive<u16> = 2..=3;
const GREETING_SUFFIX: &str = "/postscript/greeting";
const TRANSFER_SUFFIX: &str = "/transfer";
const RECORDS_VERSION: u16 = 1;
const RECORDS_SUFFIX: &str = "/records";
/// Version 3 adds the question for the rules.
const UPSTREAM_VERSIONS: RangeInclusive<u16> = 2..=3;
/// Its name has no chain version, since a new observer calls to find that out.
const UPSTREAM_SUFFIX: &str = "/upstream";
/// A caller offers it beside the others, or a delegate of 0.7.0 would hide its delegation. No callee takes it.
pub(super) const READS_DELEGATIONS: &[u8] = b"keelway/delegation";

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// [`Call`](crate::Call)s and their [`Reply`](crate::Reply)s.
    Repair,
    /// One [`Greeting`](super::Greeting) each way.
    Greeting,
    /// Calls for old blocks, which yield to live repair.
    Transfer,
    /// A [`Query`](super::Query) for records, and its [`Page`](super::Page).
    Records,
    /// An observer's place at its upstream, for the [`ObserverServer`](super::ObserverServer).
    Upstream,
}

impl Protocol {
    pub(super) const ALL: [Self; 5] =
        [Self::Repair, Self::Greeting, Self::Transfer, Self::Records, Self::Upstream];

    /// Whether it carries [`Call`](crate::Call)s. The others are for the [`Greeter`](super::Greeter).
    pub fn is_for_blocks(self) -> bool {
        matches!(self, Self::Repair | Self::Transfer)
    }

    /// The names that a node offers and takes. The newest is first, since a callee takes the first of its own
    /// names that it is offered.
    pub(super) fn names(self, versions: RangeInclusive<u16>, chain_version: u16) -> Vec<Vec<u8>> {
        let name = |version, suffix| {
            format!("keelway/{version}/chain/{chain_version}{suffix}").into_bytes()
        };
        match self {
            Self::Repair => versions.rev().map(|it| name(it, "")).collect(),
            Self::Transfer => versions.rev().map(|it| name(it, TRANSFER_SUFFIX)).collect(),
            Self::Greeting => GREETING_VERSIONS.rev().map(|it| name(it, GREETING_SUFFIX)).collect(),
            Self::Records => vec![name(RECORDS_VERSION, RECORDS_SUFFIX)],
            Self::Upstream => UPSTREAM_VERSIONS
                .rev()
                .map(|it| format!("keelway/{it}{UPSTREAM_SUFFIX}").into())
                .collect(),
        }
    }

    /// The purpose and the version in one of those names.
    pub(super) fn parse(name: &[u8]) -> Option<(Self, u16)> {
        let name = str::from_utf8(name).ok()?;
        let protocol = match name {
            _ if name.ends_with(UPSTREAM_SUFFIX) => Self::Upstream,
            _ if name.ends_with(GREETING_SUFFIX) => Self::Greeting,
            _ if name.ends_with(TRANSFER_SUFFIX) => Self::Transfer,
            _ if name.ends_with(RECORDS_SUFFIX) => Self::Records,
            _ => Self::Repair,
        };
        Some((protocol, name.split('/').nth(1)?.parse().ok()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 0.7.0 knows no other name for a greeting.
    #[test]
    fn the_greetings_version_2_is_still_offered_after_the_newer_ones() {
        let names = Protocol::Greeting.names(PROTOCOL_VERSIONS, 7);
        assert_eq!(names.last().unwrap(), b"keelway/2/chain/7/postscript/greeting");
        assert_eq!(Protocol::parse(names.last().unwrap()), Some((Protocol::Greeting, 2)));
    }
}
