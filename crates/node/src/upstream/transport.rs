//! TCP for the HTTP client, in place of its own, which tries one address at a time and hides its socket.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, LazyBuffers, NextTimeout, Transport,
};

use super::dial::dial;

/// For a request that has no limit of its own.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);

/// Counts what one connection sends. A viewer, which has no cap to keep to here, uses `()`.
pub trait Meter: Send + Sync + 'static {
    /// Is called before each read, which sends acknowledgements.
    fn wait_for_allowance(&mut self) {}

    /// Is called after whatever may have sent something.
    fn settle(&mut self, _stream: &TcpStream) {}
}

impl Meter for () {}

/// Its function makes the [`Meter`] for each address that is tried.
pub(super) struct MeteredConnector<F>(pub F);

pub(super) struct MeteredTransport<M: Meter> {
    stream: TcpStream,
    meter: M,
    buffers: LazyBuffers,
}

/// The time that is left, if there is a limit.
fn patience(timeout: NextTimeout) -> Result<Option<Duration>, ureq::Error> {
    match timeout.after.is_zero() {
        true => Err(ureq::Error::Timeout(timeout.reason)),
        false => Ok(timeout.not_zero().map(|left| *left)),
    }
}

fn explain(error: io::Error, timeout: NextTimeout) -> ureq::Error {
    match error.kind() {
        ErrorKind::TimedOut | ErrorKind::WouldBlock => ureq::Error::Timeout(timeout.reason),
        _ => error.into(),
    }
}

impl<In: Transport, M: Meter, F> Connector<In> for MeteredConnector<F>
where
    F: Fn(SocketAddr) -> M + Send + Sync + 'static,
{
    type Out = Either<In, MeteredTransport<M>>;

    fn connect(
        &self,
        ConnectionDetails { addrs, timeout, config, .. }: &ConnectionDetails,
        through_proxy: Option<In>,
    ) -> Result<Option<Self::Out>, ureq::Error> {
        // The connection to the proxy itself was made here too.
        if let Some(tunnel) = through_proxy {
            return Ok(Some(Either::A(tunnel)));
        }
        let time = patience(*timeout)?.unwrap_or(CONNECT_TIMEOUT);
        let (stream, meter) =
            dial(addrs, time, &self.0).map_err(|error| explain(error, *timeout))?;
        stream.set_nodelay(true)?;
        let buffers = LazyBuffers::new(config.input_buffer_size(), config.output_buffer_size());
        Ok(Some(Either::B(MeteredTransport { stream, meter, buffers })))
    }
}

impl<M: Meter> Transport for MeteredTransport<M> {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.stream.set_write_timeout(patience(timeout)?)?;
        let written = self.stream.write_all(&self.buffers.output()[..amount]);
        self.meter.settle(&self.stream);
        written.map_err(|error| explain(error, timeout))
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        // Some systems refuse this once the peer has closed, and the read then does not wait anyway.
        let _ = self.stream.set_read_timeout(patience(timeout)?);
        self.meter.wait_for_allowance();
        let read = loop {
            match self.stream.read(self.buffers.input_append_buf()) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                read => break read,
            }
        };
        self.meter.settle(&self.stream);
        let amount = read.map_err(|error| explain(error, timeout))?;
        self.buffers.input_appended(amount);
        Ok(amount > 0)
    }

    /// A connection that is fit for another request has nothing to be read.
    fn is_open(&mut self) -> bool {
        let peeked = self.stream.set_nonblocking(true).and_then(|()| self.stream.peek(&mut [0]));
        peeked.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            && self.stream.set_nonblocking(false).is_ok()
    }
}

impl<M: Meter> Drop for MeteredTransport<M> {
    fn drop(&mut self) {
        self.meter.settle(&self.stream);
    }
}

impl<F> std::fmt::Debug for MeteredConnector<F> {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        to.write_str("MeteredConnector")
    }
}

impl<M: Meter> std::fmt::Debug for MeteredTransport<M> {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.stream.fmt(to)
    }
}
