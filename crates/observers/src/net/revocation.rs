//! Finds out whether a trusted upstream's delegate has been replaced, which a thief would never say.
//!
//! The answers are signed by the member, so one honest source is enough and none can lie.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use keelway_peers::Delegation;
use keelway_peers::net::{Appointment, Endpoint};
use tokio::time::timeout;

use super::Host;
use super::call::Call;
use super::notes::Notes;
use super::ranking::Ranking;
use crate::message::{Ask, TRAIL_CONTACTS, Told};

/// Four of the longest round trips. It is well under the time for which a place lasts unrenewed.
const INQUIRY_TIME: Duration = Duration::from_millis(1500);

/// One round of questions about the delegate that is the upstream of that `rank`.
pub(super) struct Inquiry {
    pub rank: usize,
    pub delegation: Delegation,
    /// The observer's other upstreams.
    pub others: Vec<SocketAddr>,
    /// Whom the delegate names now. A thief would name nobody honest, so these only fill empty places.
    pub contacts: Vec<SocketAddr>,
}

impl Inquiry {
    /// A replaced delegate's connections are cut before it returns.
    pub async fn run(self, ranking: &Ranking, endpoint: &Endpoint, host: &impl Host) {
        let Self { rank, delegation, others, mut contacts } = self;
        let take = |appointment| {
            ranking.take_appointment((rank, delegation.identity), appointment, endpoint, host)
        };
        take(Appointment::Delegate(delegation.into())).await;
        let known = ranking.change_notes(host, |_| {}).await.revocation_sources.clone();
        contacts.retain(|it| !known.contains(it));
        contacts.truncate(TRAIL_CONTACTS.saturating_sub(known.len()));
        let mut asked = [&known[..], &contacts, &others].concat();
        asked.sort_unstable();
        asked.dedup();
        let ask = async |address| {
            let appointment =
                timeout(INQUIRY_TIME, ask_source(endpoint, address, delegation)).await.ok()??;
            if let Some(appointment) = appointment {
                take(appointment).await;
            }
            Some(address)
        };
        let answered =
            Vec::from_iter(join_all(asked.into_iter().map(ask)).await.into_iter().flatten());
        // If nobody answers, this node may be cut off.
        let is_telling = !answered.is_empty();
        let renew = |notes: &mut Notes| {
            // One at a time and the newest first, so that a short outage costs few of the oldest.
            let silent = notes.revocation_sources.iter().rposition(|it| !answered.contains(it));
            if let Some(at) = silent.filter(|_| is_telling && known.len() >= TRAIL_CONTACTS) {
                notes.revocation_sources.remove(at);
            }
            contacts.retain(|it| answered.contains(it) && !notes.revocation_sources.contains(it));
            notes.revocation_sources.extend(contacts);
            notes.revocation_sources.truncate(TRAIL_CONTACTS);
        };
        ranking.change_notes(host, renew).await;
    }
}

/// `None` if it gives no answer.
async fn ask_source(
    endpoint: &Endpoint,
    address: SocketAddr,
    delegation: Delegation,
) -> Option<Option<Appointment>> {
    let mut call = Call::open(endpoint, address, &[]).await.ok()?;
    // The delegate is not asked about itself, at whichever address.
    call.delegation.is_none_or(|it| it.delegate != delegation.delegate).then_some(())?;
    match call.ask(&Ask::Replacement(delegation.into())).await.ok()? {
        Told::Replacement(appointment) => Some(appointment),
        _ => None,
    }
}
