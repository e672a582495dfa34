//! The monitor's HTTP side.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use super::Sources;
use crate::Result;
use crate::net::Lobby;

/// The overview is made at most this often, however many are looking.
const FRESH_FOR: Duration = Duration::from_millis(400);
/// Viewers share the process's file descriptors with the station, and must never use them up. This many
/// may be silent, and as many again may have begun a request.
const MAX_CONNECTIONS: usize = 64;
const MAX_CONNECTION_TIME: Duration = Duration::from_secs(10);
const UNKNOWN_HOST: &str =
    "this station does not go by that name: use its address, or add the name to `monitor_hosts`\n";
const TEXT: &str = "text/plain; charset=utf-8";

/// The page: path, content type and text.
const FILES: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/style.css", "text/css", include_str!("page/style.css")),
    ("/main.js", "text/javascript", include_str!("page/main.js")),
    ("/common.js", "text/javascript", include_str!("page/common.js")),
    ("/tree.js", "text/javascript", include_str!("page/tree.js")),
    ("/chart.js", "text/javascript", include_str!("page/chart.js")),
];

/// Answers requests until the sender of `stopped` is dropped.
pub(super) fn serve(
    listener: std::net::TcpListener,
    sources: Arc<Sources>,
    stopped: oneshot::Receiver<()>,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        tokio::spawn(accept_connections(TcpListener::from_std(listener)?, sources));
        stopped.await.ok();
        Ok(())
    })
}

async fn accept_connections(listener: TcpListener, sources: Arc<Sources>) {
    let lobbies = Arc::new([(); 2].map(|()| Lobby::new(MAX_CONNECTIONS)));
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (lobbies, sources) = (lobbies.clone(), sources.clone());
        tokio::spawn(timeout(MAX_CONNECTION_TIME, async move {
            let [silent, asking] = &*lobbies;
            silent.host(from.ip(), stream.readable()).await?;
            asking.host(from.ip(), serve_connection(stream, sources)).await
        }));
        yield_now().await;
    }
}

async fn serve_connection(stream: TcpStream, sources: Arc<Sources>) -> io::Result<()> {
    let service =
        service_fn(|request| std::future::ready(Ok::<_, Infallible>(sources.answer(&request))));
    let mut http = http1::Builder::new();
    let connection = http.keep_alive(false).serve_connection(TokioIo::new(stream), service);
    connection.await.map_err(io::Error::other)
}

impl Sources {
    fn answer<Body>(&self, request: &Request<Body>) -> Response<Full<Bytes>> {
        if !request.headers().get_all(HOST).iter().all(|host| self.hosts.allow(host.as_bytes())) {
            return respond(StatusCode::MISDIRECTED_REQUEST, TEXT, UNKNOWN_HOST);
        }
        if !matches!(*request.method(), Method::GET | Method::HEAD) {
            return respond(StatusCode::METHOD_NOT_ALLOWED, TEXT, "the monitor is read-only\n");
        }
        let made = match request.uri().path() {
            "/overview.json" => self.overview_json().map(|json| ("application/json", json)),
            "/metrics" => self.metrics().map(|text| (prometheus::TEXT_FORMAT, text.into())),
            "/health" => match self.ailment() {
                Some(why) => return respond(StatusCode::SERVICE_UNAVAILABLE, TEXT, why + "\n"),
                None => Ok((TEXT, "ok\n".into())),
            },
            path => match FILES.into_iter().find(|file| file.0 == path) {
                Some((_, kind, text)) => Ok((kind, text.into())),
                None => return respond(StatusCode::NOT_FOUND, TEXT, "no such page\n"),
            },
        };
        match made {
            Ok((kind, body)) => respond(StatusCode::OK, kind, body),
            Err(error) => respond(StatusCode::SERVICE_UNAVAILABLE, TEXT, error.to_string()),
        }
    }

    fn overview_json(&self) -> Result<Bytes> {
        let mut latest = self.latest_overview.lock();
        if let Some((_, json)) = latest.as_ref().filter(|(made, _)| made.elapsed() < FRESH_FOR) {
            return Ok(json.clone());
        }
        let json = serde_json::to_vec(&self.overview()?).expect("an overview always encodes");
        Ok(latest.insert((Instant::now(), json.into())).1.clone())
    }
}

fn respond(status: StatusCode, kind: &str, body: impl Into<Bytes>) -> Response<Full<Bytes>> {
    Response::builder()
        .status(status)
        .header(CONTENT_TYPE, kind)
        .header(CACHE_CONTROL, "no-store")
        .header(CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:")
        .body(Full::new(body.into()))
        .expect("the headers are constants")
}
