//! With no bug added, no request causes a panic. Test builds also panic on an overflow.

use std::thread;

use braidstream_rig::{call, show};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::buggy::start;

const NUMBERS: &str = "0 0 1 1 2 3 -1 -2 16383 16384 65535 65536 2147483647 2147483648 4294967295 \
    4294967296 281474976710655 9223372036854775 9223372036854775806 9223372036854775807 \
    -9223372036854775807 -9223372036854775808 18446744073709551615 1e400 nan";
const KEYS: &str = "k k k {k}h {k}h  { {} é\u{0}\r\n * [ [^ \\ 0-{k}-0 0-{k}-18446744073709551615";
const OPTIONS: &str = "EX PX EXAT PXAT NX XX GT LT GET SET KEEPTTL IFEQ BIT BYTE MATCH COUNT TYPE \
    SLOT INFO LIST GETKEYS DOCS SETNAME SETINFO LIB-NAME LIB-VER ID MAXAGE ADDR TRACKING CACHING ON \
    OPTIN YES AUTH default KEYSLOT SLOTS SHARDS NODES COUNTKEYSINSLOT LOAD EXISTS FLUSH LEN STALE \
    string hash mset msetex eval bulkset";

#[test]
fn no_command_panics_on_odd_arguments() {
    let rig = start(1);
    let names = show(&call(&mut rig.connect(0), "COMMAND LIST"));
    let names = Vec::from_iter(names.split(' ').filter(|name| *name != "quit"));
    let kinds = [KEYS, NUMBERS, OPTIONS].map(|words| Vec::from_iter(words.split(' ')));
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut other = rig.connect(0);
    for _ in 0..200 {
        let mut client = rig.connect(0);
        let unblock = format!("CLIENT UNBLOCK {}", show(&call(&mut client, "CLIENT ID")));
        for count in 1..=500 {
            let mut request = vec![*names.choose(&mut random).unwrap()];
            for _ in 0..random.random_range(0..6) {
                request.push(kinds.choose(&mut random).unwrap().choose(&mut random).unwrap());
            }
            if random.random_ratio(1, 10) {
                request.splice(..0, ["EVAL", "return redis.call(unpack(ARGV))", "1", "k"]);
            }
            client.send(&request).unwrap();
            // A subscription or a spoiled transaction would keep the other commands from running.
            if count % 10 == 0 {
                client.send_raw(b"EXEC\r\nRESET\r\n").unwrap();
            }
        }
        client.send(&["ECHO", "the end"]).unwrap();
        thread::scope(|scope| {
            let reader =
                scope.spawn(|| while client.receive().unwrap().as_str() != Some("the end") {});
            // A blocking read may ask to wait for ever.
            while !reader.is_finished() {
                call(&mut other, &unblock);
            }
        });
    }
    let counters = rig.node_status(0).counters;
    assert!(counters.writes > 1_000);
    assert_eq!(counters.panics, 0);
}
