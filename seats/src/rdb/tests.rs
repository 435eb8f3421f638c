use super::*;
use crate::table::stream::{Consumer, Delivery, Group, Id, Name, State, encode_entry};

const ROOM: usize = 1 << 20;

type Row = (Vec<u8>, Vec<u8>);

fn elements_in(payload: &[u8]) -> Parsed<Vec<Row>> {
    let Contents::Collection(_, all) = parse(payload, ROOM, &mut 0)? else { return Ok(Vec::new()) };
    Ok(all.iter().map(|(name, value, _)| (name.to_vec(), value.to_vec())).collect())
}

/// No server that the tests run still writes these.
fn hash_in_a_ziplist() -> Vec<u8> {
    let items = b"\0\x01a\x03\xf3\x02\x01b\x03\xfe\xfb\x03\x01c\x03\xf0\x00\x00\x80\xff";
    let size = 10 + items.len() as u8;
    [&[Type::HashInZiplist as u8, size, size, 0, 0, 0, 24, 0, 0, 0, 6, 0][..], items].concat()
}

fn stream() -> Vec<Row> {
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
    assert_eq!(parse(&sealed(body, REDIS_5), ROOM, &mut 0).err(), Some(BadPayload::TooLarge));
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
            match parse(&sealed(body, VALKEY_9), ROOM, &mut 0) {
                Ok(Contents::Collection(kind, all)) => {
                    assert!(all.iter().all(|(name, value, _)| kind.accepts((name, value))));
                }
                other => refused += usize::from(other.is_err()),
            }
        }
    }
    assert!((50_000..150_000).contains(&refused), "{refused}");
}

fn with_a_value_of(bytes: usize, form: BackLength) -> (Vec<Row>, Vec<u8>) {
    let (mut rows, long) = (stream(), vec![b'x'; bytes]);
    rows[0].1 = encode_entry([(&b"f"[..], &long[..]), (b"next", b"300")].into_iter());
    let elements = Vec::from_iter(rows.iter().map(|it| (&it.0[..], &it.1[..], None)));
    let payload = dump_in(form, Kind::Stream, &elements);
    (rows, payload)
}

#[test]
fn both_forms_of_a_back_length_are_read_and_differ_only_where_servers_do() {
    for bytes in (120..130).chain(16_375..16_382) {
        let [(rows, narrow), (_, wide)] =
            [BackLength::Narrow, BackLength::Wide].map(|form| with_a_value_of(bytes, form));
        assert_eq!(wide.len() - narrow.len(), usize::from(bytes == 16_378));
        assert!([narrow, wide].iter().all(|it| elements_in(it).as_ref() == Ok(&rows)), "{bytes}");
    }
    for form in [BackLength::Narrow, BackLength::Wide] {
        assert_eq!(form_in(&with_a_value_of(16_378, form).1, b'x'), Ok(form));
    }
}

#[test]
fn every_length_and_count_in_a_packed_encoding_is_checked() {
    let set = b"\x14\x0d\x0d\0\0\0\x02\0\x81a\x02\x81b\x02\xff".to_vec();
    let stream = dumped_stream()[..dumped_stream().len() - 10].to_vec();
    let item_count = stream.windows(5).position(|it| it == b"\x81v\x02\x04\x01").unwrap() + 3;
    let lengths = [
        (set, vec![2, 6, 10, 13]),
        (hash_in_a_ziplist(), vec![2, 10, 12, 15, 17]),
        (stream, vec![item_count]),
    ];
    for (body, places) in lengths {
        elements_in(&sealed(body.clone(), REDIS_7_2)).unwrap();
        for at in places {
            let mut body = body.clone();
            body[at] += 1;
            assert_eq!(elements_in(&sealed(body, REDIS_7_2)), Err(BadPayload::Body), "at {at}");
        }
    }
}

/// Redis 8.8.0 gave this after `XADD s 1-1 a b`. It ends with the state of `XADD IDMP`.
const STREAM_OF_REDIS_8_8: &[u8] =
    b"\x1b\x01\x10\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x01\x1d\x1d\0\0\0\x0a\0\
    \x01\x01\0\x01\x01\x01\x81a\x02\0\x01\x02\x01\0\x01\0\x01\x81b\x02\x04\x01\xff\
    \x01\x01\x01\x01\x01\0\0\x01\0\x40\x64\x40\x64\0\0\0";

#[test]
fn payloads_of_newer_servers_are_read_unless_they_hold_what_we_cannot() {
    let entry = encode_entry([(&b"a"[..], &b"b"[..])].into_iter());
    let found = elements_in(&sealed(STREAM_OF_REDIS_8_8.to_vec(), 14)).unwrap();
    assert_eq!(found[0], (Name::Entry(Id::new(1, 1)).encode().to_vec(), entry));
    let start = &STREAM_OF_REDIS_8_8[..STREAM_OF_REDIS_8_8.len() - 3];
    let with_a_producer = [start, b"\x01\x01p\x01\x01i\x01\x01\x01\0"].concat();
    assert_eq!(elements_in(&sealed(with_a_producer, 14)), Err(BadPayload::Body));

    let hash = dump(Kind::Hash, &[(b"f", b"v", Some(5))]);
    let of_version = |version| elements_in(&sealed(hash[..hash.len() - 10].to_vec(), version));
    assert_eq!(of_version(VALKEY_9_2), Ok(vec![(b"f".into(), b"v".into())]));
    assert_eq!(of_version(VALKEY_9_2 + 1), Err(BadPayload::Footer));
}
