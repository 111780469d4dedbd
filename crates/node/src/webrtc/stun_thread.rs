//! A thread that tells browsers their addresses, so that video and heartbeats never wait behind
//! that. A join brings dozens of such requests. See journals 1083 and 1172.

use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use swarmcast_proto::connection::Transmit;
use swarmcast_proto::webrtc::is_tab;

use super::stun_server::StunServer;
use super::stun_strangers::Strangers;
use crate::{Admission, Socket, Udp, clock};

/// While requests keep coming, they are read this often, since a wake-up costs more than a request.
const BATCH_TIME: Duration = Duration::from_millis(4);
/// How soon the thread notices that its node has gone.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// The thread ends soon after this is dropped.
pub(super) struct StunThread {
    _alive: Arc<()>,
}

impl StunThread {
    /// One of `count` such threads.
    pub fn start(
        socket: Udp,
        server: StunServer,
        admission: Admission,
        count: usize,
    ) -> io::Result<Self> {
        let alive = Arc::new(());
        let owner = Arc::downgrade(&alive);
        // Once the socket is closed, the kernel gives the requests to the node's own again.
        let run = move || {
            crate::tcp::give_way(count);
            _ = serve(socket, server, &admission, Strangers::new(clock::now(), count), &owner)
        };
        thread::Builder::new().name("stun".into()).spawn(run)?;
        Ok(Self { _alive: alive })
    }
}

fn serve(
    mut socket: Udp,
    mut server: StunServer,
    admission: &Admission,
    mut strangers: Strangers,
    owner: &Weak<()>,
) -> io::Result<()> {
    let mut replies = Vec::new();
    while owner.strong_count() > 0 {
        let (now, mut received) = (clock::now(), 0);
        let is_refusing = admission.is_refusing(now);
        socket.receive(|from, request| {
            received += 1;
            let is_welcome =
                || !is_refusing || admission.knows(from.ip()) || strangers.admit(now, from.ip());
            if !is_tab(from)
                && let Some(reply) = server.reply(now, from, request, is_welcome)
            {
                replies.push((from, reply));
            }
        })?;
        socket.send(replies.iter().map(|(to, reply)| Transmit::new(*to, reply)));
        replies.clear();
        server.report(now);
        if received == 0 {
            socket.wait(LONGEST_WAIT)?;
        } else if !socket.may_have_more() {
            thread::sleep(BATCH_TIME);
        }
    }
    Ok(())
}
