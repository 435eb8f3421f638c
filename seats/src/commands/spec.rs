//! The table of commands.

use std::sync::LazyLock;

use crate::Database;
use crate::commands::blocking::Blocking::{self, Move, MultiPop, Pop, Streams};
use crate::commands::call::Handler;
use crate::commands::handlers::{
    bit_fields, bits, bulk, bulk_reads, dump, expiry, field_expiry, float_counters, geo, hashes,
    hyperloglog, keys, lists, objects, publish, ranges, renaming, sets, sort, sorted_sets, streams,
    strings,
};
use crate::commands::{CommandInfo, Keys};
use crate::resp::Args;
use crate::table::Kind::{List, SortedSet};

/// What word 1 of a script command holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScriptSource {
    Body,
    Sha,
    /// The name of a function in a library.
    Function,
}

/// A command that is evaluated against one partition.
#[derive(Debug)]
pub struct Spec {
    pub info: CommandInfo,
    /// Whether it may change anything.
    pub writes: bool,
    /// Set for `EVAL` and its relatives.
    pub script: Option<ScriptSource>,
    /// Whether it may take more memory.
    pub(crate) grows: bool,
    /// Whether it may pick elements at random.
    pub(crate) is_random: bool,
    /// Whether its time follows the length of its request and its reply, whatever its keys hold.
    pub(crate) is_cheap: bool,
    pub(crate) blocking: Option<Blocking>,
    /// Set for all but the scripts.
    pub(crate) handler: Option<Handler>,
}

impl Spec {
    #[inline]
    pub(crate) fn calls_function(&self) -> bool {
        self.script == Some(ScriptSource::Function)
    }

    /// A channel is routed like a key, but is none.
    pub(crate) fn names_channel(&self) -> bool {
        self.info.flags.contains(&"pubsub")
    }

    /// Whether it names keys as they are stored, and so reaches every database from number 0.
    pub(crate) fn is_bulk(&self) -> bool {
        self.info.name.starts_with("bulk")
    }

    /// The keys that it names and may change.
    pub fn written_keys<'a>(&self, args: Args<'a>) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let writes_keys = self.writes && !self.names_channel();
        self.info.keys(args).ok().filter(|_| writes_keys).into_iter().flatten()
    }

    /// Outside database 0, a script that declares no key can still write any.
    pub(crate) fn may_write_keys(&self, args: Args, database: Database) -> bool {
        self.written_keys(args).next().is_some()
            || self.writes && self.script.is_some() && !database.is_zero()
    }

    const fn random(self) -> Self {
        Self { is_random: true, ..self }
    }

    const fn cheap(self) -> Self {
        Self { is_cheap: true, ..self }
    }

    const fn blocks(self, how: Blocking) -> Self {
        Self { blocking: Some(how), ..self }
    }

    /// Its position in [`COMMANDS`].
    #[inline]
    pub(crate) fn id(&self) -> u8 {
        COMMANDS.element_offset(self).expect("every spec is in the table") as u8
    }
}

const fn read(name: &'static str, arity: i8, keys: Keys, handler: Handler) -> Spec {
    let flags: &[&str] =
        if keys.are_movable() { &["readonly", "movablekeys"] } else { &["readonly"] };
    let info = CommandInfo { name, arity, flags, keys };
    Spec {
        info,
        writes: false,
        script: None,
        grows: false,
        is_random: false,
        is_cheap: false,
        blocking: None,
        handler: Some(handler),
    }
}

const fn change(name: &'static str, arity: i8, keys: Keys, handler: Handler) -> Spec {
    let flags: &[&str] = if keys.are_movable() { &["write", "movablekeys"] } else { &["write"] };
    let info = CommandInfo { name, arity, flags, keys };
    Spec {
        info,
        writes: true,
        script: None,
        grows: false,
        is_random: false,
        is_cheap: false,
        blocking: None,
        handler: Some(handler),
    }
}

const fn grow(name: &'static str, arity: i8, keys: Keys, handler: Handler) -> Spec {
    let flags: &[&str] = if keys.are_movable() {
        &["write", "denyoom", "movablekeys"]
    } else {
        &["write", "denyoom"]
    };
    let info = CommandInfo { name, arity, flags, keys };
    Spec {
        info,
        writes: true,
        script: None,
        grows: true,
        is_random: false,
        is_cheap: false,
        blocking: None,
        handler: Some(handler),
    }
}

/// It counts as a write, so that no read-only script or stale replica sends it.
const fn message(name: &'static str, keys: Keys, handler: Handler) -> Spec {
    let info = CommandInfo { name, arity: 3, flags: &["pubsub"], keys };
    Spec {
        info,
        writes: true,
        script: None,
        grows: false,
        is_random: false,
        is_cheap: false,
        blocking: None,
        handler: Some(handler),
    }
}

const fn script(name: &'static str, source: ScriptSource, writes: bool) -> Spec {
    let flags: &[&str] = if writes {
        &["noscript", "movablekeys"]
    } else {
        &["readonly", "noscript", "movablekeys"]
    };
    let info = CommandInfo { name, arity: -3, flags, keys: Keys::Counted { at: 2, step: 1 } };
    Spec {
        info,
        writes,
        script: Some(source),
        grows: false,
        is_random: true,
        is_cheap: false,
        blocking: None,
        handler: None,
    }
}

const KEY: Keys = Keys::One;
const KEYS: Keys = Keys::All { step: 1 };
const TWO_KEYS: Keys = Keys::Range { first: 1, last: 2 };
const ALL_BUT_LAST: Keys = Keys::Range { first: 1, last: -2 };
const AFTER_SUBCOMMAND: Keys = Keys::Range { first: 2, last: 2 };
const LISTED: Keys = Keys::Listed { at: 1 };
const PAIRS: Keys = Keys::All { step: 2 };

/// Every command that this crate evaluates.
pub static COMMANDS: &[Spec] = &[
    read("get", 2, KEY, strings::get).cheap(),
    read("mget", -2, KEYS, strings::mget).cheap(),
    read("strlen", 2, KEY, strings::strlen).cheap(),
    grow("set", -3, KEY, strings::set).cheap(),
    grow("setex", 4, KEY, strings::setex).cheap(),
    grow("psetex", 4, KEY, strings::psetex).cheap(),
    grow("setnx", 3, KEY, strings::msetnx).cheap(),
    grow("getset", 3, KEY, strings::getset).cheap(),
    grow("mset", -3, PAIRS, strings::mset).cheap(),
    grow("msetnx", -3, PAIRS, strings::msetnx).cheap(),
    grow("msetex", -4, Keys::Counted { at: 1, step: 2 }, strings::msetex).cheap(),
    change("getdel", 2, KEY, strings::getdel).cheap(),
    change("getex", -2, KEY, strings::getex).cheap(),
    change("delifeq", 3, KEY, strings::delifeq).cheap(),
    grow("incr", 2, KEY, strings::incr).cheap(),
    grow("decr", 2, KEY, strings::decr).cheap(),
    grow("incrby", 3, KEY, strings::incrby).cheap(),
    grow("decrby", 3, KEY, strings::decrby).cheap(),
    grow("incrbyfloat", 3, KEY, float_counters::incrbyfloat),
    read("getrange", 4, KEY, ranges::getrange),
    grow("setrange", 4, KEY, ranges::setrange),
    grow("append", 3, KEY, ranges::append),
    read("getbit", 3, KEY, bits::getbit).cheap(),
    grow("setbit", 4, KEY, bits::setbit),
    read("bitcount", -2, KEY, bits::bitcount),
    read("bitpos", -3, KEY, bits::bitpos),
    grow("bitfield", -2, KEY, bit_fields::bitfield),
    read("bitfield_ro", -2, KEY, bit_fields::bitfield_ro),
    change("rename", 3, TWO_KEYS, renaming::rename),
    change("renamenx", 3, TWO_KEYS, renaming::renamenx),
    grow("copy", -3, TWO_KEYS, renaming::copy),
    change("del", -2, KEYS, keys::del).cheap(),
    change("unlink", -2, KEYS, keys::del).cheap(),
    read("exists", -2, KEYS, keys::exists).cheap(),
    read("type", 2, KEY, keys::kind).cheap(),
    change("expire", -3, KEY, expiry::expire).cheap(),
    change("pexpire", -3, KEY, expiry::pexpire).cheap(),
    change("expireat", -3, KEY, expiry::expireat).cheap(),
    change("pexpireat", -3, KEY, expiry::pexpireat).cheap(),
    change("persist", 2, KEY, expiry::persist).cheap(),
    read("ttl", 2, KEY, expiry::ttl).cheap(),
    read("pttl", 2, KEY, expiry::pttl).cheap(),
    read("expiretime", 2, KEY, expiry::expiretime).cheap(),
    read("pexpiretime", 2, KEY, expiry::pexpiretime).cheap(),
    grow("hset", -4, KEY, hashes::hset).cheap(),
    grow("hmset", -4, KEY, hashes::hmset).cheap(),
    grow("hsetnx", 4, KEY, hashes::hsetnx).cheap(),
    grow("hincrby", 4, KEY, hashes::hincrby).cheap(),
    change("hdel", -3, KEY, hashes::hdel).cheap(),
    read("hget", 3, KEY, hashes::hget).cheap(),
    read("hmget", -3, KEY, hashes::hmget).cheap(),
    read("hexists", 3, KEY, hashes::hexists).cheap(),
    read("hstrlen", 3, KEY, hashes::hstrlen).cheap(),
    read("hlen", 2, KEY, hashes::hlen).cheap(),
    read("hkeys", 2, KEY, hashes::hkeys),
    read("hvals", 2, KEY, hashes::hvals),
    read("hgetall", 2, KEY, hashes::hgetall),
    read("hscan", -3, KEY, hashes::hscan),
    grow("hincrbyfloat", 4, KEY, float_counters::hincrbyfloat),
    change("hgetdel", -5, KEY, hashes::hgetdel),
    read("hrandfield", -2, KEY, hashes::hrandfield).random(),
    change("hexpire", -6, KEY, field_expiry::hexpire),
    change("hpexpire", -6, KEY, field_expiry::hpexpire),
    change("hexpireat", -6, KEY, field_expiry::hexpireat),
    change("hpexpireat", -6, KEY, field_expiry::hpexpireat),
    change("hpersist", -5, KEY, field_expiry::hpersist),
    change("hgetex", -5, KEY, field_expiry::hgetex),
    grow("hsetex", -6, KEY, field_expiry::hsetex),
    read("httl", -5, KEY, field_expiry::httl),
    read("hpttl", -5, KEY, field_expiry::hpttl),
    read("hexpiretime", -5, KEY, field_expiry::hexpiretime),
    read("hpexpiretime", -5, KEY, field_expiry::hpexpiretime),
    grow("zadd", -4, KEY, sorted_sets::zadd).cheap(),
    grow("zincrby", 4, KEY, sorted_sets::zincrby).cheap(),
    change("zrem", -3, KEY, sorted_sets::zrem).cheap(),
    read("zcard", 2, KEY, sorted_sets::zcard).cheap(),
    read("zscore", 3, KEY, sorted_sets::zscore).cheap(),
    read("zmscore", -3, KEY, sorted_sets::zmscore).cheap(),
    read("zrank", -3, KEY, sorted_sets::zrank).cheap(),
    read("zrevrank", -3, KEY, sorted_sets::zrevrank).cheap(),
    change("zpopmin", -2, KEY, sorted_sets::zpopmin),
    change("zpopmax", -2, KEY, sorted_sets::zpopmax),
    change("zmpop", -4, LISTED, sorted_sets::zmpop),
    read("zrandmember", -2, KEY, sorted_sets::zrandmember).random(),
    read("zscan", -3, KEY, sorted_sets::zscan),
    read("zrange", -4, KEY, sorted_sets::ranges::zrange),
    read("zrevrange", -4, KEY, sorted_sets::ranges::zrevrange),
    read("zrangebyscore", -4, KEY, sorted_sets::ranges::zrangebyscore),
    read("zrevrangebyscore", -4, KEY, sorted_sets::ranges::zrevrangebyscore),
    read("zrangebylex", -4, KEY, sorted_sets::ranges::zrangebylex),
    read("zrevrangebylex", -4, KEY, sorted_sets::ranges::zrevrangebylex),
    grow("zrangestore", -5, TWO_KEYS, sorted_sets::ranges::zrangestore),
    read("zcount", 4, KEY, sorted_sets::ranges::zcount),
    read("zlexcount", 4, KEY, sorted_sets::ranges::zlexcount),
    change("zremrangebyrank", 4, KEY, sorted_sets::ranges::zremrangebyrank),
    change("zremrangebyscore", 4, KEY, sorted_sets::ranges::zremrangebyscore),
    change("zremrangebylex", 4, KEY, sorted_sets::ranges::zremrangebylex),
    read("zunion", -3, LISTED, sorted_sets::algebra::zunion),
    read("zinter", -3, LISTED, sorted_sets::algebra::zinter),
    read("zdiff", -3, LISTED, sorted_sets::algebra::zdiff),
    read("zintercard", -3, LISTED, sorted_sets::algebra::zintercard),
    grow("zunionstore", -4, Keys::OneAndListed, sorted_sets::algebra::zunionstore),
    grow("zinterstore", -4, Keys::OneAndListed, sorted_sets::algebra::zinterstore),
    grow("zdiffstore", -4, Keys::OneAndListed, sorted_sets::algebra::zdiffstore),
    change("bzpopmin", -3, ALL_BUT_LAST, sorted_sets::bzpopmin).blocks(Pop(SortedSet)),
    change("bzpopmax", -3, ALL_BUT_LAST, sorted_sets::bzpopmax).blocks(Pop(SortedSet)),
    change("bzmpop", -5, Keys::Listed { at: 2 }, sorted_sets::bzmpop).blocks(MultiPop(SortedSet)),
    grow("sadd", -3, KEY, sets::sadd).cheap(),
    change("srem", -3, KEY, sets::srem).cheap(),
    change("smove", 4, TWO_KEYS, sets::smove),
    read("scard", 2, KEY, sets::scard).cheap(),
    read("sismember", 3, KEY, sets::sismember).cheap(),
    read("smismember", -3, KEY, sets::smismember).cheap(),
    read("smembers", 2, KEY, sets::smembers),
    change("spop", -2, KEY, sets::spop).random(),
    read("srandmember", -2, KEY, sets::srandmember).random(),
    read("sscan", -3, KEY, sets::sscan),
    read("sunion", -2, KEYS, sets::sunion),
    read("sinter", -2, KEYS, sets::sinter),
    read("sdiff", -2, KEYS, sets::sdiff),
    read("sintercard", -3, LISTED, sets::sintercard),
    grow("sunionstore", -3, KEYS, sets::sunionstore),
    grow("sinterstore", -3, KEYS, sets::sinterstore),
    grow("sdiffstore", -3, KEYS, sets::sdiffstore),
    grow("lpush", -3, KEY, lists::lpush).cheap(),
    grow("rpush", -3, KEY, lists::rpush).cheap(),
    grow("lpushx", -3, KEY, lists::lpushx).cheap(),
    grow("rpushx", -3, KEY, lists::rpushx).cheap(),
    change("lpop", -2, KEY, lists::lpop),
    change("rpop", -2, KEY, lists::rpop),
    change("lmpop", -4, LISTED, lists::lmpop),
    grow("lmove", 5, TWO_KEYS, lists::lmove),
    grow("rpoplpush", 3, TWO_KEYS, lists::rpoplpush),
    read("llen", 2, KEY, lists::llen).cheap(),
    read("lindex", 3, KEY, lists::lindex),
    read("lrange", 4, KEY, lists::lrange),
    read("lpos", -3, KEY, lists::lpos),
    grow("lset", 4, KEY, lists::lset),
    grow("linsert", 5, KEY, lists::linsert),
    change("lrem", 4, KEY, lists::lrem),
    change("ltrim", 4, KEY, lists::ltrim),
    change("blpop", -3, ALL_BUT_LAST, lists::blpop).blocks(Pop(List)),
    change("brpop", -3, ALL_BUT_LAST, lists::brpop).blocks(Pop(List)),
    grow("blmove", 6, TWO_KEYS, lists::blmove).blocks(Move),
    grow("brpoplpush", 4, TWO_KEYS, lists::brpoplpush).blocks(Move),
    change("blmpop", -5, Keys::Listed { at: 2 }, lists::blmpop).blocks(MultiPop(List)),
    grow("xadd", -5, KEY, streams::entries::xadd),
    change("xtrim", -4, KEY, streams::entries::xtrim),
    change("xdel", -3, KEY, streams::entries::xdel),
    read("xlen", 2, KEY, streams::entries::xlen).cheap(),
    read("xrange", -4, KEY, streams::entries::xrange),
    read("xrevrange", -4, KEY, streams::entries::xrevrange),
    grow("xsetid", -3, KEY, streams::entries::xsetid),
    read("xread", -4, Keys::Streams, streams::reads::xread).blocks(Streams),
    change("xreadgroup", -7, Keys::Streams, streams::reads::xreadgroup).blocks(Streams),
    change("xgroup", -2, AFTER_SUBCOMMAND, streams::groups::xgroup),
    read("xinfo", -2, AFTER_SUBCOMMAND, streams::info::xinfo),
    change("xack", -4, KEY, streams::pending::xack).cheap(),
    read("xpending", -3, KEY, streams::pending::xpending),
    change("xclaim", -6, KEY, streams::pending::xclaim),
    change("xautoclaim", -6, KEY, streams::pending::xautoclaim),
    grow("bulkfence", -2, KEY, bulk::fence),
    grow("bulkset", -9, Keys::Counted { at: 3, step: 4 }, bulk::set),
    message("publish", Keys::None, publish::publish),
    message("spublish", KEY, publish::spublish),
    script("eval", ScriptSource::Body, true),
    script("evalsha", ScriptSource::Sha, true),
    script("eval_ro", ScriptSource::Body, false),
    script("evalsha_ro", ScriptSource::Sha, false),
    read("substr", 4, KEY, ranges::getrange),
    read("touch", -2, KEYS, keys::exists).cheap(),
    read("object", -2, AFTER_SUBCOMMAND, objects::object),
    read("memory", -2, AFTER_SUBCOMMAND, objects::memory),
    read("dump", 2, KEY, dump::dump),
    grow("restore", -4, KEY, dump::restore),
    grow("bitop", -4, Keys::Range { first: 2, last: -1 }, bits::bitop),
    grow("pfadd", -2, KEY, hyperloglog::pfadd),
    read("pfcount", -2, KEYS, hyperloglog::pfcount),
    grow("pfmerge", -2, KEYS, hyperloglog::pfmerge),
    grow("sort", -2, Keys::OneAndStored { options_at: 2 }, sort::sort),
    read("sort_ro", -2, KEY, sort::sort_ro),
    grow("geoadd", -5, KEY, geo::geoadd),
    read("geopos", -2, KEY, geo::geopos),
    read("geohash", -2, KEY, geo::geohash),
    read("geodist", -4, KEY, geo::geodist),
    read("geosearch", -7, KEY, geo::search::geosearch),
    grow("geosearchstore", -8, TWO_KEYS, geo::search::geosearchstore),
    grow("georadius", -6, Keys::OneAndStored { options_at: 6 }, geo::search::georadius),
    read("georadius_ro", -6, KEY, geo::search::georadius_ro),
    grow(
        "georadiusbymember",
        -5,
        Keys::OneAndStored { options_at: 5 },
        geo::search::georadiusbymember,
    ),
    read("georadiusbymember_ro", -5, KEY, geo::search::georadiusbymember_ro),
    script("fcall", ScriptSource::Function, true),
    script("fcall_ro", ScriptSource::Function, false),
    read("bulkscan", 3, KEY, bulk_reads::scan),
    read("bulkget", 3, KEY, bulk_reads::get),
];

const LOOKUP_BUCKETS: usize = 1024;

/// Finds a command by its name, in any letter case.
#[inline]
pub fn lookup(name: &[u8]) -> Option<&'static Spec> {
    static BUCKETS: LazyLock<[Option<&Spec>; LOOKUP_BUCKETS]> = LazyLock::new(|| {
        let mut buckets = [None; LOOKUP_BUCKETS];
        for spec in COMMANDS {
            let free = probe(spec.info.name.as_bytes()).find(|&bucket| buckets[bucket].is_none());
            buckets[free.expect("there are more buckets than commands")] = Some(spec);
        }
        buckets
    });
    probe(name)
        .map_while(|bucket| BUCKETS[bucket])
        .find(|spec| spec.info.name.as_bytes().eq_ignore_ascii_case(name))
}

#[inline]
fn probe(name: &[u8]) -> impl Iterator<Item = usize> {
    let letters = name.iter().take(8).map(|byte| usize::from(byte & 0x1f));
    let hash = letters.fold(0, |hash, letter| hash * 29 + letter);
    (hash..hash + LOOKUP_BUCKETS).map(|bucket| bucket % LOOKUP_BUCKETS)
}
