//! JSON lines, and the file that says where they end.

use std::fs::{self, File, Metadata, Permissions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use braidstream_durable::{open_private, replace, sync_path};
use braidstream_seats::Database;
use serde::{Deserialize, Serialize};

use crate::lines::write_lines;
use crate::{Batch, Position};

/// Writes batches as JSON lines, and saves the position after each.
pub struct Output {
    /// `None` is the standard output.
    file: Option<(File, PathBuf)>,
    bookmark: Option<Bookmark>,
}

/// A position file, which one process uses at a time.
struct Bookmark {
    path: PathBuf,
    /// As they were loaded, until [`Output::choose_keys`].
    keys: Option<Keys>,
    has_position: bool,
    _lock: File,
}

/// Which keys the lines show.
#[derive(Clone, Serialize, Deserialize)]
struct Keys {
    /// `None` is all of them.
    database: Option<u8>,
    /// None is all keys.
    prefixes: Vec<Vec<u8>>,
}

impl Keys {
    fn includes(&self, other: &Self) -> bool {
        let has = |prefix: &Vec<u8>| self.prefixes.iter().any(|own| prefix.starts_with(own));
        self.database.is_none_or(|own| other.database == Some(own))
            && (self.prefixes.is_empty()
                || !other.prefixes.is_empty() && other.prefixes.iter().all(has))
    }
}

#[derive(Serialize, Deserialize)]
struct Saved<P> {
    /// The length of the output file that holds exactly the events up to `position`.
    /// `None` for the standard output.
    output_bytes: Option<u64>,
    position: Option<P>,
    /// 0.8.0 did not record them.
    keys: Option<Keys>,
}

impl Output {
    /// Writes to the standard output, and returns the position saved in `position_file`. A crash
    /// between a batch and its save repeats that batch.
    pub fn stdout(position_file: Option<&Path>) -> Result<(Self, Option<Position>)> {
        let mut bookmark =
            position_file.map(|path| Bookmark::claim(path.to_owned())).transpose()?;
        let saved = bookmark.as_mut().map(Bookmark::load).transpose()?.flatten();
        let is_of_a_file = saved.as_ref().is_some_and(|saved| saved.output_bytes.is_some());
        ensure!(!is_of_a_file, "that position belongs to an output file; name the file instead");
        Ok((Self { file: None, bookmark }, saved.and_then(|saved| saved.position)))
    }

    /// Appends to a file, and returns the position saved beside it. Lines from after that position
    /// are cut off first, so that a crash repeats nothing. A missing file is started afresh.
    pub fn file(path: &Path) -> Result<(Self, Option<Position>)> {
        let name = path.display();
        let existing = fs::metadata(path).ok();
        ensure!(existing.as_ref().is_none_or(|it| it.is_file()), "{name} is not a regular file");
        let mut bookmark = Bookmark::claim(path.with_added_extension("position"))?;
        let saved = bookmark.load()?;
        let position_name = bookmark.path.display();
        let length = existing.map_or(0, |metadata| metadata.len());
        let (kept, position) = match saved {
            saved if length == 0 => (0, saved.and_then(|saved| saved.position)),
            Some(Saved { output_bytes: Some(kept), position, .. }) => (kept, position),
            _ => bail!("{name} has contents, but there is no {position_name} to go with them"),
        };
        ensure!(length >= kept, "{name} is shorter than {position_name} says; was it edited?");
        let file = open_private(File::options().append(true), path);
        let file = file.and_then(|file| file.set_len(kept).map(|()| file));
        let file = file.and_then(|file| sync_path(path).map(|()| file));
        let file = file.with_context(|| format!("cannot write {name}"))?;
        bookmark.save(Some(&file.metadata()?), position.as_ref())?;
        Ok((Self { file: Some((file, path.to_owned())), bookmark: Some(bookmark) }, position))
    }

    /// Says which keys the batches will show, and gives their database, or `None` for all.
    ///
    /// It fails if earlier lines left some of those out, since their later edits would make no sense.
    /// Without a `database` it goes on with the position's, which for one of 0.8.0 is number 0.
    pub fn choose_keys(
        &mut self,
        database: Option<Database>,
        prefixes: &[&[u8]],
    ) -> Result<Option<Database>> {
        let Some(bookmark) = &mut self.bookmark else { return Ok(database) };
        let earlier = bookmark.keys.as_ref().filter(|_| bookmark.has_position);
        let inherited = earlier.map_or(bookmark.has_position.then_some(0), |it| it.database);
        if let (None, Some(database)) = (database, inherited) {
            tracing::warn!(database, "this position follows one database; a new one follows all");
        }
        let database = database.map(Database::number).or(inherited);
        let keys = Keys { database, prefixes: prefixes.iter().map(|it| it.to_vec()).collect() };
        ensure!(
            earlier.is_none_or(|earlier| earlier.includes(&keys)),
            "{} is from a run that left out some of these keys; give its --database and --prefix, \
             or start again with new files",
            bookmark.path.display()
        );
        bookmark.keys = Some(keys);
        database.map(|it| Database::new(it).context("no such database")).transpose()
    }

    /// Writes a batch, and then saves the position that follows it.
    pub fn write(&mut self, batch: Batch, position: &Position) -> Result<()> {
        let output = match &self.file {
            None => write_lines(batch, io::stdout()).map(|()| None)?,
            Some((file, path)) => write_lines(batch, file)
                .and_then(|()| file.sync_data())
                .and_then(|()| file.metadata().map(Some))
                .with_context(|| format!("cannot write {}", path.display()))?,
        };
        self.bookmark.iter().try_for_each(|bookmark| bookmark.save(output.as_ref(), Some(position)))
    }
}

impl Bookmark {
    fn claim(path: PathBuf) -> Result<Self> {
        let lock_path = path.with_added_extension("lock");
        let unwritable = || format!("cannot write {}", lock_path.display());
        let lock =
            open_private(File::options().write(true), &lock_path).with_context(unwritable)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another tail is using {}", path.display()),
            locked => locked.with_context(unwritable)?,
        }
        // If a power cut undid a rotation but kept the next position, the old output would be cut off.
        sync_path(if path.exists() { &path } else { &lock_path })
            .with_context(|| format!("cannot sync {}", path.display()))?;
        Ok(Self { path, keys: None, has_position: false, _lock: lock })
    }

    fn load(&mut self) -> Result<Option<Saved<Position>>> {
        let name = self.path.display();
        let json = match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {name}"))?,
        };
        let saved: Saved<_> = serde_json::from_slice(&json)
            .with_context(|| format!("{name} is not a position that this version saved"))?;
        (self.keys, self.has_position) = (saved.keys.clone(), saved.position.is_some());
        Ok(Some(saved))
    }

    fn save(&self, output: Option<&Metadata>, position: Option<&Position>) -> Result<()> {
        let fill = |draft: &mut File| {
            // Whoever may read the output needs its length. Only root can give a file to any group.
            if let Some(output) = output.filter(|it| fchown(&draft, None, Some(it.gid())).is_ok()) {
                draft.set_permissions(Permissions::from_mode(0o600 | output.mode() & 0o040))?;
            }
            let (output_bytes, keys) = (output.map(Metadata::len), self.keys.clone());
            draft.write_all(&serde_json::to_vec(&Saved { output_bytes, position, keys })?)
        };
        replace(&self.path, fill)
            .map(drop)
            .with_context(|| format!("cannot save {}", self.path.display()))
    }
}

#[cfg(test)]
mod tests {
    use braidstream_config::ClusterId;

    use super::*;
    use crate::feed::Feed;

    fn write_reset(output: &mut Output) -> Position {
        let (feed, position) = (Feed::default(), Position::start(ClusterId(7), 2));
        feed.reset();
        output.write(Batch::new(vec![(1, feed.take())], 0), &position).unwrap();
        position
    }

    fn refusal(path: &Path) -> String {
        Output::file(path).err().expect("it is refused").to_string()
    }

    #[test]
    fn lines_written_after_the_last_save_are_cut_off() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("changes");
        let position = write_reset(&mut Output::file(&path).unwrap().0);
        let saved = fs::read_to_string(&path).unwrap();
        fs::write(&path, format!("{saved}{saved}{{\"type\":\"cha")).unwrap();

        assert_eq!(Output::file(&path).unwrap().1, Some(position));
        assert_eq!(fs::read_to_string(&path).unwrap(), saved);
    }

    #[test]
    fn a_position_goes_on_with_fewer_keys_and_never_with_more() {
        let folder = tempfile::tempdir().unwrap();
        let run = |name: &str, database: Option<u32>, prefixes: &[&[u8]]| {
            let mut output = Output::file(&folder.path().join(name)).unwrap().0;
            let chosen = output.choose_keys(database.and_then(Database::new), prefixes).ok()?;
            write_reset(&mut output);
            Some(chosen.map(Database::number))
        };
        assert_eq!(run("new", None, &[]), Some(None));
        assert_eq!(run("new", Some(3), &[b"a", b"b"]), Some(Some(3)));
        assert_eq!(run("new", None, &[b"ab"]), Some(Some(3)));
        for (database, prefixes) in
            [(3, &[&b"a"[..]][..]), (3, &[b"ab", b"b"]), (3, &[]), (0, &[b"ab"])]
        {
            assert_eq!(run("new", Some(database), prefixes), None);
        }

        let position = Position::start(ClusterId(7), 2);
        let of_0_8_0 = serde_json::json!({"output_bytes": 0, "position": position}).to_string();
        for (database, chosen) in [(None, 0), (Some(5), 5)] {
            fs::write(folder.path().join("old.position"), &of_0_8_0).unwrap();
            assert_eq!(run("old", database, &[b"a"]), Some(Some(chosen)));
            assert_eq!(run("old", None, &[b"a"]), Some(Some(chosen)));
        }
    }

    #[test]
    fn the_position_is_shared_as_the_file_is() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("changes");
        let mut output = Output::file(&path).unwrap().0;
        for mode in [0o640, 0o600] {
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            write_reset(&mut output);
            assert_eq!(path.with_extension("position").metadata().unwrap().mode() & 0o777, mode);
        }
    }

    #[test]
    fn a_file_that_was_moved_away_is_continued_in_a_new_one() {
        let folder = tempfile::tempdir().unwrap();
        let (path, rotated) = (folder.path().join("changes"), folder.path().join("changes.1"));
        let position = write_reset(&mut Output::file(&path).unwrap().0);
        fs::rename(&path, rotated).unwrap();
        assert_eq!(Output::file(&path).unwrap().1, Some(position.clone()));
        fs::write(&path, "a torn first batch").unwrap();
        assert_eq!(Output::file(&path).unwrap().1, Some(position));
        assert_eq!(fs::read(&path).unwrap(), b"");
    }

    #[test]
    fn files_that_do_not_match_their_position_are_refused_and_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("changes");
        fs::write(&path, "notes").unwrap();
        assert!(refusal(&path).contains("there is no"));
        assert_eq!(fs::read(&path).unwrap(), b"notes");

        fs::remove_file(&path).unwrap();
        let mut output = Output::file(&path).unwrap().0;
        write_reset(&mut output);
        assert!(refusal(&path).contains("another tail"));
        drop(output);
        assert!(Output::stdout(Some(&folder.path().join("changes.position"))).is_err());

        fs::write(&path, "short").unwrap();
        assert!(refusal(&path).contains("is shorter"));
        fs::write(folder.path().join("changes.position"), "{").unwrap();
        assert!(refusal(&path).contains("is not a position"));
        assert_eq!(fs::read(&path).unwrap(), b"short");
        assert!(refusal(folder.path()).contains("not a regular file"));
    }
}
