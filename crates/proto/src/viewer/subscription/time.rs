//! The origin's time, as it comes down from a parent.

use super::Subscription;
use crate::viewer::host::Host;
use crate::viewer::parents::ParentId;
use crate::wire::{DownstreamBody, NoncePath, SignedTime};
use crate::{Instant, Net};

impl Subscription {
    /// Passes a parent's answer on to the children who asked, and to the `host` if that did.
    #[cold]
    pub(super) fn on_time_proof(
        &mut self,
        now: Instant,
        slot: ParentId,
        (time, path): (Box<SignedTime>, &NoncePath),
        host: &mut Host,
        net: &mut impl Net,
    ) {
        let Self { flow, mesh, .. } = self;
        let children = flow.time_relay.answer(path);
        // A parent could have had a passive origin sign, whose time would displace the one that we need.
        let is_of_use = time.epoch == flow.receiver.cache.epoch().run();
        if !is_of_use || (children.is_empty() && !host.clock.awaits(path.nonce)) {
            return;
        }
        let is_genuine = time.answers(path.nonce, Some(path))
            && flow.stream.verify(&time.signed_bytes(&flow.stream), &time.signature);
        if !is_genuine {
            return flow.ban(slot, mesh, net);
        }
        mesh.parents.get_mut(slot).into_iter().for_each(|it| it.asked_time = Instant::LONG_AGO);
        for (conn, path) in children {
            flow.upload.sender.say(
                now,
                conn,
                DownstreamBody::TimeProof(time.clone(), path.into()),
                net,
            );
        }
        host.take_relayed_time(now, time, path, &flow.stream);
    }
}
