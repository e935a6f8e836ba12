//! A socket that tells when the kernel received each datagram, and leaves batches uncut until it is read.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::{TimeSpec, TimeValLike};

pub(super) struct Sink {
    socket: UdpSocket,
    buffer: Vec<u8>,
    control: Vec<u8>,
}

impl Sink {
    pub fn open(address: SocketAddrV4) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        setsockopt(&socket, sockopt::RcvBuf, &(4 << 20))?;
        setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        Ok(Self { socket, buffer: vec![0; 1 << 16], control: nix::cmsg_space!(TimeSpec, i32) })
    }

    /// Gives each waiting datagram, with its receive time in microseconds since 1970.
    pub fn drain(&mut self, mut each: impl FnMut(&[u8], u64)) {
        loop {
            let mut pieces = [IoSliceMut::new(&mut self.buffer)];
            let (socket, control) = (self.socket.as_raw_fd(), Some(&mut self.control[..]));
            let Ok(message) = recvmsg::<()>(socket, &mut pieces, control, MsgFlags::MSG_DONTWAIT)
            else {
                return;
            };
            let (bytes, mut segment, mut unix_us) = (message.bytes, message.bytes, 0);
            for option in message.cmsgs().into_iter().flatten() {
                match option {
                    ControlMessageOwned::UdpGroSegments(size) => segment = size as usize,
                    ControlMessageOwned::ScmTimestampns(at) => unix_us = at.num_microseconds(),
                    _ => {}
                }
            }
            let datagrams = self.buffer[..bytes].chunks(segment.max(1));
            datagrams.for_each(|datagram| each(datagram, unix_us as u64));
        }
    }
}
