//! A replicator's links by id.

use std::iter::Zip;
use std::ops::Index;
use std::slice::Iter;

use crate::LinkId;
use crate::link::Link;

/// Each record looks up several links. A tree would mispredict a branch for each, and a binary
/// search takes none.
#[derive(Default)]
pub(crate) struct LinkTable {
    /// In rising order.
    ids: Vec<LinkId>,
    links: Vec<Link>,
}

impl LinkTable {
    pub fn insert(&mut self, id: LinkId, link: Link) {
        assert!(self.ids.last() < Some(&id), "ids rise");
        self.ids.push(id);
        self.links.push(link);
    }

    pub fn remove(&mut self, id: &LinkId) {
        if let Ok(index) = self.ids.binary_search(id) {
            self.ids.remove(index);
            self.links.remove(index);
        }
    }

    #[inline]
    pub fn get(&self, id: &LinkId) -> Option<&Link> {
        Some(&self.links[self.ids.binary_search(id).ok()?])
    }

    #[inline]
    pub fn get_mut(&mut self, id: &LinkId) -> Option<&mut Link> {
        Some(&mut self.links[self.ids.binary_search(id).ok()?])
    }

    pub fn values(&self) -> impl Iterator<Item = &Link> + Clone {
        self.links.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.links.iter_mut()
    }

    pub fn iter(&self) -> Zip<Iter<'_, LinkId>, Iter<'_, Link>> {
        self.ids.iter().zip(&self.links)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&LinkId, &mut Link)> {
        self.ids.iter().zip(&mut self.links)
    }
}

impl Index<&LinkId> for LinkTable {
    type Output = Link;

    #[inline]
    fn index(&self, id: &LinkId) -> &Link {
        self.get(id).expect("streams end before their link does")
    }
}
