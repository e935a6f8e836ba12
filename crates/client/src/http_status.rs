//! Answers that are not gRPC, such as a proxy's error page.

use keelway_proto::Refusal;
use tonic::Status;
use tonic::codegen::http::{Response, StatusCode, header};

/// Keeps such a page from being read as a message. As in gRPC, 401, 403 and 404 end the call.
pub(crate) fn check_is_grpc<B>(response: Response<B>) -> Result<Response<B>, Status> {
    let (status, headers) = (response.status(), response.headers());
    let is_grpc = |kind: &header::HeaderValue| kind.as_bytes().starts_with(b"application/grpc");
    if headers.contains_key(Status::GRPC_STATUS)
        || (status == StatusCode::OK && headers.get(header::CONTENT_TYPE).is_none_or(is_grpc))
    {
        return Ok(response);
    }
    let why =
        format!("the answer is HTTP {status} and not gRPC, so it is a proxy's or another server's");
    Err(match status {
        StatusCode::UNAUTHORIZED => Refusal::BadToken(why).into(),
        StatusCode::FORBIDDEN => Refusal::Forbidden(why).into(),
        StatusCode::NOT_FOUND => Refusal::Invalid(why).into(),
        _ => Status::unavailable(why),
    })
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use keelway_proto::Inventory;
    use tokio::net::UnixListener;
    use tokio::sync::mpsc;

    use super::*;
    use crate::Client;

    async fn serve_page(listener: UnixListener, status: u16) {
        loop {
            let (stream, _) = listener.accept().await.unwrap();
            tokio::spawn(async move {
                let mut calls = h2::server::handshake(stream).await.unwrap();
                let mut open = Vec::new();
                while let Some(Ok((request, mut answer))) = calls.accept().await {
                    let head =
                        Response::builder().status(status).header("content-type", "text/html");
                    let mut page = answer.send_response(head.body(()).unwrap(), false).unwrap();
                    page.send_data(Bytes::from("<html>"), true).unwrap();
                    open.push(request);
                }
            });
        }
    }

    /// Bug 8203.
    #[tokio::test]
    async fn a_proxys_page_is_reported_by_its_status() {
        for (status, is_temporary) in
            [(401, false), (403, false), (404, false), (502, true), (200, true)]
        {
            let folder = tempfile::tempdir().unwrap();
            let socket = folder.path().join("proxy.sock");
            tokio::spawn(serve_page(UnixListener::bind(&socket).unwrap(), status));
            let (client, (report, mut waits)) = (Client::new(socket), mpsc::unbounded_channel());
            let told = |error: &crate::Error| (error.to_string(), error.is_temporary());
            let mut follower =
                client.follow(Inventory::default()).on_wait(move |it| _ = report.send(told(it)));
            let of_follower = tokio::select! {
                Err(error) = follower.next_batch() => told(&error),
                Some(wait) = waits.recv() => wait,
            };
            for (text, waits) in [of_follower, told(&client.status().await.unwrap_err())] {
                assert!(
                    text.contains(&format!("HTTP {status}")) && waits == is_temporary,
                    "{text}"
                );
            }
        }
    }
}
