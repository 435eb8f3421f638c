//! More keys than a node has memory for go through an import, a backup and a restore. Each of
//! those is killed once, and so is its node. `ROUND_TRIP_SEED` chooses other keys and moments.

use std::time::Duration;
use std::{env, fs};

use braidstream_config::ByteSize;
use braidstream_local::Process;
use braidstream_rig::{Rig, Setup, Twice, outcome, resend, until};
use braidstream_seats::resp::OwnedReply;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::every_type::{Request, TYPES, are_alike, contents, creation, edit};
use crate::line::Line;
use crate::target::key_count;
use crate::valkey::Valkey;

const MEMORY: ByteSize = ByteSize::mib(32);
/// How many keys of each type have so many elements, of up to so many bytes.
const SHAPES: [(usize, (usize, usize)); 5] =
    [(30, (1, 20)), (30, (20, 100)), (2, (3_000, 400)), (2, (200, 20_000)), (1, (20, 300_000))];
/// Each finds a collection half written.
const CUTS: [&str; 5] = ["hash-last", "hash-middle", "set-middle", "list-last", "stream-middle"];

struct Trip {
    random: ChaCha8Rng,
    valkey: Valkey,
    /// With their types.
    keys: Vec<(String, &'static str)>,
}

#[test]
#[ignore = "needs valkey-server"]
fn valkeys_keys_outlast_an_interrupted_import_backup_and_restore() {
    let mut trip = Trip::new(env::var("ROUND_TRIP_SEED").map_or(57, |it| it.parse().unwrap()));
    let (mut first, _line) =
        trip.fill_a_node(&format!("import --overwrite {}", trip.valkey.flags()));
    trip.compare(&first, "the import");
    let place = trip.back_up(&mut first);
    let backed_up = trip.compare(&first, "the backup");
    first.cluster.kill_all().unwrap();
    let (second, _line) = trip.fill_a_node(&format!("restore --from {place} --memory 48MiB"));
    assert!(trip.compare(&second, "the restore") == backed_up, "a time in a stream has changed");
}

impl Trip {
    fn new(seed: u64) -> Self {
        let (mut random, mut valkey) = (ChaCha8Rng::seed_from_u64(seed), Valkey::single(&[]));
        let (mut keys, mut bytes) = (Vec::new(), 0);
        for shape in SHAPES.into_iter().flat_map(|(keys, shape)| vec![shape; keys]) {
            for kind in TYPES {
                let key = format!("{kind}:{}", random.random::<u64>());
                for request in creation(&mut random, &key, kind, shape) {
                    bytes += request.iter().map(Vec::len).sum::<usize>() as u64;
                    tell(&mut valkey, &request);
                }
                keys.push((key, kind));
            }
        }
        assert!(bytes > MEMORY.as_u64(), "{bytes} bytes fit in memory");
        Self { random, valkey, keys }
    }

    fn fill_a_node(&mut self, command: &str) -> (Rig, Line) {
        let setup = Setup::nodes(1).partitions(1 << self.random.random_range(1..=4));
        let mut rig = setup.edit(|it| it.memory_limit = Some(MEMORY)).open();
        let line = Line::to(&mut rig.cluster);
        rig.start_all();
        line.fail_at(CUTS.choose(&mut self.random).unwrap());
        let killed = Process::spawn(rig.command(command)).unwrap();
        line.wait_for_failure();
        drop(killed);
        line.mend();

        let marker = |rig: &Rig| rig.ask_until_served(&["GET", "braidstream:unfinished-restore"]);
        let (earlier, again) = (marker(&rig), rig.command(command));
        let again = std::thread::spawn(|| outcome(again));
        until("the second run has begun", || again.is_finished() || marker(&rig) != earlier);
        // Until its first write, a command refuses a cluster of which no node answers.
        let before = bulk_writes(&rig);
        until("it writes", || again.is_finished() || bulk_writes(&rig) != before);
        std::thread::sleep(Duration::from_millis(self.random.random_range(0..500)));
        crash(&mut rig);
        again.join().unwrap().unwrap();
        (rig, line)
    }

    /// Returns the place. Some keys change after the backup has them.
    fn back_up(&mut self, rig: &mut Rig) -> String {
        let place = rig.path("b").display().to_string();
        let command = format!("backup --to {place}");
        let killed = Process::spawn(rig.command(&command)).unwrap();
        let files = self.random.random_range(3..10);
        until("it has begun", || fs::read_dir(&place).is_ok_and(|it| it.count() >= files));
        drop(killed);
        crash(rig);
        rig.run(&command);
        for (key, kind) in self.keys.iter().step_by(5) {
            let request = edit(&mut self.random, key, kind);
            assert!(ask(rig, &request) == tell(&mut self.valkey, &request), "an edit of {key}");
        }
        rig.run(&command);
        place
    }

    /// Returns what the node has.
    fn compare(&mut self, rig: &Rig, after: &str) -> Vec<OwnedReply> {
        let mut all = Vec::new();
        for (key, _) in &self.keys {
            let theirs = contents(key, |request| tell(&mut self.valkey, request));
            let ours = contents(key, |request| ask(rig, request));
            assert!(are_alike(&ours, &theirs), "{key} differs after {after}");
            all.extend(ours);
        }
        assert_eq!(Some(key_count(rig)), self.valkey.say("DBSIZE").as_integer(), "after {after}");
        all
    }
}

fn bulk_writes(rig: &Rig) -> Option<String> {
    let info = rig.call(&["INFO", "commandstats"]);
    info.as_str()?.lines().find(|line| line.starts_with("cmdstat_bulkset:")).map(String::from)
}

fn crash(rig: &mut Rig) {
    rig.cluster.kill_all().unwrap();
    rig.disconnect();
    rig.cluster.start_stopped().unwrap();
    rig.settle();
}

fn tell(valkey: &mut Valkey, request: &Request) -> OwnedReply {
    valkey.call(&Vec::from_iter(request.iter().map(Vec::as_slice)))
}

fn ask(rig: &Rig, request: &Request) -> OwnedReply {
    resend(Twice::Harms, || rig.call(request))
}
