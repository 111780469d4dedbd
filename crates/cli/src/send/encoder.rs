//! Reads the encoder, over RTMP or from a pipe. Each of its connections is one feed.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use swarmcast_media::InputError;
use swarmcast_node::clock;
use swarmcast_rtmp::{Error, Refusal, Remedy, Session};

use super::feed::SharedFeed;

/// As long as an origin waits for a silent encoder.
const TIMEOUT: Duration = Duration::from_secs(10);
const READ_BYTES: usize = 16 << 10;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Hands each feed to every uplink. Clones share them.
#[derive(Clone)]
pub struct Outlets(Arc<Mutex<State>>);

struct State {
    uplinks: Vec<Sender<Arc<SharedFeed>>>,
    feed: Arc<SharedFeed>,
}

impl Outlets {
    pub fn new(uplinks: Vec<Sender<Arc<SharedFeed>>>) -> Self {
        Self(Arc::new(Mutex::new(State { uplinks, feed: Arc::default() })))
    }

    /// Ends the feed before, whose connection may have died unnoticed.
    fn begin(&self) -> Arc<SharedFeed> {
        let State { uplinks, feed } = &mut *self.0.lock();
        end(feed);
        *feed = Arc::default();
        feed.lock().origins = uplinks.len();
        uplinks.iter().for_each(|it| _ = it.send(feed.clone()));
        feed.clone()
    }

    /// The uplinks finish once they have delivered what has come.
    pub fn close(&self) {
        let state = &mut *self.0.lock();
        end(&state.feed);
        state.uplinks.clear();
    }
}

fn end(feed: &SharedFeed) {
    feed.change(|it| _ = it.ended.get_or_insert(clock::now()));
}

/// No origin will take the feed, so the encoder must be told.
#[derive(Debug, thiserror::Error)]
#[error("no origin takes the stream: {0}")]
struct Refused(String);

/// Returns whether the feed goes on.
fn keep(feed: &SharedFeed, bytes: Vec<u8>) -> Result<bool> {
    feed.change(|feed| {
        if let Some(reason) = feed.refusal(clock::now()) {
            bail!(Refused(reason.into()));
        }
        if feed.ended.is_none() && !bytes.is_empty() {
            feed.push(clock::now(), bytes)?;
        }
        Ok(feed.ended.is_none())
    })
}

/// No bytes at the end.
fn read(input: &mut impl Read) -> std::io::Result<Vec<u8>> {
    let mut buffer = [0; READ_BYTES];
    loop {
        match input.read(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            len => return Ok(buffer[..len?].into()),
        }
    }
}

pub fn read_pipe(mut pipe: impl Read, outlets: &Outlets) -> Result<()> {
    let feed = outlets.begin();
    while let Some(bytes) = Some(read(&mut pipe)?).filter(|it| !it.is_empty())
        && keep(&feed, bytes)?
    {}
    let feed = feed.lock();
    match feed.start_for(0) {
        None if feed.len == 0 => bail!(InputError::Empty),
        None if feed.oldest() == 0 => bail!(InputError::NoStart),
        _ => Ok(()),
    }
}

/// Takes any encoder that shows the `key`, for ever. The newest takes the place of any other.
pub fn listen(listener: &TcpListener, key: Option<&str>, outlets: &Outlets) -> Result<()> {
    loop {
        let Ok((stream, _)) = listener.accept() else {
            thread::sleep(ACCEPT_RETRY);
            continue;
        };
        let session = key.map_or_else(|| Session::admitting(|_| Ok(())), Session::new);
        let outlets = outlets.clone();
        // If there is no thread to spare, the connection is closed.
        let _ = thread::Builder::new().spawn(move || {
            let mut feed = None;
            let outcome = read_encoder(stream, session, &outlets, &mut feed);
            feed.as_deref().map(end);
            match outcome {
                Err(why)
                    if why.is::<InputError>()
                        || why.is::<Refused>()
                        || why.downcast_ref() == Some(&Error::WrongKey) =>
                {
                    tracing::warn!("Refused an encoder: {why}.");
                }
                _ if feed.is_some() => tracing::info!("The encoder has gone."),
                _ => {}
            }
        });
    }
}

/// Its `feed` begins once it has shown the key.
fn read_encoder(
    mut stream: TcpStream,
    mut session: Session,
    outlets: &Outlets,
    feed: &mut Option<Arc<SharedFeed>>,
) -> Result<()> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    while let Some(bytes) = Some(read(&mut stream)?).filter(|it| !it.is_empty()) {
        let outcome = session.handle_input(&bytes);
        if session.is_publishing() && session.feed().is_none() {
            let feed = feed.get_or_insert_with(|| {
                tracing::info!("An encoder has connected.");
                outlets.begin()
            });
            feed.lock().kbps = session.declared_kbps();
            let goes_on = keep(feed, session.take_stream()).inspect_err(|why| {
                session.refuse(&Refusal::new(Remedy::Stop, &why.to_string()));
                let _ = stream.write_all(&session.take_replies());
            });
            if !goes_on? {
                break;
            }
        }
        stream.write_all(&session.take_replies())?;
        outcome?;
    }
    Ok(())
}
