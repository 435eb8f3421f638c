//! A small and a large key of each type of collection, as requests that Valkey takes too.

/// Enough for several parts of a restore or an import.
const LARGE: usize = 4_000;

fn many(words: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..LARGE).map(words)).join(" ")
}

pub fn creations() -> Vec<String> {
    let mut lines = vec![
        format!("ZADD line {}", many(|fan| format!("{}.5 fan:{fan:0200}", fan * 7 % 1_000))),
        format!("SADD fans {}", many(|fan| format!("{fan:0200}"))),
        format!("RPUSH jobs {}", many(|job| format!("{job:0200}"))),
        format!(
            "HSETEX holds PXAT 9000000000000 FIELDS {LARGE} {}",
            many(|seat| format!("{seat:0200} ada"))
        ),
    ];
    lines.extend((1..=300).map(|order| format!("XADD orders {order}-1 note {order:01000}")));
    let small = "ZADD prices -inf free 0 a 12.25 b inf box;ZADD line -1 early;\
                 PEXPIREAT line 99999999999999;\
                 SADD fans ada bo;SADD gates 1;\
                 LPUSH steps b a;\
                 HSET holds box sold;PEXPIREAT holds 9000000000009;\
                 HSET cart a 1 b 2 c 3;HPEXPIREAT cart 9000000000001 FIELDS 2 a b;\
                 XGROUP CREATE orders pay 0;XGROUP CREATE empty idle $ MKSTREAM;\
                 XREADGROUP GROUP pay ada COUNT 280 STREAMS orders >;XDEL orders 7-1;\
                 XREADGROUP GROUP pay bo COUNT 2 STREAMS orders >;XGROUP CREATECONSUMER orders pay cy";
    lines.extend(small.split(';').map(String::from));
    lines
}

/// Each is one small change.
pub fn edits() -> Vec<String> {
    let lines = "ZPOPMIN line;ZADD line 3 late;ZINCRBY prices inf b;\
                 SREM fans ada;SADD gates 2;\
                 LPOP jobs;LINSERT steps AFTER a between;\
                 XACK orders pay 2-1;XADD orders 900-1 seat 12;\
                 HSET cart a 4;HSETEX holds PXAT 9000000000002 FIELDS 1 aisle bo";
    lines.split(';').map(String::from).collect()
}

/// Together they show everything that the keys hold.
pub fn reads() -> Vec<String> {
    let lines = "ZRANGE line 0 -1 WITHSCORES;ZRANK line late;ZRANGE line 2000 2001;PEXPIRETIME line;\
                 ZRANGE prices 0 -1 WITHSCORES;\
                 SCARD fans;SINTERCARD 1 fans;SMISMEMBER fans ada bo;ZUNION 1 fans;ZUNION 1 gates;\
                 LRANGE jobs 0 -1;LINDEX jobs 2000;LLEN jobs;LRANGE steps 0 -1;\
                 XRANGE orders - +;XLEN orders;XINFO GROUPS orders;XPENDING orders pay;\
                 XPENDING orders pay IDLE 600000 - + 9;XINFO GROUPS empty;\
                 HMGET cart a b c;HPEXPIRETIME cart FIELDS 3 a b c;HLEN holds;PEXPIRETIME holds";
    let seats = many(|seat| format!("{seat:0200}"));
    let holds = format!("HPEXPIRETIME holds FIELDS {} box aisle {seats}", LARGE + 2);
    lines.split(';').map(String::from).chain([holds]).collect()
}
