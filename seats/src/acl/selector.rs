//! A set of commands, with the keys and channels that they may use, and the rules that edit it.

use super::catalog::{self, BOTH, Entry, READ, Rights, WRITE};
use crate::Database;

/// Why a rule was refused.
pub(super) type RuleError = &'static str;

pub(super) const SYNTAX: RuleError = "Syntax error";
const UNKNOWN_NAME: RuleError = "Unknown command or category name in ACL";
const AFTER_ALL_KEYS: RuleError = "All keys are allowed already; put 'resetkeys' before it";
const AFTER_ALL_CHANNELS: RuleError =
    "All channels are allowed already; put 'resetchannels' before it";

#[derive(Clone, Default)]
pub struct Selector {
    starts_with_all_commands: bool,
    /// Whether to allow a command or an `@category`. The last one that fits decides.
    commands: Vec<(bool, String)>,
    pub(super) keys: Vec<(String, Rights)>,
    pub(super) channels: Vec<String>,
    pub databases: Databases,
}

/// A bit for each.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Databases(pub(super) u16);

impl Default for Databases {
    fn default() -> Self {
        Self(1)
    }
}

impl Databases {
    pub(super) const ALL: Self = Self(u16::MAX);

    pub(super) fn has(self, database: Database) -> bool {
        self.0 & 1 << database.number() != 0
    }

    pub fn rule(self) -> String {
        let numbers = Database::all().filter(|&it| self.has(it)).map(|it| it.to_string());
        match self {
            Self::ALL => "alldbs".into(),
            Self(0) => "resetdbs".into(),
            _ => format!("db={}", Vec::from_iter(numbers).join(",")),
        }
    }
}

impl Selector {
    pub(super) fn apply(&mut self, rule: &str) -> Result<(), RuleError> {
        let lower = rule.to_ascii_lowercase();
        match lower.as_str() {
            "allkeys" | "~*" => self.keys = vec![("*".into(), BOTH)],
            "resetkeys" => self.keys.clear(),
            "allchannels" | "&*" => self.channels = vec!["*".into()],
            "resetchannels" => self.channels.clear(),
            "allcommands" | "+@all" => self.reset_commands(true),
            "nocommands" | "-@all" => self.reset_commands(false),
            "alldbs" => self.databases = Databases::ALL,
            "resetdbs" => self.databases = Databases(0),
            _ if let Some(list) = lower.strip_prefix("db=") => {
                let add = |bits: u16, word: &str| {
                    word.parse().map(|it: Database| bits | 1 << it.number())
                };
                self.databases = Databases(list.split(',').try_fold(0, add)?);
            }
            _ => match rule.split_at_checked(1).ok_or(SYNTAX)? {
                ("~", pattern) => self.add_keys(pattern, BOTH)?,
                ("%", rest) => {
                    let (letters, pattern) = rest.split_once('~').ok_or(SYNTAX)?;
                    self.add_keys(pattern, parse_rights(letters)?)?;
                }
                ("&", pattern) => self.add_channels(pattern)?,
                (sign @ ("+" | "-"), _) => self.add_command(sign == "+", &lower[1..])?,
                _ => return Err(SYNTAX),
            },
        }
        Ok(())
    }

    fn reset_commands(&mut self, allows_all: bool) {
        self.starts_with_all_commands = allows_all;
        self.commands.clear();
    }

    fn add_command(&mut self, allows: bool, name: &str) -> Result<(), RuleError> {
        if !name.strip_prefix('@').map_or_else(|| catalog::is_known(name), catalog::is_category) {
            return Err(UNKNOWN_NAME);
        }
        self.commands.retain(|(_, earlier)| !catalog::covers(name, earlier));
        self.commands.push((allows, name.into()));
        Ok(())
    }

    fn add_keys(&mut self, pattern: &str, rights: Rights) -> Result<(), RuleError> {
        if matches!(&self.keys[..], [(all, BOTH)] if all == "*") {
            return Err(AFTER_ALL_KEYS);
        }
        match self.keys.iter_mut().find(|(earlier, _)| earlier == pattern) {
            Some((_, earlier)) => *earlier |= rights,
            None => self.keys.push((checked(pattern)?, rights)),
        }
        if self.keys.iter().any(|(pattern, rights)| pattern == "*" && *rights == BOTH) {
            self.apply("allkeys")?;
        }
        Ok(())
    }

    fn add_channels(&mut self, pattern: &str) -> Result<(), RuleError> {
        if self.channels == ["*"] {
            return Err(AFTER_ALL_CHANNELS);
        }
        if !self.channels.iter().any(|earlier| earlier == pattern) {
            self.channels.push(checked(pattern)?);
        }
        Ok(())
    }

    pub(super) fn allows(&self, entry: &Entry) -> bool {
        let last = self.commands.iter().rfind(|(_, name)| match name.strip_prefix('@') {
            Some(category) => entry.is_in(category),
            None => catalog::covers(name, entry.name),
        });
        last.map_or(self.starts_with_all_commands, |&(allows, _)| allows)
    }

    /// The rules that make it from nothing.
    pub(super) fn rules(&self) -> Vec<String> {
        let reset = Vec::from_iter((self.channels != ["*"]).then(|| "resetchannels".into()));
        let is_usual = self.databases == Databases::default();
        let databases = Vec::from_iter((!is_usual).then(|| self.databases.rule()));
        [self.key_rules(), reset, self.channel_rules(), databases, self.command_rules()].concat()
    }

    pub fn command_rules(&self) -> Vec<String> {
        let all = [(self.starts_with_all_commands, "@all".into())];
        let rules = all.iter().chain(&self.commands);
        rules.map(|(allows, name)| format!("{}{name}", if *allows { '+' } else { '-' })).collect()
    }

    pub fn key_rules(&self) -> Vec<String> {
        let rule = |(pattern, rights): &(String, Rights)| match *rights {
            READ => format!("%R~{pattern}"),
            WRITE => format!("%W~{pattern}"),
            _ => format!("~{pattern}"),
        };
        self.keys.iter().map(rule).collect()
    }

    pub fn channel_rules(&self) -> Vec<String> {
        self.channels.iter().map(|pattern| format!("&{pattern}")).collect()
    }
}

fn parse_rights(letters: &str) -> Result<Rights, RuleError> {
    match letters.to_ascii_uppercase().as_str() {
        "R" => Ok(READ),
        "W" => Ok(WRITE),
        "RW" | "WR" => Ok(BOTH),
        _ => Err(SYNTAX),
    }
}

/// `ACL LIST` puts spaces between rules.
fn checked(pattern: &str) -> Result<String, RuleError> {
    let is_one_word = !pattern.contains(|it: char| it.is_ascii_whitespace() || it == '\0');
    is_one_word.then(|| pattern.into()).ok_or(SYNTAX)
}
