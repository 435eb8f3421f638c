//! The requests for each type of collection. Lower-case words are placeholders.

use crate::generator::Family;

#[rustfmt::skip]
pub const SORTED_SETS: Family = Family {
    templates: &[
        "ZADD key score member", "ZADD key score member score member score member",
        "ZADD key flag score member", "ZADD key flag flag score member",
        "ZADD key flag flag score member score member", "ZINCRBY key score member",
        "ZREM key member member", "ZCARD key", "ZSCORE key member", "ZMSCORE key member member",
        "ZRANK key member", "ZRANK key member WITHSCORE", "ZREVRANK key member",
        "ZREVRANK key member WITHSCORE", "ZPOPMIN key", "ZPOPMAX key", "ZPOPMIN key count",
        "ZPOPMAX key count", "ZMPOP keys end", "ZMPOP keys end COUNT count", "ZCOUNT key bound bound",
        "ZRANGE key 0 -1 WITHSCORES", "ZRANGE key place place", "ZRANGE key place place how",
        "ZRANGE key bound bound BYSCORE how", "ZRANGE key bound bound BYSCORE how how",
        "ZREVRANGE key place place how", "ZREVRANGE key place place", "ZRANGEBYSCORE key bound bound",
        "ZRANGEBYSCORE key bound bound how", "ZREVRANGEBYSCORE key bound bound how",
        "ZRANGESTORE key key place place", "ZRANGESTORE key key bound bound BYSCORE how",
        "ZREMRANGEBYRANK key place place", "ZREMRANGEBYSCORE key bound bound",
        "ZUNION keys WITHSCORES", "ZUNION keys merge merge", "ZINTER keys WITHSCORES",
        "ZINTER keys merge merge", "ZDIFF keys", "ZDIFF keys merge", "ZINTERCARD keys",
        "ZINTERCARD keys LIMIT count", "ZUNIONSTORE key keys", "ZUNIONSTORE key keys merge",
        "ZINTERSTORE key keys merge", "ZDIFFSTORE key keys", "ZADD key many-scored",
        "SADD key member member",
    ],
    loose: &["ZRANDMEMBER key", "ZRANDMEMBER key count", "ZRANDMEMBER key count WITHSCORES"],
    placeholders: &[
        ("member", "a|b|c|ab||a\r\nb|7|numbered|numbered"),
        ("score", "0|1|1|2|-1|2.5|-0.125|1e3|1e30|+inf|-inf|-0|small|small|small|small|odd-score"),
        ("odd-score", "nan|x|| 1|1 |1e999|1e-999|.5|5.|+3|Infinity|0.1|1e-7"),
        ("bound", "score|score|-inf|+inf|(1|(2.5|(0|(-inf|(inf|("),
        ("flag", "NX|XX|GT|LT|CH|ch|INCR"),
        ("end", "MIN|MAX|max|LEFT"),
        ("how", "REV|WITHSCORES|WITHSCORES|LIMIT 0 count|LIMIT 150 count|LIMIT 1 count|BYSCORE|LIMIT 1"),
        ("merge", "WEIGHTS score score|AGGREGATE MIN|AGGREGATE MAX|AGGREGATE sum|AGGREGATE|WITHSCORES"),
    ],
};

/// Ranges of members are defined only if all scores are equal. The sets also stay small enough for
/// Valkey to scan them in one step.
#[rustfmt::skip]
pub const EQUAL_SCORES: Family = Family {
    templates: &[
        "ZADD key 5 member 5 member 5 member", "ZADD key 5 member", "ZLEXCOUNT key bound bound",
        "ZRANGEBYLEX key bound bound", "ZRANGEBYLEX key bound bound how",
        "ZREVRANGEBYLEX key bound bound how", "ZRANGE key bound bound BYLEX how",
        "ZRANGESTORE key key bound bound BYLEX how", "ZREMRANGEBYLEX key bound bound", "ZSCAN key 0",
        "ZSCAN key 0 MATCH glob NOSCORES", "ZSCAN key 0 scan-option scan-option", "HSCAN key 0 NOSCORES",
    ],
    loose: &[],
    placeholders: &[
        ("member", "|a|a\0|aa|ab|b|ba|c|é"),
        ("bound", "-|+|-|+|[|(|[a|(a|[aa|(b|[b|(c|[z|a||+a"),
        ("how", "REV|LIMIT index count|LIMIT 1 2|WITHSCORES"),
    ],
};

#[rustfmt::skip]
pub const SETS: Family = Family {
    templates: &[
        "SADD key member", "SADD key member member member", "SADD key many", "SREM key member member",
        "SREM key many", "SMOVE key key member", "SCARD key", "SISMEMBER key member",
        "SMISMEMBER key member member", "SUNIONSTORE key key key", "SINTERSTORE key key key",
        "SDIFFSTORE key key key", "SDIFFSTORE key key", "SINTERCARD keys",
        "SINTERCARD keys LIMIT count", "ZUNION keys", "SPOP key 1 2 3",
    ],
    loose: &[
        "SMEMBERS key", "SUNION key key", "SINTER key key", "SINTER key", "SDIFF key key key",
        "SPOP key all", "SRANDMEMBER key", "SRANDMEMBER key count", "SRANDMEMBER key count WITHSCORES",
        "SSCAN key 0 COUNT 9999", "SSCAN key 0 scan-option COUNT 9999",
    ],
    placeholders: &[("member", "a|b||1|2|-7|07|numbered|numbered"), ("all", "9999|9999|0|-1|x")],
};

#[rustfmt::skip]
pub const LISTS: Family = Family {
    templates: &[
        "LPUSH key item", "LPUSH key item item item", "RPUSH key item item", "RPUSH key many",
        "LPUSHX key item", "RPUSHX key item item", "LPOP key", "RPOP key", "LPOP key count",
        "RPOP key count", "LMPOP keys end", "LMPOP keys end COUNT count", "LMOVE key key end end",
        "RPOPLPUSH key key", "LLEN key", "LINDEX key place", "LRANGE key 0 -1", "LRANGE key place place",
        // An index near 2^63 overflows in Valkey's `LSET`.
        "LSET key small item", "LSET key count item",
        "LINSERT key side item item", "LINSERT key side item item",
        "LREM key index item", "LTRIM key place place", "LPOS key item", "LPOS key item how",
        "LPOS key item how how how",
    ],
    loose: &[],
    placeholders: &[
        ("item", "a|a|b||1|numbered"),
        ("end", "LEFT|RIGHT|left|RIGHT|MIN"),
        ("side", "BEFORE|AFTER|before|after|LEFT"),
        ("how", "RANK index|RANK count|COUNT count|COUNT count|MAXLEN offset|RANK"),
    ],
};

#[rustfmt::skip]
pub const STREAMS: Family = Family {
    templates: &[
        "add", "add", "add", "add", "add", "XADD key trim new-id field value", "XTRIM key trim",
        "XADD key NOMKSTREAM new-id field value field value", "XADD key id field value", "XLEN key",
        "XDEL key id id", "XRANGE key - +", "XRANGE key bound bound", "XREVRANGE key bound bound",
        "XRANGE key bound bound COUNT count", "XREVRANGE key + - COUNT count", "XSETID key new-id",
        "XSETID key new-id set set", "XREAD STREAMS key from", "XREAD read STREAMS key key from from",
        "XGROUP CREATE key group start", "XGROUP CREATE key group 0 MKSTREAM", "XGROUP CREATE key group 0",
        "XGROUP CREATE key group start create create", "regroup", "deliver", "deliver", "deliver",
        "XREADGROUP GROUP group consumer read STREAMS key key from >",
        "XREADGROUP GROUP group consumer STREAMS key 0", "XACK key group id id id", "XPENDING key group",
        "XCLAIM key group consumer idle id id id", "XCLAIM key group consumer idle id id claim claim",
        "XAUTOCLAIM key group consumer idle bound", "XAUTOCLAIM key group consumer idle - COUNT count",
        "XAUTOCLAIM key group consumer idle 0 COUNT 2 JUSTID", "XINFO GROUPS key", "XINFO GROUPS key",
    ],
    loose: &[
        "XINFO STREAM key", "XINFO STREAM key FULL", "XINFO STREAM key FULL COUNT count",
        "XINFO CONSUMERS key group", "XPENDING key group bound bound count", "malformed",
        "XPENDING key group - + 9 consumer", "XPENDING key group IDLE idle - + count",
    ],
    placeholders: &[
        ("key", "{differential}a|{differential}a|{differential}a|{differential}b"),
        ("add", "XADD key new-id field value"),
        ("deliver", "XREADGROUP GROUP group consumer COUNT 2 STREAMS key >"),
        ("regroup", "XGROUP SETID key group start|XGROUP SETID key group start create|\
            XGROUP DESTROY key group|XGROUP CREATECONSUMER key group consumer|\
            XGROUP DELCONSUMER key group consumer"),
        ("malformed", "XINFO STREAM|XINFO STREAM key COUNT|XINFO NOPE key|XGROUP DESTROY key|\
            XTRIM key trim trim|XTRIM key MAXLEN ~ 9999 LIMIT count|XPENDING key group - +"),
        ("group", "g|g|g|streams"),
        ("consumer", "ada|ada|bo|"),
        ("id", "recent-id|recent-id|recent-id|recent-id|recent-id|recent-id|recent-id|odd-id"),
        ("odd-id", "0|0-1|0-0|x||1-|-1|1-2-3|007|-|+|1-*-*|18446744073709551616|1-18446744073709551615"),
        ("bound", "-|+|id|id|id|(recent-id|(0-0|(-|(18446744073709551615-18446744073709551615"),
        ("from", "0|0|id|id|$|+|>"),
        ("start", "0|$|id"),
        ("trim", "MAXLEN count|MAXLEN = 5|MAXLEN 8|MINID id|MINID = id|LIMIT count|MAXLEN 3 LIMIT 1"),
        ("set", "ENTRIESADDED small|ENTRIESADDED 500|MAXDELETEDID id"),
        ("read", "COUNT count|COUNT count|NOACK|GROUP g ada"),
        ("create", "MKSTREAM|ENTRIESREAD count|ENTRIESREAD small"),
        ("idle", "0|0|0|-1|5000000|5000000|x"),
        ("claim", "FORCE|FORCE|JUSTID|IDLE 9000000|TIME 5|RETRYCOUNT count|LASTID id|IDLE|TIME x"),
    ],
};

#[rustfmt::skip]
pub const BLOCKING: Family = Family {
    templates: &[
        "BLPOP key wait", "BRPOP key key wait", "BLMPOP wait keys end", "BLMPOP wait keys end COUNT count",
        "BLMOVE key key end end wait", "BRPOPLPUSH key key wait", "BZPOPMIN key key wait",
        "BZPOPMAX key wait", "BZMPOP wait keys end", "BZMPOP wait keys end COUNT count",
        "XREAD BLOCK wait STREAMS key from", "XREADGROUP GROUP g ada BLOCK wait STREAMS key from",
        "RPUSH key many", "ZADD key many-scored", "XADD key new-id field value", "DEL key", "DEL key key",
        "XGROUP CREATE key g 0",
    ],
    loose: &[],
    placeholders: &[
        ("wait", "0|0|1|5|5|0.5|odd-wait"),
        ("odd-wait", "-1|-0.0001|x|| 1|1e3|1e16|inf|-inf|nan|9223372036854775807"),
        ("end", "LEFT|RIGHT|left|MIN|max"),
        ("from", "0|$|+|>|>"),
    ],
};

#[rustfmt::skip]
pub const RENAMES: Family = Family {
    templates: &[
        "RENAME key key", "RENAMENX key key", "COPY key key", "COPY key key how", "SET key value",
        "HSET key many", "ZADD key many-scored", "SADD key many", "RPUSH key many", "DEL key",
        "XADD key new-id field value", "XGROUP CREATE key g 0 MKSTREAM", "XPENDING key g",
        "XREADGROUP GROUP g ada STREAMS key >", "XREADGROUP GROUP g ada STREAMS key 0",
        "ZUNION 1 key WITHSCORES", "ZRANGE key 0 -1", "LRANGE key 0 -1", "HGET key numbered",
        "HGETDEL key FIELDS 3 field field numbered", "HGETDEL key FIELDS count field",
    ],
    loose: &["HGETALL key", "HRANDFIELD key", "HRANDFIELD key count", "HRANDFIELD key count WITHVALUES"],
    placeholders: &[("how", "REPLACE|REPLACE|DB 0|DB 99|DB x|DB")],
};

/// Its times are absolute, so they can be read back exactly.
#[rustfmt::skip]
pub const FIELD_EXPIRY: Family = Family {
    templates: &[
        "HSETEX key set FIELDS 1 field value", "HSETEX key set set FIELDS 2 field value field value",
        "HSETEX key future FIELDS 2 field value field value", "HSETEX key FIELDS count field value",
        // With a time in the past, Valkey sends events even if there is no field to delete.
        "HSETEX key FXX until FIELDS 1 field value",
        "HGETEX key fields", "HGETEX key get fields", "HGETEX key get get fields",
        "HEXPIREAT key unix-seconds fields", "HPEXPIREAT key unix-millis when fields",
        "HEXPIREAT key unix-seconds when when fields", "HPERSIST key fields", "HEXPIRETIME key fields",
        "HPEXPIRETIME key FIELDS 5 a b ab ba- ]", "HSET key field value", "HSETNX key field value",
        "HINCRBY key field 1", "HINCRBYFLOAT key field 0.5", "HDEL key field", "HGETDEL key fields",
        "HLEN key", "COPY key key REPLACE", "RENAME key key",
    ],
    loose: &["HGETALL key", "HTTL key fields", "HPTTL key fields"],
    placeholders: &[
        ("fields", "FIELDS 1 field|FIELDS 3 field field field|FIELDS 2 field field|FIELDS count field"),
        ("until", "EXAT unix-seconds|PXAT unix-millis"),
        ("future", "EXAT 4050000000|PXAT 4020000000499|PXAT 4070000000500|EXAT -1|PXAT x"),
        ("set", "future|future|NX|XX|FNX|fnx|FXX|KEEPTTL|PERSIST"),
        ("get", "until|until|PERSIST|KEEPTTL"),
    ],
};

#[rustfmt::skip]
pub const FIELD_LIFETIMES: Family = Family {
    templates: &[
        "HSETEX key FXX lasts FIELDS 1 field value", "HGETEX key lasts fields", "HSET key many",
        "HSET key field value field value",
        "HEXPIRE key seconds fields", "HPEXPIRE key millis when fields", "HPERSIST key fields",
    ],
    loose: &["HGETALL key", "HTTL key fields", "HPTTL key fields"],
    placeholders: &[("fields", "FIELDS 3 field field numbered"), ("lasts", "EX seconds|PX millis")],
};

#[rustfmt::skip]
pub const NUMBERS: Family = Family {
    templates: &[
        "INCRBYFLOAT key amount", "INCRBYFLOAT key amount", "HINCRBYFLOAT key field amount", "DEL key",
        "BITFIELD key step", "BITFIELD key step step step", "BITFIELD_RO key step", "GET key",
    ],
    loose: &[],
    placeholders: &[
        ("amount", "0.1|0.2|-0.3|10.50|1000.1|small|5.0e3|1e-17|-4e-18|1e30|1e4932|1e5000|inf|nan|x||-0"),
        ("step", "GET width at|SET width at by|INCRBY width at by|overflow INCRBY width at by|\
            overflow SET width at by"),
        // Some write succeeds, since Valkey tells nobody if a failed one makes the string grow.
        ("overflow", "OVERFLOW WRAP INCRBY u1 0 0 OVERFLOW mode"),
        ("width", "u1|u2|u8|i1|i5|i8|i16|u63|i64|u2|i5|u64|i0"),
        ("at", "0|0|3|7|#1|#2|100|0|3|-1|x"),
        ("by", "small|small|small|255|-129|4611686018427387904|-4611686018427387904|x"),
        ("mode", "WRAP|SAT|SAT|FAIL|fail|NOPE"),
    ],
};

#[rustfmt::skip]
pub const SKETCHES: Family = Family {
    templates: &[
        "PFADD key", "PFADD key numbered", "PFADD key many", "PFADD key many-new", "PFCOUNT key",
        "PFCOUNT key", "PFCOUNT key key key", "PFMERGE key key key", "PFMERGE key",
    ],
    loose: &[],
    placeholders: &[],
};

#[rustfmt::skip]
pub const SORTS: Family = Family {
    templates: &[
        "RPUSH key element element element", "SADD key element element", "ZADD key small element",
        "SORT key", "SORT key how", "SORT key how how how", "SORT_RO key how how", "DEL key",
        "SORT key how STORE key", "SORT key STORE key how", "SORT key BY nosort STORE key how",
        "LRANGE key 0 -1", "SET key element", "HSET key a element", "TOUCH key key",
        "SORT key ALPHA GET other GET # how", "BITOP operation key key key", "BITOP NOT key key",
        "SET key value", "GET key", "SUBSTR key index index",
    ],
    loose: &[],
    placeholders: &[
        ("element", "small|small|small|small|small|small|small|small|1.5|1e1|-inf|odd-element"),
        ("odd-element", "a|b|c||nan| 7"),
        ("how", "ASC|DESC|desc|ALPHA|ALPHA|LIMIT index count|LIMIT 1 3|GET #|GET nothing|LIMIT 1|NO"),
        ("other", "{differential}*|{differential}*->a|{differential}*->"),
        ("operation", "AND|OR|xor|NOT|NAND"),
    ],
};

/// Each search is sorted, since the order is unspecified otherwise.
#[rustfmt::skip]
pub const PLACES: Family = Family {
    templates: &[
        "GEOADD key point member", "GEOADD key flag point member point member", "GEOADD key many-places",
        "GEOPOS key member member", "GEOHASH key member member", "GEODIST key member member",
        "GEODIST key member member length", "GEOSEARCH key from area order",
        "GEOSEARCH key area from order with with", "GEOSEARCH key order with from area",
        "GEOSEARCHSTORE key key from area order with", "GEOSEARCHSTORE key key from area",
        "GEORADIUS key point size length order with", "GEORADIUS_RO key point size length order with",
        "GEORADIUS key point size length STORE key", "GEORADIUSBYMEMBER key member size length order",
        "GEORADIUSBYMEMBER_RO key member size length order with", "ZCARD key", "ZSCORE key member",
    ],
    loose: &[],
    placeholders: &[
        ("member", "a|b|c|numbered"),
        ("point", "lon lat|lon lat|lon lat|lon lat|lon lat|lon lat|lon lat|odd-point"),
        ("odd-point", "181 0|0 86|x 1|lon -85"),
        ("flag", "NX|XX|CH|ch|NX XX|XX CH"),
        ("length", "m|km|KM|km|km|mi|ft|yards"),
        ("size", "10|200|500|3000|9000|50000|0|-1|x"),
        ("from", "FROMMEMBER member|FROMLONLAT point|FROMLONLAT point"),
        ("area", "BYRADIUS size length|BYBOX size size length"),
        ("order", "ASC ASC|ASC DESC|ASC COUNT count|DESC COUNT 3"),
        ("with", "WITHDIST|WITHHASH|WITHCOORD|ASC|ASC|ASC ASC|BOGUS"),
    ],
};
