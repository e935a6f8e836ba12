//! Whether the packaged systemd unit could reach the files that the config names. The unit hides
//! home folders, so a file that `doctor` reads there is missing for the service.

use std::path::{Path, absolute};

use keelway_ledger::LOG_FOLDER;
use keelway_node::Settings;

use crate::commands::findings::Finding;

/// What `ProtectHome=yes` hides.
const HIDDEN_FOLDERS: [&str; 3] = ["/home", "/root", "/run/user"];
const UNITS_CONFIG: &str = "/etc/keelway/keelway.toml";
/// Where `systemctl edit` puts changes, which may let the service see more.
const UNIT_CHANGES: [&str; 2] =
    ["/etc/systemd/system/keelway.service", "/etc/systemd/system/keelway.service.d"];

/// `None` if nothing is hidden. A config in a home folder is not the service's, so it is not judged.
pub fn check(config: Option<&Path>, settings: &Settings) -> Option<Finding> {
    let is_the_units = config.and_then(|path| absolute(path).ok()) == Some(UNITS_CONFIG.into());
    let log = settings.data_dir.join(LOG_FOLDER);
    let mut settings = settings.clone();
    let mut paths = (settings.named_paths_mut().map(|(setting, path)| (setting, path.as_path())))
        .chain([("data-dir", log.as_path())])
        .filter(|(setting, _)| *setting != "data-dir" || config.is_some())
        .chain(config.map(|path| ("config", path)));
    if !is_the_units && config.and_then(hiding_folder).is_some() {
        return None;
    }
    let (setting, folder) =
        paths.find_map(|(setting, path)| Some((setting, hiding_folder(path)?)))?;
    let detail = format!("`{setting}` is under {folder}, which the packaged service can't see");
    let fix =
        "for the service, keep the config's files in /etc/keelway and the data in /var/lib/keelway";
    let is_certain = is_the_units && !UNIT_CHANGES.iter().any(|path| Path::new(path).exists());
    Some(if is_certain { Finding::fail } else { Finding::warn }("service", detail, fix))
}

/// A link counts both where it is and where it leads.
fn hiding_folder(path: &Path) -> Option<&'static str> {
    let resolved = path.ancestors().find_map(|existing| existing.canonicalize().ok());
    let places = [absolute(path).ok(), resolved];
    HIDDEN_FOLDERS
        .into_iter()
        .find(|folder| places.iter().flatten().any(|it| it.starts_with(folder)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_the_unit_hides_is_named_unless_the_config_is_not_the_services() {
        let unit = include_str!("../../../../../packaging/deb/keelway.service");
        assert!(unit.contains("ProtectHome=yes") && unit.contains(UNITS_CONFIG));
        let said = |config: &str, identity: &Path| {
            let (identity, data_dir) = (Some(identity.into()), "/var/lib/keelway".into());
            let settings = Settings { identity, data_dir, ..Settings::default() };
            check(Some(Path::new(config)), &settings).map(|finding| finding.detail)
        };
        let at_home = Path::new("/home/sol/identity.json");
        assert!(said(UNITS_CONFIG, at_home).unwrap().starts_with("`identity` is under /home"));
        assert_eq!(said(UNITS_CONFIG, Path::new("/homes/identity.json")), None);
        assert_eq!(said("/home/sol/keelway.toml", at_home), None);

        let folder = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/home", folder.path().join("link")).unwrap();
        assert!(said(UNITS_CONFIG, &folder.path().join("link/identity.json")).is_some());
    }
}
