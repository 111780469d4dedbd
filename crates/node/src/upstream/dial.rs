//! Connects to whichever of a server's addresses answers first, as players do (RFC 8305).

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

/// An address has this long to itself, before the next is tried beside it.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// The first connection that opens within `time`, with what `on_attempt` gave for its address.
pub fn dial<T>(
    addresses: &[SocketAddr],
    time: Duration,
    on_attempt: impl FnMut(SocketAddr) -> T,
) -> io::Result<(TcpStream, T)> {
    race(addresses, time, on_attempt, |address, time| TcpStream::connect_timeout(&address, time))
}

fn race<S: Send + 'static, T>(
    addresses: &[SocketAddr],
    time: Duration,
    mut on_attempt: impl FnMut(SocketAddr) -> T,
    connect: fn(SocketAddr, Duration) -> io::Result<S>,
) -> io::Result<(S, T)> {
    let (began, (sender, outcomes)) = (Instant::now(), mpsc::channel());
    let (mut attempts, mut last_error) = (Vec::new(), ErrorKind::ConnectionRefused.into());
    for address in by_turns(addresses) {
        let Some(left) = time.checked_sub(began.elapsed()).filter(|it| !it.is_zero()) else {
            return Err(ErrorKind::TimedOut.into());
        };
        let (nth, sender) = (attempts.len(), sender.clone());
        attempts.push(on_attempt(address));
        thread::Builder::new().spawn(move || sender.send((nth, connect(address, left))).is_ok())?;
        match outcomes.recv_timeout(ATTEMPT_DELAY.min(left)) {
            Ok((nth, Ok(stream))) => return Ok((stream, attempts.swap_remove(nth))),
            Ok((_, Err(error))) => last_error = error,
            Err(_) => {}
        }
    }
    drop(sender);
    for (nth, outcome) in outcomes {
        match outcome {
            Ok(stream) => return Ok((stream, attempts.swap_remove(nth))),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// IPv6 and IPv4 take turns, since a whole family may be dead.
fn by_turns(addresses: &[SocketAddr]) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let mut ranked = Vec::from_iter(addresses.iter().map(|&address| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    }));
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_of_a_family_that_drops_every_packet_do_not_hold_up_the_other() {
        let dead = (1..=8).map(|nth| format!("[2001:db8::{nth}]:80"));
        let addresses =
            Vec::from_iter(dead.chain(["192.0.2.1:80".into()]).map(|it| it.parse().unwrap()));
        let connect = |address: SocketAddr, time| {
            if address.is_ipv6() {
                thread::sleep(time);
                return Err(ErrorKind::TimedOut.into());
            }
            Ok(address)
        };
        let (began, time) = (Instant::now(), Duration::from_secs(60));
        assert_eq!(race(&addresses, time, |it| it, connect).unwrap(), (addresses[8], addresses[8]));
        assert!(began.elapsed() < time / 4);
        assert_eq!(by_turns(&addresses)[..3], [0, 8, 1].map(|it| addresses[it]));
    }
}
