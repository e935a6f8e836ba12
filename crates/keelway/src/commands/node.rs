//! The flags that name a running node, for the commands that use its API.

use std::path::PathBuf;

use keelway_client::Client;
use keelway_node::Settings;

/// Which node to talk to.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct NodeArgs {
    /// The node's data folder
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The node's API socket, if it is not in the data folder
    #[arg(long, value_name = "PATH")]
    api_socket: Option<PathBuf>,
    /// The node's config file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl NodeArgs {
    pub fn client(self) -> anyhow::Result<Client> {
        Ok(match (self.config, self.api_socket) {
            (Some(config), _) => Client::new(Settings::api_socket_in(&config)?),
            (_, Some(socket)) => Client::new(socket),
            _ => Client::for_data_dir(self.data_dir.unwrap_or_default()),
        })
    }
}

/// The same flags, each as often as there are nodes to fail over to.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct NodesArgs {
    /// The node's data folder; repeat it to fail over between nodes
    #[arg(long, value_name = "DIR")]
    data_dir: Vec<PathBuf>,
    /// The node's API socket, if it is not in the data folder; may be repeated too
    #[arg(long, value_name = "PATH")]
    api_socket: Vec<PathBuf>,
    /// The node's config file; may be repeated too
    #[arg(long, value_name = "FILE")]
    config: Vec<PathBuf>,
}

impl NodesArgs {
    pub fn client(self) -> anyhow::Result<Client> {
        let in_configs = self.config.iter().map(|config| Settings::api_socket_in(config));
        let sockets = in_configs.chain(self.api_socket.into_iter().map(Ok));
        let sockets = sockets.collect::<Result<Vec<_>, _>>()?.into_iter().map(Client::new);
        let clients = sockets.chain(self.data_dir.iter().map(Client::for_data_dir));
        clients.reduce(Client::or).ok_or_else(|| anyhow::anyhow!("no node is named"))
    }
}
