//! Sockets. The machines have IPv4 alone, and a kernel without socket filters, error queues or GRO.

use std::net::SocketAddrV4;

use libc::{mmsghdr, msghdr, sockaddr_in, socklen_t};

use super::files::{gather, note_real, read_from, write_to};
use super::{is_ours, items, items_mut, timespec};
use crate::os::descriptors::{Object, ObjectId};
use crate::os::udp::Port;
use crate::os::{Errno, Kernel, with};

fn on_socket<T>(
    descriptor: i32,
    work: impl FnOnce(&mut Kernel, ObjectId) -> Result<T, Errno>,
) -> Result<T, Errno> {
    with(|kernel| kernel.id_of(descriptor).and_then(|id| work(kernel, id)))
}

unsafe fn read_address(address: *const sockaddr_in) -> Result<SocketAddrV4, Errno> {
    let is_ipv4 = |it: &&sockaddr_in| i32::from(it.sin_family) == libc::AF_INET;
    let address = address.as_ref().filter(is_ipv4).ok_or(libc::EAFNOSUPPORT)?;
    let (ip, port) = (u32::from_be(address.sin_addr.s_addr), u16::from_be(address.sin_port));
    Ok(SocketAddrV4::new(ip.into(), port))
}

unsafe fn write_address(address: SocketAddrV4, place: *mut sockaddr_in, size: *mut socklen_t) {
    if !place.is_null() {
        place.write_unaligned(sockaddr_in {
            sin_family: libc::AF_INET as _,
            sin_port: address.port().to_be(),
            sin_addr: libc::in_addr { s_addr: address.ip().to_bits().to_be() },
            sin_zero: [0; 8],
        });
        *size = size_of::<sockaddr_in>() as _;
    }
}

/// Sends one message, which `UDP_SEGMENT` may cut into several datagrams.
unsafe fn send_message(descriptor: i32, header: &msghdr) -> Result<usize, Errno> {
    let bytes = gather(header.msg_iov, header.msg_iovlen);
    let control = libc::CMSG_FIRSTHDR(header).as_ref();
    let segment = control.filter(|it| it.cmsg_type == libc::UDP_SEGMENT);
    let size = segment.map(|it| libc::CMSG_DATA(it).cast::<u16>().read_unaligned());
    let datagrams = bytes.chunks(size.filter(|&it| it > 0).unwrap_or(u16::MAX).into());
    let to = read_address(header.msg_name.cast())?;
    on_socket(descriptor, |kernel, id| kernel.send_datagrams(id, to, datagrams))?;
    Ok(bytes.len())
}

/// Receives one datagram, with its time of arrival.
unsafe fn receive_message(descriptor: i32, header: &mut msghdr) -> Result<usize, Errno> {
    let (datagram, arrived) =
        on_socket(descriptor, |kernel, id| kernel.port(id)?.queue.pop_front().ok_or(libc::EAGAIN))?;
    let mut rest = &datagram.bytes[..];
    for part in items(header.msg_iov, header.msg_iovlen) {
        let head = rest.split_off(..part.iov_len.min(rest.len())).unwrap_or_default();
        items_mut(part.iov_base.cast(), head.len()).copy_from_slice(head);
    }
    write_address(datagram.from, header.msg_name.cast(), &raw mut header.msg_namelen);
    if let Some(control) = libc::CMSG_FIRSTHDR(header).as_mut() {
        let size = size_of::<libc::timespec>() as u32;
        (control.cmsg_level, control.cmsg_type) = (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS);
        control.cmsg_len = libc::CMSG_LEN(size) as _;
        libc::CMSG_DATA(control).cast::<libc::timespec>().write_unaligned(timespec(arrived));
        header.msg_controllen = libc::CMSG_SPACE(size) as _;
    }
    Ok(datagram.bytes.len() - rest.len())
}

replace! {
    fn socket(domain: i32, kind: i32, protocol: i32) -> i32 where (true) {
        let object = match (domain, kind & !(libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC)) {
            (libc::AF_INET, libc::SOCK_DGRAM) => Object::Udp(Port::new()),
            (libc::AF_INET, libc::SOCK_STREAM) => Object::Tcp,
            (libc::AF_UNIX, _) => {
                let descriptor = real!(socket(i32, i32, i32) -> i32)(domain, kind, protocol);
                note_real(descriptor, true);
                return Ok(descriptor);
            }
            _ => return Err(libc::EAFNOSUPPORT),
        };
        Ok(with(|kernel| kernel.open_new(object)))
    }

    fn bind(descriptor: i32, address: *const sockaddr_in, _size: socklen_t) -> i32 where (is_ours(descriptor)) {
        on_socket(descriptor, |kernel, id| kernel.bind(id, read_address(address)?)).map(|()| 0)
    }

    fn listen(descriptor: i32, _backlog: i32) -> i32 where (is_ours(descriptor)) {
        on_socket(descriptor, |kernel, id| {
            kernel.entry(id).object = Object::Listener(Default::default());
            Ok(0)
        })
    }

    fn accept4(descriptor: i32, address: *mut sockaddr_in, size: *mut socklen_t, _flags: i32) -> i32 where (is_ours(descriptor)) {
        on_socket(descriptor, |kernel, id| {
            let stream = kernel.accept(id)?;
            write_address(kernel.stream(stream)?.remote, address, size);
            Ok(kernel.open(stream))
        })
    }

    fn connect(descriptor: i32, address: *const sockaddr_in, _size: socklen_t) -> i32 where (is_ours(descriptor)) {
        on_socket(descriptor, |kernel, id| kernel.connect(id, read_address(address)?)).map(|()| 0)
    }

    fn shutdown(descriptor: i32, _how: i32) -> i32 where (is_ours(descriptor)) {
        on_socket(descriptor, Kernel::end_writing).map(|()| 0)
    }

    fn getsockname(descriptor: i32, address: *mut sockaddr_in, size: *mut socklen_t) -> i32 where (is_ours(descriptor)) {
        write_address(on_socket(descriptor, Kernel::source_of)?, address, size);
        Ok(0)
    }

    fn getpeername(descriptor: i32, address: *mut sockaddr_in, size: *mut socklen_t) -> i32 where (is_ours(descriptor)) {
        write_address(on_socket(descriptor, |kernel, id| Ok(kernel.stream(id)?.remote))?, address, size);
        Ok(0)
    }

    fn setsockopt(descriptor: i32, level: i32, name: i32, value: *const i32, _size: socklen_t) -> i32 where (is_ours(descriptor)) {
        on_socket(descriptor, |kernel, id| {
            match (level, name, kernel.port(id)) {
                (libc::SOL_SOCKET, libc::SO_RCVBUF | libc::SO_RCVBUFFORCE, Ok(port)) => port.buffer_bytes = 2 * *value as usize,
                (libc::SOL_SOCKET, libc::SO_REUSEPORT, Ok(port)) => port.is_shared = *value != 0,
                (libc::SOL_SOCKET, libc::SO_ATTACH_FILTER | libc::SO_ATTACH_REUSEPORT_CBPF, _) => return Err(libc::ENOPROTOOPT),
                _ => {}
            }
            Ok(0)
        })
    }

    fn getsockopt(descriptor: i32, level: i32, name: i32, value: *mut u32, size: *mut socklen_t) -> i32 where (is_ours(descriptor)) {
        let words = items_mut(value, *size as usize / size_of::<u32>());
        words.fill(0);
        on_socket(descriptor, |kernel, id| {
            match (level, name, &mut kernel.entry(id).object) {
                (libc::SOL_SOCKET, libc::SO_ERROR, Object::Stream(stream)) => words[0] = stream.error.take().unwrap_or(0) as u32,
                (libc::SOL_SOCKET, libc::SO_RCVBUF, Object::Udp(port)) => words[0] = port.buffer_bytes as u32,
                (libc::SOL_SOCKET, libc::SO_MEMINFO, Object::Udp(port)) => {
                    words[libc::SK_MEMINFO_RMEM_ALLOC as usize] = port.queued_bytes() as u32;
                    words[libc::SK_MEMINFO_RCVBUF as usize] = port.buffer_bytes as u32;
                    words[libc::SK_MEMINFO_DROPS as usize] = port.drops;
                }
                _ => {}
            }
            Ok(0)
        })
    }

    fn send(descriptor: i32, buffer: *const u8, bytes: usize, _flags: i32) -> isize where (is_ours(descriptor)) {
        write_to(descriptor, items(buffer, bytes))
    }

    fn recv(descriptor: i32, buffer: *mut u8, bytes: usize, flags: i32) -> isize where (is_ours(descriptor)) {
        assert_eq!(flags & libc::MSG_PEEK, 0, "peeking is not simulated");
        read_from(descriptor, items_mut(buffer, bytes))
    }

    fn sendto(descriptor: i32, buffer: *const u8, bytes: usize, _flags: i32, to: *const sockaddr_in, _size: socklen_t) -> isize where (is_ours(descriptor)) {
        on_socket(descriptor, |kernel, id| kernel.send_datagrams(id, read_address(to)?, [items(buffer, bytes)]))?;
        Ok(bytes as isize)
    }

    fn sendmsg(descriptor: i32, header: *const msghdr, _flags: i32) -> isize where (is_ours(descriptor)) {
        match &*header {
            header if header.msg_name.is_null() => write_to(descriptor, &gather(header.msg_iov, header.msg_iovlen)),
            header => Ok(send_message(descriptor, header)? as isize),
        }
    }

    fn recvmsg(descriptor: i32, header: *mut msghdr, flags: i32) -> isize where (is_ours(descriptor)) {
        if flags & libc::MSG_ERRQUEUE != 0 { Err(libc::EAGAIN) } else { Ok(receive_message(descriptor, &mut *header)? as isize) }
    }

    fn sendmmsg(descriptor: i32, messages: *mut mmsghdr, count: u32, _flags: i32) -> i32 where (is_ours(descriptor)) {
        for message in items_mut(messages, count as usize) {
            message.msg_len = send_message(descriptor, &message.msg_hdr)? as u32;
        }
        Ok(count as i32)
    }

    fn recvmmsg(descriptor: i32, messages: *mut mmsghdr, most: u32, _flags: i32, _timeout: usize) -> i32 where (is_ours(descriptor)) {
        for (count, message) in items_mut(messages, most as usize).iter_mut().enumerate() {
            match receive_message(descriptor, &mut message.msg_hdr) {
                Ok(bytes) => message.msg_len = bytes as u32,
                Err(errno) => return if count == 0 { Err(errno) } else { Ok(count as i32) },
            }
        }
        Ok(most as i32)
    }
}
