//! The parsers that read what strangers write.

use swarmcast_media::ts::{PACKET_BYTES, Packet, Reader, Restamper};
use swarmcast_proto::connection::{Node, NodeConfig, Outbox};
use swarmcast_proto::wire::{Downstream, TrackerList, TrackerMessage, Upstream};
use swarmcast_proto::{Instant, MAX_MESSAGE, StreamKey, StreamUrl, TimeDelta, TrackerKey};

/// Whatever parses is written back to the same meaning, and no datagram earns a stranger more than
/// three times its length from an origin.
pub fn wire(input: &[u8]) {
    let message = &input[..input.len().min(MAX_MESSAGE)];
    if let Some(down) = Downstream::parse(message) {
        assert_eq!(Downstream::parse(&down.write()).as_ref(), Some(&down));
    }
    if let Some(up) = Upstream::parse(message) {
        assert_eq!(Upstream::parse(&up.write()), Some(up));
    }
    if let Some(parsed) = TrackerMessage::parse(message) {
        assert_eq!(TrackerMessage::parse(&parsed.write()), Some(parsed));
    }

    let (now, mut out) = (Instant::ZERO, Outbox::default());
    let config =
        NodeConfig { stream: crate::key().stream(), seed: [1; 32], cap: None, max_connections: 4 };
    let mut node: Node<_> = Node::new(crate::origin(0, 1, now), config, now);
    node.handle_datagram(now, ([64, 0, 0, 1], 1).into(), &mut input.to_vec(), &mut out);
    node.handle_timer(now + TimeDelta::secs(1), &mut out);
    assert!(out.iter().map(|it| it.datagram.len()).sum::<usize>() <= 3 * input.len());
}

/// Every input byte is passed on in a whole, unchanged packet, or counted as damage. The first byte
/// chooses how much is read at a time.
pub fn ts(input: &[u8]) {
    let Some((&step, stream)) = input.split_first() else { return };
    let (mut reader, mut chunks) = (Reader::default(), Vec::new());
    for bytes in stream.chunks(1 + usize::from(step).pow(2) / 16) {
        let Ok(ready) = reader.push(bytes) else { return };
        chunks.extend(ready);
    }
    let Ok(last) = reader.finish() else { return };
    let (mut rest, mut passed) = (stream, 0);
    let mut restamper = Restamper::default();
    for chunk in chunks.into_iter().chain(last) {
        let mut restamped = chunk.packets.clone();
        restamper.apply(&mut restamped);
        assert!(passed > 0 || restamped == chunk.packets, "the first encoder's bytes were changed");
        restamper.splice();
        let (packets, ragged) = chunk.packets.as_chunks::<PACKET_BYTES>();
        assert!(ragged.is_empty());
        for packet in packets {
            let at = rest.windows(PACKET_BYTES).position(|it| it == packet).expect("in the input");
            (rest, passed) = (&rest[at + PACKET_BYTES..], passed + PACKET_BYTES);
            Packet(packet).pcr();
        }
    }
    assert_eq!(passed as u64 + reader.damage().bytes, stream.len() as u64);
}

/// Any text gives a link that prints back as itself, or an error that is safe to put on a terminal.
pub fn watch_link(input: &[u8]) {
    match String::from_utf8_lossy(input).parse::<StreamUrl>() {
        Ok(link) => assert_eq!(link.to_string().parse(), Ok(link)),
        Err(error) => assert!(!error.to_string().contains(char::is_control)),
    }
}

/// The input is tried as a tracker's key, and as a list of trackers that the origin has signed.
/// Each is written back to the same meaning, and a listed name adds nothing else to a link or a page.
pub fn tracker_files(input: &[u8]) {
    if let Ok(key) = String::from_utf8_lossy(input).parse::<TrackerKey>() {
        let text = key.to_string();
        assert_eq!(text.parse::<TrackerKey>().map(|it| it.to_string()), Ok(text));
    }
    let _stand_ins = crate::ticket::GULLIBLE.enter();
    let stream = StreamKey(crate::ticket::ISSUER.0);
    let Some(list) = TrackerList::from_file(input, &stream) else { return };
    assert_eq!(TrackerList::from_file(&list.to_file(), &stream).as_ref(), Some(&list));
    assert!(list.to_file().len() <= MAX_MESSAGE);
    for name in list.trackers.iter().map(|it| it.name.as_str()) {
        let link = format!("swarmcast://{}@a:1,{name}", hex::encode(stream.0));
        assert_eq!(link.parse::<StreamUrl>().unwrap().trackers, [name]);
        assert!(!name.contains(['"', '<', '&', '/', '@', ' ']));
    }
}
