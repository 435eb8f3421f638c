//! The source's libraries of functions, and which of them this cluster can take.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use braidstream_runtime::admin::Admin;
use braidstream_seats::{Database, bulk};

use super::source::Source;
use crate::valkey::Login;

#[derive(Default)]
pub struct Functions {
    pub libraries: Vec<String>,
    /// A line for each library that cannot be copied, and for each primary that will not list them.
    pub unsupported: Vec<String>,
}

impl Functions {
    /// Each primary of a Valkey cluster has libraries of its own, and here all nodes share theirs.
    pub fn survey(login: &Login, source: &Source, admin: &Admin) -> Result<Self> {
        let (mut found, mut versions) = (Self::default(), BTreeMap::<_, Vec<_>>::new());
        for primary in &source.primaries {
            let mut server = primary.connect(login, Database::ZERO)?;
            server.queue(&bulk::LIST_LIBRARIES);
            match bulk::named_libraries_in(&server.receive()?) {
                Ok(libraries) => libraries.into_iter().for_each(|(name, code)| {
                    versions.entry(name).or_default().push(code);
                }),
                Err(error) => found.unsupported.push(format!("  {}: {error}", primary.address)),
            }
        }
        let (mut owners, mut kept) = (BTreeMap::new(), Vec::new());
        // A library of the cluster's own stays, unless the source has one of its name.
        for code in if versions.is_empty() { Vec::new() } else { bulk::libraries(admin)? } {
            let name = bulk::library_name(&code)?;
            if !versions.contains_key(&name) {
                claim_functions(&name, code.as_bytes(), &mut owners)?;
                kept.push(code);
            }
        }
        for (name, versions) in versions {
            let mut check = || {
                ensure!(
                    versions.iter().all(|it| *it == versions[0]),
                    "primaries differ on its text"
                );
                claim_functions(&name, &versions[0], &mut owners)?;
                Ok(String::from_utf8(versions[0].clone())?)
            };
            match check() {
                Ok(code) => found.libraries.push(code),
                Err(error) => found.unsupported.push(format!("  library {name}: {error}")),
            }
        }
        if let Err(error) = bulk::ensure_libraries_fit(&[&kept[..], &found.libraries].concat()) {
            found.unsupported.push(format!("  every library: {error}"));
            found.libraries.clear();
        }
        Ok(found)
    }
}

/// `owners` has the library of each function so far, by the function's name in lower case.
fn claim_functions(
    library: &str,
    code: &[u8],
    owners: &mut BTreeMap<String, String>,
) -> Result<()> {
    let names = Vec::from_iter(bulk::try_library(code)?.iter().map(|it| it.to_lowercase()));
    if let Some((name, other)) = names.iter().find_map(|it| owners.get_key_value(it)) {
        bail!("library {other} has a function {name} too");
    }
    owners.extend(names.into_iter().map(|name| (name, library.into())));
    Ok(())
}
