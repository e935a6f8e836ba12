//! The fragments of one set that have come so far.
//!
//! Every held fragment is authentic as it stands, and no two contradict each other. Each keeps its
//! path to the root, so a newcomer is hashed only up to where it meets a held one: no node is hashed twice.

use keelway_kernels::sha256::Digest;

use crate::format::Place;
use crate::merkle::{self, Path};
use crate::pages::{Buffer, CELL_BYTES};
use crate::rules::Header;
use crate::{
    Authentic, Coding, Fragment, FragmentBuf, Hashed, MAX_POSITIONS, PARITY_BYTES, Positions, Root,
    Rooted, SetKey, Signature,
};

/// What became of a fragment that was put to a [`PartialSet`]. Only `Added` changes the set.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Offer {
    /// It is authentic, and fills a new position.
    Added,
    /// It is authentic, and already held.
    Duplicate,
    /// This set can't vouch for it: it has another root or another signature.
    NotProven,
    /// It is authentic and contradicts a held fragment. The two prove a bad set.
    Inconsistent(Vec<FragmentBuf>),
}

/// A fragment's wire bytes and then its path, in one cell.
#[derive(Clone)]
struct Held {
    place: Place,
    cell: Buffer,
}

const _: () = assert!(PARITY_BYTES + size_of::<Path>() <= CELL_BYTES);

impl Held {
    fn new(fragment: Fragment<'_>, path: &Path) -> Self {
        let cell = Buffer::holding(&[fragment.bytes(), path.as_flattened()]);
        Self { place: fragment.place, cell }
    }

    #[inline]
    fn view(&self) -> (Fragment<'_>, &Path) {
        let (bytes, path) = self.cell.split_at(self.cell.len() - size_of::<Path>());
        (self.place.view(bytes), path.as_chunks().0.try_into().expect("it has a path's length"))
    }
}

/// A fragment with the root that its own proof leads to, and the copy of it that a set would keep.
pub struct Copied<'a> {
    fragment: Fragment<'a>,
    root: Root,
    held: Held,
}

impl<'a> Copied<'a> {
    /// Copies the fragment.
    pub fn new(&Rooted { fragment, ref path, root }: &Rooted<'a>) -> Self {
        Self { fragment, root, held: Held::new(fragment, path) }
    }
}

/// Authentic fragments of one [`SetKey`] under one root. Never empty.
#[derive(Clone)]
pub struct PartialSet {
    root: Root,
    positions: Positions,
    /// For each held position, its index in `held`, which is in order of arrival.
    arrival_of: [u8; MAX_POSITIONS],
    held: Vec<Held>,
    /// These are kept here so that asking about the set touches no fragment.
    last_data: Option<Header>,
    any_parity: Option<Header>,
    /// Likewise, from the first fragment.
    key: SetKey,
    signature: Signature,
}

impl PartialSet {
    /// A set that holds only `first`.
    pub fn new(first: Authentic) -> Self {
        let mut set = Self {
            root: *first.root(),
            positions: Positions::default(),
            arrival_of: [0; MAX_POSITIONS],
            held: Vec::new(),
            last_data: None,
            any_parity: None,
            key: first.fragment().key(),
            signature: *first.fragment().signature(),
        };
        set.store(Header::of(first.fragment()), Held::new(first.fragment(), &first.0.path));
        set
    }

    /// Takes a fragment that has this set's signature and whose whole proof leads to its root.
    pub fn offer(&mut self, hashed: Hashed) -> Offer {
        let fragment = hashed.fragment();
        if fragment.signature() != self.signature() {
            return Offer::NotProven;
        }
        match self.path_to_root(&hashed) {
            Some(path) => self.admit(fragment, || Held::new(fragment, &path)),
            None => Offer::NotProven,
        }
    }

    /// The same, with the hashing and the copying done. For a new position it reads no held fragment.
    pub fn offer_copied(&mut self, Copied { fragment, root, held }: Copied) -> Offer {
        if root != self.root || fragment.signature() != self.signature() {
            return Offer::NotProven;
        }
        self.admit(fragment, || held)
    }

    /// Takes a fragment with this set's root, under any signature.
    pub fn add(&mut self, authentic: Authentic) -> Offer {
        if *authentic.root() != self.root {
            return Offer::NotProven;
        }
        self.admit(authentic.fragment(), || Held::new(authentic.fragment(), &authentic.0.path))
    }

    /// The name of the set.
    pub fn key(&self) -> SetKey {
        self.key
    }

    /// The signed root.
    pub fn root(&self) -> &Root {
        &self.root
    }

    /// The first fragment's signature.
    pub fn signature(&self) -> &Signature {
        &self.signature
    }

    /// The positions that are held.
    pub fn held(&self) -> Positions {
        self.positions
    }

    /// The fragment that came first.
    pub fn first(&self) -> Fragment<'_> {
        self.held[0].view().0
    }

    /// The fragment at `position`, as it came.
    pub fn get(&self, position: u8) -> Option<Fragment<'_>> {
        self.positions.contains(position).then(|| self.at(position).0)
    }

    /// Whether a fragment with the same signed bytes and proof is held. Signatures are not compared.
    pub fn holds(&self, fragment: Fragment) -> bool {
        self.get(fragment.position()).is_some_and(|held| {
            held.signed_bytes() == fragment.signed_bytes() && held.proof() == fragment.proof()
        })
    }

    /// The shape and parity range, once a parity fragment has come.
    pub fn coding(&self) -> Option<Coding> {
        self.any_parity.as_ref()?.coding
    }

    /// The data fragment with the highest position. No other can carry the end marker.
    pub fn last_data(&self) -> Option<Fragment<'_>> {
        self.last_data.as_ref().map(|it| self.at(it.position).0)
    }

    /// That fragment's position, and whether it has the end marker.
    pub fn data_end(&self) -> Option<(u8, bool)> {
        self.last_data.as_ref().map(|it| (it.position, it.ends_block))
    }

    /// The parity fragment that came first.
    pub fn any_parity(&self) -> Option<Fragment<'_>> {
        self.any_parity.as_ref().map(|it| self.at(it.position).0)
    }

    /// Whether the shape is known and `k` positions are held.
    pub fn is_recoverable(&self) -> bool {
        self.coding().is_some_and(|coding| self.held.len() >= coding.shape.k.into())
    }

    /// `n`, if the set holds exactly the data positions `0..n` and no parity.
    pub fn data_prefix(&self) -> Option<u8> {
        let count = self.last_data.as_ref()?.position + 1;
        (self.any_parity.is_none() && self.held.len() == usize::from(count)).then_some(count)
    }

    /// The memory that the set has allocated, beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        self.held.len() * (CELL_BYTES + size_of::<Held>())
    }

    /// The fragment at a held position, and its path.
    #[inline]
    pub(crate) fn at(&self, position: u8) -> (Fragment<'_>, &Path) {
        self.held[usize::from(self.arrival_of[usize::from(position)])].view()
    }

    /// The fragment's path, if every node of its own proof is right for this root.
    fn path_to_root(&self, hashed: &Hashed) -> Option<Path> {
        let fragment = hashed.fragment();
        let (position, proof) = (fragment.position(), fragment.proof());
        let (relative, relative_path) = self.at(self.positions.closest_relative(position)?);
        if fragment.height() != relative.height() {
            let rooted = hashed.climb();
            return (*rooted.root() == self.root).then_some(rooted.path);
        }
        let Some(fork) = (position ^ relative.position()).checked_ilog2() else {
            return (hashed.leaf == relative_path[0] && proof == relative.proof())
                .then_some(*relative_path);
        };
        // At level `fork` the two paths are siblings, and above it they are one.
        let fork = fork as usize;
        if proof[fork] != relative_path[fork] || proof[fork + 1..] != relative.proof()[fork + 1..] {
            return None;
        }
        let mut path = *relative_path;
        path[0] = hashed.leaf;
        for level in 0..fork {
            let mut parent = [Digest::default()];
            merkle::hash_pairs(
                &[merkle::pair(&path[level], &proof[level], position, level)],
                &mut parent,
            );
            path[level + 1] = merkle::cut(&parent[0]);
        }
        (path[fork] == relative.proof()[fork]).then_some(path)
    }

    fn admit(&mut self, fragment: Fragment, copy: impl FnOnce() -> Held) -> Offer {
        let header = Header::of(fragment);
        // Held fragments agree, so one that contradicts any of them contradicts one of these two.
        let witnesses = [&self.last_data, &self.any_parity];
        let twin = self.get(fragment.position());
        let rival = witnesses
            .into_iter()
            .flatten()
            .find(|witness| witness.contradicts(&header))
            .map(|witness| self.at(witness.position).0)
            // Only a collision of 20-byte nodes gives one position two contents.
            .or_else(|| twin.filter(|twin| twin.signed_bytes() != fragment.signed_bytes()));
        match (rival, twin) {
            (Some(rival), _) => Offer::Inconsistent(vec![rival.to_buf(), fragment.to_buf()]),
            (None, Some(_)) => Offer::Duplicate,
            (None, None) => {
                self.store(header, copy());
                Offer::Added
            }
        }
    }

    fn store(&mut self, header: Header, held: Held) {
        self.arrival_of[usize::from(header.position)] = self.held.len() as u8;
        self.held.push(held);
        self.positions.insert(header.position);
        if header.coding.is_some() {
            self.any_parity.get_or_insert(header);
        } else if self.last_data.as_ref().is_none_or(|last| last.position < header.position) {
            self.last_data = Some(header);
        }
    }
}

impl std::fmt::Debug for PartialSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("PartialSet")
            .field("key", &self.key())
            .field("held", &self.positions)
            .finish()
    }
}
