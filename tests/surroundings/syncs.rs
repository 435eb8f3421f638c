//! Every file that a node or a tool relies on would survive a power cut, whoever wrote it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use braidstream_local::Process;
use braidstream_rig::{Rig, Setup, command_in, eventually, stdout_of};
use tempfile::TempDir;

use crate::support::{assert_filled, compile_shim, fill, start_and_wait};

/// What `note_syncs.c` has seen.
struct Syncs(TempDir);

/// A note that must be there, and the path that needs it.
type Need = (String, PathBuf);

impl Syncs {
    fn new() -> Self {
        let folder = compile_shim(include_str!("note_syncs.c"));
        fs::write(folder.path().join("notes"), "").unwrap();
        Self(folder)
    }

    fn env(&self) -> [(&'static str, PathBuf); 2] {
        let folder = self.0.path();
        [("LD_PRELOAD", folder.join("shim.so")), ("SYNC_NOTES", folder.join("notes"))]
    }

    fn notes(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.0.path().join("notes")).unwrap()).into()
    }

    #[track_caller]
    fn assert_cover(&self, mut needs: Vec<Need>) {
        let notes = self.notes();
        needs.retain(|need| !has(&notes, need));
        assert!(needs.is_empty(), "never synced: {needs:#?}");
    }
}

fn has(notes: &str, (note, _): &Need) -> bool {
    notes.split_whitespace().any(|it| it == note)
}

fn name_of(path: &Path) -> Need {
    let [folder, own] = [path.parent().unwrap(), path].map(|it| it.metadata().unwrap().ino());
    (format!("{folder}/{}={own}", path.file_name().unwrap().display()), path.into())
}

/// Its name, and its bytes or all that it holds.
fn all_of(path: &Path) -> Vec<Need> {
    let (metadata, mut needs) = (path.metadata().unwrap(), vec![name_of(path)]);
    if metadata.is_dir() {
        needs.extend(path.read_dir().unwrap().flat_map(|entry| all_of(&entry.unwrap().path())));
    } else if metadata.len() > 0 {
        needs.push((format!("{}:{}", metadata.ino(), metadata.len()), path.into()));
    }
    needs
}

fn filled() -> Rig {
    let rig = Setup::nodes(1).partitions(16).start();
    fill(&rig);
    rig
}

/// Puts a copy in the folder's place, which nobody has synced.
fn copy_over(folder: &Path) {
    let original = folder.with_extension("original");
    fs::rename(folder, &original).unwrap();
    stdout_of(Command::new("cp").arg("-r").args([&original, folder]));
}

#[test]
fn a_node_syncs_a_copied_folder_and_the_way_to_it() {
    let (mut rig, syncs) = (filled(), Syncs::new());
    rig.cluster.kill(0).unwrap();
    let (data, config) = (rig.cluster.data_dir(0), rig.cluster.folder().config_path(0));
    copy_over(&data);
    let needs = [all_of(&data), all_of(&config), vec![name_of(data.parent().unwrap())]].concat();
    rig.cluster.env(0).unwrap().extend(syncs.env().map(|(name, path)| (name.into(), path.into())));
    start_and_wait(&mut rig);
    syncs.assert_cover(needs);
    assert_filled(&rig);
}

#[test]
fn init_and_certs_sync_all_that_they_write() {
    let (root, syncs) = (tempfile::tempdir().unwrap(), Syncs::new());
    for line in ["init --hosts 127.0.0.1", "certs new-ca", "certs reissue", "certs drop-old-ca"] {
        stdout_of(command_in(root.path(), &format!("{line} --dir new/cluster")).envs(syncs.env()));
        syncs.assert_cover(all_of(&root.path().join("new")));
    }
}

#[test]
fn a_backup_syncs_a_folder_that_another_program_made_or_filled() {
    let rig = filled();
    fs::create_dir(rig.path("backup")).unwrap();
    for syncs in [Syncs::new(), Syncs::new()] {
        stdout_of(rig.command("backup --to backup").envs(syncs.env()));
        syncs.assert_cover(all_of(&rig.path("backup")));
        _ = fs::remove_dir_all(rig.path("backup.original"));
        copy_over(&rig.path("backup"));
    }
}

#[test]
fn tail_syncs_a_rotation_before_it_saves_a_position() {
    let (rig, syncs) = (filled(), Syncs::new());
    let [output, rotated, position] = ["out", "out.1", "out.position"].map(|it| rig.path(it));
    let tail_until_saved = |key: &str| {
        let mut command = rig.command("tail --output out");
        command.envs(syncs.env());
        let _tail = Process::spawn(command).unwrap();
        eventually("a saved position", || {
            let text = fs::read_to_string(&output).ok().filter(|text| text.contains(key))?;
            let length = format!("\"output_bytes\":{},", text.len());
            fs::read_to_string(&position).ok()?.contains(&length).then_some(())
        });
    };
    tail_until_saved("sold");
    fs::rename(&output, &rotated).unwrap();
    // The link keeps a later position from getting the same inode.
    fs::hard_link(&position, rig.path("kept")).unwrap();
    let needs = [name_of(&rotated), name_of(&position)];
    rig.ask_until_served(&["SET", "later", "bo"]);
    tail_until_saved("later");
    let has_both = |sync: &str| needs.iter().all(|need| has(sync, need));
    assert!(syncs.notes().lines().any(has_both), "the position was replaced first");
}
