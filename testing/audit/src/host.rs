//! A validator that tells its node the tip.

use std::sync::{Arc, atomic::Ordering::SeqCst};
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::consumer::Link;
use crate::leader::Chain;
use crate::proto::SetTipRequest;
use crate::record::now_us;

pub async fn set_tips(link: Arc<Link>, chain: Chain) {
    while !link.finished.load(SeqCst) {
        if !link.host_is_silent.load(SeqCst) {
            let request = SetTipRequest { slot: Some(chain.slot_at(now_us())) };
            // A node that is down gets the next one.
            timeout(Duration::from_secs(1), link.client().set_tip(request)).await.ok();
        }
        sleep(Duration::from_millis(50)).await;
    }
}
