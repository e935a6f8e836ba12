//! A peer list as editors save it.

use keelway_peers::PeerList;
use keelway_signature::Keypair;

#[test]
fn every_kind_of_line_end_gives_the_same_peers_and_line_numbers() {
    let [one, two] = [1, 2].map(|seed| Keypair::from_seed([seed; 32]).public());
    let text = format!("# peers\n{one} 192.0.2.1:8002 5 # first\n\n{two} 192.0.2.2:8002 7\n");
    let plain = PeerList::parse(&text).unwrap();
    assert_eq!(plain.peers().len(), 2);
    for end in ["\n", "\r\n", "\r"] {
        let saved = text.replace('\n', end);
        assert_eq!(PeerList::parse(&saved).unwrap().peers(), plain.peers(), "{end:?}");
        let error = PeerList::parse(&(saved + "oops")).unwrap_err().to_string();
        assert!(error.contains("line 5:"), "{end:?}: {error}");
    }
}
