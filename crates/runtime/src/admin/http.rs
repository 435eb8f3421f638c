//! A node's HTTP port: `/metrics`, `/health` and `/ready`.

use std::io;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tokio::net::TcpListener;

use crate::admin::{NodeStatus, metrics};

/// A node that takes longer to describe itself is stuck.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const OPENMETRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves for ever. `status` is called for each request, and gives `None` if the node cannot say.
pub async fn serve_http<F, Answer>(listener: TcpListener, status: F) -> io::Result<()>
where
    F: Fn() -> Answer + Clone + Send + Sync + 'static,
    Answer: Future<Output = Option<NodeStatus>> + Send,
{
    let page = |render: fn(&NodeStatus) -> Response| {
        let status = status.clone();
        get(move || async move {
            match tokio::time::timeout(STATUS_TIMEOUT, status()).await {
                Ok(Some(status)) => render(&status),
                _ => unavailable("does not answer"),
            }
        })
    };
    let router = Router::new()
        .route("/metrics", page(|s| ([(CONTENT_TYPE, OPENMETRICS)], metrics(s)).into_response()))
        .route("/health", page(|_| "ok\n".into_response()))
        .route("/ready", page(readiness));
    axum::serve(listener, router).await
}

fn readiness(status: &NodeStatus) -> Response {
    status.unready_reason().map_or_else(|| "ready\n".into_response(), |why| unavailable(&why))
}

fn unavailable(why: &str) -> Response {
    (StatusCode::SERVICE_UNAVAILABLE, format!("the node {why}\n")).into_response()
}
