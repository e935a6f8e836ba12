//! One `Subscribe`, `Follow` or `SubmitFragments` call, on a connection that the caller's own task reads.
//!
//! A stock gRPC client reads the socket in a task of its own, and copies each message once more.
//! Here a range's bytes stay in the buffer that the kernel wrote them to. Nothing is read ahead
//! either, so a backlog needs no fresh memory, and the node sees when its consumer is stuck.

use bytes::{Buf, Bytes, BytesMut};
use futures_util::FutureExt;
use keelway_proto::{HEARTBEAT_HEADER, LARGEST_MESSAGE_BYTES, PREFIX_BYTES, SEATS_HEADER};
use prost::Message;
use tokio::time::Instant;
use tonic::codegen::http::{HeaderMap, Request, header};
use tonic::{Code, Status};

use crate::address::Address;
use crate::connection::Connection;
use crate::http_status::check_is_grpc;
use crate::{Error, user_agent};

/// The batches of one call. Dropping a pending [`next`](Self::next) loses none.
pub(crate) struct Batches {
    connection: Connection,
    body: h2::RecvStream,
    messages: Messages,
    /// Whether the node has said that it sends heartbeats. If not, its silence says nothing.
    pub has_heartbeats: bool,
    /// How many seats the chain had when a subscription began, if the node says.
    pub seats: Option<u8>,
}

impl Batches {
    pub async fn open_on(
        mut connection: Connection,
        address: &Address,
        method: &str,
        request: Bytes,
    ) -> Result<Self, Error> {
        let mut head = Request::post(format!("{}keelway.v1.Keelway/{method}", address.origin()))
            .header(header::CONTENT_TYPE, "application/grpc")
            .header(header::TE, "trailers")
            .body(())
            .map(|head| address.with_token(head))
            .map_err(disconnected)?;
        head.headers_mut().extend(user_agent().map(|name| (header::USER_AGENT, name)));
        let (mut response, mut sending) =
            connection.calls.send_request(head, false).map_err(disconnected)?;
        sending.send_data(request, true).map_err(disconnected)?;

        let response = connection.read_until(|cx| response.poll_unpin(cx)).await;
        let (head, body) = check_is_grpc(response.map_err(disconnected)?)?.into_parts();
        connection.last_read = None;
        match error_in(&head.headers) {
            Some(error) => Err(error),
            None => {
                let has_heartbeats = head.headers.contains_key(HEARTBEAT_HEADER);
                let seats =
                    head.headers.get(SEATS_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
                Ok(Self { connection, body, messages: Messages::default(), has_heartbeats, seats })
            }
        }
    }

    pub async fn next<B: Message + Default>(&mut self) -> Result<B, Error> {
        let message = self.next_message().await?;
        B::decode(message.ok_or_else(|| disconnected("the stream ended"))?).map_err(disconnected)
    }

    /// When bytes last came, if the next batch has begun to arrive.
    pub fn last_progress(&self) -> Option<Instant> {
        self.connection.last_read
    }

    /// Reads the call to its end, after which its connection can take another.
    pub async fn finish(mut self) -> Result<Connection, Error> {
        while self.next_message().await?.is_some() {}
        Ok(self.connection)
    }

    async fn next_message(&mut self) -> Result<Option<Bytes>, Error> {
        let Self { connection, body, messages, .. } = self;
        loop {
            if let Some(message) = messages.next()? {
                connection.last_read = None;
                return Ok(Some(message));
            }
            let Some(frame) = connection.read_until(|cx| body.poll_data(cx)).await else {
                let trailers = connection.read_until(|cx| body.poll_trailers(cx)).await;
                let error = trailers.map_err(disconnected)?.as_ref().and_then(error_in);
                return error.map_or(Ok(None), Err);
            };
            messages.frame = frame.map_err(disconnected)?;
            body.flow_control().release_capacity(messages.frame.len()).map_err(disconnected)?;
        }
    }
}

fn error_in(headers: &HeaderMap) -> Option<Error> {
    Status::from_header_map(headers).filter(|status| status.code() != Code::Ok).map(Error::from)
}

pub(crate) fn disconnected(cause: impl ToString) -> Error {
    Error::Disconnected(cause.to_string())
}

/// Cuts HTTP/2 frames into gRPC messages. Only a message that spans frames is copied.
#[derive(Default)]
struct Messages {
    /// What is left of the last frame.
    frame: Bytes,
    /// The start of a message, from earlier frames.
    begun: BytesMut,
}

impl Messages {
    /// `None` once it needs another frame.
    fn next(&mut self) -> Result<Option<Bytes>, Error> {
        let mut rest = (&self.begun[..]).chain(&self.frame[..]);
        let stated =
            rest.try_get_u8().and_then(|_| rest.try_get_u32()).unwrap_or_default() as usize;
        if stated > LARGEST_MESSAGE_BYTES {
            return Err(disconnected(format!("a message has {stated} bytes")));
        }
        let lacking = PREFIX_BYTES + stated - self.begun.len();
        let part = self.frame.split_to(lacking.min(self.frame.len()));
        let is_whole = part.len() == lacking;
        if is_whole && self.begun.is_empty() {
            return Ok(Some(part.slice(PREFIX_BYTES..)));
        }
        self.begun.extend_from_slice(&part);
        Ok(is_whole.then(|| self.begun.split().freeze().slice(PREFIX_BYTES..)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_whole_wherever_the_frames_end() {
        let sent = [&b"first"[..], b"", b"x", b"the last one"];
        let prefixed = |message: &[u8]| [&[0, 0, 0, 0, message.len() as u8], message].concat();
        let stream = Bytes::from(sent.map(prefixed).concat());
        for frame_bytes in 1..=stream.len() {
            let (mut messages, mut got) = (Messages::default(), Vec::new());
            for frame in stream.chunks(frame_bytes) {
                messages.frame = stream.slice_ref(frame);
                got.extend(std::iter::from_fn(|| messages.next().unwrap()));
            }
            assert_eq!(got, sent);
            let is_in_place = stream.as_ptr_range().contains(&got[3].as_ptr());
            assert!(is_in_place || frame_bytes < stream.len());
        }
    }

    #[test]
    fn a_message_that_is_too_large_is_an_error() {
        let frame = Bytes::from_static(b"\0\0\x40\0\x01");
        assert!(Messages { frame, ..Messages::default() }.next().is_err());
    }
}
