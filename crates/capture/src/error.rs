//! Why a capture can't be read.

use std::io;
use std::path::PathBuf;

/// A capture that can't be read. The message names the file and the cause.
#[derive(Debug, thiserror::Error)]
#[error("capture {}: {cause}", path.display())]
pub struct Error {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub cause: Cause,
}

/// What is wrong with a capture.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Cause {
    /// The system or the decompressor failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// There is not one byte.
    #[error("the file is empty")]
    Empty,
    /// The file is something else.
    #[error(
        "not a pcap or pcapng file; record one with `tcpdump -w`, or convert it with `editcap`"
    )]
    NotACapture,
    /// The file is packed by the named program.
    #[error("the file is compressed with {0}; unpack it first (gzip is read directly)")]
    Compressed(&'static str),
    /// The file ends before its first record.
    #[error("the file is cut off inside its header")]
    HeaderCutOff,
    /// The frames are of a kind that can't be taken apart.
    #[error("link type {0} is not supported; use Ethernet, loopback, raw IP or `tcpdump -i any`")]
    LinkType(String),
    /// A second file's header stands where a record should.
    #[error("another pcap file starts after frame {frames}; join captures with `mergecap -a`")]
    Joined {
        /// How many frames the first file holds.
        frames: u64,
    },
    /// A record makes no sense, so the next one can't be found.
    #[error("damaged after frame {frames}: {detail}")]
    Damaged {
        /// How many frames came before the damage.
        frames: u64,
        /// What makes no sense.
        detail: String,
    },
}
