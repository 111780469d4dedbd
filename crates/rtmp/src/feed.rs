//! A *feed* is a stream in any container that can outlast its connection. `swarmcast send` offers one in
//! place of RTMP's `publish`, and the origin answers, and goes on saying, how many of its bytes it has.

use std::mem;
use std::time::Duration;

use crate::chunk::{
    self, AMF0_COMMAND, COMMAND_CHUNK_STREAM, CONTROL_CHUNK_STREAM, ChunkReader, HANDSHAKE_BYTES,
    SET_CHUNK_SIZE, VERSION,
};
use crate::{Error, Refusal, amf};

/// The command that offers a feed, and the one that answers it.
pub(crate) const OFFER: &str = "publishFeed";
pub(crate) const PROGRESS: &str = "onFeed";
/// The type of message that has a feed's next bytes. RTMP gives it no meaning.
pub(crate) const FEED_BYTES: u8 = 64;
const FEED_CHUNK_STREAM: u8 = 4;
/// Each message is one chunk, of this much at most.
const CHUNK_BYTES: usize = 16 << 10;
/// No client keeps video for as long.
const MAX_AGE: Duration = Duration::from_secs(3_600);

/// What a client says of its feed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FeedOffer {
    /// A random name, by which a later connection goes on with it. Without one, only the key is tried.
    pub id: String,
    /// The rate that its encoder has declared.
    pub kbps: Option<f64>,
    /// For an origin that has none of it, if it would begin with video that is not new.
    pub resend: Option<Resend>,
}

/// The keyframe at which a feed would begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resend {
    /// Its decoding time, at 90 kHz.
    pub ticks: i64,
    /// How long ago the encoder made it.
    pub age: Duration,
    /// The same for the last that this origin has been sent before, if it has been sent any.
    pub sent_age: Option<Duration>,
}

impl FeedOffer {
    /// From what follows the key. A number that is not known is written as NaN.
    pub(crate) fn parse(mut body: &[u8]) -> Option<Self> {
        let id = String::from_utf8(amf::take_string(&mut body)?.into()).ok()?;
        let mut take = || Some(Some(amf::take_number(&mut body)?).filter(|it| it.is_finite()));
        let (kbps, ticks) = (take()?, take()?);
        let [age, sent_age] = [take()?, take()?]
            .map(|it| Some(Duration::from_secs_f64(it?.clamp(0.0, MAX_AGE.as_secs_f64()))));
        let resend =
            ticks.zip(age).map(|(ticks, age)| Resend { ticks: ticks as i64, age, sent_age });
        Some(Self { id, kbps, resend })
    }

    fn write(&self) -> Vec<u8> {
        let ages = [self.resend.map(|it| it.age), self.resend.and_then(|it| it.sent_age)];
        let [age_s, sent_age_s] = ages.map(|it| it.as_ref().map(Duration::as_secs_f64));
        let ticks = self.resend.map(|it| it.ticks as f64);
        let numbers =
            [self.kbps, ticks, age_s, sent_age_s].map(|it| amf::number(it.unwrap_or(f64::NAN)));
        [amf::string(&self.id), numbers.concat()].concat()
    }
}

/// The client's side of one connection.
pub struct FeedClient {
    has_shaken_hands: bool,
    unparsed: Vec<u8>,
    chunks: ChunkReader,
    output: Vec<u8>,
    progress: Option<u64>,
    refusal: Option<Refusal>,
}

impl Default for FeedClient {
    fn default() -> Self {
        let output = [&[VERSION][..], &[0; HANDSHAKE_BYTES]].concat();
        let chunks = ChunkReader::new();
        Self {
            has_shaken_hands: false,
            unparsed: Vec::new(),
            chunks,
            output,
            progress: None,
            refusal: None,
        }
    }
}

impl FeedClient {
    /// Takes what the origin has sent.
    pub fn handle_input(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let mut buffer = mem::take(&mut self.unparsed);
        buffer.extend_from_slice(bytes);
        let mut input = &buffer[..];
        if !self.has_shaken_hands {
            if input.first().is_some_and(|&it| it != VERSION) {
                return Err(Error::Malformed);
            }
            if let Some(reply) = input.split_off(..1 + 2 * HANDSHAKE_BYTES) {
                self.output.extend(&reply[1..=HANDSHAKE_BYTES]);
                self.has_shaken_hands = true;
            }
        }
        while self.has_shaken_hands
            && let Some(message) = self.chunks.next_message(&mut input)?
        {
            if message.type_id == AMF0_COMMAND {
                self.on_command(&message.body)?;
            }
        }
        buffer.drain(..buffer.len() - input.len());
        self.unparsed = buffer;
        Ok(())
    }

    fn on_command(&mut self, mut body: &[u8]) -> Result<(), Error> {
        // The only other answer to an offer is a refusal.
        if amf::take_string(&mut body).ok_or(Error::Malformed)? != PROGRESS.as_bytes() {
            self.refusal = Refusal::parse(body);
            return Err(if self.refusal.is_some() { Error::Refused } else { Error::WrongKey });
        }
        let values = amf::take_number(&mut body).and(body.strip_prefix(amf::NULL));
        let received = values.and_then(|mut it| amf::take_number(&mut it));
        self.progress = Some(received.ok_or(Error::Malformed)? as u64);
        Ok(())
    }

    /// Whether a feed can be offered yet.
    pub fn has_shaken_hands(&self) -> bool {
        self.has_shaken_hands
    }

    /// Its bytes must wait for the first [`Self::take_progress`].
    pub fn offer(&mut self, key: &str, offer: &FeedOffer) {
        self.command(OFFER, &[amf::string(key), offer.write()].concat());
    }

    /// How many of the feed's bytes the origin has, if it has said so since the last call.
    pub fn take_progress(&mut self) -> Option<u64> {
        self.progress.take()
    }

    /// What the origin said, after [`Error::Refused`].
    pub fn take_refusal(&mut self) -> Option<Refusal> {
        self.refusal.take()
    }

    /// Sends the feed's next bytes. Nothing but these and the end may follow.
    pub fn send(&mut self, bytes: &[u8]) {
        for body in bytes.chunks(CHUNK_BYTES) {
            chunk::write_header(&mut self.output, FEED_CHUNK_STREAM, FEED_BYTES, 0, body.len());
            self.output.extend(body);
        }
    }

    /// Call it once, before the first [`Self::send`].
    pub fn begin(&mut self) {
        let size = (CHUNK_BYTES as u32).to_be_bytes();
        chunk::write(&mut self.output, CONTROL_CHUNK_STREAM, SET_CHUNK_SIZE, 0, &size);
    }

    /// Says that the feed is over, so that the origin does not wait for another connection.
    pub fn end(&mut self) {
        self.command("deleteStream", &[]);
    }

    /// What to send to the origin.
    pub fn take_output(&mut self) -> Vec<u8> {
        mem::take(&mut self.output)
    }

    fn command(&mut self, name: &str, values: &[u8]) {
        let body = [&amf::string(name)[..], &amf::number(0.0), amf::NULL, values].concat();
        chunk::write(&mut self.output, COMMAND_CHUNK_STREAM, AMF0_COMMAND, 0, &body);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Remedy, Session};

    fn exchange(client: &mut FeedClient, session: &mut Session) -> Result<(), Error> {
        let outcome = session.handle_input(&client.take_output());
        session.take_replies().iter().try_for_each(|&it| client.handle_input(&[it])).and(outcome)
    }

    fn offering(key: &str, offer: &FeedOffer) -> (FeedClient, Session) {
        let (mut client, mut session) = (FeedClient::default(), Session::new("key"));
        exchange(&mut client, &mut session).unwrap();
        assert!(client.has_shaken_hands());
        client.offer(key, offer);
        (client, session)
    }

    #[test]
    fn a_feed_arrives_as_it_was_offered_and_sent() {
        let resend =
            Some(Resend { ticks: 1 << 40, age: Duration::from_millis(2_500), sent_age: None });
        let offer = FeedOffer { id: "name".into(), kbps: Some(2_000.0), resend };
        let (mut client, mut session) = offering("key", &offer);
        exchange(&mut client, &mut session).unwrap();
        assert_eq!((session.feed(), client.take_progress()), (Some(&offer), None));
        let bytes = Vec::from_iter((0..40_000_u32).map(|it| (it % 251) as u8));
        session.tell_progress(7);
        client.begin();
        client.send(&bytes);
        exchange(&mut client, &mut session).unwrap();
        assert_eq!((session.take_stream(), client.take_progress()), (bytes, Some(7)));
        client.end();
        assert_eq!(exchange(&mut client, &mut session), Err(Error::NothingToPublish));
    }

    #[test]
    fn an_offer_with_another_key_is_refused_and_its_bytes_are_not_taken() {
        let (mut client, mut session) = offering("kex", &FeedOffer::default());
        client.send(b"video");
        assert_eq!(exchange(&mut client, &mut session), Err(Error::WrongKey));
        assert!(!session.is_publishing() && session.take_stream().is_empty());
    }

    #[test]
    fn a_refusal_arrives_with_its_remedy_and_its_reason_on_one_line() {
        for remedy in [Remedy::Stop, Remedy::Retry, Remedy::Skip] {
            let (mut client, mut session) = offering("key", &FeedOffer::default());
            session.refuse(&Refusal { remedy, reason: "no\ncodec".into() });
            assert_eq!(exchange(&mut client, &mut session), Err(Error::Refused));
            assert_eq!(client.take_refusal(), Some(Refusal { remedy, reason: "no codec".into() }));
        }
    }
}
