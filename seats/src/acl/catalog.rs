//! Each command's categories, and what it needs of its keys and channels.
//!
//! A command or subcommand that is missing here is refused to every named user.

use std::sync::LazyLock;

use foldhash::HashMap;

use crate::resp::Args;

pub const CATEGORIES: &str = "keyspace read write set sortedset list hash string bitmap \
    hyperloglog geo stream pubsub admin fast slow blocking dangerous connection transaction \
    scripting";

/// Rights to a key, as bits. With neither, any pattern that matches the key will do.
pub(super) type Rights = u8;
pub(super) const READ: Rights = 1;
pub(super) const WRITE: Rights = 2;
pub(super) const BOTH: Rights = READ | WRITE;

#[derive(Clone, Copy)]
pub(super) enum Needs {
    Nothing,
    /// Rights to the first key, and to each of the others.
    Keys(Rights, Rights),
    /// Its options say which rights.
    KeysByOptions(fn(Args) -> Rights),
    /// It lists or counts the keys of the connection's database.
    Listing,
    /// The database that word 1 names.
    NamedDatabase,
    /// It reaches or shows keys that it does not name.
    EveryKey(Rights),
    /// Like `SORT`, which reads its key, may store in another, and may read any by a pattern.
    Sorts,
    /// The same, in all databases.
    EveryDatabase(Rights),
    /// Word 1.
    Channel,
    /// Every word after the name.
    Channels,
    ChannelPatterns,
}

use Needs::{
    Channel, ChannelPatterns, Channels, EveryDatabase, EveryKey, Keys, KeysByOptions, Listing,
    NamedDatabase, Nothing, Sorts,
};

/// It tells something about a key, but gives none of its contents.
const PEEKS: Needs = Keys(0, 0);
const READS: Needs = Keys(READ, READ);
const WRITES: Needs = Keys(WRITE, WRITE);
const UPDATES: Needs = Keys(BOTH, BOTH);
const MOVES: Needs = Keys(BOTH, WRITE);
const STORES: Needs = Keys(WRITE, READ);

/// Categories, needs, and the commands that have them. Gateways send nodes a bit for each command,
/// in this order, so a new one goes last.
#[rustfmt::skip]
const GROUPS: &[(&str, Needs, &str)] = &[
    ("read string fast", READS, "get mget"),
    ("read string fast", PEEKS, "strlen"),
    ("read string slow", READS, "getrange substr"),
    ("write string slow", KeysByOptions(set_rights), "set"),
    ("write string slow", WRITES, "setex psetex mset msetnx msetex setrange"),
    ("write string fast", WRITES, "setnx delifeq append"),
    ("write string fast", UPDATES, "getset getdel getex incr decr incrby decrby incrbyfloat"),
    ("read bitmap fast", READS, "getbit bitfield_ro"),
    ("read bitmap slow", READS, "bitcount bitpos"),
    ("write bitmap slow", UPDATES, "setbit"),
    ("write bitmap slow", KeysByOptions(bitfield_rights), "bitfield"),
    ("write bitmap slow", STORES, "bitop"),
    ("write hyperloglog fast", WRITES, "pfadd"),
    ("read hyperloglog slow", READS, "pfcount"),
    ("write hyperloglog slow", Keys(BOTH, READ), "pfmerge"),

    ("write geo slow", WRITES, "geoadd"),
    ("read geo slow", READS, "geopos geohash geodist geosearch georadius_ro georadiusbymember_ro"),
    ("write geo slow", STORES, "geosearchstore"),
    ("write geo slow", Keys(READ, WRITE), "georadius georadiusbymember"),

    ("keyspace read fast", PEEKS, "exists type touch"),
    ("keyspace read slow", PEEKS, "object|encoding object|refcount object|idletime object|freq"),
    ("read slow", PEEKS, "memory|usage"),
    ("keyspace slow", Nothing, "object|help"),
    ("slow", Nothing, "memory|help"),
    ("keyspace read slow", READS, "dump"),
    ("keyspace write slow dangerous", WRITES, "restore"),
    ("write set sortedset list slow dangerous", Sorts, "sort"),
    ("read set sortedset list slow dangerous", Sorts, "sort_ro"),
    ("keyspace read fast", READS, "ttl pttl expiretime pexpiretime"),
    ("keyspace read fast", Listing, "dbsize"),
    ("keyspace read fast", EveryDatabase(READ), "bulkcount"),
    ("keyspace read slow", Listing, "scan clusterscan randomkey"),
    ("keyspace read slow dangerous", EveryDatabase(READ), "bulkscan bulkget"),
    ("slow", Listing, "cluster|countkeysinslot cluster|getkeysinslot"),
    ("admin fast dangerous", Nothing, "role"),
    ("keyspace read slow dangerous", Listing, "keys"),
    ("keyspace write fast", WRITES, "unlink expire pexpire expireat pexpireat persist"),
    ("keyspace write fast", MOVES, "renamenx"),
    ("keyspace write slow", MOVES, "rename"),
    ("keyspace write slow", Keys(READ, WRITE), "copy"),
    ("keyspace write slow", WRITES, "del"),
    ("keyspace write slow dangerous", EveryKey(WRITE), "flushdb"),
    ("keyspace write slow dangerous", EveryDatabase(WRITE), "flushall bulkflush"),
    ("keyspace write slow dangerous", EveryDatabase(BOTH), "bulkfence bulkfollow bulkset"),

    ("read hash fast", PEEKS, "hexists hstrlen hlen"),
    ("read hash fast", READS, "hget hmget httl hpttl hexpiretime hpexpiretime"),
    ("read hash slow", READS, "hkeys hvals hgetall hscan hrandfield"),
    ("write hash fast", WRITES, "hset hmset hsetnx hsetex hdel"),
    ("write hash fast", WRITES, "hexpire hpexpire hexpireat hpexpireat hpersist"),
    ("write hash fast", UPDATES, "hincrby hincrbyfloat hgetdel hgetex"),

    ("read sortedset fast", PEEKS, "zcard"),
    ("read sortedset fast", READS, "zscore zmscore zrank zrevrank zcount zlexcount"),
    ("read sortedset slow", READS, "zrandmember zscan zunion zinter zdiff zintercard zrange"),
    ("read sortedset slow", READS, "zrevrange zrangebyscore zrevrangebyscore"),
    ("read sortedset slow", READS, "zrangebylex zrevrangebylex"),
    ("write sortedset fast", WRITES, "zadd zrem"),
    ("write sortedset fast", UPDATES, "zincrby zpopmin zpopmax"),
    ("write sortedset slow", UPDATES, "zmpop"),
    ("write sortedset slow", WRITES, "zremrangebyrank zremrangebyscore zremrangebylex"),
    ("write sortedset slow", STORES, "zrangestore zunionstore zinterstore zdiffstore"),
    ("write sortedset fast blocking", UPDATES, "bzpopmin bzpopmax"),
    ("write sortedset slow blocking", UPDATES, "bzmpop"),

    ("read set fast", PEEKS, "scard sismember"),
    ("read set fast", READS, "smismember"),
    ("read set slow", READS, "smembers srandmember sscan sunion sinter sdiff sintercard"),
    ("write set fast", WRITES, "sadd srem"),
    ("write set fast", UPDATES, "spop"),
    ("write set fast", MOVES, "smove"),
    ("write set slow", STORES, "sunionstore sinterstore sdiffstore"),

    ("read list fast", PEEKS, "llen"),
    ("read list slow", READS, "lindex lrange lpos"),
    ("write list fast", WRITES, "lpush rpush lpushx rpushx"),
    ("write list fast", UPDATES, "lpop rpop"),
    ("write list slow", WRITES, "lset linsert lrem ltrim"),
    ("write list slow", UPDATES, "lmpop"),
    ("write list slow", MOVES, "lmove rpoplpush"),
    ("write list slow blocking", UPDATES, "blpop brpop blmpop"),
    ("write list slow blocking", MOVES, "blmove brpoplpush"),

    ("read stream fast", PEEKS, "xlen"),
    ("read stream slow", READS, "xrange xrevrange xpending"),
    ("read stream slow", READS, "xinfo|consumers xinfo|groups xinfo|stream"),
    ("read stream slow blocking", READS, "xread"),
    ("write stream fast", WRITES, "xadd xdel xsetid xack"),
    ("write stream fast", UPDATES, "xclaim xautoclaim"),
    ("write stream slow", WRITES, "xtrim xgroup|create xgroup|destroy xgroup|setid"),
    ("write stream slow", WRITES, "xgroup|createconsumer xgroup|delconsumer"),
    ("write stream slow blocking", UPDATES, "xreadgroup"),
    ("stream slow", PEEKS, "xgroup|help xinfo|help"),

    ("pubsub fast", Channel, "publish spublish"),
    ("pubsub slow", Channels, "subscribe ssubscribe"),
    ("pubsub slow", ChannelPatterns, "psubscribe"),
    ("pubsub slow", Nothing, "unsubscribe punsubscribe sunsubscribe pubsub|channels"),
    ("pubsub slow", Nothing, "pubsub|numpat pubsub|numsub pubsub|shardchannels pubsub|shardnumsub"),

    ("slow scripting", UPDATES, "eval evalsha fcall"),
    ("slow scripting", READS, "eval_ro evalsha_ro fcall_ro"),
    ("slow scripting", Nothing, "function|list function|kill"),
    // All users share the libraries, whose code runs with each caller's rights.
    ("write slow scripting", EveryDatabase(BOTH), "function|load function|delete function|flush"),
    ("slow scripting", Nothing, "script|exists script|flush script|load"),
    ("fast transaction", PEEKS, "watch"),
    ("fast transaction", Nothing, "multi discard unwatch"),
    ("slow transaction", Nothing, "exec"),

    ("fast connection", Nothing, "ping echo hello auth asking readonly readwrite reset quit"),
    ("fast connection", NamedDatabase, "select"),
    ("slow blocking connection", Nothing, "wait waitaof"),
    ("slow connection", Nothing, "client|id client|info client|getname client|setname"),
    ("slow connection", Nothing, "client|setinfo client|tracking client|caching command"),
    ("slow connection", Nothing, "client|getredir client|trackinginfo"),
    ("slow connection", Nothing, "command|count command|docs command|getkeys"),
    ("slow connection", Nothing, "command|info command|list"),
    ("admin slow dangerous connection", Nothing, "client|list client|kill client|unblock"),

    ("fast", Nothing, "time"),
    ("slow", Nothing, "cluster|slots cluster|shards cluster|nodes cluster|copies cluster|info"),
    ("slow", Nothing, "cluster|myid cluster|myshardid cluster|keyslot slowlog|help pubsub|help"),
    ("slow", Nothing, "acl|cat acl|whoami acl|genpass acl|help"),
    ("slow dangerous", Nothing, "info"),
    ("admin slow dangerous", Nothing, "config|get config|set slowlog|len slowlog|reset"),
    ("admin slow dangerous", Nothing, "acl|setuser acl|deluser acl|getuser acl|dryrun"),
    ("admin slow dangerous", Nothing, "acl|list acl|users"),
    // The logs have others' keys, and a node's status has its hot keys.
    ("admin slow dangerous", EveryDatabase(READ), "slowlog|get acl|log braid"),
];

/// Valkey's commands that this store lacks. A rule may name them, so that rules can be carried over.
const ABSENT: &str = "bgrewriteaof bgsave commandlog debug failover lastsave latency lcs lolwut \
    migrate module monitor move pfdebug pfselftest psync replconf replicaof restore-asking save \
    shutdown slaveof swapdb sync acl|load acl|save client|capa \
    client|help client|no-evict client|no-touch client|pause client|reply \
    client|unpause cluster|addslots cluster|delslots cluster|failover cluster|forget cluster|help \
    cluster|links cluster|meet cluster|replicas cluster|replicate cluster|reset cluster|setslot \
    cluster|slaves command|getkeysandflags command|help config|help config|resetstat \
    config|rewrite script|debug script|help script|kill script|show memory|doctor \
    memory|malloc-stats memory|purge memory|stats function|dump function|help function|restore \
    function|stats";

pub struct Entry {
    /// Its position in [`entries`].
    pub(super) index: usize,
    /// A subcommand's is like `client|list`.
    pub name: &'static str,
    categories: &'static str,
    pub(super) needs: Needs,
}

impl Entry {
    pub fn is_in(&self, category: &str) -> bool {
        self.categories.split(' ').any(|it| it == category)
    }
}

pub fn entries() -> &'static [Entry] {
    static ENTRIES: LazyLock<Vec<Entry>> = LazyLock::new(|| {
        let mut entries = Vec::new();
        for &(categories, needs, names) in GROUPS {
            for name in names.split(' ') {
                entries.push(Entry { index: entries.len(), name, categories, needs });
            }
        }
        entries
    });
    &ENTRIES
}

/// The entry for a request. `command` is the name in lower case.
pub(crate) fn find(command: &str, args: Args) -> Option<&'static Entry> {
    static BY_COMMAND: LazyLock<HashMap<&str, Vec<&Entry>>> = LazyLock::new(|| {
        let mut by_command = HashMap::<_, Vec<_>>::default();
        entries().iter().for_each(|it| by_command.entry(command_of(it.name)).or_default().push(it));
        by_command
    });
    let entries = BY_COMMAND.get(command)?;
    entries.iter().copied().find(|entry| match entry.name.get(command.len() + 1..) {
        Some(sub) => args.get(1).is_some_and(|it| it.eq_ignore_ascii_case(sub.as_bytes())),
        None => entries.len() == 1 || args.len() == 1,
    })
}

pub fn is_category(name: &str) -> bool {
    CATEGORIES.split(' ').any(|it| it == name)
}

/// Whether a rule may name this command or subcommand.
pub(super) fn is_known(name: &str) -> bool {
    entries().iter().any(|entry| covers(name, entry.name))
        || ABSENT.split(' ').any(|absent| covers(absent, name))
}

/// Whether `other` is `name` or one of its subcommands.
pub(super) fn covers(name: &str, other: &str) -> bool {
    name == other || name == command_of(other)
}

fn command_of(name: &str) -> &str {
    name.split_once('|').map_or(name, |(command, _)| command)
}

fn set_rights(args: Args) -> Rights {
    if args.skip(3).iter().any(|word| word.eq_ignore_ascii_case(b"get")) { BOTH } else { WRITE }
}

fn bitfield_rights(args: Args) -> Rights {
    let writes = |it: &[u8]| it.eq_ignore_ascii_case(b"set") || it.eq_ignore_ascii_case(b"incrby");
    if args.skip(2).iter().any(writes) { BOTH } else { READ }
}

/// Whether `SORT` may be given a pattern, after `BY` or `GET`, that names other keys.
pub(super) fn has_key_pattern(args: Args) -> bool {
    let is_option = |it: &[u8]| it.eq_ignore_ascii_case(b"by") || it.eq_ignore_ascii_case(b"get");
    let mut pairs = args.skip(2).iter().zip(args.skip(3).iter());
    pairs.any(|(option, value)| is_option(option) && value.contains(&b'*'))
}
