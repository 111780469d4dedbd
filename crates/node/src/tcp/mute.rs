//! Keeping the kernel from answering on a connection that is open. See journal 173.
//!
//! It acknowledges whatever arrives, and we can pay only afterwards. So a connection that draws such
//! replies while strangers are in debt is muted: a filter drops all that comes to it, until its
//! prefix can pay for a reply in advance. To an honest peer that is a moment's loss. So is every
//! connection of a group that has drawn too many between them. See journal 280.

use socket2::SockRef;
use swarmcast_proto::Instant;

use super::os;
use super::units::HEADER_BYTES;
use crate::Egress;
use crate::egress::Account;

/// What one connection's socket filter drops.
#[derive(Clone, Copy, Default)]
pub(super) struct Mute {
    is_muted: bool,
    ignores_fin: bool,
    has_sent_fin: bool,
    /// It has been muted in haste, and has no filter yet.
    lacks_filter: bool,
    /// The kernel's count of the segments without data that it has sent, when that was last read.
    bare_segments: usize,
}

impl Mute {
    /// Call it after paying for what the kernel has sent, saying whether any of that was unasked.
    pub fn update(
        &mut self,
        now: Instant,
        socket: SockRef,
        (egress, account): (&Egress, Account),
        has_drawn_replies: bool,
        bare_segments: usize,
    ) {
        let before = std::mem::replace(&mut self.bare_segments, bare_segments);
        if bare_segments > before {
            egress.note_replies(now, account, (bare_segments - before) * HEADER_BYTES);
        }
        let is_muted = if (self.is_muted || has_drawn_replies) && egress.is_silenced(now, account) {
            true
        } else if self.is_muted {
            !egress.admit(now, account, HEADER_BYTES)
        } else {
            has_drawn_replies && egress.is_in_debt(now, account)
        };
        self.set_muted(socket, is_muted);
    }

    /// Mutes it if its account is silenced. A filter takes 15 µs to attach, and the kernel would go on
    /// answering while we did that for thousands. So until the next [update](Self::update) it is
    /// muted in a way that is ten times quicker, and stops all but a host on our own link.
    pub fn heed_silence(
        &mut self,
        now: Instant,
        socket: SockRef,
        (egress, account): (&Egress, Account),
    ) {
        if !self.is_muted && egress.is_silenced(now, account) {
            os::drop_routed(&socket, true);
            (self.is_muted, self.lacks_filter) = (true, true);
        }
    }

    pub fn is_muted(self) -> bool {
        self.is_muted
    }

    pub fn set_muted(&mut self, socket: SockRef, is_muted: bool) {
        let lacked_filter = std::mem::take(&mut self.lacks_filter);
        if std::mem::replace(&mut self.is_muted, is_muted) != is_muted || lacked_filter {
            // If the kernel has refused the filter against FINs, this stands in for it.
            let is_filtered = self.attach((&*socket).into());
            if !is_muted && (is_filtered || !self.has_sent_fin) {
                os::drop_routed(&socket, false);
            }
        }
    }

    /// Call it before sending our own FIN. The peer's would then leave the connection in TIME-WAIT,
    /// where it goes on acknowledging, and no filter or counter reaches it. A reset ends it instead.
    ///
    /// Returns whether the kernel allowed that.
    pub fn ignore_fin(&mut self, socket: SockRef) -> bool {
        self.ignores_fin = true;
        self.attach(socket)
    }

    /// The same, without a filter. It ignores acknowledgements too, so none must be awaited.
    pub fn ignore_everything(&mut self, socket: SockRef) {
        self.has_sent_fin = true;
        os::drop_routed(&socket, true);
    }

    fn attach(self, socket: SockRef) -> bool {
        if self.is_muted {
            let is_filtered = os::drop_everything(&socket);
            if !is_filtered {
                os::drop_routed(&socket, true);
            }
            is_filtered
        } else if self.ignores_fin {
            os::drop_fins(&socket)
        } else {
            os::clear_filter(socket);
            true
        }
    }
}
