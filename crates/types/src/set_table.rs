//! One small row for each set of a slot, in index order.
//!
//! A tree or a hash table can be half empty. Here a row costs its own size and two bytes, and in
//! whatever order the sets come, adding one moves at most a page of rows.

/// A page grows by this many rows, which bounds the unused room.
const GROWTH_ROWS: usize = 4;
/// The last rows of a page, which are searched first. Sets mostly come in order, so the others have left the cache.
const RECENT_ROWS: usize = 8;

/// A map from set index to `R`. Give `R` an alignment of 1 or 2, or its rows are padded.
/// `PAGE_INDICES` of them share one sorted vector.
#[derive(Clone, Debug)]
pub struct SetTable<R, const PAGE_INDICES: usize = 1024> {
    pages: Vec<Vec<(u16, R)>>,
    len: usize,
}

impl<R, const PAGE_INDICES: usize> Default for SetTable<R, PAGE_INDICES> {
    fn default() -> Self {
        Self { pages: Vec::new(), len: 0 }
    }
}

impl<R, const PAGE_INDICES: usize> SetTable<R, PAGE_INDICES> {
    /// The memory that each row takes.
    pub const ROW_BYTES: usize = size_of::<(u16, R)>();

    /// How many rows there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there is no row.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// A set's row.
    pub fn get(&self, index: u32) -> Option<&R> {
        let (page, place) = self.locate(index);
        place.ok().map(|place| &self.pages[page][place].1)
    }

    /// A set's row, to change.
    pub fn get_mut(&mut self, index: u32) -> Option<&mut R> {
        let (page, place) = self.locate(index);
        place.ok().map(|place| &mut self.pages[page][place].1)
    }

    /// Adds or replaces a row. No well-formed fragment has a set index of 65,536 or more.
    pub fn insert(&mut self, index: u32, row: R) {
        let short = u16::try_from(index).expect("a set index has 16 bits");
        let (page, place) = self.locate(index);
        self.pages.resize_with(self.pages.len().max(page + 1), Vec::new);
        let rows = &mut self.pages[page];
        match place {
            Ok(place) => rows[place].1 = row,
            Err(place) => {
                if rows.len() == rows.capacity() {
                    rows.reserve_exact(rows.len().clamp(1, GROWTH_ROWS));
                }
                rows.insert(place, (short, row));
                self.len += 1;
            }
        }
    }

    /// Takes a row out.
    pub fn remove(&mut self, index: u32) {
        let (page, Ok(place)) = self.locate(index) else { return };
        let rows = &mut self.pages[page];
        rows.remove(place);
        if rows.capacity() - rows.len() > 4 * GROWTH_ROWS {
            rows.shrink_to_fit();
        }
        self.len -= 1;
    }

    /// The rows from `first` on, with their set indices.
    pub fn from(&self, first: u32) -> impl Iterator<Item = (u32, &R)> {
        let (page, Ok(place) | Err(place)) = self.locate(first);
        let rest_of_page = self.pages.get(page).map_or(&[][..], |rows| &rows[place..]);
        let rows = rest_of_page.iter().chain(self.pages.iter().skip(page + 1).flatten());
        rows.map(|(index, row)| (u32::from(*index), row))
    }

    /// The last row below `index`.
    pub fn before(&self, index: u32) -> Option<(u32, &R)> {
        let (page, Ok(place) | Err(place)) = self.locate(index);
        let in_page = self.pages.get(page).and_then(|rows| rows[..place].last());
        let earlier = || self.pages.iter().take(page).rev().find_map(|rows| rows.last());
        in_page.or_else(earlier).map(|(index, row)| (u32::from(*index), row))
    }

    fn locate(&self, index: u32) -> (usize, Result<usize, usize>) {
        let page = index as usize / PAGE_INDICES;
        let rows = self.pages.get(page).map_or(&[][..], Vec::as_slice);
        let index_of = |(other, _): &(u16, R)| u32::from(*other);
        let recent = rows.len().saturating_sub(RECENT_ROWS);
        let first =
            if rows.get(recent).is_some_and(|it| index_of(it) <= index) { recent } else { 0 };
        let place = rows[first..].binary_search_by_key(&index, index_of);
        (page, place.map(|at| first + at).map_err(|at| first + at))
    }
}
