//! Decides when the log writes zeros ahead of its frames.
//!
//! A sync costs more when the file has grown, so a small frame that grows it is followed by zeros for
//! the next frames to overwrite. That writes every block twice, so a busy log does without.

pub(crate) const ZERO_AHEAD_BLOCKS: usize = 64;
const SMALL_FRAME_BLOCKS: usize = 4;
/// A longer frame shows that the log is busy...
const QUIET_FRAME_BYTES: usize = 4 << 10;
/// ...until this many have been shorter. A busy log on a quick disk has some small frames too.
const QUIET_FRAMES: u32 = 16;

#[derive(Default)]
pub(crate) struct Zeros {
    frames_until_quiet: u32,
}

impl Zeros {
    /// Call it for every frame. Returns whether zeros should follow, if it grows the file.
    pub fn note_frame(&mut self, bytes: usize, block_bytes: usize) -> bool {
        self.frames_until_quiet = match bytes > QUIET_FRAME_BYTES {
            true => QUIET_FRAMES,
            false => self.frames_until_quiet.saturating_sub(1),
        };
        self.frames_until_quiet == 0 && bytes <= SMALL_FRAME_BLOCKS * block_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_frames_among_larger_ones_get_no_zeros() {
        let mut zeros = Zeros::default();
        let mut follow = |blocks: usize| zeros.note_frame(blocks * 4096, 4096);
        assert!(follow(1));
        assert!(![3, 1, 1, 2, 1, 9].into_iter().any(&mut follow));
        assert_eq!((1..100).find(|_| follow(1)), Some(QUIET_FRAMES));
    }
}
