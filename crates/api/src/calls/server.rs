//! The API's socket, and the services on it.

use std::{
    fs::{self, File, Permissions},
    io,
    os::fd::AsRawFd,
    os::unix::{
        fs::{FileTypeExt, OpenOptionsExt, PermissionsExt},
        net::{UnixListener, UnixStream},
    },
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures_util::FutureExt;
use hyper::{Request, body::Incoming, server::conn::http2, service::service_fn};
use hyper_util::{
    rt::TokioIo,
    server::graceful::{GracefulShutdown, Watcher},
};
use keelway_proto::{Refusal, keelway_server};
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tonic::{Status, service::Routes};
use tonic_health::{ServingStatus, server::HealthReporter};

use crate::calls::admission::{Admission, Answer};
use crate::calls::service::Service;
use crate::limits::client::{Caller, Client};
use crate::limits::memory::{self, MOST_MEMORY_BYTES, STREAM_BUFFER_BYTES};
use crate::limits::seats::Seats;
use crate::transport::connection::{Connection, LARGEST_READ_BYTES, RECEIVE_WINDOW_BYTES, Unread};
use crate::transport::request_body::RequestBody;
use crate::transport::tasks::Tasks;
use crate::{Backend, Feed, Threads};

/// How many connections are served at once.
pub const MOST_CONNECTIONS: usize = 128;
/// How long a stop waits for consumers to read the last events. They can also get them after the restart.
const GRACE: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);
const WAITING_CONNECTIONS: i32 = 128;
/// Enough for a connection that only hears why it is refused.
const CALLS_PER_REFUSED_CONNECTION: usize = 8;
/// A node that was paused finds many calls that their deadline has cancelled. HTTP/2 closes the connection
/// if more than this many wait to start. A call and its reset take over 16 bytes, so one read has fewer.
const MOST_CANCELLED_CALLS: usize = LARGEST_READ_BYTES / 16;
/// So that only the connection's window holds a call back.
const LEAST_CALL_WINDOW_BYTES: u32 = 1 << 20;

/// A listening socket that only its owner can use, or under umask 007 its group too. Dropping it removes the file.
pub struct Server {
    listener: UnixListener,
    /// Leads through `_folder`, and so to this socket whatever is later mounted over its folder.
    path: PathBuf,
    _folder: File,
    memory_bytes: usize,
    threads: Threads,
}

impl Server {
    /// Listens on `path`, in place of a socket that a killed node left there. Errors name the path.
    pub fn bind(path: &Path) -> io::Result<Self> {
        let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref());
        // The folder may be one that can be entered but not listed.
        let folder = File::options().read(true).custom_flags(libc::O_PATH).open(folder);
        Self::bind_in(&folder.map_err(|error| naming(path, &error))?, path)
    }

    /// Like [`bind`](Self::bind), where the socket's folder is open already.
    pub fn bind_in(folder: &File, path: &Path) -> io::Result<Self> {
        let bind = || {
            let folder = folder.try_clone()?;
            // No system call binds a socket in an open folder.
            let handle = Path::new("/proc/self/fd").join(folder.as_raw_fd().to_string());
            let name = path.file_name().filter(|_| handle.exists());
            let path = name.map_or(path.into(), |name| handle.join(name));
            let listener = listen_privately(&path)?;
            Ok(Self {
                listener,
                path,
                _folder: folder,
                memory_bytes: MOST_MEMORY_BYTES,
                threads: Threads::default(),
            })
        };
        bind().map_err(|error| naming(path, &error))
    }

    /// Refuses whatever could make its clients hold more than `bytes` together.
    pub fn with_memory(mut self, bytes: usize) -> Self {
        self.memory_bytes = bytes;
        self
    }

    /// Shares its connections with these threads, and ends them when it ends.
    pub fn with_threads(mut self, threads: Threads) -> Self {
        self.threads = threads;
        self
    }

    /// Serves until shortly after [`Feed::close`].
    pub async fn serve<B: Backend>(mut self, backend: Arc<B>, feed: Feed) -> io::Result<()> {
        let threads = std::mem::take(&mut self.threads).with_current();
        let listener = tokio::net::UnixListener::from_std(self.listener.try_clone()?)?;
        let memory_bytes = self.memory_bytes;
        serve_routes(backend, feed, async |routes, open| {
            serve_connections(listener, routes, memory_bytes, &threads, open).await;
            Ok(())
        })
        .await
    }
}

/// Runs `serve` with the API's services until the node stops, and then lets its connections finish.
pub(crate) async fn serve_routes<B: Backend>(
    backend: Arc<B>,
    feed: Feed,
    serve: impl AsyncFnOnce(Routes, &GracefulShutdown) -> io::Result<()>,
) -> io::Result<()> {
    let (health, health_service) = tonic_health::server::health_reporter();
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(keelway_proto::DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    // Admission holds each method to its own limit.
    let service = keelway_server::KeelwayServer::new(Service::new(backend.clone(), feed.clone()))
        .max_decoding_message_size(memory::LARGEST_LIST_BYTES);
    let routes = Routes::new(service)
        .add_service(health_service)
        .add_service(reflection().build_v1().map_err(io::Error::other)?)
        // The only version that some stock clients speak.
        .add_service(reflection().build_v1alpha().map_err(io::Error::other)?);
    let open = GracefulShutdown::new();
    tokio::select! {
        // Health is set before the first call is taken.
        biased;
        () = report_health_until_stop(&*backend, &feed, health) => {}
        served = serve(routes, &open) => served?,
    }
    _ = timeout(GRACE, open.shutdown()).await;
    Ok(())
}

/// Speaks HTTP/2 on one connection until it ends, with at most so many `calls` at once.
pub(crate) fn serve_calls(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    tasks: Tasks,
    (calls, window_bytes): (usize, u32),
    watcher: Watcher,
    admit: impl Fn(Request<RequestBody>) -> Result<Answer, Refusal> + Send + 'static,
) -> impl Future<Output = ()> + Send {
    let own_tasks = tasks.clone();
    let answer = service_fn(move |request: Request<Incoming>| {
        let admitted = admit(request.map(|body| RequestBody::new(body, own_tasks.clone())));
        async {
            let answer = async { admitted?.await }.await;
            io::Result::Ok(answer.unwrap_or_else(|why| Status::from(why).into_http()))
        }
    });
    let connection = http2::Builder::new(tasks)
        .max_pending_accept_reset_streams(MOST_CANCELLED_CALLS)
        .max_concurrent_streams(calls as u32)
        .initial_connection_window_size(window_bytes)
        .initial_stream_window_size(window_bytes.max(LEAST_CALL_WINDOW_BYTES))
        .max_send_buf_size(STREAM_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), answer);
    watcher.watch(connection).map(drop)
}

async fn serve_connections(
    listener: tokio::net::UnixListener,
    routes: Routes,
    memory_bytes: usize,
    threads: &Threads,
    open: &GracefulShutdown,
) {
    let memory = memory::quota(memory_bytes);
    let most_calls = memory::most_calls(memory_bytes);
    let seats = Seats::new(memory.of_things(
        "connections",
        MOST_CONNECTIONS,
        memory::connection(most_calls),
    ));
    let admission = Arc::new(Admission::new(routes, &memory, &memory, most_calls));
    let mut last = None::<(Client, Unread, _)>;
    for number in 0.. {
        let (stream, _) = accept(|| listener.accept()).await;
        let client = Client::of(&stream);
        let beside = last.take().filter(|(of, socket, _)| *of == client && socket.is_open());
        let runtime = beside.map_or_else(|| threads.least_busy(), |it| threads.after(&it.2));
        let tasks = Tasks::new(number, runtime.clone());
        let Ok(stream) = Connection::new(stream, tasks.clone()) else { continue };
        let socket = stream.unread();
        last = Some((client.clone(), socket.clone(), Arc::downgrade(&runtime)));
        let seat = seats.ask(client);
        let (admission, seats, own_seat) = (admission.clone(), seats.clone(), seat.clone());
        let admit = move |request: Request<RequestBody>| {
            let client = seats.client_of_call(&own_seat, request.headers())?;
            let caller = Caller::new(client, request.headers(), socket.clone());
            admission.admit(caller, own_seat.open_call(), request)
        };
        let calls = if seat.is_refused() {
            CALLS_PER_REFUSED_CONNECTION
        } else {
            memory::calls_per_connection(most_calls)
        };
        let connection = serve_calls(
            stream,
            tasks.clone(),
            (calls, RECEIVE_WINDOW_BYTES),
            open.watcher(),
            admit,
        );
        tasks.spawn_connection(async move {
            tokio::select! {
                _ = connection => {}
                () = seat.closing_time() => {}
            }
        });
        // Lets a refused connection that must make way close, before the next takes a descriptor.
        tokio::task::yield_now().await;
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // If this fails, the next start replaces the file.
        fs::remove_file(&self.path).ok();
    }
}

fn naming(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("can't serve the API on {}: {error}", path.display()))
}

fn listen_privately(path: &Path) -> io::Result<UnixListener> {
    if let Ok(found) = fs::symlink_metadata(path) {
        if !found.file_type().is_socket() {
            return Err(io::Error::new(
                io::ErrorKind::AlreadyExists,
                "it exists and is not a socket",
            ));
        }
        match UnixStream::connect(path) {
            Ok(_) => {
                return Err(io::Error::new(
                    io::ErrorKind::AddrInUse,
                    "another process is listening there",
                ));
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                fs::remove_file(path)?
            }
            Err(error) => return Err(error),
        }
    }
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.bind(&SockAddr::unix(path)?)?;
    // No one can connect before `listen`, so a loose umask opens no window.
    let mode = socket_mode(fs::metadata(path)?.permissions().mode());
    fs::set_permissions(path, Permissions::from_mode(mode))?;
    socket.listen(WAITING_CONNECTIONS)?;
    socket.set_nonblocking(true)?;
    Ok(std::os::fd::OwnedFd::from(socket).into())
}

/// Only a umask of 007, which no system has by default, lets the group in.
fn socket_mode(mode_after_umask: u32) -> u32 {
    if mode_after_umask & 0o777 == 0o770 { 0o660 } else { 0o600 }
}

pub(crate) async fn accept<T, F: Future<Output = io::Result<T>>>(try_once: impl Fn() -> F) -> T {
    loop {
        match try_once().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                tracing::warn!(%error, "can't accept an API connection");
                tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
            }
        }
    }
}

/// A hung write announces nothing, so readiness is polled.
async fn report_health_until_stop(backend: &impl Backend, feed: &Feed, health: HealthReporter) {
    const POLL: Duration = Duration::from_millis(100);
    let (mut changes, mut reported) = (feed.watch_serving(), None);
    loop {
        let serving = changes.borrow_and_update().clone();
        let status = match serving.is_ok() && backend.is_ready() {
            true => ServingStatus::Serving,
            false => ServingStatus::NotServing,
        };
        if reported.replace(status) != Some(status) {
            for service in ["", keelway_server::SERVICE_NAME] {
                health.set_service_status(service, status).await;
            }
        }
        if serving == Err(Refusal::Stopping) {
            return;
        }
        _ = timeout(POLL, changes.changed()).await;
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_deliberate_umask_lets_the_group_in() {
        let modes = [0o000, 0o002, 0o022, 0o027, 0o077, 0o007]
            .map(|umask| super::socket_mode(0o777 & !umask));
        assert_eq!(modes, [0o600, 0o600, 0o600, 0o600, 0o600, 0o660]);
    }
}
