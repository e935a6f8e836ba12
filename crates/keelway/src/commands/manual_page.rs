//! Makes the manual's page of commands from the program's help, and checks that the page is current.

use std::path::Path;
use std::{env, fs};

use clap::{Arg, Args, Command, CommandFactory};
use keelway_node::SettingsArgs;

use super::node::NodeArgs;

const UPDATE: &str = "UPDATE_MANUAL=1 cargo test --workspace --bin keelway manual_page";
/// Only the test cluster has more, and they are for Keelway's own developers.
const MOST_OPTIONS_LISTED: usize = 15;

const INTRODUCTION: &str = "# Commands

This page lists every command of the `keelway` program. `keelway COMMAND --help` prints the same text.
";

const EXIT_CODES: &str = "
## Exit codes

| Code | Meaning |
| --- | --- |
| 0 | The command succeeded, or the node was stopped cleanly. |
| 1 | A check failed, the node could not do what was asked, or the node failed while it was running. |
| 2 | The command line, a file or a [limit on the process](settings.md#what-the-process-needs) is wrong. |
| 141 | The program that was reading the output has closed it. |
";

const NAMING_THE_NODE: &str = "
## Naming the node

A command that talks to a running node needs one of `--config`, `--data-dir`, `--api-socket` and `--api`. With `follow` and `tail` you can repeat that option, and the command then switches to another node if one fails.
";

#[test]
fn the_page_of_commands_is_current() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/commands.md");
    if env::var_os("UPDATE_MANUAL").is_some() {
        fs::write(&path, page()).unwrap();
    }
    assert!(fs::read_to_string(path).unwrap() == page(), "it is stale; run `{UPDATE}`");
}

fn page() -> String {
    let mut program = crate::Cli::command().disable_help_subcommand(true);
    program.build();
    let commands = Vec::from_iter(program.get_subcommands().flat_map(runnable));
    let mut page = format!("<!-- Don't edit this page. It is made by: {UPDATE} -->\n\n");
    page += INTRODUCTION;
    page += "\n| Command | What it does |\n| --- | --- |\n";
    for command in &commands {
        let (name, about) = (command.get_bin_name().unwrap(), command.get_about().unwrap());
        page += &format!("| [`{name}`](#{}) | {about}. |\n", name.replace(' ', "-"));
    }
    page += EXIT_CODES;
    page += NAMING_THE_NODE;
    page += &table(flags_of::<NodeArgs>().get_arguments());
    page + &String::from_iter(commands.into_iter().map(section))
}

/// The command and those under it, apart from any that only group others.
fn runnable(command: &Command) -> Vec<&Command> {
    let own = (!command.is_subcommand_required_set()).then_some(command);
    let all = own.into_iter().chain(command.get_subcommands().flat_map(runnable));
    all.filter(|it| !it.is_hide_set()).collect()
}

fn flags_of<T: Args>() -> Command {
    let mut command = T::augment_args(Command::new("shared")).disable_help_flag(true);
    command.build();
    command
}

fn section(command: &Command) -> String {
    let (name, about) = (command.get_bin_name().unwrap(), command.get_about().unwrap());
    let usage = command.clone().render_usage().to_string();
    let usage = usage.lines().next().unwrap().trim_start_matches("Usage: ");
    let mut text = format!("\n## {name}\n\n{about}.\n\n```text\n{usage}\n```\n");
    let mut own = Vec::from_iter(command.get_arguments().filter(|it| it.get_id() != "help"));
    for (shared, note) in [
        (flags_of::<SettingsArgs>(), "It takes `--config FILE` and every [setting](settings.md)."),
        (flags_of::<NodeArgs>(), "It takes the options that [name a node](#naming-the-node)."),
    ] {
        let is_shared = |arg: &Arg| shared.get_arguments().any(|it| it.get_id() == arg.get_id());
        if own.iter().filter(|it| is_shared(it)).count() == shared.get_arguments().count() {
            own.retain(|it| !is_shared(it));
            text += &format!("\n{note}\n");
        }
    }
    match own.len() {
        0 => {}
        1..=MOST_OPTIONS_LISTED => text += &table(own.into_iter()),
        _ => text += &format!("\n`{name} --help` lists its many options.\n"),
    }
    text + &command.get_after_help().map(|it| format!("\n{}\n", escaped(it))).unwrap_or_default()
}

fn table<'a>(arguments: impl Iterator<Item = &'a Arg>) -> String {
    let rows = arguments.filter(|it| !it.is_hide_set()).map(|arg| {
        let mut help = arg.get_help().map(escaped).unwrap_or_default();
        let choices = arg.get_possible_values();
        if arg.get_action().takes_values() && !choices.is_empty() {
            help += &format!(
                " [one of: {}]",
                Vec::from_iter(choices.iter().map(|it| it.get_name())).join(", ")
            );
        }
        if let (true, [default]) = (arg.get_action().takes_values(), arg.get_default_values()) {
            help += &format!(" [default: {}]", default.display());
        }
        format!("| `{arg}` | {help} |\n")
    });
    format!("\n| Argument | Meaning |\n| --- | --- |\n{}", String::from_iter(rows))
}

fn escaped(help: impl ToString) -> String {
    help.to_string().replace('|', "\\|").replace('<', "\\<")
}
