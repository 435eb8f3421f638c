//! Places, as the members of a sorted set whose scores stand for their positions.

mod earth;
pub mod search;

use self::earth::Point;
use super::collections::{LOOKUP_WORK, read};
use super::{SYNTAX, sorted_sets};
use crate::commands::call::{Call, Failure, Outcome, is_option};
use crate::commands::float;
use crate::commands::listing::Listing;
use crate::resp::{Args, ArgsBuf, write};
use crate::table::Kind::SortedSet;
use crate::table::{Collection, sorted_set};

fn point(longitude: &[u8], latitude: &[u8]) -> Outcome<Point> {
    let (longitude, latitude) = (float::argument(longitude)?, float::argument(latitude)?);
    let error = || format!("ERR invalid longitude,latitude pair {longitude:.6},{latitude:.6}");
    Some(Point { longitude, latitude })
        .filter(|it| it.is_on_map())
        .ok_or_else(|| Failure::of(error()))
}

fn metres_in(unit: &[u8]) -> Outcome<f64> {
    let units = [("m", 1.0), ("km", 1_000.0), ("ft", 0.3048), ("mi", 1_609.34)];
    let found = units.into_iter().find(|(name, _)| is_option(unit, name)).map(|it| it.1);
    found.ok_or(Failure::text("ERR unsupported unit provided. please use M, KM, FT, MI"))
}

fn position(places: Collection, member: &[u8]) -> Option<Point> {
    sorted_set::score(places, member).map(Point::of)
}

impl Listing<'_> {
    fn point(&mut self, point: Point) {
        write::array(self.out, 2);
        for degrees in [point.longitude, point.latitude] {
            let text = format!("{degrees:.17}");
            let text = text.trim_end_matches('0').trim_end_matches('.');
            write::double_text(self.out, self.protocol, text);
        }
    }

    fn distance(&mut self, distance: f64) -> Outcome {
        self.bulk(format!("{distance:.4}").as_bytes())
    }
}

pub fn geoadd(call: &mut Call, args: Args) -> Outcome {
    let is_flag = |word: &&[u8]| ["nx", "xx", "ch"].iter().any(|flag| is_option(word, flag));
    let head = args.take(1 + args.skip(1).iter().take_while(is_flag).count());
    let has = |flag| head.skip(1).iter().any(|word| is_option(word, flag));
    let places = args.skip(head.len());
    if !places.len().is_multiple_of(3) || (has("nx") && has("xx")) {
        return Err(SYNTAX);
    }
    let mut words = ArgsBuf::from_iter(head.iter());
    for at in (0..places.len()).step_by(3) {
        words.push(
            itoa::Buffer::new().format(point(&places[at], &places[at + 1])?.score()).as_bytes(),
        );
        words.push(&places[at + 2]);
    }
    sorted_sets::zadd(call, words.args())
}

pub fn geopos(call: &mut Call, args: Args) -> Outcome {
    for_each_position(call, args, |reply, point| match point {
        Some(point) => reply.point(point),
        None => write::null_array(reply.out, reply.protocol),
    })
}

pub fn geohash(call: &mut Call, args: Args) -> Outcome {
    for_each_position(call, args, |reply, point| {
        write::bulk_or_null(
            reply.out,
            reply.protocol,
            point.map(Point::geohash).as_ref().map(|it| &it[..]),
        );
    })
}

fn for_each_position(call: &mut Call, args: Args, put: fn(&mut Listing, Option<Point>)) -> Outcome {
    let (txn, mut reply) = call.split();
    let (places, members) = (read(txn, &args[0], SortedSet)?, args.skip(1));
    reply.limits.charge(members.len() * LOOKUP_WORK)?;
    reply.array(members.len())?;
    members.iter().for_each(|member| put(&mut reply, position(places, member)));
    Ok(())
}

pub fn geodist(call: &mut Call, args: Args) -> Outcome {
    if args.len() > 4 {
        return Err(SYNTAX);
    }
    let (unit, (txn, mut reply)) = (args.get(3).map_or(Ok(1.0), metres_in)?, call.split());
    let places = read(txn, &args[0], SortedSet)?;
    reply.limits.charge(2 * LOOKUP_WORK)?;
    match position(places, &args[1]).zip(position(places, &args[2])) {
        Some((from, to)) => reply.distance(from.metres_to(to) / unit),
        None => reply.bulk_or_null(None),
    }
}
