use super::*;
use crate::table::stream::{Consumer, Delivery, Group, Id, Name, State, encode_entry};

const ROOM: usize = 1 << 20;

fn elements_in(payload: &[u8]) -> Parsed<Vec<(Vec<u8>, Vec<u8>)>> {
    let Contents::Collection(_, all) = parse(payload, ROOM)? else { return Ok(Vec::new()) };
    Ok(all.iter().map(|(name, value, _)| (name.to_vec(), value.to_vec())).collect())
}

/// No server that the tests run still writes these.
fn hash_in_a_ziplist() -> Vec<u8> {
    let items = b"\0\x01a\x03\xf3\x02\x01b\x03\xfe\xfb\x03\x01c\x03\xf0\x00\x00\x80\xff";
    let size = 10 + items.len() as u8;
    [&[Type::HashInZiplist as u8, size, size, 0, 0, 0, 24, 0, 0, 0, 6, 0][..], items].concat()
}

fn stream() -> Vec<(Vec<u8>, Vec<u8>)> {
    let (id, entry) = (Id::new(5, 7), |name: &[u8]| encode_entry([(name, &b"v"[..])].into_iter()));
    let state = State { last_id: Id::new(9, 0), max_deleted_id: Id::ZERO, entries_added: 2 };
    let rows = [
        (Name::Entry(id), entry(b"f")),
        (Name::Entry(state.last_id), entry(&[b'g'; 200])),
        (Name::State, state.encode()),
        (Name::Group(b"g"), Group { last_delivered_id: id, entries_read: None }.encode()),
        (Name::Consumer(b"g", b"c"), Consumer { seen_at: 3, active_at: None }.encode()),
        (Name::Pending(b"g", id), Delivery { time: 2, count: 1, consumer: b"c" }.encode()),
    ];
    rows.map(|(name, value)| (name.encode().to_vec(), value)).into()
}

fn dumped_stream() -> Vec<u8> {
    dump(Kind::Stream, &Vec::from_iter(stream().iter().map(|it| (&it.0[..], &it.1[..], None))))
}

#[test]
fn a_ziplist_gives_its_integers_as_text() {
    let expected =
        [("a", "2"), ("b", "-5"), ("c", "-8388608")].map(|it| (it.0.into(), it.1.into()));
    assert_eq!(elements_in(&sealed(hash_in_a_ziplist(), REDIS_5)).unwrap(), expected);
}

#[test]
fn a_stream_reads_back_with_its_groups() {
    assert_eq!(elements_in(&dumped_stream()).unwrap(), stream());
}

#[test]
fn a_payload_that_unpacks_to_too_much_is_refused_unread() {
    let mut body = vec![Type::String as u8, 0xc3, 1];
    put_length(&mut body, 1 << 40);
    assert_eq!(parse(&sealed(body, REDIS_5), ROOM).err(), Some(BadPayload::TooLarge));
}

#[test]
fn damaged_bodies_with_right_checksums_are_refused_or_give_valid_elements() {
    let (mut random, mut refused) = (fastrand::Rng::with_seed(0), 0);
    let stream = dumped_stream();
    let compressed = b"\x14\xc3\x0c\x0d\x04\x0d\0\0\0\x02\x00\x00\x00\x81\x60\x00".to_vec();
    for original in [hash_in_a_ziplist(), stream[..stream.len() - 10].to_vec(), compressed] {
        for _ in 0..50_000 {
            let mut body = original.clone();
            for _ in 0..random.u8(1..4) {
                let at = random.usize(..body.len());
                body[at] = if at == 0 { random.u8(..24) } else { random.u8(..) };
            }
            match parse(&sealed(body, VALKEY_9), ROOM) {
                Ok(Contents::Collection(kind, all)) => {
                    assert!(all.iter().all(|(name, value, _)| kind.accepts((name, value))));
                }
                other => refused += usize::from(other.is_err()),
            }
        }
    }
    assert!((50_000..150_000).contains(&refused), "{refused}");
}
