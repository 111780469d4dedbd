//! One WebSocket to a server, on a task of its own.

use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{Either, select};
use futures_util::{SinkExt, StreamExt};
use hyper::{Method, header};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use super::https::{Http, Route, TlsStream};
use super::quick_start;
use super::refusals::STATUS_TIMEOUT;

const READ_BUFFER_BYTES: usize = 1_500;
/// How long Chromium waits for a server to answer its closing handshake.
const CLOSING_TIME: Duration = Duration::from_secs(20);

pub enum SocketEvent {
    /// The server has answered `/status`, so the socket itself is being tried.
    Connecting,
    Open,
    Datagram(Vec<u8>),
    /// It has closed, or failed to open.
    Closed,
}

/// Dropping it closes the socket.
pub struct WebSocket(UnboundedSender<Message>);

impl WebSocket {
    /// If the server `is_in_doubt`, it must first answer an ordinary request. `page` leads to
    /// where the page came from, if that is one of the storm's servers.
    pub fn open(
        route: Route,
        page: Option<Route>,
        query: String,
        is_in_doubt: bool,
        tell: impl Fn(SocketEvent) + Send + Sync + 'static,
    ) -> Self {
        let (sender, outgoing) = mpsc::unbounded_channel();
        let ours = sender.downgrade();
        tokio::spawn(async move {
            let on_grant = || {
                tokio::spawn(quick_start::ask_time(route.clone(), ours.clone()));
                if let Some(page) = &page {
                    tokio::spawn(quick_start::fetch_module(page.clone()));
                }
            };
            let _ = run(&route, &query, is_in_doubt, outgoing, on_grant, &tell).await;
            tell(SocketEvent::Closed);
        });
        Self(sender)
    }

    /// Call it only once the socket is open.
    pub fn send(&self, message: Vec<u8>) {
        let _ = self.0.send(message.into());
    }
}

async fn run(
    route: &Route,
    query: &str,
    is_in_doubt: bool,
    mut outgoing: UnboundedReceiver<Message>,
    on_grant: impl Fn(),
    tell: &impl Fn(SocketEvent),
) -> Result<()> {
    // Boxed, so that an open socket does not go on holding room for its handshake.
    let opening = Box::pin(async {
        if is_in_doubt {
            timeout(STATUS_TIMEOUT, Http::new(route).fetch(Method::HEAD, "/status")).await??;
            tell(SocketEvent::Connecting);
        }
        handshake(route, query).await.map(Box::new)
    });
    let mut socket = match select(opening, pin!(outgoing.recv())).await {
        Either::Left((socket, _)) => socket?,
        Either::Right(_) => return Ok(()),
    };
    tell(SocketEvent::Open);
    loop {
        match select(pin!(outgoing.recv()), socket.next()).await {
            // A browser writes each message by itself.
            Either::Left((Some(message), _)) => socket.send(message).await?,
            Either::Left((None, _)) => break,
            Either::Right((Some(message), _)) => match message? {
                Message::Binary(datagram) => tell(SocketEvent::Datagram(datagram.to_vec())),
                Message::Text(text) if quick_start::is_grant(&text) => on_grant(),
                _ => {}
            },
            Either::Right((None, _)) => return Ok(()),
        }
    }
    socket.send(Message::Close(None)).await?;
    timeout(CLOSING_TIME, async { while let Some(Ok(_)) = socket.next().await {} }).await?;
    Ok(())
}

async fn handshake(route: &Route, query: &str) -> Result<WebSocketStream<TlsStream>> {
    let stream = route.connect().await?;
    let request = (route.request().uri(format!("wss://{}/signal{query}", route.to)))
        .header(header::CONNECTION, "Upgrade")
        .header(header::UPGRADE, "websocket")
        .header(header::PRAGMA, "no-cache")
        .header(header::CACHE_CONTROL, "no-cache")
        .header(header::ORIGIN, format!("https://{}", route.to))
        .header(header::SEC_WEBSOCKET_VERSION, "13")
        .header(header::SEC_WEBSOCKET_KEY, generate_key())
        .header(header::SEC_WEBSOCKET_EXTENSIONS, "permessage-deflate; client_max_window_bits")
        .body(())?;
    let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
    Ok(client_async_with_config(request, stream, Some(config)).await?.0)
}
