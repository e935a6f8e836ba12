//! Every cursor ever handed out, tried again at every state of a log that keeps being trimmed.

use keelway_stream::{Refusal, Start};

use crate::rig::*;

#[test]
fn a_resume_gives_every_later_event_or_a_refusal_and_never_a_part() {
    let mut node = TestNode::new(6 * SEGMENT_BYTES);
    let mut history = Vec::new();
    let (mut resumed, mut refused) = (0, 0);
    for slot in (1..40).step_by(2) {
        // Sets come out of order and slots interleave, so a range's bytes can be trimmed before it.
        let (first, second) = (block(slot), block(slot + 1));
        node.send(first.sets.iter().rev().zip(&second.sets).flat_map(|(a, b)| [a, b]).take(5));
        if slot % 3 == 0 {
            node.restart(|_| {});
        }
        node.send(first.sets.iter().chain(&second.sets));
        let last = history.last().map(|event: &keelway_stream::Event| event.cursor.clone());
        history.extend(node.read(&last.map_or(Start::Oldest, Start::Cursor)).unwrap());

        for (nth, event) in history.iter().enumerate() {
            match node.read(&Start::Cursor(event.cursor.clone())) {
                Ok(later) => {
                    assert!(later == history[nth + 1..], "after {} in slot {slot}", event.seq);
                    resumed += 1;
                }
                Err(Refusal::TooOld { oldest_seq, .. }) => {
                    assert!(oldest_seq > event.seq + 1, "the event after {} is kept", event.seq);
                    refused += 1;
                }
                Err(refusal) => panic!("{refusal}"),
            }
        }
    }
    assert!(history.iter().map(|event| event.seq).eq(1..=history.len() as u64));
    assert!(resumed > 100 && refused > 100, "{resumed} resumed, {refused} refused");
}
