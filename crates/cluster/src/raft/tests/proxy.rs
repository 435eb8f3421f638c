//! Stands between two nodes, so that a test can cut them apart.

use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// Forwards connections to `target`. A cut silences them, and closes them only when it heals.
pub async fn forward(listener: TcpListener, target: SocketAddr, is_cut: watch::Receiver<bool>) {
    while let Ok((mut caller, _)) = listener.accept().await {
        let mut is_cut = is_cut.clone();
        tokio::spawn(async move {
            let mut callee = None;
            let copy = async {
                let callee = callee.insert(TcpStream::connect(target).await?);
                caller.set_nodelay(true).and(callee.set_nodelay(true))?;
                tokio::io::copy_bidirectional(&mut caller, callee).await
            };
            tokio::select! {
                biased;
                _ = is_cut.wait_for(|&cut| cut) => {}
                _ = copy => return,
            }
            is_cut.wait_for(|&cut| !cut).await.ok();
        });
    }
}
