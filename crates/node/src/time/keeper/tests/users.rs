//! A request goes by the users only once most members have had the same since it came (rule U2).

use braidstream_cluster::UserChanges;

use super::*;

fn edited(map: &Map) -> Map {
    let (mut map, rules) = (map.clone(), [("shop".into(), Some(Vec::new()))].into());
    map.apply(&Command::SetUsers(UserChanges { revision: map.users().revision, rules })).unwrap();
    map
}

impl Asker {
    fn hear_with_map(&mut self, peer: NodeId, map: Option<&Map>) {
        self.take(peer, Reading { map_version: map.map(Map::version), ..self.reading(0, 0, 0) });
    }

    fn may_go_by(&self, map: &Map) -> bool {
        self.tell(self.0.round, |it| it.rely_on_users(map.users().revision)).is_some()
    }
}

#[test]
fn users_that_most_members_may_have_replaced_are_in_doubt_and_the_time_is_not() {
    let old = map_of(3, 0);
    let (new, mut asker) = (edited(&old), Asker::booted_at(0, &old));
    asker.hear_with_map(1, Some(&old));
    assert!(asker.may_go_by(&old));
    asker.ask();
    asker.hear_with_map(2, Some(&new));
    assert!(!asker.may_go_by(&old) && !asker.may_go_by(&new));
    assert!(asker.start(2).is_some());

    asker.0.handle_map(&new);
    asker.1.follow(&asker.0.clock);
    assert!(!asker.may_go_by(&old) && asker.may_go_by(&new));
}

#[test]
fn new_users_are_in_doubt_until_most_members_have_them() {
    let old = map_of(5, 0);
    let (new, mut asker) = (edited(&old), Asker::booted_at(0, &edited(&old)));
    for (peer, map) in [(1, Some(&new)), (2, Some(&old)), (3, None)] {
        asker.hear_with_map(peer, map);
        assert!(!asker.may_go_by(&new));
    }
    asker.hear_with_map(4, Some(&new));
    assert!(asker.may_go_by(&new));
}
