//! Who follows whom: the calls, refusals, referrals and renewals.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use keelway_observers::message::{FULL_REFERRALS, MOST_REFERRALS};
use keelway_observers::{Chooser, Quality, Stripes, Tally};
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Case, Options, STARTING_MS};
use crate::network::Network;

/// TCP, TLS and the question.
const ROUND_TRIPS_PER_CALL: f32 = 3.0;
/// When a call to a node that has vanished fails, and when its observers give it up.
const CALL_TIMEOUT_MS: f32 = 3000.0;
const ANSWER_TIMEOUT_MS: f32 = 2200.0;
const TICKS_PER_REFERRAL: u32 = 40;
const CHURN_PER_MS: f32 = 0.1 / 60_000.0;
const FIRST_IP: u32 = Ipv4Addr::new(198, 18, 0, 0).to_bits();

/// The members come first, under their numbers in the network.
pub struct Node {
    /// The member that is in the same place.
    pub beside: usize,
    pub withholds: bool,
    pub started_at: f32,
    pub left_at: Option<f32>,
    /// `None` in a member.
    pub chooser: Option<Chooser>,
    /// What its next audit finds.
    pub tallies: [Tally; Stripes::COUNT],
    pub usual_wait: Duration,
    quality: Quality,
    pub places: usize,
    observers: Vec<usize>,
}

pub struct Overlay<'a> {
    pub nodes: Vec<Node>,
    pub calls_made: u64,
    network: &'a Network,
    options: &'a Options,
    case: Case,
    /// When each call ends, in microseconds, with its caller and callee.
    calls: BinaryHeap<Reverse<(u64, usize, usize)>>,
    left: usize,
    rng: ChaCha8Rng,
}

fn address(node: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_IP + node as u32), 1).into()
}

pub fn node_at(address: SocketAddr) -> usize {
    let IpAddr::V4(ip) = address.ip() else { unreachable!("all addresses are made here") };
    (ip.to_bits() - FIRST_IP) as usize
}

fn time(ms: f32) -> Duration {
    Duration::from_secs_f64(f64::from(ms) / 1000.0)
}

impl<'a> Overlay<'a> {
    pub fn new(network: &'a Network, options: &'a Options, case: Case) -> Self {
        let (nodes, calls_made, calls, left) = Default::default();
        let rng = ChaCha8Rng::seed_from_u64(network.seed);
        let mut overlay = Self { nodes, calls_made, network, options, case, calls, left, rng };
        for member in 0..network.nodes.len() {
            let feeds = overlay.rng.random_ratio(1, options.feeding_one_in);
            overlay.add(member, if feeds { options.places } else { 0 }, None, 0.0);
        }
        overlay
    }

    fn add(&mut self, beside: usize, places: usize, chooser: Option<Chooser>, started_at: f32) {
        let has_liars = matches!(self.case, Case::ThirdWithholds | Case::ThirdLies);
        self.nodes.push(Node {
            beside,
            withholds: self.rng.random_ratio(1, 3) && has_liars,
            started_at,
            left_at: None,
            quality: Quality::of_source(chooser.is_none(), chooser.is_none()),
            chooser,
            tallies: Default::default(),
            places,
            usual_wait: Duration::ZERO,
            observers: Vec::new(),
        });
    }

    /// The observers that run now.
    pub fn observers(&self) -> impl Iterator<Item = (usize, &Chooser)> {
        let running = self.nodes.iter().enumerate().filter(|it| it.1.left_at.is_none());
        running.filter_map(|(node, it)| Some((node, it.chooser.as_ref()?)))
    }

    pub fn delay(&self, from: usize, to: usize) -> f32 {
        self.network.delay(self.nodes[from].beside, self.nodes[to].beside)
    }

    fn round_trip(&self, one: usize, other: usize) -> f32 {
        self.delay(one, other) + self.delay(other, one)
    }

    /// Ends the calls that are due, and then has every observer audit and renew.
    pub fn run_until(&mut self, now: f32) {
        while let Some(&Reverse((at, caller, callee))) = self.calls.peek()
            && let at = at as f32 / 1000.0
            && at <= now
        {
            self.calls.pop();
            self.end_call(caller, callee, at);
        }
        self.come_and_go(now);
        for node in Vec::from_iter(self.observers().map(|it| it.0)) {
            let tallies = std::mem::take(&mut self.nodes[node].tallies);
            self.chooser(node).on_audit(&tallies, time(now));
            for upstream in self.upstreams(node) {
                match self.nodes[upstream].left_at {
                    None => self.renew(node, upstream, now),
                    Some(at) if now < at + ANSWER_TIMEOUT_MS => {}
                    Some(_) => self.chooser(node).on_failure(address(upstream), time(now)),
                }
            }
            self.call(node, now);
        }
    }

    fn come_and_go(&mut self, now: f32) {
        let (members, count) =
            (self.network.nodes.len(), self.options.observers.unwrap_or(0) as f32);
        let churn = if self.case == Case::Calm { 0.0 } else { CHURN_PER_MS };
        while self.left < (count * churn * (now - STARTING_MS)) as usize {
            let running = Vec::from_iter(self.observers().map(|it| it.0));
            let node = running[self.rng.random_range(0..running.len())];
            (self.nodes[node].left_at, self.left) = (Some(now), self.left + 1);
            self.upstreams(node).into_iter().for_each(|it| self.free_place(it, node));
        }
        while self.nodes.len() - members - self.left
            < (count * (now / STARTING_MS).min(1.0)) as usize
        {
            let entrypoint = vec![address(0)];
            let chooser = Chooser::new(Vec::new(), entrypoint, self.rng.random(), time(now));
            let beside = self.rng.random_range(0..members);
            self.add(beside, self.options.places, Some(chooser), now);
        }
    }

    fn chooser(&mut self, node: usize) -> &mut Chooser {
        self.nodes[node].chooser.as_mut().expect("only observers call")
    }

    fn upstreams(&self, node: usize) -> Vec<usize> {
        self.nodes[node]
            .chooser
            .iter()
            .flat_map(Chooser::links)
            .map(|it| node_at(it.address))
            .collect()
    }

    fn free_place(&mut self, upstream: usize, node: usize) {
        self.nodes[upstream].observers.retain(|it| *it != node);
    }

    fn call(&mut self, node: usize, now: f32) {
        self.nodes[node].quality = self.chooser(node).quality(time(now));
        for callee in self.chooser(node).calls(time(now)).into_iter().map(node_at) {
            let takes = match self.nodes[callee].left_at {
                Some(_) => CALL_TIMEOUT_MS,
                None => ROUND_TRIPS_PER_CALL * self.round_trip(node, callee),
            };
            self.calls.push(Reverse((((now + takes) * 1000.0) as u64, node, callee)));
            self.calls_made += 1;
        }
    }

    fn told_by(&self, node: usize) -> Quality {
        let Node { withholds, quality, usual_wait, .. } = self.nodes[node];
        if withholds && self.case == Case::ThirdLies {
            Quality::of_source(true, true)
        } else {
            quality.after(usual_wait)
        }
    }

    fn has_room(&self, node: usize) -> bool {
        self.nodes[node].observers.len() < self.nodes[node].places
    }

    fn end_call(&mut self, caller: usize, callee: usize, now: f32) {
        if self.nodes[caller].left_at.is_some() {
            return;
        }
        let answers = self.nodes[callee].left_at.is_none() && callee != caller;
        if answers {
            self.refer(caller, callee);
        }
        if answers && self.has_room(callee) {
            self.upstreams(caller).into_iter().for_each(|it| self.free_place(it, caller));
            self.answer(caller, callee, now);
            self.upstreams(caller).into_iter().for_each(|it| self.nodes[it].observers.push(caller));
        } else {
            self.chooser(caller).on_failure(address(callee), time(now));
        }
        self.call(caller, now);
    }

    fn renew(&mut self, node: usize, upstream: usize, now: f32) {
        if self.rng.random_ratio(1, TICKS_PER_REFERRAL) {
            self.refer(node, upstream);
        }
        self.answer(node, upstream, now);
    }

    fn answer(&mut self, node: usize, upstream: usize, now: f32) {
        let (quality, round_trip) = (self.told_by(upstream), self.round_trip(node, upstream));
        self.chooser(node).on_answer(address(upstream), quality, time(round_trip), time(now));
    }

    /// As the production desk does.
    fn refer(&mut self, asker: usize, node: usize) {
        let mut rng = self.rng.clone();
        let Node { chooser, observers, .. } = &self.nodes[node];
        let sound = chooser.iter().flat_map(Chooser::links).filter(|it| it.trouble().is_none());
        let mut others = Vec::from_iter(sound.map(|it| node_at(it.address)));
        let feeders = observers.iter().copied();
        others.extend(feeders.clone().filter(|&it| self.has_room(it)));
        others.extend(
            feeders.filter(|&it| !self.has_room(it)).choose_multiple(&mut rng, FULL_REFERRALS),
        );
        if chooser.is_none() {
            others.extend(
                (0..MOST_REFERRALS / 2).map(|_| rng.random_range(0..self.network.nodes.len())),
            );
        }
        others.retain(|it| *it != asker);
        others.shuffle(&mut rng);
        let others = Vec::from_iter(others.into_iter().take(MOST_REFERRALS).map(address));
        let round_trip = match self.nodes[node].places {
            0 => Chooser::FAR,
            _ => time(self.round_trip(asker, node)),
        };
        self.rng = rng;
        self.chooser(asker).on_referrals(address(node), round_trip, &others);
    }
}
