//! Cuts submitted fragments into runs. A set that is cut in two looks unfinished, and may find no room.

use bytes::Bytes;
use keelway_fragment::peek_key;

/// Runs of up to `most` fragments, which end between sets where they can.
pub(crate) fn runs(mut rest: &[Bytes], most: usize) -> impl Iterator<Item = &[Bytes]> {
    std::iter::from_fn(move || {
        let most = most.min(rest.len());
        let ends_set =
            |&at: &usize| rest.get(at).is_none_or(|next| peek_key(next) != peek_key(&rest[at - 1]));
        let end = (1..=most).rfind(ends_set).unwrap_or(most);
        rest.split_off(..end).filter(|run| !run.is_empty())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_cuts_only_a_set_that_is_longer() {
        let sets = [(1, 3), (2, 3), (3, 1), (4, 7), (5, 2)];
        let fragments = sets.map(|(key, count)| vec![Bytes::from(vec![key; 100]); count]).concat();
        assert_eq!(Vec::from_iter(runs(&fragments, 5).map(<[_]>::len)), [3, 4, 5, 4]);
    }
}
