//! Takes out of a reply what two correct servers may differ in.

const OWN_FIGURES: [&str; 4] = ["radix-tree", "idle", "inactive", "-time"];

/// `None` if the command's reply must be exact.
pub fn essence(command: &str, reply: &[u8]) -> Option<Vec<String>> {
    let mut values = values_in(str::from_utf8(reply).ok()?);
    match command {
        // The choice is random, so only the shape counts.
        "HRANDFIELD" | "ZRANDMEMBER" | "SRANDMEMBER" => {
            values
                .iter_mut()
                .filter(|it| it.starts_with(['$', ',']) && *it != "$-1")
                .for_each(|it| it.truncate(1));
        }
        "HGETALL" | "SMEMBERS" | "SUNION" | "SINTER" | "SDIFF" | "SPOP" | "SSCAN" => values.sort(),
        "XINFO" | "XPENDING" => {
            for at in 1..values.len() {
                let is_number = |at: usize| values.get(at).is_some_and(|it| it.starts_with(':'));
                let is_named = OWN_FIGURES.iter().any(|name| values[at - 1].contains(name));
                // A pending entry ends with a time and a count.
                if is_number(at) && values[at] != ":-1" && (is_named || is_number(at + 1)) {
                    values[at].clear();
                }
            }
        }
        _ => return None,
    }
    Some(values)
}

/// Each header and scalar, as it was sent.
fn values_in(mut reply: &str) -> Vec<String> {
    let mut values = Vec::new();
    while let Some((line, _)) = reply.split_once("\r\n") {
        let string_bytes = line.strip_prefix('$').and_then(|it| it.parse::<usize>().ok());
        let end = line.len() + string_bytes.map_or(0, |bytes| bytes + 2);
        values.push(reply[..end].to_owned());
        reply = &reply[end + 2..];
    }
    values
}
