//! What an opening asks of its tracker: a pass for its ticket if it has one, a lease, and renewals.

use crate::Instant;
use crate::auth::Credentials;
use crate::connection::unconnected_datagram;
use crate::edge::head_start;
use crate::wire::{EdgeResponse, RequestHeader, SignedTime, TrackerMessage};

/// Its socket is reliable, so it repeats a request only when it has learnt what that lacked. It leaves
/// every refusal for the viewer to meet again, and to explain.
pub(super) struct Caller {
    credentials: Option<Credentials>,
    /// The socket is to a separate tracker, and not to an origin.
    is_separate: bool,
    cookie: u64,
    /// When the request for a lease that is now unanswered left.
    asked: Option<Instant>,
    /// The end of the last lease that it has asked to renew.
    renewed: Instant,
    is_due: bool,
    has_spoken: bool,
}

impl Caller {
    /// The gateway `asked` for the first lease no sooner than then.
    pub fn new(asked: Instant) -> Self {
        Self {
            credentials: None,
            is_separate: false,
            cookie: 0,
            asked: Some(asked),
            renewed: Instant::LONG_AGO,
            is_due: false,
            has_spoken: false,
        }
    }

    /// The gateway has asked for nothing after all.
    pub fn use_credentials(&mut self, credentials: Credentials, is_separate: bool) {
        self.is_separate = is_separate;
        (self.credentials, self.asked, self.is_due) = (Some(credentials), None, true);
    }

    pub fn credentials(&self) -> Option<(u64, Credentials)> {
        Some((self.cookie, self.credentials.clone()?))
    }

    /// Whether it has made any request of its own.
    pub fn has_spoken(&self) -> bool {
        self.has_spoken
    }

    /// Asks once for the renewal of the lease that `ends` then.
    pub fn renew(&mut self, ends: Instant) {
        self.is_due |= std::mem::replace(&mut self.renewed, ends) != ends;
    }

    /// Takes a genuine and fresh `time`, which says whether the stream is paid for.
    pub fn on_time(&mut self, now: Instant, time: &SignedTime) {
        let Some(credentials) = &mut self.credentials else { return };
        credentials.on_time(now, time);
        self.is_due |= credentials.wants_pass() && credentials.go_without();
    }

    /// Returns the response about a lease, if `message` is that, and when it was asked for.
    pub fn on_message(
        &mut self,
        now: Instant,
        message: TrackerMessage,
    ) -> Option<(EdgeResponse, Instant)> {
        let message = match (&self.credentials, message) {
            (Some(credentials), TrackerMessage::SealedReply(sealed)) => {
                credentials.open(&sealed)?
            }
            (Some(credentials), forged) if credentials.expects_sealed(&forged) => return None,
            (_, message) => message,
        };
        message.token().filter(|&it| it == head_start::TOKEN)?;
        self.is_due |= match (message, &mut self.credentials) {
            (TrackerMessage::EdgeResponse(response), _) => {
                return Some((response, self.asked.take()?));
            }
            (TrackerMessage::Cookie { cookie, .. }, Some(_)) => {
                std::mem::replace(&mut self.cookie, cookie) != cookie
            }
            (TrackerMessage::Delegation { cookie, delegation, .. }, Some(credentials)) => {
                credentials.on_delegation(now, cookie, *delegation) && cookie == self.cookie
            }
            (TrackerMessage::Credential(_, pass), Some(credentials)) => {
                credentials.take(now, *pass)
            }
            _ => false,
        };
        None
    }

    /// The next request, from a page that has `drawn` so many bytes and objects.
    pub fn poll_transmit(&mut self, now: Instant, drawn: (u64, u32)) -> Option<Vec<u8>> {
        let (credentials, cookie) = (self.credentials.as_ref(), self.cookie);
        if !self.is_due || credentials.is_some_and(|it| it.awaits_time(cookie)) {
            return None;
        }
        (self.is_due, self.has_spoken) = (false, true);
        let header = RequestHeader { cookie, ..head_start::header() };
        let request = credentials.and_then(|it| it.request(header)).unwrap_or_else(|| {
            self.asked.get_or_insert(now);
            TrackerMessage::EdgeRequest(header, head_start::lease_request(drawn))
        });
        Some(unconnected_datagram(&match credentials {
            Some(it) => it.write(request, cookie, self.is_separate),
            None => request.write(),
        }))
    }

    /// The datagram in which the tracker would have sent `response`.
    pub fn as_reply(&self, response: EdgeResponse) -> Vec<u8> {
        let reply = TrackerMessage::EdgeResponse(response);
        let key = self.credentials.as_ref().and_then(|it| it.mac_key(self.cookie));
        unconnected_datagram(&key.map(|it| it.seal(&reply)).unwrap_or(reply).write())
    }
}
