//! Where validators are, and how long a packet takes between them.

use std::collections::HashMap;
use std::path::Path;

use anyhow::Context;

/// A cloud region's name, latitude, longitude and percentage of the stake. The percentages are
/// fitted to Solana mainnet in epoch 860, as validators.app places it.
pub const REGIONS: [(&str, f64, f64, f64); 19] = [
    ("eu-central-1", 50.1, 8.7, 34.0),
    ("eu-west-2", 51.5, -0.1, 28.0),
    ("eu-north-1", 59.3, 18.1, 8.5),
    ("eu-west-3", 48.9, 2.4, 1.5),
    ("eu-south-1", 45.5, 9.2, 0.5),
    ("eu-south-2", 41.6, -0.9, 0.5),
    ("eu-west-1", 53.3, -6.3, 0.5),
    ("us-east-1", 39.0, -77.5, 8.5),
    ("us-east-2", 40.0, -83.0, 4.0),
    ("us-west-2", 45.8, -119.7, 2.0),
    ("us-west-1", 37.4, -121.9, 0.5),
    ("ca-central-1", 45.5, -73.6, 0.5),
    ("mx-central-1", 20.6, -100.4, 1.0),
    ("sa-east-1", -23.5, -46.6, 0.5),
    ("ap-northeast-1", 35.7, 139.7, 4.0),
    ("ap-southeast-1", 1.3, 103.8, 2.0),
    ("ap-south-1", 19.1, 72.9, 2.0),
    ("ap-east-1", 22.3, 114.2, 1.0),
    ("af-south-1", -33.9, 18.4, 0.5),
];

/// Fitted to cloudping.co's medians, to within 14% on average.
const ROUND_TRIP_MS: f64 = 4.0;
const ROUND_TRIP_MS_PER_KM: f64 = 0.016;

/// One-way delays in milliseconds, by the sender's place and then the receiver's.
pub type Delays = Vec<Vec<f32>>;

fn kilometres(region: usize, latitude: f64, longitude: f64) -> f64 {
    let (_, region_latitude, region_longitude, _) = REGIONS[region];
    let [a, b, apart] =
        [region_latitude, latitude, region_longitude - longitude].map(f64::to_radians);
    6371.0 * (a.sin() * b.sin() + a.cos() * b.cos() * apart.cos()).min(1.0).acos()
}

pub const CONTINENTS: [&str; 3] = ["europe", "americas", "asia"];

/// Africa has too few leaders for figures of its own.
pub fn continent(region: usize) -> Option<&'static str> {
    match &REGIONS[region].0[..2] {
        "eu" => Some(CONTINENTS[0]),
        "us" | "ca" | "mx" | "sa" => Some(CONTINENTS[1]),
        "ap" => Some(CONTINENTS[2]),
        _ => None,
    }
}

pub fn nearest_region(latitude: f64, longitude: f64) -> usize {
    (0..REGIONS.len()).min_by_key(|&it| kilometres(it, latitude, longitude) as u64).unwrap_or(0)
}

pub fn fitted_delays() -> Delays {
    let one_way = |from, &(_, latitude, longitude, _): &(_, _, _, _)| {
        (ROUND_TRIP_MS + ROUND_TRIP_MS_PER_KM * kilometres(from, latitude, longitude)) as f32 / 2.0
    };
    (0..REGIONS.len()).map(|from| REGIONS.iter().map(|to| one_way(from, to)).collect()).collect()
}

/// Reads `{"FROM": {"TO": round trip in ms}}`, by the names of [`REGIONS`].
pub fn delays_from_file(path: &Path) -> anyhow::Result<Delays> {
    let table: HashMap<String, HashMap<String, f32>> =
        serde_json::from_slice(&std::fs::read(path)?)?;
    let one_way = |from: &str, to: &str| {
        let round_trip = table.get(from).and_then(|row| row.get(to));
        Ok(round_trip.with_context(|| format!("no round trip from {from} to {to}"))? / 2.0)
    };
    REGIONS.iter().map(|from| REGIONS.iter().map(|to| one_way(from.0, to.0)).collect()).collect()
}

/// Three sites, from the round trips inside a site, and between sites 1-2, 1-3 and 2-3.
pub fn site_delays([inside, a, b, c]: [f32; 4]) -> Delays {
    [[inside, a, b], [a, inside, c], [b, c, inside]].map(|row| row.map(|ms| ms / 2.0).into()).into()
}
