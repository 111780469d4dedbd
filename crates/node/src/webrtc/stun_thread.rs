//! A thread that tells browsers their addresses, so that video and heartbeats never wait behind
//! that. A join brings about 300 such requests. See journal 1083.

use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use swarmcast_proto::connection::Transmit;
use swarmcast_proto::webrtc::is_tab;

use super::stun_server::StunServer;
use crate::egress::TokenBucket;
use crate::{Admission, Egress, Socket, Udp, clock};

/// While requests keep coming, they are read this often, since a wake-up costs more than a request.
const BATCH_TIME: Duration = Duration::from_millis(1);
/// While the gateway is refusing callers, addresses that it has not let in get this many answers a
/// second. That covers a browser's first request, and viewers who called by the other version of IP.
const STRANGERS_PER_SEC: f64 = 20_000.0;
const STRANGERS_BURST: f64 = 2_000.0;
/// How soon the thread notices that its node has gone.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// The thread ends soon after this is dropped.
pub(super) struct StunThread {
    _alive: Arc<()>,
}

impl StunThread {
    pub fn start(
        socket: Udp,
        server: StunServer,
        egress: Egress,
        admission: Admission,
    ) -> io::Result<Self> {
        let alive = Arc::new(());
        let owner = Arc::downgrade(&alive);
        // Once the socket is closed, the kernel gives the requests to the node's own again.
        let run = move || _ = serve(socket, server, &egress, &admission, &owner);
        thread::Builder::new().name("stun".into()).spawn(run)?;
        Ok(Self { _alive: alive })
    }
}

fn serve(
    mut socket: Udp,
    mut server: StunServer,
    egress: &Egress,
    admission: &Admission,
    owner: &Weak<()>,
) -> io::Result<()> {
    let mut strangers = TokenBucket::empty(STRANGERS_PER_SEC, STRANGERS_BURST, clock::now());
    let mut replies = Vec::new();
    while owner.strong_count() > 0 {
        let (now, mut received) = (clock::now(), 0);
        let is_shedding = admission.is_shedding(now);
        socket.receive(|from, request| {
            received += 1;
            let is_welcome =
                || !is_shedding || admission.knows(from.ip()) || strangers.try_take(now, 1);
            if !is_tab(from)
                && let Some(reply) = server.reply(now, from, request, is_welcome)
                && egress.take(clock::now(), Transmit::new(from, &reply).ip_len())
            {
                replies.push((from, reply));
            }
        })?;
        socket.send(replies.iter().map(|(to, reply)| Transmit::new(*to, reply)));
        replies.clear();
        if received == 0 {
            socket.wait(LONGEST_WAIT)?;
        } else if !socket.may_have_more() {
            thread::sleep(BATCH_TIME);
        }
    }
    Ok(())
}
