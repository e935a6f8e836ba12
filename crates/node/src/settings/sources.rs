//! Reads [`Settings`] from a TOML file and from flags, and writes them back as a commented file.
//! Flags win. Relative paths in a file start at that file's folder.

use std::fmt::Write;
use std::path::{Path, PathBuf};

use clap::{Arg, ArgMatches, Args, Command, FromArgMatches};
use keelway_signature::without_secrets;
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer};

use super::{Settings, SettingsError};

const REQUIRED: [&str; 3] = ["chain-version", "genesis-unix-ms", "data-dir"];
const REQUIRED_IF_TOLD: [&str; 1] = ["data-dir"];

/// `--config FILE` and one flag for each setting. Flatten it into a `clap` command.
#[derive(Clone, Debug)]
pub struct SettingsArgs(ArgMatches);

impl SettingsArgs {
    /// The file named by `--config`.
    pub fn config(&self) -> Option<&Path> {
        self.0.get_one::<PathBuf>("config").map(PathBuf::as_path)
    }

    /// Defaults, then the file, then the flags, checked to be enough to run a node.
    pub fn load(&self) -> Result<Settings, SettingsError> {
        let checked = match self.load_partial()? {
            // A template that has found no file writes an empty list.
            (settings, _) if settings.schedule.is_empty() && self.is_given("schedule") => {
                let cause =
                    "names no file; leave it out if the node gets its epochs in another way";
                Err(SettingsError::Invalid { name: "schedule", cause: cause.into() })
            }
            (settings, missing) if missing.is_empty() => settings.validate().map(|()| settings),
            (_, missing) => Err(SettingsError::Missing(missing[0])),
        };
        checked.map_err(|error| match (&error, self.config()) {
            (SettingsError::Invalid { name, .. }, _) if self.has_flag(name) => error,
            (_, Some(path)) => SettingsError::File { path: path.into(), cause: error.to_string() },
            (_, None) => error,
        })
    }

    /// Whether a flag or the file sets this, even if only to its default.
    pub fn is_given(&self, name: &str) -> bool {
        let file = self.config().and_then(|path| read_file(path).ok());
        self.has_flag(name) || file.is_some_and(|(_, in_file)| in_file.contains_key(name))
    }

    fn has_flag(&self, name: &str) -> bool {
        self.0.try_contains_id(&name.replace('-', "_")).unwrap_or(false)
    }

    /// Like [`load`](Self::load) but unchecked, with the names of required settings not given.
    pub fn load_partial(&self) -> Result<(Settings, Vec<&'static str>), SettingsError> {
        let (mut settings, in_file) = self.config().map(read_file).transpose()?.unwrap_or_default();
        settings
            .update_from_arg_matches(&self.0)
            .map_err(|error| SettingsError::Invalid { name: "flags", cause: error.to_string() })?;
        let given = |name: &str| in_file.contains_key(name) || self.has_flag(name);
        let missing = settings.required().iter().copied().filter(|name| !given(name)).collect();
        Ok((settings.with_fitting_defaults(given), missing))
    }
}

impl Args for SettingsArgs {
    fn augment_args(command: Command) -> Command {
        let config = Arg::new("config")
            .long("config")
            .value_name("FILE")
            .value_parser(clap::value_parser!(PathBuf))
            .help("A TOML file with any of the settings below. Flags override it");
        let defaults = as_table(&Settings::default());
        // A default known to clap would override the file, so it appears only in the help.
        let with_default = |flag: &Arg| match defaults.get(name_of(flag)) {
            Some(value) if !REQUIRED.contains(&name_of(flag)) && !value.is_array() => {
                let value = value.to_string().replace('"', "");
                flag.clone().help(format!("{} [default: {value}]", help_of(flag)))
            }
            _ => flag.clone(),
        };
        command.arg(config).args(flags().get_arguments().map(with_default))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for SettingsArgs {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self(matches.clone()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        self.0 = matches.clone();
        Ok(())
    }
}

impl Settings {
    /// Reads a TOML file. Settings that it leaves out keep their defaults.
    pub fn from_file(path: &Path) -> Result<Self, SettingsError> {
        let (mut settings, in_file) = read_file(path)?;
        settings.is_chain_version_left_out = !in_file.contains_key("chain-version");
        Ok(settings.with_fitting_defaults(|name| in_file.contains_key(name)))
    }

    /// Some defaults depend on other settings.
    fn with_fitting_defaults(mut self, is_given: impl Fn(&str) -> bool) -> Self {
        if !is_given("listen") {
            self.widen_listen();
        }
        self.scaled_unless(is_given)
    }

    /// The API socket that a TOML file leads to, even if its other lines are bad. A running node must
    /// stay within reach while its config is being mended.
    pub fn api_socket_in(path: &Path) -> Result<PathBuf, SettingsError> {
        Self::from_file(path).map(|settings| settings.api_socket_path()).or_else(|error| {
            let text = std::fs::read_to_string(path).unwrap_or_default();
            // Line by line, since one unclosed quote or bracket would hide all that follows it.
            let lines = text.lines().filter_map(|line| line.parse::<toml::Table>().ok());
            let table: toml::Table = lines.flatten().collect();
            let path_of = |key| Some(path.parent()?.join(table.get(key)?.as_str()?));
            let in_data_dir = |data_dir| Self { data_dir, ..Self::default() }.api_socket_path();
            path_of("api-socket").or(path_of("data-dir").map(in_data_dir)).ok_or(error)
        })
    }

    /// A config file that explains each setting. Those at their default are commented out,
    /// and so are the required ones named in `missing`.
    pub fn to_commented_toml(&self, missing: &[&str]) -> String {
        let (values, defaults) = (as_table(self), as_table(&self.defaults_for_slots()));
        let mut text =
            String::from("# Keelway node. Flags of the same names override this file.\n");
        for flag in flags().get_arguments() {
            let name = name_of(flag);
            let required = self.required().contains(&name);
            let chosen =
                |value| required || self.is_pinned(name) || Some(value) != defaults.get(name);
            let line = match values.get(name).filter(|_| !missing.contains(&name)) {
                Some(value) if chosen(value) => format!("{name} = {value}"),
                Some(value) => format!("# {name} = {value}"),
                None => format!("# {name} = <{}>", flag.get_value_names().unwrap_or_default()[0]),
            };
            let required = if required { " (required)" } else { "" };
            let _ = write!(text, "\n# {}{required}\n{line}\n", help_of(flag));
        }
        text
    }

    fn required(&self) -> &'static [&'static str] {
        if self.is_told_of_chain() { &REQUIRED_IF_TOLD } else { &REQUIRED }
    }

    /// The names of the settings that `other` has differently.
    pub(crate) fn differences(&self, other: &Self) -> Vec<String> {
        let (mine, theirs, flags) = (as_table(self), as_table(other), flags());
        let names = flags.get_arguments().map(name_of);
        names.filter(|name| mine.get(*name) != theirs.get(*name)).map(Into::into).collect()
    }

    /// Every path that is set.
    pub fn paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.named_paths_mut().map(|(_, path)| path)
    }

    /// Every path that is set, with the name of its setting.
    pub fn named_paths_mut(&mut self) -> impl Iterator<Item = (&'static str, &mut PathBuf)> {
        let optional = [
            ("api-socket", &mut self.api_socket),
            ("identity", &mut self.identity),
            ("delegation", &mut self.delegation),
            ("peers", &mut self.peers),
            ("api-cert-file", &mut self.api_cert_file),
            ("api-key-file", &mut self.api_key_file),
            ("api-read-token-file", &mut self.api_read_token_file),
            ("api-host-token-file", &mut self.api_host_token_file),
        ];
        (optional.into_iter().filter_map(|(name, path)| Some((name, path.as_mut()?))))
            .chain(self.schedule.iter_mut().map(|path| ("schedule", path)))
            .chain([("data-dir", &mut self.data_dir)])
            .filter(|(_, path)| !path.as_os_str().is_empty())
    }
}

/// Every setting as an optional flag.
fn flags() -> Command {
    Settings::augment_args_for_update(Command::new("settings"))
}

fn name_of(flag: &Arg) -> &str {
    flag.get_long().unwrap_or_default()
}

fn help_of(flag: &Arg) -> String {
    flag.get_help().map(ToString::to_string).unwrap_or_default()
}

/// Empty if a path is not UTF-8, which TOML can't hold.
fn as_table(settings: &Settings) -> toml::Table {
    toml::Table::try_from(settings).unwrap_or_default()
}

fn read_file(path: &Path) -> Result<(Settings, toml::Table), SettingsError> {
    let refuse =
        |cause: String| SettingsError::File { path: path.into(), cause: without_secrets(cause) };
    let bytes = std::fs::read(path).map_err(|error| refuse(error.to_string()))?;
    let text = str::from_utf8(&bytes).map_err(|_| refuse("is not UTF-8 text".into()))?;
    let text = text.trim_start_matches('\u{feff}');
    let syntax = |error: toml::de::Error| refuse(describe(&error, text));
    let table: toml::Table = text.parse().map_err(syntax)?;
    for key in table.keys() {
        let nearest = nearest_setting(key);
        if nearest != *key {
            return Err(refuse(format!("unknown setting {key:?}; the nearest is \"{nearest}\"")));
        }
    }
    let mut settings: Settings = toml::from_str(text).map_err(syntax)?;
    if let Some(home) = settings.paths_mut().find(|path| path.starts_with("~")) {
        let name = table.iter().find(|(_, value)| value.to_string().contains("\"~"));
        let (name, home) = (name.map_or("a path", |(name, _)| name), home.display());
        return Err(refuse(format!(
            "`{name}` is {home}, but only a shell knows `~`; write it out"
        )));
    }
    let folder = path.parent().unwrap_or(Path::new(""));
    settings.paths_mut().for_each(|path| *path = folder.join(&path));
    Ok((settings, table))
}

/// The parser's own text quotes the whole line, which in a keypair file is the secret.
fn describe(error: &toml::de::Error, text: &str) -> String {
    let message = error.message().trim_end();
    let Some(before) = error.span().and_then(|span| text.get(..span.start)) else {
        return message.into();
    };
    let (number, line) = (1..).zip(before.split('\n')).last().unwrap_or_default();
    match line.split('=').next().map(str::trim).filter(|key| nearest_setting(key) == *key) {
        Some(name) => format!("line {number}, `{name}`: {message}"),
        None => format!("line {number}: {message}"),
    }
}

fn nearest_setting(key: &str) -> String {
    let likeness = |name: &str| strsim::jaro_winkler(key, name);
    let flags = flags();
    let names = flags.get_arguments().map(name_of);
    names.max_by(|a, b| likeness(a).total_cmp(&likeness(b))).unwrap_or_default().into()
}

/// Lets a list with one item be written without brackets.
pub(super) fn one_or_many<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    let items = match toml::Value::deserialize(deserializer)? {
        toml::Value::Array(items) => items,
        item => vec![item],
    };
    items.into_iter().map(|item| item.try_into().map_err(D::Error::custom)).collect()
}
