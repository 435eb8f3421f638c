//! Random scripts, which give odd values to each function that is written in Rust or patched.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::generator::{KEYS, Request};

const PREAMBLE: &str = "
    local function nest(depth) local it = {} for _ = 1, depth do it = {it} end return it end
    local function deep(depth, f) if depth == 0 then return f() end return (select(2, pcall(deep, depth - 1, f))) end
    local function fill(value) local it = {} for at = 1, 7000 do it[at] = value end return it end
    local loop = {} loop[1] = loop
    local trap = setmetatable({}, {__index = function() error(loop) end, __tostring = redis.call})";

#[rustfmt::skip]
const VALUES: &[&str] = &[
    "nil", "true", "0", "1", "-1", "3", "0.5", "255", "2^31", "-2^31", "2^53", "2^63", "1/0", "0/0",
    "''", "'a'", "'\\0\\255\\r\\n'", "('ab'):rep(9000)", "('['):rep(500)", "('\\145'):rep(500)",
    "'\\221\\255\\255\\255\\255'", "'{\"a\":[1,null,\"\\\\ud800\"]}'", "'(a*)*%1'", "('(a?)'):rep(40)",
    "'%b()%f[%w]'", "'%99d%q%s'", "'>!4i3c0sd'", "'i99'", "'c2147483647'", "{}", "nest(62)", "nest(200)",
    "loop", "trap", "cjson.null", "redis", "redis.call", "KEYS[1]", "ARGV", "unpack(ARGV)",
    "redis.call(unpack(ARGV))", "redis.pcall(unpack(ARGV))",
];

/// Each `@` is another expression.
#[rustfmt::skip]
const FORMS: &[&str] = &[
    "{@, @}", "{err = @}", "{ok = @}", "{map = {a = @}}", "{set = @}", "{double = @}", "{[@] = @}",
    "(@) .. (@)", "(@) < (@)", "tostring(@)", "error(@)", "unpack(fill(@))", "unpack(@, @, @)",
    "pcall(function() return @ end)", "pcall(function() return @ end)", "xpcall(@, @)",
    "deep(95, function() return @ end)", "deep(195, function() return @ end)",
    "redis.call(@, @)", "redis.pcall(ARGV[1], KEYS[1], @, @)", "redis.call('RPUSH', KEYS[1], @)",
    "redis.pcall('SET', KEYS[1], @)", "redis.sha1hex(@)", "redis.error_reply(@)", "redis.status_reply(@)",
    "cjson.encode(@)", "cjson.decode(@)", "cmsgpack.pack(@, @)", "cmsgpack.unpack(@)",
    "cmsgpack.unpack_limit(@, @, @)", "struct.pack(@, @, @)", "struct.unpack(@, @, @)", "struct.size(@)",
    "bit.tohex(@, @)", "bit.rol(@, @)", "bit.band(@, @)", "string.find(@, @, @)", "string.match(@, @)",
    "string.gsub(@, @, @)", "string.gsub('abc', '.', function() return @ end)", "string.rep(@, @)",
    "string.format(@, @, @)", "string.byte(@, @, @)", "string.sub(@, @, @)", "table.concat(@, @)",
    "table.sort({3, 1, 2, 5, 4}, function() return @ end)", "math.random(@, @)", "math.randomseed(@)",
];

/// Its arguments are the words of a command.
pub fn script(rng: &mut ChaCha8Rng, command: &[String]) -> Request {
    let depth = rng.random_range(1..4);
    let body = format!("{PREAMBLE} return {}", expression(rng, depth));
    [&["EVAL", &body, "1", KEYS[0]].map(String::from), command].concat()
}

fn expression(rng: &mut ChaCha8Rng, depth: usize) -> String {
    if depth == 0 || rng.random_ratio(1, 4) {
        return VALUES.choose(rng).unwrap().to_string();
    }
    let pieces = FORMS.choose(rng).unwrap().split('@').map(String::from);
    pieces.reduce(|text, piece| text + &expression(rng, depth - 1) + &piece).unwrap()
}
