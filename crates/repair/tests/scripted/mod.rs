//! Lets a scripted peer treat requests for fragments and for images alike, with packets that only
//! stand for real ones.

use std::sync::LazyLock;

use keelway_fragment::{
    Authentic, BlockEncoder, BlockPlan, Fragment, Keypair, PartialSet, Shape, SignedSet, Workspace,
};
use keelway_peers::checked::{CheckedAnswer, CheckedReply};
use keelway_peers::{Answer, Call, Reply, Request};
use keelway_repair::Leaders;

/// The repairer only passes checked sets on, so any one will do.
static ANY_SET: LazyLock<SignedSet> = LazyLock::new(|| {
    let leader = Keypair::from_seed([1; 32]);
    let plan = BlockPlan { chain_version: 7, slot: 1, parent_offset: 1, parent_id: [0; 32] };
    let set = BlockEncoder::new(plan).finish(&leader, Shape { k: 1, m: 1 }, &[0]).next().unwrap();
    let parity = Fragment::parse(&set.fragments[1], 7).unwrap();
    let parity = Authentic::check(parity, &leader.public()).unwrap();
    PartialSet::new(parity).recover(&mut Workspace::default()).unwrap()
});

/// The request as a script sees it.
pub fn request(call: &Call) -> Request {
    match call.request.clone() {
        Request::Images { slot, indices } => Request::Sets { slot, indices, held: Vec::new() },
        other => other,
    }
}

/// The script's answer as the repairer gets it.
pub fn reply(call: &Call, answer: Answer, leaders: &impl Leaders) -> CheckedReply {
    match (&call.request, answer) {
        (&Request::Images { slot, .. }, Answer::Fragments(packets)) => {
            let signed = packets.iter().take_while(|it| leaders.is_authentic(slot, it));
            let answer = CheckedAnswer::Sets(signed.map(|_| ANY_SET.clone()).collect());
            CheckedReply { id: call.id, answer }
        }
        (request, answer) => Reply { id: call.id, answer }.check(request, leaders),
    }
}
