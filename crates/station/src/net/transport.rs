//! The bytes beneath TLS.

use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use relaywood_proto::StationId;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// A whole roster may turn to one council member at once.
const BACKLOG: u32 = 4096;

/// A connection's bytes, in order.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// The future of a transport's result.
pub type Pending<'a, T> = Pin<Box<dyn Future<Output = io::Result<T>> + Send + 'a>>;

/// A way to reach other stations. It is called on the station's runtime, and trusted with nothing.
pub trait Transport: Send + Sync {
    /// Starts taking connections.
    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;
    /// Connects to `peer`, which the roster places at `address`.
    fn dial<'a>(&'a self, peer: StationId, address: &'a str) -> Pending<'a, Box<dyn Stream>>;
}

/// A source of incoming connections.
pub trait Listener: Send {
    /// The next connection, and where it comes from. An error is the listener's, never one caller's.
    fn accept(&mut self) -> Pending<'_, (Box<dyn Stream>, IpAddr)>;
}

/// TCP, set up for short queues.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tcp;

impl Transport for Tcp {
    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Box::new(socket.listen(BACKLOG)?))
    }

    fn dial<'a>(&'a self, _: StationId, address: &'a str) -> Pending<'a, Box<dyn Stream>> {
        Box::pin(async move { with_short_queues(TcpStream::connect(address).await?) })
    }
}

impl Listener for TcpListener {
    fn accept(&mut self) -> Pending<'_, (Box<dyn Stream>, IpAddr)> {
        Box::pin(async {
            loop {
                // A caller can hang up before it is accepted, or before its socket is set up.
                let (stream, from) = match TcpListener::accept(self).await {
                    Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
                    accepted => accepted?,
                };
                if let Ok(stream) = with_short_queues(stream) {
                    return Ok((stream, from.ip()));
                }
            }
        })
    }
}

fn with_short_queues(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    // What waits in the kernel can be neither overtaken nor merged, so little is let in.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(16 << 10)?;
    Ok(Box::new(stream))
}

/// The bytes that a station has sent and received, TLS included.
#[derive(Default)]
pub(crate) struct Traffic {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
}

/// A stream whose bytes are added to the station's traffic.
pub(crate) struct Counted {
    pub stream: Box<dyn Stream>,
    pub traffic: Arc<Traffic>,
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        let len = buffer.filled().len() - before;
        self.traffic.received_bytes.fetch_add(len as u64, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Counted {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let len = ready!(Pin::new(&mut self.stream).poll_write(cx, bytes))?;
        self.traffic.sent_bytes.fetch_add(len as u64, Ordering::Relaxed);
        Poll::Ready(Ok(len))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
