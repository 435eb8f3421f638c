//! Private files and folders that survive a power cut.
//!
//! A file is safe once its bytes are synced, and so is each folder on the way to it. Finding a file
//! proves neither: `cp` syncs nothing, and a process can be killed just before its sync.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, absolute};

/// Opens or creates a file for users' data or for secrets. Only its owner can read it, unless it
/// was there already and had been shared with just its group.
pub fn open_private(options: &mut OpenOptions, path: &Path) -> io::Result<File> {
    let file = options.create(true).mode(0o600).open(path)?;
    if file.metadata()?.permissions().mode() & 0o007 != 0 {
        file.set_permissions(Permissions::from_mode(0o600))?;
    }
    Ok(file)
}

/// Puts a new private file at `path`, atomically and durably, once `fill` has written it. The caller
/// must be its only writer.
pub fn replace(path: &Path, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<File> {
    let draft = path.with_added_extension("new");
    // One may be left from a process that was killed. If it stays, the next line fails.
    _ = fs::remove_file(&draft);
    replace_by(&draft, path, fill)
}

/// A [`replace`] for a file that others may be replacing too. A killed process leaves its draft.
pub fn replace_shared(
    path: &Path,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<File> {
    let draft = path.with_added_extension(format!("{:08x}.new", rand::random::<u32>()));
    replace_by(&draft, path, fill)
}

fn replace_by(
    draft: &Path,
    path: &Path,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<File> {
    let mut file = open_private(File::options().write(true).create_new(true), draft)?;
    fill(&mut file)
        .and_then(|()| file.sync_all())
        .and_then(|()| fs::rename(draft, path))
        .inspect_err(|_| _ = fs::remove_file(draft))?;
    sync_parent(path).map(|()| file)
}

/// Does a [`replace`] that acts like a write in place: it follows a symbolic link, and keeps the old
/// file's owner and, as [`open_private`] does, its group's access.
pub fn write(path: &Path, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    let path = fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
    let fill = |file: &mut File| {
        if let Ok(old) = fs::metadata(&path) {
            // Only root can give a file to any user or group.
            _ = fchown(&file, Some(old.uid()), None);
            if fchown(&file, None, Some(old.gid())).is_ok() && old.mode() & 0o007 == 0 {
                file.set_permissions(old.permissions())?;
            }
        }
        file.write_all(bytes.as_ref())
    };
    replace(&path, fill).map(drop)
}

/// Makes a folder and its missing parents, for the owner only. Its name is synced, whoever made it.
pub fn create_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_path(path)
}

/// Syncs the folder that holds `path`, and so its creation, renaming or removal.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(absolute(path)?.parent().unwrap_or(path))?.sync_all()
}

/// Syncs a file or a folder, and every folder on the way to it, on both sides of a symbolic link.
pub fn sync_path(path: &Path) -> io::Result<()> {
    let (target, ways) = (File::open(path)?, [absolute(path)?, fs::canonicalize(path)?]);
    target.sync_all()?;
    for folder in BTreeSet::from_iter(ways.iter().flat_map(|way| way.ancestors().skip(1))) {
        let Err(error) = File::open(folder).and_then(|folder| folder.sync_all()) else { continue };
        match error.kind() {
            // A folder that may be entered but not read can be synced only with its file system.
            ErrorKind::PermissionDenied => rustix::fs::syncfs(&target)?,
            // A file system that takes no writes, such as a container's image, has no sync.
            ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem => {}
            _ => return Err(error),
        }
    }
    Ok(())
}

/// Syncs all that a folder holds, at any depth. What cannot be opened is passed over: it is either
/// not the caller's, like `lost+found`, or damaged, which is for its reader to deal with.
pub fn sync_contents(folder: &Path) -> io::Result<()> {
    sync_contents_named(folder, |_| true)
}

/// The same for only some of the folder's own entries.
pub fn sync_contents_named(folder: &Path, is_wanted: fn(&str) -> bool) -> io::Result<()> {
    let entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    let wanted = entries.iter().filter(|entry| is_wanted(&entry.file_name().to_string_lossy()));
    for path in wanted.map(fs::DirEntry::path) {
        // Opening a pipe would wait for its writer.
        let opened = (path.is_file() || path.is_dir()).then(|| File::open(&path));
        let Some(Ok(file)) = opened else { continue };
        file.sync_all()?;
        if path.is_dir() && !path.is_symlink() {
            sync_contents(&path)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_replacement_leaves_the_old_file_and_no_draft() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        write(&path, "old").unwrap();
        let fill = |file: &mut File| file.write_all(b"ne").and(Err(ErrorKind::StorageFull.into()));
        assert!(replace(&path, fill).is_err());
        assert_eq!(fs::read(&path).unwrap(), b"old");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_shared_file_gets_no_half_draft_of_a_rival() {
        let folder = tempfile::tempdir().unwrap();
        let (path, step) = (&folder.path().join("list"), &std::sync::Barrier::new(2));
        let (outcome, found) = std::thread::scope(|scope| {
            let rival = |file: &mut File| {
                file.write_all(b"ha")?;
                (0..2).for_each(|_| _ = step.wait());
                Err(ErrorKind::Interrupted.into())
            };
            let outcome = replace_shared(path, |file| {
                scope.spawn(move || replace_shared(path, rival));
                step.wait();
                file.write_all(b"whole")
            });
            let found = fs::read(path);
            step.wait();
            (outcome, found)
        });
        outcome.unwrap();
        assert_eq!(found.unwrap(), b"whole");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_write_follows_a_link_and_keeps_only_the_groups_access() {
        let folder = tempfile::tempdir().unwrap();
        let (path, link) = (folder.path().join("key"), folder.path().join("link"));
        write(&path, "old").unwrap();
        std::os::unix::fs::symlink(&path, &link).unwrap();
        for (before, after) in [(0o640, 0o640), (0o644, 0o600)] {
            fs::set_permissions(&path, Permissions::from_mode(before)).unwrap();
            write(&link, before.to_string()).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), before.to_string());
            assert_eq!(path.metadata().unwrap().mode() & 0o777, after);
        }
    }
}
