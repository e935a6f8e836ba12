//! What a member must say and serve once it has lost all of its peers.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::consumer::{Link, trailer};
use crate::findings::{Findings, hold};
use crate::proto::{HistoryRequest, history_part::Kind};

pub const NOTICED_WITHIN: Duration = Duration::from_secs(5);
const HISTORY_WAIT: Duration = Duration::from_secs(2);
/// The partition must last at least this long.
pub const PROBE_TIME: Duration = Duration::from_secs(8);

/// Call it as the cut begins. `before_chain` is a slot below every block, so the first block's parent
/// is one that only a peer could have.
pub async fn probe(link: &Link, before_chain: u64, findings: &mut Findings) {
    sleep(NOTICED_WITHIN).await;
    let status = link.status().await.map(|it| (it.ready, it.not_ready_reason));
    let says_so = status.as_ref().is_some_and(|(ready, why)| !ready && why.contains("cut off"));
    hold!(findings, "cut-off", says_so, "after 5 s without peers: {status:?}");

    let request = HistoryRequest {
        first_slot: before_chain,
        last_slot: before_chain + 60,
        ..Default::default()
    };
    let first_gap = async {
        let mut parts = link.client().history(request).await?.into_inner();
        while let Some(part) = parts.message().await? {
            if let Some(Kind::Gap(gap)) = part.kind {
                return Ok(Some(gap));
            }
        }
        Ok(None)
    };
    let answer = timeout(HISTORY_WAIT, first_gap).await;
    let kept = match &answer {
        Ok(Ok(gap)) => gap.is_none(),
        Ok(Err(status)) => trailer(status, "keelway-error").as_deref() == Some("catching_up"),
        Err(_still_waiting) => true,
    };
    hold!(findings, "cut-off-history", kept, "without peers: {answer:?}");
}
