//! Stakes in the shape of a real chain's.

/// The mean of [`stakes`], to within rounding.
pub const MEAN_STAKE: u64 = 1_000_000;

/// Pairs of a rank, as a share of all members from the largest down, and that member's stake over the
/// mean. Fitted to Solana mainnet's 954 active validators in epoch 860, as validators.app lists them.
const CURVE: [(f64, f64); 14] = [
    (0.0, 32.5),
    (0.003, 26.5),
    (0.01, 14.2),
    (0.02, 8.6),
    (0.05, 5.0),
    (0.1, 2.1),
    (0.15, 1.12),
    (0.2, 0.73),
    (0.4, 0.42),
    (0.5, 0.29),
    (0.7, 0.13),
    (0.9, 0.03),
    (0.95, 0.003),
    (1.0, 0.0001),
];

/// The stakes of `members` members, largest first.
pub fn stakes(members: usize) -> Vec<u64> {
    let at_rank = |member: usize| {
        let rank = (member as f64 + 0.5) / members as f64;
        let next = CURVE.partition_point(|&(knot, _)| knot <= rank);
        let [(from, high), (to, low)] = [CURVE[next - 1], CURVE[next]];
        high * (low / high).powf((rank - from) / (to - from))
    };
    let mean = (0..members).map(at_rank).sum::<f64>() / members as f64;
    (0..members).map(|member| (at_rank(member) / mean * MEAN_STAKE as f64) as u64).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_curve_has_a_real_chains_largest_median_and_top_shares() {
        let stakes = stakes(2500);
        let over_mean = |member: usize| stakes[member] as f64 / MEAN_STAKE as f64;
        let top = |members: usize| (0..members).map(over_mean).sum::<f64>() / 2500.0;
        let pairs =
            [(over_mean(0), 31.8), (over_mean(1250), 0.29), (top(50), 0.33), (top(250), 0.68)];
        for (fitted, real) in pairs {
            assert!((fitted / real - 1.0).abs() < 0.03, "{fitted} against {real}");
        }
        assert!(stakes.is_sorted_by(|a, b| a >= b) && stakes[2499] > 0);
    }
}
