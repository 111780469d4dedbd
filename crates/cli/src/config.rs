//! The config file. It has a table for each command and a key for each option, and is read by
//! turning it into arguments; so an option is declared once, and is checked alike in both places.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command};
use toml::{Table, Value};

/// Every option with its default, as `swarmcast config` prints it.
pub const COMMENTED: &str = include_str!("../../../deploy/swarmcast.toml");

const FLAG: &str = "config";
/// Pairs of options that are two ways to give one setting.
const SAME_SETTING: [[&str; 2]; 3] =
    [["max-upload", "no-upload"], ["page", "no-page"], ["http", "lan"]];

/// The `--config` option, which every command takes.
pub fn flag() -> Arg {
    Arg::new(FLAG)
        .long(FLAG)
        .global(true)
        .value_name("FILE")
        .value_parser(clap::value_parser!(PathBuf))
        .help("Take further options from this file; `swarmcast config` prints one to start from")
}

/// `arguments`, followed by whatever their `--config` file adds to them.
pub fn expand(program: &Command, mut arguments: Vec<OsString>) -> Result<Vec<OsString>> {
    // What is missing here may be in the file. Real mistakes are met again, and reported, later.
    let given = program.clone().ignore_errors(true).try_get_matches_from(&arguments);
    if let Ok(Some((name, given))) = given.as_ref().map(ArgMatches::subcommand)
        && let Ok(Some(path)) = given.try_get_one::<PathBuf>(FLAG)
    {
        let added = read(path).and_then(|file| additions(program, &file, name, given));
        arguments.extend(added.with_context(|| path.display().to_string())?);
    }
    Ok(arguments)
}

fn read(path: &Path) -> Result<Table> {
    let text = fs::read_to_string(path).map_err(|error| anyhow!("{error}; check --config"))?;
    // The parser's own message quotes the line, which may hold a secret.
    text.parse().map_err(|error: toml::de::Error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
        let line = before.split(|&byte| byte == b'\n').count();
        anyhow!("line {line} is not TOML: {}", error.message().replace('\n', ", "))
    })
}

/// Every table is checked, so that a slip is found before the day its command is needed.
fn additions(
    program: &Command,
    file: &Table,
    running: &str,
    given: &ArgMatches,
) -> Result<Vec<OsString>> {
    let (mut added, mut positional) = (Vec::new(), Vec::new());
    for (name, table) in file {
        // One file serves every platform, though Windows has no servers.
        if cfg!(windows) && name != running {
            continue;
        }
        let (Some(command), Some(table)) = (program.find_subcommand(name), table.as_table()) else {
            bail!("`{name}` is not a command; put each option under one, such as [origin]");
        };
        let displaced = if name == running { displaced_server(command, table, given) } else { &[] };
        for (key, value) in table {
            let Some(option) = options(command).find(|option| key_of(option) == key) else {
                bail!("[{name}] has no option `{key}`; `swarmcast config` lists those it has");
            };
            let words = spell(option, value).with_context(|| format!("[{name}] {key}"))?;
            if command.get_name() == running
                && !words.is_empty()
                && !displaced.contains(&key.as_str())
                && !is_overridden(command, option, given)?
            {
                let list = if option.is_positional() { &mut positional } else { &mut added };
                list.extend(words.into_iter().map(OsString::from));
            }
        }
    }
    // A flag whose value is optional would otherwise take the first of these for that.
    added.extend((!positional.is_empty()).then(|| "--".into()));
    Ok([added, positional].concat())
}

fn options(command: &Command) -> impl Iterator<Item = &Arg> {
    command.get_arguments().filter(|option| !["help", FLAG].contains(&key_of(option)))
}

fn key_of(option: &Arg) -> &str {
    option.get_long().unwrap_or(option.get_id().as_str())
}

fn typed<'a>(command: &'a Command, given: &ArgMatches) -> Vec<&'a Arg> {
    Vec::from_iter(options(command).filter(|flag| {
        given.value_source(flag.get_id().as_str()) == Some(ValueSource::CommandLine)
    }))
}

/// The keys about the file's server, if the command line names another by its folder.
fn displaced_server(
    command: &Command,
    table: &Table,
    given: &ArgMatches,
) -> &'static [&'static str] {
    let is_typed = |key| typed(command, given).into_iter().any(|flag| key_of(flag) == key);
    match table.contains_key("server") && is_typed("data") && !is_typed("server") {
        true => &["server", "api-token"],
        false => &[],
    }
}

/// The command line wins over the same setting, and over no other. A flag that cannot be used with
/// some other key is an error: to drop that key might turn off tickets or HTTPS.
fn is_overridden(command: &Command, option: &Arg, given: &ArgMatches) -> Result<bool> {
    let key = key_of(option);
    let flags = typed(command, given);
    let is_same_setting = |flag: &str| {
        flag == key || SAME_SETTING.iter().any(|pair| pair.contains(&flag) && pair.contains(&key))
    };
    if flags.iter().any(|flag| is_same_setting(key_of(flag))) {
        return Ok(true);
    }
    let excludes = |a, b| command.get_arg_conflicts_with(a).contains(&b);
    match flags.into_iter().find(|&flag| excludes(flag, option) || excludes(option, flag)) {
        Some(flag) => bail!("`{key}` cannot be used with --{}; remove one of them", key_of(flag)),
        None => Ok(false),
    }
}

/// The arguments that say what `value` says.
fn spell(option: &Arg, value: &Value) -> Result<Vec<String>> {
    let prefix = option.get_long().map(|long| format!("--{long}=")).unwrap_or_default();
    Ok(match (option.get_action(), value) {
        (ArgAction::SetTrue, Value::Boolean(on)) => {
            on.then(|| format!("--{}", key_of(option))).into_iter().collect()
        }
        (ArgAction::SetTrue, _) => bail!("write true or false"),
        (ArgAction::Append, Value::Array(values)) => {
            values.iter().map(|value| spell(option, value)).collect::<Result<Vec<_>>>()?.concat()
        }
        (_, Value::String(text)) => vec![format!("{prefix}{text}")],
        (_, Value::Integer(_) | Value::Float(_)) => vec![format!("{prefix}{value}")],
        _ => bail!("write one value, in quotes"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program;

    /// The shipped file with its `#key = value` examples switched on.
    fn with_examples() -> Table {
        let lines = COMMENTED.lines().map(|line| {
            line.strip_prefix('#')
                .filter(|rest| rest.starts_with(char::is_alphabetic))
                .unwrap_or(line)
        });
        lines.collect::<Vec<_>>().join("\n").parse().unwrap()
    }

    fn default_of(option: &Arg) -> Vec<String> {
        let values = option.get_default_values().iter();
        let texts = values.map(|value| Value::from(value.to_str().unwrap()));
        texts.flat_map(|text| spell(option, &text).unwrap()).collect()
    }

    fn expanded(file: &str, arguments: &str) -> Result<String> {
        let path = tempfile::NamedTempFile::new()?.into_temp_path();
        fs::write(&path, file)?;
        let line = format!("swarmcast {arguments} --config {}", path.display());
        let all = expand(&program(), line.split(' ').map(OsString::from).collect())?;
        Ok(all[line.split(' ').count()..].join(" ".as_ref()).into_string().unwrap())
    }

    #[test]
    fn the_shipped_file_has_every_option_and_sets_each_to_its_default() {
        let (shipped, examples) = (COMMENTED.parse::<Table>().unwrap(), with_examples());
        for command in program().get_subcommands() {
            for option in options(command) {
                let (name, key) = (command.get_name(), key_of(option));
                let find = |file: &Table| file.get(name).and_then(|table| table.get(key)).cloned();
                assert!(find(&examples).is_some(), "add `{key}` to [{name}] in swarmcast.toml");
                let set = find(&shipped).map(|value| spell(option, &value).unwrap());
                assert_eq!(set.unwrap_or_default(), default_of(option), "[{name}] {key}");
            }
        }
        expanded(&examples.to_string(), "config").expect("it has no key but those");
    }

    #[test]
    fn the_command_line_wins_over_the_file() {
        let file = "[origin]\ncap = '5Mbit'\ndata = 'here'\ntracker = ['a:1', 'b:2']\n\
            [watch]\nlink = 'there'\nno-upload = true";
        let added = |arguments| expanded(file, arguments).unwrap();
        assert_eq!(added("origin"), "--cap=5Mbit --data=here --tracker=a:1 --tracker=b:2");
        assert_eq!(added("origin --cap 1Mbit --tracker c:3"), "--data=here");
        assert_eq!(added("watch"), "--no-upload -- there");
        assert_eq!(added("watch --max-upload 1Mbit"), "-- there");
    }

    #[test]
    fn a_server_named_on_the_command_line_wins_over_the_files() {
        let file = "[stream]\nserver = 'https://live.example'\napi-token = 'live'";
        let added = |arguments| expanded(file, arguments).unwrap();
        assert_eq!(added("stream list"), "--api-token=live --server=https://live.example");
        assert_eq!(added("stream remove derby --data test"), "");
        assert_eq!(added("stream --data test remove derby"), "");
        assert_eq!(added("stream list --server https://standby.example"), "--api-token=live");
    }

    #[test]
    fn the_files_link_is_not_taken_for_the_name_of_a_player() {
        let link = format!("swarmcast://{}@127.0.0.1:9", "ab".repeat(32));
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        fs::write(&path, format!("[watch]\nlink = '{link}'")).unwrap();
        let given = ["swarmcast", "watch", "--config", path.to_str().unwrap(), "--player"];
        let all = expand(&program(), given.map(OsString::from).into()).unwrap();
        let matches = program().try_get_matches_from(all).unwrap();
        let player = matches.subcommand().unwrap().1.get_raw("player").unwrap();
        assert_eq!(Vec::from_iter(player), ["any"]);
    }

    #[test]
    fn a_flag_never_drops_another_setting() {
        for (line, flag) in [
            ("domain = 'a.example'", "--advertise b.example"),
            ("domain = 'a.example'", "--tls-cert crt"),
            ("tls-cert = 'crt'", "--domain a.example"),
            ("advertise = 'b.example'", "--domain a.example"),
        ] {
            let outcome = expanded(&format!("[origin]\n{line}"), &format!("origin {flag}"));
            assert!(
                outcome.is_err_and(|it| format!("{it:#}").contains("cannot be used")),
                "{line}"
            );
        }
        let paid = expanded("[origin]\nrequire-tickets = true", "origin --hls");
        assert!(paid.is_ok_and(|it| format!("{it:?}").contains("--require-tickets")));
    }

    #[test]
    fn a_slip_in_any_table_is_refused_by_name() {
        for (file, said) in [
            ("[origin]\ncapp = '1Mbit'", "[origin] has no option `capp`"),
            ("[watch]\ncap = '1Mbit'", "[watch] has no option `cap`"),
            ("[orign]", "`orign` is not a command"),
            ("cap = '1Mbit'", "`cap` is not a command"),
            ("[watch]\nno-upload = 'yes'", "[watch] no-upload: write true or false"),
            ("[origin]\ncap = ['1Mbit']", "[origin] cap: write one value"),
            ("[origin]\n\nkey = secret", "line 3 is not TOML"),
        ] {
            let error = format!("{:#}", expanded(file, "origin").unwrap_err());
            assert!(error.contains(said) && !error.contains("secret"), "{error}");
        }
    }
}
