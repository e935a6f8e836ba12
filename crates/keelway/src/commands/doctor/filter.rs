//! Whether a node that this user started would get the kernel's packet filter.

use std::os::unix::net::UnixDatagram;

use keelway_node::{NoFilter, Settings, check_filter};
use rustix::net::netdevice::name_to_index;
use rustix::thread::{CapabilitySet, capabilities};

use crate::commands::findings::Finding;
use crate::commands::status::filter_lack;

const NAME: &str = "kernel_filter";

/// Nothing if the settings are refused, which another check says.
pub fn check(settings: &Settings) -> Vec<Finding> {
    let Ok(lack) = check_filter(settings) else { return Vec::new() };
    let link = settings.filter_link.as_deref().map(|name| link(name, lack.is_none()));
    let filter = match lack {
        None => Finding::ok(NAME, "it loads"),
        Some(NoFilter::Off) => Finding::ok(NAME, "off, as the settings say"),
        Some(why) => {
            let (lack, fix) = filter_lack(&why.status());
            Finding::warn(NAME, format!("{lack}, so a smaller flood will cost blocks"), fix)
        }
    };
    [filter].into_iter().chain(link).collect()
}

/// It attaches nothing, since that could take a running node's packets.
fn link(name: &str, has_filter: bool) -> Finding {
    const NAME: &str = "filter_link";
    let may_attach =
        capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::NET_ADMIN));
    if UnixDatagram::unbound().is_ok_and(|socket| name_to_index(socket, name).is_err()) {
        Finding::fail(NAME, format!("there is no link {name:?}"), "`ip link` lists the links")
    } else if has_filter && may_attach {
        Finding::ok(NAME, format!("packets from {name:?} will bypass the firewall"))
    } else {
        let detail = "a start without the kernel's filter or CAP_NET_ADMIN is refused, and this process lacks one";
        let fix = "give the node both; for the package's service, add CAP_NET_ADMIN to AmbientCapabilities and CapabilityBoundingSet";
        Finding::warn(NAME, detail, fix)
    }
}

#[test]
fn a_link_that_is_missing_fails_and_one_without_a_filter_warns() {
    use crate::commands::findings::Level;
    let levels = [link("no such link", true), link("lo", false)].map(|it| it.level);
    assert!(matches!(levels, [Level::Fail, Level::Warn]));
}
