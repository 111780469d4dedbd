//! The server's side of one publisher's connection, with no I/O.

use std::mem;

use super::chunk::{
    self, AMF0_COMMAND, COMMAND_CHUNK_STREAM, CONTROL_CHUNK_STREAM, ChunkReader, HANDSHAKE_BYTES,
    Message, VERSION, take_uint,
};
use super::feed::{self, FeedOffer};
use super::{Error, Refusal, Remedy, amf, flv};

/// What a client sends first, and must have sent before it is answered: C0 and C1.
pub const HELLO_BYTES: usize = 1 + HANDSHAKE_BYTES;
/// What a client may send before it has shown the key: the handshake and a few commands.
pub const MAX_UNAUTHENTICATED_BYTES: usize = 8 << 10;
/// Commands that it may send by then, which bounds our replies. Encoders send five or six.
const MAX_UNAUTHENTICATED_COMMANDS: usize = 10;

/// Metadata that names a higher rate than this is not believed.
const MAX_DECLARED_KBPS: f64 = 200_000.0;

const ACKNOWLEDGEMENT: u8 = 3;
const WINDOW_SIZE: u8 = 5;
const AMF3_COMMAND: u8 = 17;
const AGGREGATE: u8 = 22;
/// The one message stream that we create.
const MEDIA_STREAM: u32 = 1;

/// Says what a client is that shows this key, if it may publish.
type Admit<Claim> = Box<dyn Fn(&[u8]) -> Result<Claim, Error> + Send>;

/// Takes the bytes of an RTMP connection, and yields replies and, given the stream key, a stream.
pub struct Session<Claim = ()> {
    admit: Admit<Claim>,
    claim: Option<Claim>,
    feed: Option<FeedOffer>,
    stage: Stage,
    unparsed: Vec<u8>,
    chunks: ChunkReader,
    commands: usize,
    received: u64,
    acknowledged: u64,
    /// How often the client wants an acknowledgement, in bytes.
    window: u64,
    replies: Vec<u8>,
    stream: Vec<u8>,
    declared_kbps: Option<f64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    AwaitingHello,
    AwaitingEcho,
    AwaitingKey,
    Publishing,
}

impl Session {
    /// One that lets a client publish under `key`.
    pub fn new(key: &str) -> Self {
        // Hashes are compared in constant time.
        let key = blake3::hash(key.as_bytes());
        Self::admitting(move |shown| {
            (blake3::hash(shown) == key).then_some(()).ok_or(Error::WrongKey)
        })
    }
}

impl<Claim> Session<Claim> {
    /// One that lets a client publish if `admit` makes anything of its key.
    pub fn admitting(admit: impl Fn(&[u8]) -> Result<Claim, Error> + Send + 'static) -> Self {
        Self {
            admit: Box::new(admit),
            claim: None,
            feed: None,
            stage: Stage::AwaitingHello,
            unparsed: Vec::new(),
            chunks: ChunkReader::new(),
            commands: 0,
            received: 0,
            acknowledged: 0,
            window: u64::MAX,
            replies: Vec::new(),
            stream: Vec::new(),
            declared_kbps: None,
        }
    }

    /// Whether the client has shown the key.
    pub fn is_publishing(&self) -> bool {
        self.stage == Stage::Publishing
    }

    /// What its key has shown the client to be.
    pub fn claim(&self) -> Option<&Claim> {
        self.claim.as_ref()
    }

    /// The rate of picture and sound that the client has named.
    pub fn declared_kbps(&self) -> Option<f64> {
        self.declared_kbps
    }

    /// What it has offered, if it is `swarmcast send`. It then waits for [`Self::tell_progress`].
    pub fn feed(&self) -> Option<&FeedOffer> {
        self.feed.as_ref()
    }

    /// Tells the client how many bytes of its feed we have `received`, on this connection and earlier ones.
    pub fn tell_progress(&mut self, received: u64) {
        self.reply(0, feed::PROGRESS, 0.0, [amf::NULL.to_vec(), amf::number(received as f64)]);
    }

    /// Tells the client why it is about to be hung up on.
    pub fn refuse(&mut self, Refusal { remedy, reason }: &Refusal) {
        self.report(info("error", remedy.code(), reason));
    }

    /// After an error, send the replies and close the connection.
    pub fn handle_input(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let allowed = (MAX_UNAUTHENTICATED_BYTES as u64).saturating_sub(self.received);
        let (first, rest) = bytes.split_at(bytes.len().min(allowed as usize));
        self.parse(first)?;
        if !rest.is_empty() && !self.is_publishing() {
            return Err(Error::OverBudget);
        }
        self.parse(rest)?;
        if self.is_publishing() && self.received - self.acknowledged >= self.window {
            self.acknowledged = self.received;
            let sequence_number = (self.received as u32).to_be_bytes();
            chunk::write(
                &mut self.replies,
                CONTROL_CHUNK_STREAM,
                ACKNOWLEDGEMENT,
                0,
                &sequence_number,
            );
        }
        Ok(())
    }

    /// What to send to the client.
    pub fn take_replies(&mut self) -> Vec<u8> {
        mem::take(&mut self.replies)
    }

    /// More of the published stream, as an FLV file. A feed is in whichever container it came.
    pub fn take_stream(&mut self) -> Vec<u8> {
        mem::take(&mut self.stream)
    }

    fn parse(&mut self, bytes: &[u8]) -> Result<(), Error> {
        self.received += bytes.len() as u64;
        let mut buffer = mem::take(&mut self.unparsed);
        buffer.extend_from_slice(bytes);
        let mut input = &buffer[..];
        if self.shake_hands(&mut input)? {
            while let Some(message) = self.chunks.next_message(&mut input)? {
                self.on_message(&message)?;
            }
        }
        buffer.drain(..buffer.len() - input.len());
        self.unparsed = buffer;
        Ok(())
    }

    /// The plain handshake of section 5.2, which proves nothing. Returns whether it is over.
    fn shake_hands(&mut self, input: &mut &[u8]) -> Result<bool, Error> {
        if self.stage == Stage::AwaitingHello {
            let Some(hello) = input.split_off(..HELLO_BYTES) else { return Ok(false) };
            let c1 = hello.strip_prefix(&[VERSION]).ok_or(Error::Malformed)?;
            self.replies.extend([&[VERSION][..], &[0; HANDSHAKE_BYTES], c1].concat());
            self.stage = Stage::AwaitingEcho;
        }
        if self.stage == Stage::AwaitingEcho {
            let Some(_c2) = input.split_off(..HANDSHAKE_BYTES) else { return Ok(false) };
            self.stage = Stage::AwaitingKey;
        }
        Ok(true)
    }

    fn on_message(&mut self, message: &Message) -> Result<(), Error> {
        let mut body = &message.body[..];
        match message.type_id {
            WINDOW_SIZE => self.window = take_uint(&mut body, 4).ok_or(Error::Malformed)?.into(),
            AMF0_COMMAND => self.on_command(body)?,
            // In practice, AMF0 after a zero.
            AMF3_COMMAND => self.on_command(body.strip_prefix(&[0]).unwrap_or(body))?,
            _ if !self.is_publishing() => {}
            feed::FEED_BYTES if self.feed.is_some() => self.stream.extend(body),
            _ if self.feed.is_some() => {}
            AGGREGATE => {
                let messages = flv::split_aggregate(message).ok_or(Error::Malformed)?;
                messages.iter().for_each(|it| self.on_media(it));
            }
            _ => self.on_media(message),
        }
        Ok(())
    }

    fn on_media(&mut self, message: &Message) {
        if message.type_id == flv::SCRIPT {
            self.declared_kbps = kbps_in_metadata(&message.body).or(self.declared_kbps);
        }
        if matches!(message.type_id, flv::AUDIO | flv::VIDEO | flv::SCRIPT) {
            flv::write_tag(&mut self.stream, message);
        }
    }

    fn on_command(&mut self, mut body: &[u8]) -> Result<(), Error> {
        self.commands += 1;
        if self.commands > MAX_UNAUTHENTICATED_COMMANDS && !self.is_publishing() {
            return Err(Error::OverBudget);
        }
        let name = amf::take_string(&mut body).ok_or(Error::Malformed)?;
        let transaction = amf::take_number(&mut body).ok_or(Error::Malformed)?;
        match name {
            b"connect" => {
                let info = info("status", "NetConnection.Connect.Success", "Connected");
                self.reply(0, "_result", transaction, [amf::object(&[]), info]);
            }
            b"createStream" => {
                let values = [amf::NULL.to_vec(), amf::number(MEDIA_STREAM.into())];
                self.reply(0, "_result", transaction, values);
            }
            b"publish" if !self.is_publishing() => {
                let key = body.strip_prefix(amf::NULL).and_then(|mut it| amf::take_string(&mut it));
                self.check_key(key.ok_or(Error::Malformed)?)?;
                self.report(info("status", "NetStream.Publish.Start", "Publishing"));
                self.stream.extend(flv::HEADER);
            }
            _ if name == feed::OFFER.as_bytes() && !self.is_publishing() => {
                let mut values = body.strip_prefix(amf::NULL).ok_or(Error::Malformed)?;
                let key = amf::take_string(&mut values).ok_or(Error::Malformed)?;
                let offer = FeedOffer::parse(values).ok_or(Error::Malformed)?;
                self.check_key(key)?;
                (self.declared_kbps, self.feed) = (offer.kbps.filter(is_plausible), Some(offer));
            }
            b"deleteStream" | b"closeStream" | b"play" => return Err(Error::NothingToPublish),
            _ => {}
        }
        Ok(())
    }

    fn check_key(&mut self, key: &[u8]) -> Result<(), Error> {
        let claim = (self.admit)(key).inspect_err(|why| match why {
            Error::WrongKey => self.report(info("error", "NetStream.Publish.BadName", "Wrong key")),
            Error::Starting => self.refuse(&Refusal::new(Remedy::Retry, &why.to_string())),
            other => self.refuse(&Refusal::new(Remedy::Stop, &other.to_string())),
        })?;
        (self.claim, self.stage) = (Some(claim), Stage::Publishing);
        Ok(())
    }

    fn report(&mut self, info: Vec<u8>) {
        self.reply(MEDIA_STREAM, "onStatus", 0.0, [amf::NULL.to_vec(), info]);
    }

    fn reply(&mut self, stream: u32, name: &str, transaction: f64, values: [Vec<u8>; 2]) {
        let body = [amf::string(name), amf::number(transaction), values.concat()].concat();
        chunk::write(&mut self.replies, COMMAND_CHUNK_STREAM, AMF0_COMMAND, stream, &body);
    }
}

/// An encoder that aims at a quality and not at a rate names none for its video, or zero.
fn kbps_in_metadata(script: &[u8]) -> Option<f64> {
    let kbps = |key| amf::find_number(script, key).filter(is_plausible);
    Some(kbps("videodatarate")? + kbps("audiodatarate").unwrap_or(0.0))
}

fn is_plausible(kbps: &f64) -> bool {
    (1.0..MAX_DECLARED_KBPS).contains(kbps)
}

fn info(level: &str, code: &str, description: &str) -> Vec<u8> {
    amf::object(&[("level", level), ("code", code), ("description", description)])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn command(values: &[Vec<u8>]) -> Vec<u8> {
        let mut bytes = Vec::new();
        chunk::write(&mut bytes, COMMAND_CHUNK_STREAM, AMF0_COMMAND, 0, &values.concat());
        bytes
    }

    fn after_handshake() -> Session {
        let mut session = Session::new("key");
        session.handle_input(&[VERSION; HELLO_BYTES + HANDSHAKE_BYTES]).unwrap();
        session
    }

    fn publish(key: &str) -> Vec<u8> {
        command(&[amf::string("publish"), amf::number(1.0), amf::NULL.to_vec(), amf::string(key)])
    }

    #[test]
    fn a_command_that_stops_short_is_an_error() {
        for values in
            [vec![], vec![amf::string("publish")], vec![amf::string("publish"), amf::number(1.0)]]
        {
            assert_eq!(after_handshake().handle_input(&command(&values)), Err(Error::Malformed));
        }
    }

    #[test]
    fn metadata_declares_a_rate_only_if_it_names_a_plausible_one_for_the_video() {
        let declared = |video| {
            let (video, audio) = (amf::number(video), amf::number(160.0));
            kbps_in_metadata(
                &[&b"\0\x0dvideodatarate"[..], &video, b"\0\x0daudiodatarate", &audio].concat(),
            )
        };
        assert_eq!(declared(2_500.0), Some(2_660.0));
        assert_eq!([0.0, -1.0, f64::NAN, 1e30].map(declared), [None; 4]);
    }

    #[test]
    fn nothing_is_published_without_the_key() {
        let (mut session, mut video) = (after_handshake(), Vec::new());
        chunk::write(&mut video, 6, flv::VIDEO, 1, b"frame");
        assert_eq!(session.handle_input(&[video, publish("kex")].concat()), Err(Error::WrongKey));
        assert!(!session.is_publishing() && session.take_stream().is_empty());
    }

    #[test]
    fn interleaved_chunks_with_extended_timestamps_are_reassembled_a_byte_at_a_time() {
        let mut session = after_handshake();
        let chunks: [&[u8]; 6] = [
            &publish("key"),
            b"\x06\xff\xff\xff\0\0\x82\x09\x01\0\0\0\x01\0\0\x05",
            &[b'v'; 128],
            b"\x04\0\0\x14\0\0\x01\x08\x01\0\0\0a",
            b"\xc6\x01\0\0\x05vv",
            b"\x84\0\0\x03b\xc4c",
        ];
        chunks.concat().iter().for_each(|&byte| session.handle_input(&[byte]).unwrap());

        let mut expected = flv::HEADER.to_vec();
        let video = (flv::VIDEO, 0x0100_0005, &[b'v'; 130][..]);
        for (type_id, timestamp_ms, body) in
            [(flv::AUDIO, 20, &b"a"[..]), video, (flv::AUDIO, 23, b"b"), (flv::AUDIO, 26, b"c")]
        {
            flv::write_tag(&mut expected, &Message { type_id, timestamp_ms, body: body.to_vec() });
        }
        assert_eq!(session.take_stream(), expected);
    }

    #[test]
    fn the_messages_in_an_aggregate_are_published_from_its_own_time_on() {
        let tags = |first_ms: u32| {
            let mut tags = Vec::new();
            for (type_id, after_ms) in [(flv::VIDEO, 0), (flv::AUDIO, 21), (flv::VIDEO, 40)] {
                let (timestamp_ms, body) = (first_ms + after_ms, vec![type_id; 9]);
                flv::write_tag(&mut tags, &Message { type_id, timestamp_ms, body });
            }
            tags
        };
        let published = |body: &[u8]| {
            let (mut session, mut input) = (after_handshake(), publish("key"));
            chunk::write(&mut input, 6, AGGREGATE, 1, body);
            session.handle_input(&input).map(|()| session.take_stream())
        };
        assert_eq!(published(&tags(0x1ff_fff0)), Ok([flv::HEADER, &tags(0)].concat()));
        assert_eq!(published(&tags(0)[..40]), Err(Error::Malformed));
    }
}
