//! Buffers for fragments that outlive their packet.
//!
//! All have one size, so no order in which sets come and go can fragment their memory.
//! The buffer used last is used next, while it is still in the cache.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::format::{Layout, Place};
use crate::merkle::Path;
use crate::{Fragment, PARITY_BYTES, Root, Rooted};

struct Contents {
    place: Place,
    path: Path,
    root: Root,
    bytes: [u8; PARITY_BYTES],
}

/// An owned [`Rooted`]. Give it back to its [`Pool`] when it is no longer needed.
pub struct RootedBuf(Box<Contents>);

impl RootedBuf {
    /// The memory that each takes.
    pub const BYTES: usize = size_of::<Contents>() + size_of::<Self>();

    fn blank() -> Self {
        let place = Place { layout: Layout::data(1, false), position: 0 };
        Self(Box::new(Contents {
            place,
            path: Path::default(),
            root: Root::default(),
            bytes: [0; _],
        }))
    }

    fn fill(spare: Option<Self>, &Rooted { fragment, path, root }: &Rooted<'_>) -> Self {
        let mut buffer = spare.unwrap_or_else(Self::blank);
        let contents = &mut *buffer.0;
        (contents.place, contents.path, contents.root) = (fragment.place, path, root);
        contents.bytes[..fragment.bytes().len()].copy_from_slice(fragment.bytes());
        buffer
    }

    /// The fragment and its root. Nothing is hashed again.
    pub fn view(&self) -> Rooted<'_> {
        Rooted { fragment: self.fragment(), path: self.0.path, root: self.0.root }
    }

    /// The fragment.
    #[inline]
    pub fn fragment(&self) -> Fragment<'_> {
        self.0.place.view(&self.0.bytes)
    }

    /// The root that its proof leads to.
    pub fn root(&self) -> &Root {
        &self.0.root
    }

    #[inline]
    pub(crate) fn path(&self) -> &Path {
        &self.0.path
    }
}

/// Spare buffers. Clones share them.
#[derive(Clone, Default)]
pub struct Pool(Arc<Mutex<Vec<RootedBuf>>>);

impl Pool {
    /// Copies a fragment into a spare buffer, or into a new one if there is none.
    pub fn copy(&self, rooted: &Rooted<'_>) -> RootedBuf {
        let spare = self.0.lock().pop();
        RootedBuf::fill(spare, rooted)
    }

    /// Adds spare buffers, so that the first traffic does not wait for their pages.
    pub fn reserve(&self, bytes: usize) {
        self.recycle((0..bytes / RootedBuf::BYTES).map(|_| RootedBuf::blank()));
    }

    /// Frees the spare buffers beyond so many bytes.
    pub fn shrink_to(&self, bytes: usize) {
        self.0.lock().truncate(bytes / RootedBuf::BYTES);
    }

    /// Takes buffers back.
    pub fn recycle(&self, buffers: impl IntoIterator<Item = RootedBuf>) {
        self.0.lock().extend(buffers);
    }
}
