//! The HTTP port of a node or a gateway: `/metrics`, `/health` and `/ready`.

use std::io;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, on};
use braidstream_net::Acceptor;
use braidstream_node::panics::{Panicked, contain};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;

use crate::admin::{NodeStatus, metrics};

/// A node that takes longer to describe itself is stuck.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REQUEST_BYTES: usize = 16 << 10;
const OPENMETRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What a process says of itself.
pub trait Status: Send + 'static {
    const NAME: &str;

    fn metrics(&self) -> String;
    /// Why it is not ready, or else any harmless trouble that it has.
    fn readiness(&self) -> Result<Option<String>, String>;
}

impl Status for NodeStatus {
    const NAME: &str = "node";

    fn metrics(&self) -> String {
        metrics(self)
    }

    fn readiness(&self) -> Result<Option<String>, String> {
        let harmless = || Ok(self.conditions().first().map(|it| it.detail.to_string()));
        self.unready_reason().map_or_else(harmless, |why| Err(why.to_string()))
    }
}

/// [Serves](serve_http) on a thread of its own, for a process that has no tokio runtime.
pub fn spawn_http<S: Status>(
    listener: std::net::TcpListener,
    status: impl Fn() -> Option<S> + Clone + Send + Sync + 'static,
) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
    let serve =
        move || runtime.block_on(serve_http(listener, move || std::future::ready(status())));
    std::thread::Builder::new().name("http".into()).spawn(serve).map(drop)
}

/// Serves for ever. `status` is called for each request, and gives `None` if the process cannot say.
pub async fn serve_http<S: Status, F, Answer>(listener: TcpListener, status: F) -> io::Result<()>
where
    F: Fn() -> Answer + Clone + Send + Sync + 'static,
    Answer: Future<Output = Option<S>> + Send,
{
    let page = |render: fn(&S) -> Response| {
        let status = status.clone();
        // HAProxy checks with `OPTIONS`, and it and most others ask for `/`, unless told otherwise.
        on(MethodFilter::GET.or(MethodFilter::OPTIONS), move || async move {
            match tokio::time::timeout(STATUS_TIMEOUT, status()).await {
                Ok(Some(status)) => contain(|| render(&status))
                    .unwrap_or_else(|Panicked| StatusCode::INTERNAL_SERVER_ERROR.into_response()),
                _ => unavailable::<S>("does not answer"),
            }
        })
    };
    let router = Router::new()
        .route("/metrics", page(|s| ([(CONTENT_TYPE, OPENMETRICS)], s.metrics()).into_response()))
        .route("/health", page(|_| "ok\n".into_response()))
        .route("/ready", page(readiness))
        .route("/", page(readiness));
    serve(Acceptor::new(listener), router).await
}

/// A connection gets one request, and the time and room of a handshake. So idle ones neither use up
/// the descriptors nor lock anyone out.
async fn serve(mut acceptor: Acceptor, router: Router) -> ! {
    loop {
        let (incoming, service) =
            (acceptor.accept().await, TowerToHyperService::new(router.clone()));
        tokio::spawn(incoming.handshake(async move |socket| {
            let mut server = http1::Builder::new();
            server.keep_alive(false).half_close(true).max_buf_size(MAX_REQUEST_BYTES);
            server.serve_connection(TokioIo::new(socket), service).await.map_err(io::Error::other)
        }));
    }
}

fn readiness<S: Status>(status: &S) -> Response {
    match status.readiness() {
        Err(why) => unavailable::<S>(&why),
        Ok(Some(harmless)) => format!("ready, but the {} {harmless}\n", S::NAME).into_response(),
        Ok(None) => "ready\n".into_response(),
    }
}

fn unavailable<S: Status>(why: &str) -> Response {
    (StatusCode::SERVICE_UNAVAILABLE, format!("the {} {why}\n", S::NAME)).into_response()
}
