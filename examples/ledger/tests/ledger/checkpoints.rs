//! What a node's checkpoints hold. The ledger keeps its own tables, so those must not be there.

use std::fs;
use std::path::Path;

use braidstream_log::{Cause, FileName, Folder, LoadProgress, Loaded, Options, load};
use braidstream_replication::journal::{Entry, Replay};
use braidstream_replication::wire::Data;
use braidstream_replication::{Malformed, Seqno};

/// One partition's checkpoint.
#[derive(Default)]
struct Survey {
    /// Where it says that the ledger's own file stands.
    durable_at: Option<Seqno>,
    /// In snapshots, and in records that the ledger's file has too.
    content_bytes: usize,
}

impl braidstream_log::Restore for Survey {}

impl Replay for Survey {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        match Entry::read(entry)? {
            Entry::Promise(_) | Entry::Damaged | Entry::GoneBack | Entry::Repaired => {}
            Entry::Durable(seqno, _) => self.durable_at = Some(seqno),
            // Records that were not yet committed are nowhere else, however large they are.
            Entry::Data(Data::Changes { after, .. })
                if self.durable_at.is_some_and(|seqno| after >= seqno) => {}
            _ => self.content_bytes += entry.len(),
        }
        Ok(())
    }

    fn mark_damaged(&mut self) {}
}

/// For a running node that has just finished a round.
pub fn assert_no_contents(data_dir: &Path) {
    let surveys = load_checkpoints(data_dir);
    let bytes: usize = surveys.iter().map(|survey| survey.content_bytes).sum();
    assert!(bytes == 0, "the checkpoints hold {bytes} bytes of the tables' contents");
    assert!(surveys.iter().any(|survey| survey.durable_at.is_some()), "there is no checkpoint");
}

/// Loads a copy of the folder that has no log, so that all that is replayed is from checkpoints.
fn load_checkpoints(data_dir: &Path) -> Vec<Survey> {
    let copy = braidstream_folders::in_memory();
    for name in fs::read_dir(data_dir).unwrap().map(|entry| entry.unwrap().file_name()) {
        let name = name.to_str().unwrap();
        if ["identity.json", "manifest"].contains(&name) || name.starts_with("checkpoint-") {
            fs::copy(data_dir.join(name), copy.path().join(name)).unwrap();
        }
    }
    let identity = Folder::identity(copy.path()).unwrap().unwrap();
    let options = Options::new(identity.partitions as usize, 0);
    let folder = Folder::open(copy.path(), identity).unwrap();
    let Loaded { copies, damage, .. } = load(folder, options, 1, &LoadProgress::default()).unwrap();
    for damage in damage {
        assert!(matches!(damage.cause, Cause::File(FileName::Segment(_))), "{damage}");
    }
    copies
}
