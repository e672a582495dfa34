//! The monitor's HTTP side.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Desk;
use crate::Result;

/// The overview is made at most this often, however many are looking.
const FRESH_FOR: Duration = Duration::from_millis(400);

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
    desk: Arc<Desk>,
    stopped: oneshot::Receiver<()>,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let server = axum::serve(tokio::net::TcpListener::from_std(listener)?, routes(desk));
        tokio::select! {
            ended = server.into_future() => ended,
            _ = stopped => Ok(()),
        }
    })
}

fn routes(desk: Arc<Desk>) -> Router {
    let mut router = Router::new();
    for (path, kind, text) in FILES {
        router = router.route(path, get(move || async move { answer(kind, Ok(text)) }));
    }
    let cache = Mutex::new(None);
    let route = |make: Arc<dyn Fn(&Desk) -> Response + Send + Sync>| {
        let desk = desk.clone();
        get(move || async move { make(&desk) })
    };
    let overview = move |desk: &Desk| answer("application/json", overview(desk, &mut cache.lock()));
    let metrics = |desk: &Desk| answer(prometheus::TEXT_FORMAT, desk.metrics());
    router
        .route("/overview.json", route(Arc::new(overview)))
        .route("/metrics", route(Arc::new(metrics)))
        .route("/health", route(Arc::new(health)))
}

fn overview(desk: &Desk, cache: &mut Option<(Instant, Bytes)>) -> Result<Bytes> {
    if let Some((_, json)) = cache.as_ref().filter(|(made, _)| made.elapsed() < FRESH_FOR) {
        return Ok(json.clone());
    }
    let json = serde_json::to_vec(&desk.overview()?).expect("an overview always encodes");
    Ok(cache.insert((Instant::now(), json.into())).1.clone())
}

fn health(desk: &Desk) -> Response {
    match desk.ailment() {
        Some(ailment) => (StatusCode::SERVICE_UNAVAILABLE, ailment + "\n").into_response(),
        None => "ok\n".into_response(),
    }
}

fn answer(kind: &'static str, body: Result<impl IntoResponse>) -> Response {
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:"),
    ];
    match body {
        Ok(body) => (headers, body).into_response(),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()).into_response(),
    }
}
