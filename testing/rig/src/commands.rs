//! Running the `braidstream` program. Each command line is split at its spaces.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::{Rig, eventually};

/// A command that meets an election or a failover may be refused so, and has then changed nothing.
const PASSING_REFUSALS: [&str; 4] = [
    "this node finds no Raft leader",
    "the Raft group has no leader: ",
    "is not up; start it, or remove it",
    "so nothing was changed; try again",
];

/// Everything that a command printed, as an error if it failed.
pub type Outcome = Result<String, String>;

/// The program that was built with the tests, unless `PROGRAM` names another build.
pub fn program() -> PathBuf {
    // Cargo puts tests in `deps`, beside the workspace's programs.
    let built = || env::current_exe().unwrap().parent().unwrap().with_file_name("braidstream");
    env::var_os("PROGRAM").map_or_else(built, PathBuf::from)
}

pub fn command(line: &str) -> Command {
    let mut command = Command::new(program());
    command.args(line.split(' '));
    command
}

pub fn command_in(folder: &Path, line: &str) -> Command {
    let mut command = command(line);
    command.current_dir(folder);
    command
}

pub fn attempt_in(folder: &Path, line: &str) -> Outcome {
    outcome(command_in(folder, line))
}

pub fn outcome(mut command: Command) -> Outcome {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

/// Repeats a command while it gets one of the `PASSING_REFUSALS`. Any other failure is a panic.
#[track_caller]
pub fn until_obeyed(mut attempt: impl FnMut() -> Outcome) -> String {
    let outcome = eventually("the command is obeyed", || match attempt() {
        Err(said) if PASSING_REFUSALS.iter().any(|it| said.contains(it)) => {
            eprintln!("{said}");
            None
        }
        outcome => Some(outcome),
    });
    outcome.unwrap()
}

/// The standard output of a command that must succeed.
#[track_caller]
pub fn stdout_of(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [text, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(output.status.success(), "{command:?}: {text}{errors}");
    text
}

#[track_caller]
pub fn assert_says(text: &str, part: &str) {
    assert!(text.contains(part), "{part:?} is missing from {text:?}");
}

#[track_caller]
pub fn assert_refused(outcome: Outcome, cause: &str) {
    assert_says(&outcome.expect_err(cause), cause);
}

impl Rig {
    /// A command that goes to node 0.
    pub fn command(&self, line: &str) -> Command {
        self.command_to(0, line)
    }

    /// It is given the CA and the admin password, if the cluster has them.
    pub fn command_to(&self, node: u32, line: &str) -> Command {
        let mut command = command_in(self.folder.path(), line);
        command.args(["--node", &self.address(node)]);
        let config = self.cluster.config(node);
        if config.client_tls.is_some() {
            command.args(["--ca", "ca.pem"]);
        }
        if let Some(passwords) = &config.admin_password {
            command.env("BRAIDSTREAM_PASSWORD", &passwords.0[0].0);
        }
        command
    }

    /// A command that goes to node 0, with only the applications' password.
    pub fn unprivileged_command(&self, line: &str) -> Command {
        let mut command = self.command(line);
        command.env("BRAIDSTREAM_PASSWORD", self.password().expect("the cluster has a password"));
        command
    }

    pub fn attempt(&self, line: &str) -> Outcome {
        outcome(self.command(line))
    }

    /// The standard output of a command that must succeed.
    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        stdout_of(&mut self.command(line))
    }
}
