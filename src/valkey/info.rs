//! A server's answer to `INFO`.

use std::collections::BTreeMap;

use anyhow::{Context, Result};

pub struct Info(BTreeMap<String, String>);

impl Info {
    pub fn parse(text: &str) -> Self {
        let fields = text.lines().filter_map(|line| line.split_once(':'));
        Self(fields.map(|(name, value)| (name.into(), value.into())).collect())
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    /// For a field without which the source cannot be trusted.
    pub fn text(&self, name: &str) -> Result<&str> {
        self.get(name).with_context(|| format!("the source's INFO lacks {name}"))
    }

    pub fn number(&self, name: &str) -> Result<u64> {
        self.text(name)?.parse().with_context(|| format!("the source's {name} is not a number"))
    }

    /// From a field such as `db0:keys=5,expires=2`. What is not listed is 0.
    pub fn count(&self, name: &str, part: &str) -> u64 {
        let mut pairs = self.get(name).unwrap_or_default().split(',');
        let value = pairs.find_map(|pair| pair.strip_prefix(part)?.strip_prefix('='));
        value.and_then(|value| value.parse().ok()).unwrap_or(0)
    }

    /// What follows `prefix` in each name that starts with it.
    pub fn names_after(&self, prefix: &str) -> impl Iterator<Item = &str> {
        self.0.keys().filter_map(move |name| name.strip_prefix(prefix))
    }
}
