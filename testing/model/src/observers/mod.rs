//! Observers that find and feed each other. docs/observers.md says what it simplifies.
//!
//! Each observer runs the production [`Chooser`](keelway_observers::Chooser), and each feeder's upload the
//! production [`Uplink`](keelway_peers::Uplink). Four times a second, one set is followed through
//! all of them, position by position.

mod flow;
mod overlay;
mod upload;

use clap::ValueEnum;
use keelway_observers::Audit;
use serde_json::{Value, json};

use self::flow::Flow;
use self::overlay::Overlay;
use crate::network::Network;

const TICK_MS: f32 = Audit::PERIOD.as_millis() as f32;
/// The observers start within the first of these times. The second passes before anything counts, and
/// again at the end, before a set counts as lost.
const STARTING_MS: f32 = 30_000.0;
const SETTLING_MS: f32 = 15_000.0;

#[derive(clap::Args)]
#[group(id = "observing")]
#[command(next_help_heading = "Observers")]
pub struct Options {
    /// Model this many observers, in place of the cases
    #[arg(long, value_name = "N")]
    pub observers: Option<u16>,
    /// One member in so many feeds observers
    #[arg(long, default_value_t = 10, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    feeding_one_in: u32,
    /// The places of each such member, and of each observer
    #[arg(long, default_value_t = 16, value_name = "N")]
    places: usize,
    /// How long they are measured
    #[arg(long, default_value_t = 60, value_name = "S")]
    observed_seconds: u16,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Case {
    Calm,
    /// A tenth vanish each minute without a word, and as many join.
    Churn,
    /// Besides, a third of the observers and feeding members pass nothing on, and answer no repair.
    ThirdWithholds,
    /// They also claim to be members, so that they are preferred.
    ThirdLies,
}

impl Case {
    pub fn report(self, network: &Network, options: &crate::Options) -> Value {
        let mut overlay = Overlay::new(network, &options.observing, self);
        let mut flow = Flow::new(network, options);
        let from = STARTING_MS + SETTLING_MS;
        let measured = from..from + 1000.0 * f32::from(options.observing.observed_seconds);
        for tick in 0..((measured.end + SETTLING_MS) / TICK_MS) as u32 {
            let now = tick as f32 * TICK_MS;
            overlay.run_until(now);
            flow.follow_set(&mut overlay, now, measured.contains(&now));
        }
        let mut report = flow.report(&overlay);
        report["case"] = json!(self.to_possible_value().map(|it| it.get_name().to_owned()));
        report
    }
}
