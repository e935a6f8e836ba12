//! Takes datagrams to another machine in batches over TCP, and sends them on from there one by one.
//! A link that can't carry 300,000 small packets a second can still carry their bytes.
//! A frame is the source's number and the length, both big-endian u16, and then the datagram.

use std::io::{self, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::traffic;

pub const BATCH_PACKETS: usize = 200;
const PATIENCE: Duration = Duration::from_secs(2);

/// Where `serve` takes datagrams, given where it serves the API.
pub fn address(api: SocketAddr) -> Result<SocketAddr> {
    Ok(SocketAddr::new(api.ip(), api.port().checked_add(1).context("the port must have a next")?))
}

#[derive(Default)]
pub struct Carrier {
    stream: Option<TcpStream>,
    frames: Vec<u8>,
}

impl Carrier {
    /// After an error the batch is lost, and the next one goes on a new connection.
    pub fn carry<'a>(
        &mut self,
        to: SocketAddr,
        batch: impl Iterator<Item = (usize, &'a [u8])>,
    ) -> io::Result<()> {
        self.frames.clear();
        for (source, packet) in batch {
            self.frames.extend([source, packet.len()].map(|it| (it as u16).to_be_bytes()).concat());
            self.frames.extend(packet);
        }
        let mut stream = self.stream.take().map_or_else(|| connect(to), Ok)?;
        stream.write_all(&self.frames)?;
        self.stream = Some(stream);
        Ok(())
    }
}

fn connect(to: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect_timeout(&to, PATIENCE)?;
    stream.set_nodelay(true)?;
    stream.set_write_timeout(Some(PATIENCE))?;
    Ok(stream)
}

/// Sends all that is carried to `listen` on to `node`, for as long as the program runs.
pub fn unload(listen: SocketAddr, node: SocketAddr) -> Result<()> {
    let listener = TcpListener::bind(listen).with_context(|| format!("binding {listen}"))?;
    let sources = traffic::sources()?;
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let sources = sources.clone();
            thread::spawn(move || send_on(stream, &sources, node));
        }
    });
    Ok(())
}

fn send_on(stream: TcpStream, sources: &[UdpSocket], node: SocketAddr) -> io::Result<()> {
    let (mut frames, mut packet) = (BufReader::with_capacity(1 << 18, stream), vec![0; 1 << 16]);
    loop {
        let mut head = [[0; 2]; 2];
        frames.read_exact(head.as_flattened_mut())?;
        let [source, length] = head.map(|it| usize::from(u16::from_be_bytes(it)));
        frames.read_exact(&mut packet[..length])?;
        sources.get(source).ok_or(io::ErrorKind::InvalidData)?.send_to(&packet[..length], node)?;
    }
}
