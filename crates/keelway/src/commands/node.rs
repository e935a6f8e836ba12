//! The flags that name a running node, for the commands that use its API.

use std::path::PathBuf;
use std::time::Duration;

use keelway_client::{Client, Error, Token};
use keelway_node::Settings;
use tokio::time::{sleep, timeout};

/// A node that gives no status for this long counts as frozen. It may be busy sending the call's own answer.
const FROZEN_AFTER: Duration = Duration::from_secs(15);
const WATCH_GAP: Duration = Duration::from_secs(1);

/// Makes a call that must be answered within the `limit`.
pub async fn within<T>(
    limit: Duration,
    call: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    timeout(limit, call).await.unwrap_or_else(|_| Err(no_answer(limit)))
}

/// Makes a call that may rightly take long, for as long as the node shows that it runs.
pub async fn unless_frozen<T>(
    client: &Client,
    call: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    // The client gives up on a status by itself, and sooner.
    let sign_of_life = async || loop {
        sleep(WATCH_GAP).await;
        if let Ok(_) | Err(Error::Refused(_)) = client.status().await {
            break;
        }
    };
    let watch = async { while timeout(FROZEN_AFTER, sign_of_life()).await.is_ok() {} };
    tokio::select! {
        outcome = call => outcome,
        () = watch => Err(no_answer(FROZEN_AFTER)),
    }
}

fn no_answer(time: Duration) -> Error {
    let seconds = time.as_secs();
    Error::Disconnected(format!(
        "it does not answer after {seconds} s; it or its disk may be frozen"
    ))
}

/// Which node to talk to.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("node").required(true))]
pub struct NodeArgs {
    /// The node's data folder
    #[arg(long, value_name = "DIR", group = "node")]
    data_dir: Option<PathBuf>,
    /// The node's API socket, if it is not in the data folder
    #[arg(long, value_name = "PATH", group = "node")]
    api_socket: Option<PathBuf>,
    /// The node's config file
    #[arg(long, value_name = "FILE", group = "node")]
    config: Option<PathBuf>,
    /// The address of a remote node's `api-listen`, as https://HOST:PORT. `reload` and `set-identity` don't work remotely
    #[arg(long, value_name = "URL", group = "node")]
    api: Option<String>,
    #[command(flatten)]
    credentials: Credentials,
}

#[derive(clap::Args)]
#[group(conflicts_with_all = ["data_dir", "api_socket", "config"])]
struct Credentials {
    /// With --api: the file that holds your token
    #[arg(long, value_name = "FILE")]
    token_file: Vec<PathBuf>,
    /// With --api: PEM certificates to trust instead of the system's, such as the node's self-signed certificate
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

impl NodeArgs {
    /// Whether the node is on this machine for certain.
    pub fn is_local(&self) -> bool {
        self.api.is_none()
    }

    pub fn client(self) -> anyhow::Result<Client> {
        let [data_dir, api_socket, config] =
            [self.data_dir, self.api_socket, self.config].map(Vec::from_iter);
        let (api, credentials) = (Vec::from_iter(self.api), self.credentials);
        NodesArgs { data_dir, api_socket, config, api, credentials }.client()
    }
}

/// The same flags, each as often as there are nodes to fail over to.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("node").required(true))]
pub struct NodesArgs {
    /// The node's data folder. Repeat it to fail over between nodes
    #[arg(long, value_name = "DIR", group = "node")]
    data_dir: Vec<PathBuf>,
    /// The node's API socket, if it is not in the data folder. May be repeated
    #[arg(long, value_name = "PATH", group = "node")]
    api_socket: Vec<PathBuf>,
    /// The node's config file. May be repeated
    #[arg(long, value_name = "FILE", group = "node")]
    config: Vec<PathBuf>,
    /// The address of a remote node's `api-listen`, as https://HOST:PORT. May be repeated, with one --token-file for all nodes or one for each
    #[arg(long, value_name = "URL", group = "node")]
    api: Vec<String>,
    #[command(flatten)]
    credentials: Credentials,
}

impl NodesArgs {
    pub fn client(self) -> anyhow::Result<Client> {
        let in_configs = self.config.iter().map(|config| Settings::api_socket_in(config));
        let sockets = in_configs.chain(self.api_socket.into_iter().map(Ok));
        let sockets = sockets.collect::<Result<Vec<_>, _>>()?.into_iter().map(Client::new);
        let clients = sockets.chain(self.data_dir.iter().map(Client::for_data_dir));
        let clients = clients.chain(self.credentials.clients(&self.api)?);
        clients.reduce(Client::or).ok_or_else(|| anyhow::anyhow!("no node is named"))
    }
}

impl Credentials {
    fn clients(&self, urls: &[String]) -> anyhow::Result<Vec<Client>> {
        anyhow::ensure!(
            self.token_file.len() <= 1 || self.token_file.len() == urls.len(),
            "give one --token-file for all nodes, or one for each --api"
        );
        let mut files = self.token_file.iter().cycle();
        let client = |url: &String| {
            let token = files.next().map(Token::read).transpose()?;
            Ok(Client::remote(url, token, self.ca_file.as_deref())?)
        };
        urls.iter().map(client).collect()
    }
}
