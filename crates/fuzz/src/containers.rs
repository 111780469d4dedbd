//! The containers that an encoder sends, and that a viewer takes apart.

use swarmcast_media::hls::{Probe, Selection, Source};
use swarmcast_media::{
    Assembler, Container, EnhancedFlv, Format, FrameSizeReader, InputHealth, InputReader, Remuxer,
    Splitter, TsHandling,
};
use swarmcast_proto::{Instant, TimeDelta};

/// Any FLV, MPEG-TS or MP4 gives an error, or parts from which a player can start at each keyframe.
/// The first byte chooses how much is read at a time.
pub fn input(input: &[u8]) {
    let Some((&step, stream)) = input.split_first() else { return };
    for mut splitter in [Splitter::default(), Splitter::for_decoder()] {
        let _ = splitter.push(Instant::ZERO, stream).and_then(|_| splitter.finish());
    }
    EnhancedFlv::default().push(Instant::ZERO, stream.into());
    let (mut reader, mut health) = (InputReader::new(TsHandling::Package), InputHealth::default());
    reader.keep_sound_in_step();
    let (mut now, mut remuxer) = (Instant::ZERO, Remuxer::default());
    let (mut sizes, mut probe) = (FrameSizeReader::default(), Probe::default());
    hls_segments(stream, step.into());
    for bytes in stream.chunks(1 + usize::from(step).pow(2) / 16).map(Some).chain([None]) {
        now += TimeDelta::millis(100);
        let parts = match bytes {
            Some(bytes) => reader.push(now, bytes),
            None => reader.finish(),
        };
        let Ok(parts) = parts else { return };
        for part in parts {
            assert!(part.came <= now && !part.bytes.is_empty());
            if part.keyframe && part.container() == Container::Mp4 {
                assert_eq!(Container::of(&part.bytes), Container::Mp4);
            }
            health.observe(&part);
            sizes.push(&part);
            probe.push(&part.bytes, part.keyframe);
            if let Some(tracks) = probe.description() {
                let mut languages =
                    tracks.sounds.iter().map(|it| &it.language).chain(&tracks.subtitles);
                assert!(
                    !languages.any(|it| it.contains(['"', '\r', '\n'])),
                    "it spoils a playlist"
                );
            }
            remuxer.push_bytes(&part.bytes, part.keyframe, true);
        }
    }
    health.warnings(now);
}

/// Cuts an HLS segment from `stream`, so many packets after its keyframe.
fn hls_segments(stream: &[u8], packets: usize) {
    let (lead_in, body) = stream.split_at_checked(packets * 188).unwrap_or((&[], stream));
    let source = Source { lead_in: lead_in.into(), body: body.into() };
    for selection in [Selection::All, Selection::Picture, Selection::Sound(1)] {
        assert!(source.transport_stream(selection).is_none_or(|it| it.len() % 188 == 0));
    }
    source.subtitles(|it| it == "eng");
}

/// Whatever an origin signs, and whatever of it is skipped, a viewer makes whole packets of it and no
/// more than a bounded multiple. The first byte chooses the generations' size, the second those skipped.
pub fn remux(input: &[u8]) {
    let Some((&[step, skip_every], stream)) = input.split_first_chunk() else { return };
    let (mut remuxer, mut browser) = (Remuxer::new(Format::Ts), Assembler::for_browser());
    hls_segments(stream, step.into());
    let (mut follows, mut is_mp4, mut made) = (false, false, 0);
    for (nth, bytes) in (1..).zip(stream.chunks(8 + usize::from(step).pow(2) / 16)) {
        let is_skipped = skip_every > 0 && nth % usize::from(skip_every) == 0;
        if !is_skipped {
            let keyframe = Container::of(bytes) == Container::Mp4;
            is_mp4 |= keyframe;
            let output = remuxer.push_bytes(bytes, keyframe, follows);
            assert!(output.container == Container::Mp4 || output.bytes.len() % 188 == 0);
            made += output.bytes.len();
            browser.push_bytes(bytes, keyframe, follows);
            browser.segments();
        }
        follows = !is_skipped;
    }
    // At worst, each byte is a keyframe that is given the parameter sets.
    assert!(made <= if is_mp4 { 5_000 * stream.len() } else { 0 });
}
