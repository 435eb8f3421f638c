//! The keys that a config file may have, and what a key that is unknown was meant to be.

use serde::de::{self, Deserialize, Deserializer, Visitor};

use crate::{ClientTls, Config, Listen, Member, NodeTls, Route};

const TOP: &str = "at the top of the file, above the first [table]";
/// The most slips of the hand in a word that still counts as a key.
const MAX_EDITS: usize = 2;

type Keys = &'static [&'static str];

/// Why `key` is refused in `table`. `None` if it is like no key of ours, so may be a secret.
pub(crate) fn explain_unknown(key: &str, table: &str) -> Option<String> {
    if let Some(places) = places_of(key) {
        return Some(format!("`{key}` is in the wrong place; it belongs {places}"));
    }
    // A password may be a key's name with a digit or a sign added.
    if !key.bytes().all(|byte| byte.is_ascii_alphabetic() || b"_-".contains(&byte)) {
        return None;
    }
    let plain = key.to_ascii_lowercase();
    let known = tables()
        .into_iter()
        .flat_map(|(name, _, keys)| keys.iter().map(move |&known| (name != table, known)));
    let (_, is_elsewhere, meant) = known
        .map(|(is_elsewhere, known)| (strsim::osa_distance(&plain, known), is_elsewhere, known))
        .filter(|&(edits, _, known)| edits <= MAX_EDITS.min(known.len() / 3))
        .min()?;
    let places = places_of(meant).filter(|_| is_elsewhere);
    let place = places.map(|places| format!(", which belongs {places}")).unwrap_or_default();
    Some(format!("`{key}` is not a key; did you mean `{meant}`{place}?"))
}

pub(crate) fn is_known(key: &str) -> bool {
    places_of(key).is_some()
}

fn places_of(key: &str) -> Option<String> {
    let homes = tables().into_iter().filter(|(_, _, keys)| keys.contains(&key));
    let places = Vec::from_iter(homes.map(|(_, place, _)| place));
    (!places.is_empty()).then(|| places.join(" or "))
}

/// Each table's name, where it is in words, and its keys.
fn tables() -> [(&'static str, &'static str, Keys); 7] {
    [
        ("", TOP, keys_of::<Config>()),
        ("listen", "under [listen]", keys_of::<Listen>()),
        ("tls", "under [tls]", keys_of::<NodeTls>()),
        ("client_tls", "under [client_tls]", keys_of::<ClientTls>()),
        ("members", "under [[members]]", keys_of::<Member>()),
        ("join", "under [join]", keys_of::<Member>()),
        ("routes", "under [[routes]]", keys_of::<Route>()),
    ]
}

/// A derived `Deserialize` hands its keys to the deserializer, so they need no second list.
fn keys_of<T: Deserialize<'static>>() -> Keys {
    let mut keys: Keys = &[];
    T::deserialize(KeyCollector(&mut keys)).ok();
    keys
}

struct KeyCollector<'a>(&'a mut Keys);

impl<'de> Deserializer<'de> for KeyCollector<'_> {
    type Error = de::value::Error;

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        keys: Keys,
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        *self.0 = keys;
        self.deserialize_any(visitor)
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
        Err(de::Error::custom("there are no values"))
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}
