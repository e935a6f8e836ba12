//! A member's duty: the share of all fragments that it sends to everyone else.
//!
//! Duty follows stake up to a cap, and what the cap cuts off goes to the others by stake. The
//! numbers here are part of the peer protocol.

use crate::upload::Upload;

/// All the duty there is, in the unit of shares.
pub const WHOLE: u64 = 1 << 48;

/// The largest fragment with its UDP, IPv6 and Ethernet overhead.
pub const WIRE_BYTES: u64 = 1228 + 86;
/// One copy of a full load: 40 MB blocks in 32:32 sets, every 400 ms.
pub const FULL_LOAD_BITS_PER_S: u64 = 208_000 * WIRE_BYTES * 8;

/// One part in this many of an upload is kept spare.
const SPARE_ONE_IN: u64 = 5;
/// Nobody relays more than one part in this many, so a 32:32 set outlasts any one relay. That
/// gives way where the others' uploads can't carry the rest.
const MOST_ONE_IN: u64 = 3;

/// For members with these stakes and uploads, their shares as relays and as substitutes. Each adds
/// up to [`WHOLE`]. If all stakes are zero, they count as equal.
pub fn shares(members: &[(u64, Upload)]) -> [Vec<u64>; 2] {
    let floor = u64::from(members.iter().all(|&(stake, _)| stake == 0));
    let stakes: Vec<_> = members.iter().map(|&(stake, _)| stake.max(floor)).collect();
    let staked = stakes.iter().filter(|&&stake| stake > 0).count() as u64;
    let most = WHOLE / staked.saturating_sub(1).clamp(1, MOST_ONE_IN);

    let carried: Vec<_> = members.iter().map(|it| carried(it.1, members.len())).collect();

    let usable = |(all, stake): (&u64, &u64)| if *stake > 0 { less_spare(*all) } else { 0 };
    let usable: Vec<_> = carried.iter().zip(&stakes).map(usable).collect();
    let lifted = least_cap(&usable, most);
    let relays = fill(&stakes, &Vec::from_iter(usable.iter().map(|&it| it.min(lifted))));
    let left = |(all, duty): (&u64, &u64)| all.saturating_sub(*duty).max(all / SPARE_ONE_IN);
    let caps = carried.iter().zip(&relays).map(|pair| left(pair).min(most));
    let substitutes = fill(&stakes, &caps.collect::<Vec<_>>());
    [relays, substitutes]
}

/// The share that fills this upload at full load, among so many `members`.
fn carried(upload: Upload, members: usize) -> u64 {
    let all_copies = u128::from(FULL_LOAD_BITS_PER_S) * (members.max(2) - 1) as u128;
    (u128::from(WHOLE) * u128::from(upload.bits_per_s()) / all_copies) as u64
}

fn less_spare(share: u64) -> u64 {
    share - share / SPARE_ONE_IN
}

/// The most duty that this upload takes, among so many `members`.
pub fn most_for(upload: Upload, members: usize) -> u64 {
    less_spare(carried(upload, members))
}

/// The least cap from `most` on under which members that can take these shares do all the duty.
fn least_cap(usable: &[u64], most: u64) -> u64 {
    let mut rising = usable.to_vec();
    rising.sort_unstable();
    let mut duty_left = WHOLE;
    for (done, &share) in rising.iter().enumerate() {
        let even = duty_left / (rising.len() - done) as u64;
        if share >= even {
            return even.max(most);
        }
        duty_left -= share;
    }
    WHOLE
}

/// Shares [`WHOLE`] by stake, with nobody over their cap. If the caps add up to less, all are
/// passed by the same factor.
fn fill(stakes: &[u64], caps: &[u64]) -> Vec<u64> {
    let (stake, cap) = (|i: usize| u128::from(stakes[i]), |i: usize| u128::from(caps[i]));
    let mut staked: Vec<_> = (0..stakes.len()).filter(|&i| stakes[i] > 0).collect();
    // Those who reach their cap soonest go first, so the rest share what they leave.
    staked.sort_by(|&a, &b| (cap(a) * stake(b)).cmp(&(cap(b) * stake(a))));
    let mut stake_left: u128 = staked.iter().map(|&i| stake(i)).sum();
    let mut duty_left = u128::from(WHOLE).min(staked.iter().map(|&i| cap(i)).sum());
    let (total, mut given, mut shares) = (duty_left, 0, vec![0; stakes.len()]);
    for i in staked {
        duty_left -= cap(i).min(duty_left * stake(i) / stake_left);
        stake_left -= stake(i);
        let done = if stake_left == 0 { total } else { total - duty_left };
        let end = (done * u128::from(WHOLE) / total) as u64;
        (shares[i], given) = (end - given, end);
    }
    shares
}
