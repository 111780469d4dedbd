//! HTTPS requests that a server makes itself, which count against its cap.

use std::io;

use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Bytes;
use hyper::client::conn::http1::handshake;
use hyper::{Request, Response, header};
use hyper_util::rt::TokioIo;
use tokio_rustls::rustls::pki_types::ServerName;

use super::connect::TLS;
use crate::{Egress, tcp};

const MAX_BODY_BYTES: usize = 256 << 10;

/// Sends `request`, whose URI is a whole `https://` address, on a connection of its own.
pub async fn request(request: Request<Bytes>, egress: &Egress) -> io::Result<Response<Bytes>> {
    let (mut head, body) = request.into_parts();
    let url = std::mem::take(&mut head.uri);
    let (Some("https"), Some(authority)) = (url.scheme_str(), url.authority()) else {
        return Err(io::Error::other(format!("{url} is not an https:// address")));
    };
    head.uri = url.path_and_query().cloned().map(Into::into).unwrap_or_default();
    head.headers.insert(header::HOST, authority.as_str().parse().map_err(io::Error::other)?);

    let host = authority.host().trim_matches(['[', ']']);
    let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    let stream = tcp::connect(host, authority.port_u16().unwrap_or(443), egress).await?;
    let stream = TokioIo::new(TLS.connect(name, stream).await?);
    let (mut sender, connection) = handshake(stream).await.map_err(io::Error::other)?;
    tokio::spawn(connection);
    let response = sender.send_request(Request::from_parts(head, Full::new(body))).await;
    let (head, body) = response.map_err(io::Error::other)?.into_parts();
    let body = Limited::new(body, MAX_BODY_BYTES).collect().await.map_err(io::Error::other)?;
    Ok(Response::from_parts(head, body.to_bytes()))
}
