//! `GEOSEARCH`, and the older `GEORADIUS` and its kin, which give the centre and radius first.

use std::ops::Bound;

use super::earth::{Point, Shape};
use super::{metres_in, point, position};
use crate::Event;
use crate::commands::call::{Call, Failure, Limits, Outcome, integer, is_option, quoted};
use crate::commands::float;
use crate::commands::handlers::collections::{self, LOOKUP_WORK, VISIT_WORK, copied, read};
use crate::commands::handlers::{SYNTAX, ensure};
use crate::resp::{Args, write};
use crate::table::Collection;
use crate::table::Kind::SortedSet;
use crate::table::sorted_set::{by_score, score_bytes, scored};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    Search,
    SearchAndStore,
    Radius,
    ReadOnlyRadius,
}

#[derive(Default)]
struct Query<'a> {
    /// It stays `None` for a member of a key that does not exist.
    centre: Option<Point>,
    /// With the metres in its unit.
    shape: Option<(Shape, f64)>,
    with_distance: bool,
    with_score: bool,
    with_point: bool,
    is_farthest_first: Option<bool>,
    count: Option<usize>,
    takes_any: bool,
    destination: Option<&'a [u8]>,
    stores_distance: bool,
}

struct Found<'a> {
    member: &'a [u8],
    score: f64,
    distance: f64,
}

fn size(word: &[u8], name: &str) -> Outcome<f64> {
    float::parse(word).ok_or_else(|| Failure::of(format!("ERR need numeric {name}")))
}

fn circle(radius: &[u8], unit: &[u8]) -> Outcome<(Shape, f64)> {
    let radius = size(radius, "radius")?;
    ensure(radius >= 0.0, "ERR radius cannot be negative")?;
    metres_in(unit).map(|unit| (Shape::Circle { radius: radius * unit }, unit))
}

fn rectangle(width: &[u8], height: &[u8], unit: &[u8]) -> Outcome<(Shape, f64)> {
    let (width, height) = (size(width, "width")?, size(height, "height")?);
    ensure(width >= 0.0 && height >= 0.0, "ERR height or width cannot be negative")?;
    let unit = metres_in(unit)?;
    Ok((Shape::Box { half_width: width * unit / 2.0, half_height: height * unit / 2.0 }, unit))
}

fn centre_at(places: Collection, member: &[u8]) -> Outcome<Option<Point>> {
    match position(places, member) {
        None if !places.is_empty() => {
            Err(Failure::of(format!("ERR member {} does not exist", quoted(member))))
        }
        centre => Ok(centre),
    }
}

impl<'a> Query<'a> {
    fn take_options(&mut self, options: Args<'a>, places: Collection, form: Form) -> Outcome {
        let is_search = matches!(form, Form::Search | Form::SearchAndStore);
        let (mut words, mut centred_by, mut shaped_by) = (options.iter(), None, None);
        while let Some(word) = words.next() {
            let (is, left) = (|option| is_option(word, option), words.len());
            let mut next = || words.next().ok_or(SYNTAX);
            // An option may be repeated, but not mixed with its alternative.
            let chooses = |option, words: usize, choice: &mut Option<&'static str>| {
                is_search && is(option) && left >= words && *choice.get_or_insert(option) == option
            };
            if is("withdist") {
                self.with_distance = true;
            } else if is("withhash") {
                self.with_score = true;
            } else if is("withcoord") {
                self.with_point = true;
            } else if is("any") {
                self.takes_any = true;
            } else if is("asc") || is("desc") {
                self.is_farthest_first = Some(is("desc"));
            } else if is("count") {
                let count = integer(next()?)?;
                ensure(count > 0, "ERR COUNT must be > 0")?;
                self.count = Some(count as usize);
            } else if form == Form::Radius && (is("store") || is("storedist")) {
                (self.destination, self.stores_distance) = (Some(next()?), is("storedist"));
            } else if form == Form::SearchAndStore && is("storedist") {
                self.stores_distance = true;
            } else if chooses("frommember", 1, &mut centred_by) {
                self.centre = centre_at(places, next()?)?;
            } else if chooses("fromlonlat", 2, &mut centred_by) {
                self.centre = Some(point(next()?, next()?)?);
            } else if chooses("byradius", 2, &mut shaped_by) {
                self.shape = Some(circle(next()?, next()?)?);
            } else if chooses("bybox", 3, &mut shaped_by) {
                self.shape = Some(rectangle(next()?, next()?, next()?)?);
            } else {
                return Err(SYNTAX);
            }
        }
        let name = match form {
            Form::Search => "GEOSEARCH",
            Form::SearchAndStore => "GEOSEARCHSTORE",
            _ => "STORE option in GEORADIUS",
        };
        let text = if self.destination.is_some() && self.extras() > 0 {
            format!("{name} is not compatible with WITHDIST, WITHHASH and WITHCOORD options")
        } else if is_search && centred_by.is_none() {
            format!("exactly one of FROMMEMBER or FROMLONLAT can be specified for {name}")
        } else if is_search && shaped_by.is_none() {
            format!("exactly one of BYRADIUS, BYBOX and BYPOLYGON can be specified for {name}")
        } else if self.takes_any && self.count.is_none() {
            "the ANY argument requires COUNT argument".into()
        } else {
            return Ok(());
        };
        Err(Failure::of(format!("ERR {text}")))
    }

    fn extras(&self) -> usize {
        [self.with_distance, self.with_score, self.with_point].map(usize::from).iter().sum()
    }

    fn find<'p>(&self, places: Collection<'p>, limits: &mut Limits) -> Outcome<Vec<Found<'p>>> {
        let (Some(centre), Some((shape, unit))) = (self.centre, self.shape) else {
            return Ok(Vec::new());
        };
        let (count, mut found) = (self.count.unwrap_or(usize::MAX), Vec::new());
        'cells: for scores in shape.cover(centre) {
            limits.charge(2 * LOOKUP_WORK)?;
            let (min, max) =
                (Bound::Included(scores.start as f64), Bound::Excluded(scores.end as f64));
            for (member, score) in by_score(places, min, max).iter(false).map(scored) {
                limits.charge(2 * VISIT_WORK + member.len())?;
                let metres = shape.distance_within(centre, Point::of(score));
                found.extend(metres.map(|it| Found { member, score, distance: it / unit }));
                if self.takes_any && found.len() == count {
                    break 'cells;
                }
            }
        }
        if self.is_farthest_first.is_some() || (self.count.is_some() && !self.takes_any) {
            let sign = if self.is_farthest_first == Some(true) { -1.0 } else { 1.0 };
            found.sort_by(|a, b| (sign * a.distance).total_cmp(&(sign * b.distance)));
        }
        found.truncate(count);
        Ok(found)
    }
}

/// `start` parses what stands before the options, and gives those.
fn search<'a>(
    call: &mut Call,
    (key, form): (&[u8], Form),
    start: impl FnOnce(Collection, &mut Query<'a>) -> Outcome<Args<'a>>,
) -> Outcome {
    let ((txn, mut reply), mut query) = (call.split(), Query::default());
    let places = read(txn, key, SortedSet)?;
    let options = start(places, &mut query)?;
    reply.limits.charge(options.len() * LOOKUP_WORK)?;
    query.take_options(options, places, form)?;
    let found = query.find(places, reply.limits)?;
    if let Some(destination) = query.destination {
        let score =
            |it: &Found| score_bytes(if query.stores_distance { it.distance } else { it.score });
        let scores = Vec::from_iter(found.iter().map(score));
        let members = copied(reply.limits, found.iter().map(|it| it.member))?;
        let event =
            if form == Form::Radius { Event::GeoRadiusStore } else { Event::GeoSearchStore };
        let elements = members.args().iter().zip(&scores);
        return collections::store(call, (destination, SortedSet), elements, event);
    }
    reply.array(found.len())?;
    for Found { member, score, distance } in found {
        if query.extras() > 0 {
            reply.array(1 + query.extras())?;
        }
        reply.bulk(member)?;
        if query.with_distance {
            reply.distance(distance)?;
        }
        if query.with_score {
            write::integer(reply.out, score as i64);
        }
        if query.with_point {
            reply.point(Point::of(score));
        }
    }
    Ok(())
}

pub fn geosearch(call: &mut Call, args: Args) -> Outcome {
    search(call, (&args[0], Form::Search), |_, _| Ok(args.skip(1)))
}

pub fn geosearchstore(call: &mut Call, args: Args) -> Outcome {
    search(call, (&args[1], Form::SearchAndStore), |_, query| {
        query.destination = args.get(0);
        Ok(args.skip(2))
    })
}

pub fn georadius(call: &mut Call, args: Args) -> Outcome {
    around_point(call, args, Form::Radius)
}

pub fn georadius_ro(call: &mut Call, args: Args) -> Outcome {
    around_point(call, args, Form::ReadOnlyRadius)
}

fn around_point(call: &mut Call, args: Args, form: Form) -> Outcome {
    search(call, (&args[0], form), |_, query| {
        query.centre = Some(point(&args[1], &args[2])?);
        query.shape = Some(circle(&args[3], &args[4])?);
        Ok(args.skip(5))
    })
}

pub fn georadiusbymember(call: &mut Call, args: Args) -> Outcome {
    around_member(call, args, Form::Radius)
}

pub fn georadiusbymember_ro(call: &mut Call, args: Args) -> Outcome {
    around_member(call, args, Form::ReadOnlyRadius)
}

fn around_member(call: &mut Call, args: Args, form: Form) -> Outcome {
    search(call, (&args[0], form), |places, query| {
        query.centre = centre_at(places, &args[1])?;
        query.shape = query.centre.map(|_| circle(&args[2], &args[3])).transpose()?;
        Ok(args.skip(4))
    })
}
