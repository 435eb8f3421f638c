//! Points on a sphere, and the scores that stand for them.
//!
//! A score has 26 bits of longitude and of latitude in turn, so each cell of a grid is one range of scores.

use std::ops::Range;

pub const MAX_LONGITUDE: f64 = 180.0;
/// Where the Web Mercator map ends.
pub const MAX_LATITUDE: f64 = 85.051_128_78;
/// Valkey's figure, so that distances agree to the last digit.
const RADIUS_METRES: f64 = 6_372_797.560_856;
const BITS: u32 = 26;
const CELLS: f64 = (1u64 << BITS) as f64;
/// More cells would fit an area better, but each costs two searches.
const MAX_CELLS_ACROSS: i64 = 3;

#[derive(Clone, Copy)]
pub struct Point {
    pub longitude: f64,
    pub latitude: f64,
}

impl Point {
    pub fn is_on_map(self) -> bool {
        self.longitude.abs() <= MAX_LONGITUDE && self.latitude.abs() <= MAX_LATITUDE
    }

    pub fn score(self) -> u64 {
        self.interleaved(MAX_LATITUDE)
    }

    fn interleaved(self, max_latitude: f64) -> u64 {
        let (x, y) = (cell(self.longitude, MAX_LONGITUDE), cell(self.latitude, max_latitude));
        interleave(x as u64, y as u64)
    }

    /// The middle of the score's cell.
    pub fn of(score: f64) -> Self {
        let middle = |bits: u64, max: f64| {
            let edge = |cell: u64| -max + cell as f64 / CELLS * (2.0 * max);
            ((edge(gather(bits)) + edge(gather(bits) + 1)) / 2.0).clamp(-max, max)
        };
        let bits = score as u64;
        Self { longitude: middle(bits >> 1, MAX_LONGITUDE), latitude: middle(bits, MAX_LATITUDE) }
    }

    /// The standard geohash, whose latitudes reach the poles. Its last letter has no bits left.
    pub fn geohash(self) -> [u8; 11] {
        let bits = self.interleaved(90.0) >> 2 << 5;
        std::array::from_fn(|at| {
            b"0123456789bcdefghjkmnpqrstuvwxyz"[(bits >> (50 - 5 * at)) as usize % 32]
        })
    }

    /// By the haversine formula.
    pub fn metres_to(self, other: Self) -> f64 {
        let [from, to] = [self, other].map(|it| it.latitude.to_radians());
        let across = ((other.longitude.to_radians() - self.longitude.to_radians()) / 2.0).sin();
        if across == 0.0 {
            return RADIUS_METRES * (to - from).abs();
        }
        let along = ((to - from) / 2.0).sin();
        let haversine = along * along + from.cos() * to.cos() * across * across;
        2.0 * RADIUS_METRES * haversine.min(1.0).sqrt().asin()
    }
}

/// Its sizes are metres from the centre.
#[derive(Clone, Copy)]
pub enum Shape {
    Circle { radius: f64 },
    Box { half_width: f64, half_height: f64 },
}

impl Shape {
    /// The point's distance from the centre, if it is inside.
    pub fn distance_within(self, centre: Point, point: Point) -> Option<f64> {
        let corner = Point { longitude: centre.longitude, latitude: point.latitude };
        match self {
            Self::Circle { radius } => (corner.metres_to(centre) <= radius + 1.0)
                .then(|| centre.metres_to(point))
                .filter(|&metres| metres <= radius),
            Self::Box { half_width, half_height } => (corner.metres_to(centre) <= half_height
                && point.metres_to(corner) <= half_width)
                .then(|| centre.metres_to(point)),
        }
    }

    /// Ranges of scores, in order, that have every point inside.
    pub fn cover(self, centre: Point) -> Vec<Range<u64>> {
        let (across, along) = match self {
            Self::Circle { radius } => (radius, radius),
            Self::Box { half_width, half_height } => (half_width, half_height),
        };
        let north = (along / RADIUS_METRES).to_degrees();
        // A degree of longitude is shortest at the latitude that is nearest to a pole.
        let shrinkage = (centre.latitude.abs() + north).min(MAX_LATITUDE).to_radians().cos();
        let sine = (across / RADIUS_METRES / 2.0).min(std::f64::consts::FRAC_PI_2).sin();
        let east = 2.0 * (sine / shrinkage).min(1.0).asin().to_degrees();
        // One more cell on each side makes up for rounding.
        let span = |middle: f64, reach: f64, max| {
            [cell(middle - reach, max) - 1, cell(middle + reach, max) + 1]
        };
        let columns = span(centre.longitude, east, MAX_LONGITUDE);
        let rows = span(centre.latitude, north, MAX_LATITUDE).map(|it| it.clamp(0, 1 << BITS));
        let fits = |shift: &u32| {
            [columns, rows].iter().all(|it| (it[1] >> shift) - (it[0] >> shift) < MAX_CELLS_ACROSS)
        };
        let shift = (0..BITS).find(fits).unwrap_or(BITS);
        let (count, mut starts) = (1i64 << (BITS - shift), Vec::new());
        for column in columns[0] >> shift..=columns[1] >> shift {
            // Longitudes go round. A point at exactly 180 degrees lies one cell past the last.
            let column = column.rem_euclid(count);
            for column in [column].into_iter().chain((column == count - 1).then_some(count)) {
                let rows = rows[0] >> shift..=rows[1] >> shift;
                starts.extend(rows.map(|row| interleave(column as u64, row as u64)));
            }
        }
        starts.sort_unstable();
        starts.dedup();
        let range = |run: &[u64]| run[0] << (2 * shift)..(run[run.len() - 1] + 1) << (2 * shift);
        starts.chunk_by(|a, b| a + 1 == *b).map(range).collect()
    }
}

fn cell(degrees: f64, max: f64) -> i64 {
    ((degrees + max) / (2.0 * max) * CELLS).floor().clamp(-CELLS, 2.0 * CELLS) as i64
}

/// Masks of alternate groups of 1, 2, 4 and so on bits.
const GROUPS: [u64; 6] = [
    0x5555_5555_5555_5555,
    0x3333_3333_3333_3333,
    0x0f0f_0f0f_0f0f_0f0f,
    0x00ff_00ff_00ff_00ff,
    0x0000_ffff_0000_ffff,
    0x0000_0000_ffff_ffff,
];

fn interleave(odd: u64, even: u64) -> u64 {
    let spread = |bits| (0..5).rev().fold(bits, |it: u64, at| (it | it << (1 << at)) & GROUPS[at]);
    spread(odd) << 1 | spread(even)
}

/// Packs the even bits.
fn gather(bits: u64) -> u64 {
    (0..5).fold(bits & GROUPS[0], |it, at| (it | it >> (1 << at)) & GROUPS[at + 1])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cover_has_every_point_of_its_shape_even_at_the_edges_of_the_map() {
        let (mut random, mut inside) = (fastrand::Rng::with_seed(0), 0);
        for _ in 0..20_000 {
            let mut near = |from: f64, reach: f64| from + reach * (2.0 * random.f64() - 1.0);
            let on_map = |longitude: f64, latitude: f64| Point {
                longitude: match longitude.abs() {
                    ..180.0 => longitude,
                    ..180.1 => 180.0f64.copysign(longitude),
                    _ => (longitude + 180.0).rem_euclid(360.0) - 180.0,
                },
                latitude: latitude.clamp(-MAX_LATITUDE, MAX_LATITUDE),
            };
            let centre = on_map(near(0.0, 185.0), near(0.0, 90.0));
            let radius = 10f64.powf(near(4.0, 4.0));
            let half_width = radius * near(1.0, 1.0);
            for shape in [Shape::Circle { radius }, Shape::Box { half_width, half_height: radius }]
            {
                let (cover, degrees) = (shape.cover(centre), radius / 50_000.0);
                for _ in 0..10 {
                    let longitude = near(centre.longitude, 2.0 * degrees);
                    let score = on_map(longitude, near(centre.latitude, degrees)).score();
                    if shape.distance_within(centre, Point::of(score as f64)).is_some() {
                        assert!(cover.iter().any(|range| range.contains(&score)));
                        inside += 1;
                    }
                }
            }
        }
        assert!(inside > 20_000);
    }
}
