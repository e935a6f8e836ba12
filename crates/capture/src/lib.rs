//! UDP payloads from capture files, as tcpdump and Wireshark write them.
//!
//! [`Reader`] streams pcap and pcapng, plain or gzipped, in constant memory. It hands out every
//! UDP payload in file order and counts whatever else it meets in a [`Tally`]. A file that is cut
//! off gives what it holds. No file can cause a panic. Fragments that the kernel joined into one
//! frame (GRO or GSO) come as the datagrams that they were. [`Writer`] makes a capture from payloads.
//!
//! ```
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! use keelway_capture::{Batch, Reader, Writer};
//! # let folder = tempfile::tempdir()?;
//! # let path = folder.path().join("one.pcap");
//! let mut writer = Writer::create(&path)?;
//! writer.write(std::time::Duration::from_secs(1), "192.0.2.1:9000".parse()?, b"hello")?;
//! writer.finish()?;
//!
//! let mut batch = Batch::default();
//! Reader::open(&path)?.read(&mut batch, 64)?;
//! assert_eq!(batch.iter().next().unwrap().payload, b"hello");
//! # Ok(())
//! # }
//! ```

mod batch;
mod error;
mod frame;
mod offload;
mod reader;
mod source;
mod writer;

pub use batch::{Batch, Datagram};
pub use error::{Cause, Error};
pub use reader::{Reader, Tally};
pub use writer::Writer;
