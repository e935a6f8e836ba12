//! The bytes of a capture: unpacked if gzipped, with the format told by its first four bytes.

use std::io::{self, Cursor, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use flate2::read::MultiGzDecoder;

use crate::Cause;

/// Small enough that the parser finds what was read still in the CPU's cache.
const READ_BYTES: usize = 256 << 10;

type Stream = Box<dyn Read + Send>;

pub enum Format {
    Pcap,
    PcapNg,
}

pub struct Source {
    stream: Stream,
    ended: Arc<AtomicBool>,
}

impl Source {
    pub fn open(stream: impl Read + Send + 'static) -> Result<(Self, Format), Cause> {
        let (mut magic, mut stream) = peek(Box::new(stream))?;
        if magic.starts_with(&[0x1f, 0x8b]) {
            (magic, stream) = peek(Box::new(MultiGzDecoder::new(stream)))?;
        }
        let format = match magic[..] {
            [0xa1, 0xb2, 0xc3, 0xd4] | [0xd4, 0xc3, 0xb2, 0xa1] => Format::Pcap,
            [0xa1, 0xb2, 0x3c, 0x4d] | [0x4d, 0x3c, 0xb2, 0xa1] => Format::Pcap,
            [0x0a, 0x0d, 0x0d, 0x0a] => Format::PcapNg,
            [0x28, 0xb5, 0x2f, 0xfd] => return Err(Cause::Compressed("zstd")),
            [0x04, 0x22, 0x4d, 0x18] => return Err(Cause::Compressed("lz4")),
            [0xfd, b'7', b'z', b'X'] => return Err(Cause::Compressed("xz")),
            [b'B', b'Z', b'h', _] => return Err(Cause::Compressed("bzip2")),
            [b'P', b'K', 3, 4] => return Err(Cause::Compressed("zip")),
            [] => return Err(Cause::Empty),
            _ => return Err(Cause::NotACapture),
        };
        Ok((Self { stream, ended: Arc::default() }, format))
    }

    /// Set once the bytes have run out. The parser gives one error both for that and for a record
    /// that claims to be longer than its buffer.
    pub fn ended(&self) -> Arc<AtomicBool> {
        Arc::clone(&self.ended)
    }
}

impl Read for Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = buffer.len().min(READ_BYTES);
        let result = self.stream.read(&mut buffer[..wanted]);
        let ended = match &result {
            Ok(bytes) => *bytes == 0,
            Err(error) => error.kind() == io::ErrorKind::UnexpectedEof,
        };
        self.ended.store(ended, Ordering::Relaxed);
        result
    }
}

/// The first four bytes, and the stream from its start. Pipes can't seek.
fn peek(mut stream: Stream) -> io::Result<(Vec<u8>, Stream)> {
    let mut magic = Vec::new();
    stream.by_ref().take(4).read_to_end(&mut magic)?;
    Ok((magic.clone(), Box::new(Cursor::new(magic).chain(stream))))
}
