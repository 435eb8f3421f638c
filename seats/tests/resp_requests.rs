use braidstream_seats::resp::{
    MAX_ARGS, MAX_INLINE_BYTES, MAX_REQUEST_BYTES, MAX_VALUE_BYTES, RequestError, RequestParser,
    key_slot, parse_integer, write,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Words = Vec<Vec<u8>>;

/// The requests in `input`, and the error after them, when it arrives `piece()` bytes at a time.
fn parse(input: &[u8], mut piece: impl FnMut() -> usize) -> (Vec<Words>, Option<RequestError>) {
    let (mut parser, mut requests) = (RequestParser::default(), Vec::new());
    let (mut start, mut end) = (0, 0usize);
    loop {
        match parser.parse(&input[start..end]) {
            Ok(Some(request)) => {
                requests.push(request.args.iter().map(<[u8]>::to_vec).collect());
                start += request.consumed;
            }
            Ok(None) if end < input.len() => end = end.saturating_add(piece()).min(input.len()),
            outcome => return (requests, outcome.err()),
        }
    }
}

fn parse_whole(input: impl AsRef<[u8]>) -> (Vec<Words>, Option<RequestError>) {
    parse(input.as_ref(), || usize::MAX)
}

fn random_pipeline(rng: &mut ChaCha8Rng) -> (Vec<Words>, Vec<u8>) {
    let word = |rng: &mut ChaCha8Rng| {
        let length = rng.random_range(0..10) * rng.random_range(0..20);
        (0..length).map(|_| b"a$*1\r\n\0\xff"[rng.random_range(0..8)]).collect()
    };
    let requests: Vec<Words> =
        (0..5).map(|_| (0..rng.random_range(0..12)).map(|_| word(rng)).collect()).collect();
    let mut input = Vec::new();
    requests.iter().for_each(|words| write::request(&mut input, words));
    (requests, input)
}

#[test]
fn an_unfinished_argument_says_how_much_of_it_is_missing() {
    for (end, missing) in [("", 0), ("$20", 0), ("$2000\r\n", 2000), ("$2000\r\nabc", 1997)] {
        let (mut parser, input) = (RequestParser::default(), format!("*2\r\n$1\r\nx\r\n{end}"));
        assert!(parser.parse(input.as_bytes()).unwrap().is_none());
        assert_eq!(parser.missing_bytes(input.as_bytes()), missing);
    }
}

#[test]
fn pipelines_parse_the_same_however_they_are_split() {
    for seed in 0..2_000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (requests, input) = random_pipeline(&mut rng);
        assert_eq!(parse(&input, || rng.random_range(1..40)), (requests, None), "seed {seed}");
    }
}

#[test]
fn damaged_input_has_one_outcome_however_it_is_split() {
    let mut refused = 0;
    for seed in 0..5_000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut input = random_pipeline(&mut rng).1;
        for _ in 0..3 {
            let at = rng.random_range(0..input.len());
            input[at] = b"$*-09\r\n\"'\\x "[rng.random_range(0..12)];
        }
        let whole = parse_whole(&input);
        refused += usize::from(whole.1.is_some());
        assert_eq!(parse(&input, || rng.random_range(1..9)), whole, "seed {seed}");
    }
    assert!(refused > 1_000);
}

#[test]
fn inline_requests_follow_the_quoting_rules() {
    let (requests, error) =
        parse_whole(b"\r\nSET  a\"b c\"d 'x\\'\\n' \"\\x41\\n\\\"\" ''\r\nPING\n'");
    let set: Words = ["SET", "ab cd", "x'\\n", "A\n\"", ""].map(Vec::from).into();
    assert_eq!((requests, error), (vec![vec![], set, vec![b"PING".to_vec()]], None));
    assert_eq!(parse_whole("GET \"a\n").1, Some(RequestError::UnbalancedQuotes));
}

#[test]
fn bad_framing_is_named() {
    for (input, error) in [
        ("*x\r\n", RequestError::InvalidCount),
        ("*1\n", RequestError::InvalidCount),
        ("*111111111111111111111111", RequestError::InvalidCount),
        ("*1\r\n:1\r\n", RequestError::ExpectedBulk(b':')),
        ("*1\r\n*1\r\n", RequestError::ExpectedBulk(b'*')),
        ("*1\r\n$-1\r\n", RequestError::InvalidLength),
        ("*1\r\n$1\r\nabc", RequestError::MissingLineEnd),
    ] {
        assert_eq!(parse_whole(input).1, Some(error), "{input:?}");
    }
}

#[test]
fn a_request_past_a_limit_is_refused_from_its_header() {
    assert_eq!(parse_whole(format!("*{MAX_ARGS}\r\n")).1, None);
    assert_eq!(parse_whole(format!("*{}\r\n", MAX_ARGS + 1)).1, Some(RequestError::TooManyArgs));
    let too_long = format!("*1\r\n${}\r\n", MAX_VALUE_BYTES + 1);
    assert_eq!(parse_whole(too_long).1, Some(RequestError::ValueTooLong));
    assert_eq!(parse_whole("a".repeat(MAX_INLINE_BYTES)).1, Some(RequestError::InlineTooLong));

    let mut input = b"*2\r\n".to_vec();
    write::bulk(&mut input, vec![0; MAX_VALUE_BYTES]);
    input.extend(format!("${MAX_VALUE_BYTES}\r\n").bytes());
    assert_eq!(parse_whole(input).1, Some(RequestError::RequestTooLong(MAX_REQUEST_BYTES)));

    let mut parser = RequestParser::default();
    parser.set_max_request_bytes(100);
    assert_eq!(parser.parse(b"*1\r\n$100\r\n").err(), Some(RequestError::RequestTooLong(100)));
}

#[test]
fn arguments_already_parsed_are_not_examined_again() {
    let mut parser = RequestParser::default();
    assert!(parser.parse(b"*2\r\n$1\r\na\r\n$1").unwrap().is_none());
    // Only a parser that resumes overlooks the damage to the first argument's framing.
    let request = parser.parse(b"*???????a??$1\r\nb\r\n").unwrap().unwrap();
    assert_eq!(request.args.iter().collect::<Vec<_>>(), [b"a", b"b"]);
}

#[test]
fn integers_are_parsed_strictly() {
    for number in [0, 7, -7, i64::MAX, i64::MIN] {
        assert_eq!(parse_integer(number.to_string().as_bytes()), Some(number));
    }
    let overflows = ["9223372036854775808", "-9223372036854775809", "18446744073709551617"];
    for text in ["", "-", "-0", "01", "+1", " 1", "1 ", "1.0"].into_iter().chain(overflows) {
        assert_eq!(parse_integer(text.as_bytes()), None, "{text:?}");
    }
}

#[test]
fn slots_follow_the_cluster_specification() {
    assert_eq!(key_slot(b"123456789"), 0x31c3);
    assert_eq!(key_slot(b"foo"), 12182);
    assert_eq!(key_slot(b"a{foo}b{bar}"), key_slot(b"foo"));
    assert_eq!(key_slot(b"a{{foo}}"), key_slot(b"{foo"));
    assert_ne!(key_slot(b"a{}{foo}"), key_slot(b"foo"));
    assert_ne!(key_slot(b"a{}"), key_slot(b"b{}"));
}
