//! Many streams' sockets on one port, under one cap. Any role can run on each. See journal 1230.

use std::time::Duration;
use std::{io, thread};

use super::WebRtc;
use super::first_byte::{DTLS, RTP, STUN};
use super::send_queue::SendQueue;
use super::stun::Binding;
use super::usage::Usage;
use crate::udp::Addressee;
use crate::{Socket, StreamTag, Udp};

const LONGEST_WAIT: Duration = Duration::from_secs(10);

impl WebRtc<Udp> {
    /// From now on a thread reads the port for those that [share](Self::share) it. This socket
    /// must no longer be read. The thread ends only if the port fails.
    pub fn start_sharing(&mut self) -> io::Result<thread::JoinHandle<io::Error>> {
        let mut reader = self.socket.reader()?;
        thread::Builder::new().name("port".into()).spawn(move || {
            loop {
                if let Err(error) =
                    reader.wait(LONGEST_WAIT).and_then(|()| reader.dispatch(addressee))
                {
                    return error;
                }
            }
        })
    }

    /// A socket for the stream with this `tag`, on the same port and under the same cap.
    pub fn share(&self, tag: StreamTag, max_channels: usize) -> io::Result<Self> {
        let mut socket = Self::new(self.socket.share(tag)?, max_channels, None)?;
        socket.queue = SendQueue::new(self.egress().clone());
        socket.usage = Some(Usage::default());
        socket.set_tag(Some(tag));
        Ok(socket)
    }

    /// On a shared port: how many requests viewers have made since the last call.
    pub fn take_calls(&mut self) -> u32 {
        self.usage.as_mut().map_or(0, |it| std::mem::take(&mut it.calls))
    }

    /// On a shared port: the IP bytes so far that no stream's socket sent, which are mostly TCP.
    pub fn common_bytes(&self) -> u64 {
        self.usage.as_ref().map_or(0, |it| it.used.common)
    }

    /// Has this `share` of [those bytes](Self::common_bytes) count as its own from now on.
    pub fn set_common_share(&mut self, share: f64) {
        if let Some(usage) = &mut self.usage {
            usage.update(&self.queue.egress, self.socket.sent_on_shared_port());
            usage.common_share = share;
        }
    }
}

fn addressee(datagram: &[u8]) -> Option<Addressee> {
    match datagram.first().filter(|_| datagram.len() <= super::MAX_DATAGRAM_BYTES)? {
        first if STUN.contains(first) => match Binding::parse(datagram)?.ufrag() {
            Some(ufrag) => StreamTag::of_ufrag(ufrag).map(Addressee::Stream),
            None => Some(Addressee::Any),
        },
        first if DTLS.contains(first) || RTP.contains(first) => Some(Addressee::ByPath),
        _ => StreamTag::read(datagram).map(Addressee::Stream),
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    fn received(socket: &mut WebRtc) -> Vec<Vec<u8>> {
        let mut all = Vec::new();
        socket.wait(Duration::from_secs(60)).unwrap();
        socket.receive(|_, datagram| all.push(datagram.to_vec())).unwrap();
        all
    }

    #[test]
    fn room_that_is_kept_free_paces_a_stream_but_is_not_counted_as_sent() {
        let mut port =
            WebRtc::new(Udp::bind(([127, 0, 0, 1], 0).into()).unwrap(), 0, None).unwrap();
        let mut stream = port.share(StreamTag([1; 4]), 0).unwrap();
        stream.set_common_share(0.5);
        port.egress().charge_essential(crate::clock::now(), 1_000);
        port.egress().count_reserved(600);
        assert_eq!((port.take_overhead(), port.sent()), (1_600, Some(1_000)));
        assert_eq!((stream.take_overhead(), stream.sent()), (800, Some(500)));
    }

    #[test]
    fn a_stream_gets_only_its_own_datagrams_even_while_another_is_flooded_and_reads_nothing() {
        let mut port =
            WebRtc::new(Udp::bind(([127, 0, 0, 1], 0).into()).unwrap(), 0, None).unwrap();
        let tags = [StreamTag([1; 4]), StreamTag([2; 4])];
        let [mut flooded, mut quiet] = tags.map(|tag| port.share(tag, 0).unwrap());
        assert!(port.share(tags[0], 0).is_err());
        port.start_sharing().unwrap();
        let caller = UdpSocket::bind("127.0.0.1:0").unwrap();
        caller.connect(port.beneath().local_addr().unwrap()).unwrap();
        let send = |datagram: &[u8]| _ = caller.send(datagram).unwrap();
        for round in 0..100 {
            (0..50).for_each(|_| send(&tags[0].wrap(&[4, 1]).unwrap()));
            send(&[4, 2]);
            send(&StreamTag([3; 4]).wrap(&[4, 3]).unwrap());
            send(&tags[1].wrap(&[4, 4, round]).unwrap());
            assert_eq!(received(&mut quiet), [[4, 4, round]]);
        }
        assert_eq!(received(&mut flooded)[0], [4, 1]);
    }
}
