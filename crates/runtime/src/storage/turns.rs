//! Keeps the stretches of Unix time that this node has been through, so that a backup hears of a step
//! back even after every node has restarted.

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use braidstream_net::mailbox::Outbox;
use braidstream_node::Table;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::admin::ProcessTurns;
use crate::link_thread::{Message, call};
use crate::timing::{boot_time, read_clocks};

const FILE: &str = "turns.json";
const MAX_PROCESSES: usize = 32;
/// A new turn is saved within this time, and how far it has got at the longer interval.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// A running node saves a time this far ahead, so that after a crash the file has all the times that
/// it may have served. That covers the next save, and two seconds for its sync.
const RESERVE: Duration = SAVE_INTERVAL.saturating_add(Duration::from_secs(2));
/// A hung disk must not keep the node from stopping.
const LAST_SAVE_LIMIT: Duration = Duration::from_secs(2);
const BOOT_TIME_ERROR_MS: u64 = 10;

pub struct SavedTurns {
    path: PathBuf,
    pub earlier: Vec<ProcessTurns>,
    /// Which turn was last saved, with which member's start, and when.
    last_save: Mutex<Option<([u64; 2], Instant)>>,
}

impl SavedTurns {
    /// A node that has lost the file is outvoted by those that have theirs.
    pub fn load(data_dir: &Path) -> Self {
        let path = data_dir.join(FILE);
        let text = std::fs::read(&path).unwrap_or_default();
        let mut earlier: Vec<ProcessTurns> = serde_json::from_slice(&text).unwrap_or_default();
        earlier.drain(..earlier.len().saturating_sub(MAX_PROCESSES));
        if let Some(last) = earlier.last_mut() {
            last.ends_unwatched =
                last.booted_at.is_some_and(|it| it.abs_diff(boot_time()) > BOOT_TIME_ERROR_MS);
        }
        Self { path, earlier, last_save: Mutex::default() }
    }

    pub async fn keep_saved<T: Table>(&self, link: &Outbox<Message<T>>) -> Infallible {
        loop {
            sleep(CHECK_INTERVAL).await;
            self.save_if_older(SAVE_INTERVAL, RESERVE, link).await;
        }
    }

    pub async fn save_before_exit<T: Table>(&self, link: &Outbox<Message<T>>) {
        let save = self.save_if_older(Duration::ZERO, Duration::ZERO, link);
        timeout(LAST_SAVE_LIMIT, save).await.ok();
    }

    async fn save_if_older<T: Table>(
        &self,
        age: Duration,
        reserve: Duration,
        link: &Outbox<Message<T>>,
    ) {
        let mut last_save = self.last_save.lock().await;
        let Some(mut own) = own_turns(link).await else { return };
        let news = [own.turn, own.outlived_start_of];
        if last_save.is_some_and(|(saved, at)| saved == news && at.elapsed() < age) {
            return;
        }
        *last_save = Some((news, Instant::now()));
        if let Some([_, end]) = own.turns.last_mut() {
            *end += reserve.as_millis() as u64;
        }
        let all = Vec::from_iter(self.earlier.iter().chain([&own]));
        let (path, text) =
            (self.path.clone(), serde_json::to_vec(&all).expect("they are plain data"));
        // The log's own writes show whether the disk is broken.
        _ = tokio::task::spawn_blocking(move || overwrite(&path, text)).await;
    }
}

/// In place, since a draft that came and went would make `cp` of an idle node's folder fail. Most
/// saves change only the last digits, so a power cut seldom has anything to tear.
pub(super) fn overwrite(path: &Path, mut text: Vec<u8>) -> io::Result<()> {
    let mut file = braidstream_durable::open_private(File::options().write(true), path)?;
    let old_length = file.metadata()?.len() as usize;
    text.resize(text.len().max(old_length), b' ');
    file.write_all(&text)?;
    file.sync_data()?;
    if old_length == 0 { braidstream_durable::sync_parent(path) } else { Ok(()) }
}

/// `None` until most members have borne out some time, so that failed starts push nothing out.
async fn own_turns<T: Table>(link: &Outbox<Message<T>>) -> Option<ProcessTurns> {
    let own = call(link, |node, _| {
        let (incarnation, clock) = (node.identity().incarnation, node.clock_status(read_clocks()));
        let (turn, turns, booted_at) = (clock.turn, clock.turns, Some(boot_time()));
        let outlived_start_of = node.map().members().map(|it| it.incarnation).max().unwrap_or(0);
        ProcessTurns {
            incarnation,
            turn,
            turns,
            booted_at,
            outlived_start_of,
            ends_unwatched: false,
        }
    });
    own.await.filter(|it| it.turns.iter().any(|[from, to]| from <= to))
}
