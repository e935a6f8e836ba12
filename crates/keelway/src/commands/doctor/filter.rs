//! Whether a node that this user started would get the kernel's packet filter.

use keelway_node::{NoFilter, Settings, check_filter};

use crate::commands::findings::Finding;
use crate::commands::status::filter_lack;

const NAME: &str = "kernel_filter";

/// `None` if the settings are refused, which another check says.
pub fn check(settings: &Settings) -> Option<Finding> {
    Some(match check_filter(settings).ok()? {
        None => Finding::ok(NAME, "it loads"),
        Some(NoFilter::Off) => Finding::ok(NAME, "off, as the settings say"),
        Some(why) => {
            let (lack, fix) = filter_lack(&why.status());
            Finding::warn(NAME, format!("{lack}, so a smaller flood will cost blocks"), fix)
        }
    })
}
