use braidstream_runtime::admin::{LinkStatus, NodeState, NodeStatus, serve_http};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

async fn get(status: Option<NodeStatus>, path: &str) -> String {
    ask(status, &format!("GET {path} HTTP/1.0\r\n\r\n"), false).await
}

async fn ask(status: Option<NodeStatus>, request: &str, half_closes: bool) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    tokio::spawn(serve_http(listener, move || std::future::ready(status.clone())));
    client.write_all(request.as_bytes()).await.unwrap();
    if half_closes {
        client.shutdown().await.unwrap();
    }
    let mut response = String::new();
    client.read_to_string(&mut response).await.unwrap();
    response
}

fn ready_node() -> NodeStatus {
    let mut status = NodeStatus { id: 4, incarnation: 1, map_version: 1, ..NodeStatus::default() };
    status.state = NodeState::Up;
    status.links.push(LinkStatus { peer: 2, up: true, lag_ms: 35, ..LinkStatus::default() });
    status.counters.stream_ends.insert("closed".into(), 6);
    status
}

#[tokio::test]
async fn a_loading_node_is_healthy_but_not_ready() {
    let loading = NodeStatus { loaded_bytes: 1, bytes_to_load: 4, ..NodeStatus::default() };
    assert!(get(Some(loading.clone()), "/health").await.contains("200 OK"));
    let response = get(Some(loading), "/ready").await;
    assert!(response.contains(" 503 ") && response.contains("loading (25%)"), "{response}");
    assert!(get(Some(ready_node()), "/ready").await.contains("200 OK"));
    assert!(get(None, "/health").await.contains(" 503 "));
}

#[tokio::test]
async fn metrics_carry_the_node_the_peer_and_the_reason() {
    let response = get(Some(ready_node()), "/metrics").await;
    for line in [
        r#"braidstream_link_lag_milliseconds{node="4",peer="2"} 35"#,
        r#"braidstream_stream_ends_total{node="4",reason="closed"} 6"#,
    ] {
        assert!(response.contains(line), "{response}");
    }
}

#[tokio::test]
async fn a_full_node_stays_ready_for_deletions() {
    let mut full = ready_node();
    full.usage.is_full = true;
    let response = get(Some(full), "/ready").await;
    assert!(response.contains("200 OK") && response.contains("is full"), "{response}");
}

#[tokio::test]
async fn load_balancers_default_checks_tell_readiness() {
    for request in [
        "OPTIONS / HTTP/1.0\r\n\r\n",
        "OPTIONS /ready HTTP/1.0\r\n\r\n",
        "HEAD /ready HTTP/1.1\r\nHost: node\r\n\r\n",
        "GET / HTTP/1.1\r\nHost: node\r\nConnection: keep-alive\r\n\r\n",
    ] {
        for half_closes in [false, true] {
            let answer = |status| ask(Some(status), request, half_closes);
            assert!(answer(ready_node()).await.contains("200 OK"), "{request}");
            assert!(answer(NodeStatus::default()).await.contains(" 503 "), "{request}");
        }
    }
}
