//! Fields that were added at the end of a stored value. The bytes of an older value just end before them.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// Gives the default for a field that the stored value lacks.
pub fn read_if_present<T: BorshDeserialize + Default>(reader: &mut impl Read) -> io::Result<T> {
    Ok(read_unless_ended(reader)?.unwrap_or_default())
}

/// `None` if the stored value lacks the field.
pub fn read_unless_ended<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Option<T>> {
    let mut first = [0];
    match reader.read(&mut first)? {
        0 => Ok(None),
        _ => T::deserialize_reader(&mut first.chain(reader)).map(Some),
    }
}

/// Leaves out a last field that has its default, so that it costs nothing and older readers still take the value.
pub fn write_unless_default<T: BorshSerialize + Default + PartialEq>(
    value: &T,
    writer: &mut impl Write,
) -> io::Result<()> {
    if *value == T::default() { Ok(()) } else { value.serialize(writer) }
}
