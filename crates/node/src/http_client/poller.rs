//! Requests that are made again and again, on a connection that stays open.

use std::io;

use hyper::Uri;
use parking_lot::Mutex;
use tokio::runtime::Builder;

use super::Detached;
use super::probe::{Call, Connection, Reply, exchange, open};

/// On a new connection, each request would risk the second that a lost SYN costs, and start slowly.
#[derive(Default)]
pub struct Poller {
    /// With the address for which it was opened.
    open: Option<(Uri, Connection)>,
    runtime: Detached,
}

impl Poller {
    /// Makes a `call`, which must be safe to repeat.
    pub fn send(&mut self, call: Call) -> io::Result<Reply> {
        let url: Uri = call.url.parse().map_err(io::Error::other)?;
        let is_same = |it: &Uri| (it.scheme(), it.authority()) == (url.scheme(), url.authority());
        let kept = self.open.take().filter(|(opened_for, _)| is_same(opened_for));
        let runtime = match &mut self.runtime.0 {
            Some(runtime) => runtime,
            none => none.insert(Builder::new_current_thread().enable_all().build()?),
        };
        let (connection, reply) = runtime.block_on(send_on(kept.map(|(_, it)| it), &url, &call))?;
        self.open = Some((url, connection));
        Ok(reply)
    }
}

/// The same for callers that must not block, and that call one server several at a time.
#[derive(Default)]
pub struct Pool(Mutex<Vec<Connection>>);

impl Pool {
    /// Makes a `call`, which must be safe to repeat.
    pub async fn send(&self, call: Call<'_>) -> io::Result<Reply> {
        let (url, kept) = (call.url.parse().map_err(io::Error::other)?, self.0.lock().pop());
        let (connection, reply) = send_on(kept, &url, &call).await?;
        self.0.lock().push(connection);
        Ok(reply)
    }
}

async fn send_on(
    kept: Option<Connection>,
    url: &Uri,
    call: &Call<'_>,
) -> io::Result<(Connection, Reply)> {
    let work = async {
        // The server may have closed it meanwhile.
        if let Some(mut connection) = kept
            && let Ok(reply) = exchange(&mut connection, url, call).await
        {
            return Ok((connection, reply));
        }
        let mut connection = open(url).await?;
        exchange(&mut connection, url, call).await.map(|reply| (connection, reply))
    };
    tokio::time::timeout(call.timeout, work).await?
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_connection_is_used_until_the_server_closes_it() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = &format!("http://{}/", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for (nth, stream) in listener.incoming().flatten().enumerate().take(4) {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                for _ in lines.filter(String::is_empty).take(2) {
                    write!(&stream, "HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n{nth}").unwrap();
                }
            }
        });
        let (mut poller, timeout) = (Poller::default(), Duration::from_secs(60));
        let bodies = [(); 4].map(|()| {
            let (method, authorization, body) = ("GET", None, Vec::new());
            let call = Call { method, url, authorization, body, timeout, max_reply_bytes: 1 };
            poller.send(call).unwrap().body
        });
        assert_eq!(bodies.concat(), b"0011");
    }
}
