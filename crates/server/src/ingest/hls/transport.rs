//! TCP for the HTTP client, with all that it sends counted against the cap. See journal 287.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, LazyBuffers, NextTimeout, Transport,
};

use crate::Egress;
use crate::tcp::SentMeter;

/// In place of the client's own, whose socket we could not ask what it has sent.
pub struct MeteredConnector(pub Egress);

pub struct MeteredTransport {
    stream: TcpStream,
    meter: SentMeter,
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

impl MeteredConnector {
    /// Each of the `addresses` has half of the time that is left, and the last has it all.
    fn dial(&self, addresses: &[SocketAddr], time: Duration) -> io::Result<(TcpStream, SentMeter)> {
        let (began, mut last_error) = (Instant::now(), ErrorKind::ConnectionRefused.into());
        for (index, &address) in addresses.iter().enumerate() {
            let left = time.saturating_sub(began.elapsed());
            let share = if index + 1 < addresses.len() { left / 2 } else { left };
            let meter = SentMeter::for_upstream(self.0.clone(), address);
            match TcpStream::connect_timeout(&address, share.max(Duration::from_millis(1))) {
                Ok(stream) => return Ok((stream, meter)),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }
}

impl<In: Transport> Connector<In> for MeteredConnector {
    type Out = Either<In, MeteredTransport>;

    fn connect(
        &self,
        ConnectionDetails { addrs, timeout, config, .. }: &ConnectionDetails,
        through_proxy: Option<In>,
    ) -> Result<Option<Self::Out>, ureq::Error> {
        // The connection to the proxy itself was made here too.
        if let Some(tunnel) = through_proxy {
            return Ok(Some(Either::A(tunnel)));
        }
        let time = patience(*timeout)?.unwrap_or(super::PLAYLIST_TIMEOUT);
        let (stream, meter) = self.dial(addrs, time).map_err(|error| explain(error, *timeout))?;
        stream.set_nodelay(true)?;
        let buffers = LazyBuffers::new(config.input_buffer_size(), config.output_buffer_size());
        Ok(Some(Either::B(MeteredTransport { stream, meter, buffers })))
    }
}

impl Transport for MeteredTransport {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.stream.set_write_timeout(patience(timeout)?)?;
        let written = self.stream.write_all(&self.buffers.output()[..amount]);
        self.meter.settle_for_encoder(&self.stream);
        written.map_err(|error| explain(error, timeout))
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        // Some systems refuse this once the peer has closed, and the read then does not wait anyway.
        let _ = self.stream.set_read_timeout(patience(timeout)?);
        self.meter.pause_while_in_debt();
        let read = loop {
            match self.stream.read(self.buffers.input_append_buf()) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                read => break read,
            }
        };
        self.meter.settle_for_encoder(&self.stream);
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

impl Drop for MeteredTransport {
    fn drop(&mut self) {
        self.meter.settle_for_encoder(&self.stream);
    }
}

impl std::fmt::Debug for MeteredConnector {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        to.write_str("MeteredConnector")
    }
}

impl std::fmt::Debug for MeteredTransport {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.stream.fmt(to)
    }
}
