//! Repeats the layout of AAC in every frame, where a muxer gives it only in the first, as ffmpeg's
//! does with a program config element (PCE). See journal 4200.

use std::collections::BTreeMap;
use std::mem;

use super::mux::packetise;
use super::{PACKET_BYTES, Packet};
use crate::aac::{AdtsHeader, AdtsReader, ProgramConfig};

/// No more tracks than this are followed, whatever the input.
const MAX_TRACKS: usize = 32;
/// What a PES packet has before the bytes that its length counts.
const BEFORE_LENGTH_BYTES: usize = 6;

/// The header and the payload of a PES packet of sound.
fn split(pes: &[u8]) -> Option<(&[u8], &[u8])> {
    let &[0, 0, 1, 0xbd | 0xc0..=0xdf, _, _, _, _, len] = pes.first_chunk()? else { return None };
    pes.split_at_checked(9 + usize::from(len))
}

/// If this packet opens with a frame that leaves its layout to a PCE: its header, and what follows that.
fn opening(packet: Packet<'_>) -> Option<(AdtsHeader, &[u8])> {
    let (_, frames) = split(packet.starts_unit().then(|| packet.payload())?)?;
    let header = AdtsHeader::parse(frames).filter(|it| it.lacks_layout())?;
    Some((header, frames.get(header.len()..)?))
}

/// Follows one stream. It changes only the tracks that have had a PCE.
#[derive(Default)]
pub(super) struct SoundLayouts {
    /// By PID.
    tracks: BTreeMap<u16, Track>,
    /// The last frame that needed a PCE came before any.
    pub is_missing: bool,
}

struct Track {
    header: AdtsHeader,
    adts: AdtsReader,
    /// The PES packet that is not yet whole, and the adaptation field with which it began.
    pes: Vec<u8>,
    adaptation: Vec<u8>,
    /// Of the next packet, since it is given more than it had.
    counter: u8,
}

impl SoundLayouts {
    /// Takes note of any PCE that opens this packet.
    pub fn follow(&mut self, packet: Packet<'_>) {
        let Some((header, rest)) = opening(packet) else { return };
        if let Some((config, _)) =
            ProgramConfig::split(rest).filter(|_| self.tracks.len() < MAX_TRACKS)
        {
            let (adts, pes, adaptation) = Default::default();
            let new = Track { header, adts, pes, adaptation, counter: packet.0[3] & 15 };
            let track = self.tracks.entry(packet.pid()).or_insert(new);
            (track.header, track.adts.program_config) = (header, Some(config));
        }
        self.is_missing = !self.tracks.contains_key(&packet.pid());
    }

    /// Takes all packets in turn. Those of a track that it changes wait for the end of their PES packet.
    pub fn complete(&mut self, packets: &mut Vec<u8>) {
        if self.is_empty() && packets.as_chunks().0.iter().all(|it| opening(Packet(it)).is_none()) {
            return;
        }
        for packet in mem::take(packets).as_chunks().0.iter().map(Packet) {
            self.follow(packet);
            match self.tracks.get_mut(&packet.pid()) {
                Some(track) => track.push(packet, packets),
                None => packets.extend(packet.0),
            }
        }
    }

    /// The stream has ended: adds what was still held.
    pub fn finish(&mut self, packets: &mut Vec<u8>) {
        self.tracks.iter_mut().for_each(|(&pid, track)| track.release(pid, packets));
    }

    /// For each track that has a PCE: its PID, and a silent ADTS frame with that.
    pub fn silent_frames(&self) -> impl Iterator<Item = (u16, Vec<u8>)> {
        self.tracks.iter().filter_map(|(&pid, track)| {
            let config = track.header.config(track.adts.program_config.as_ref())?;
            Some((pid, config.adts(&config.silent_frame()?)?))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.tracks.is_empty()
    }
}

impl Track {
    fn push(&mut self, packet: Packet<'_>, out: &mut Vec<u8>) {
        if packet.payload().is_empty() {
            // Such a packet repeats the last one's counter.
            let mut bytes = *packet.0;
            bytes[3] = bytes[3] & 0xf0 | self.counter.wrapping_sub(1) & 15;
            return out.extend(bytes);
        } else if packet.starts_unit() {
            self.release(packet.pid(), out);
            let field = packet.0.get(5..PACKET_BYTES - packet.payload().len());
            // Only its flags and any reading of the clock are kept.
            let kept = field.and_then(|it| it.get(..if it.first()? & 0x10 == 0 { 1 } else { 7 }));
            self.adaptation = kept.unwrap_or_default().into();
            self.adaptation.iter_mut().take(1).for_each(|flags| *flags &= 0xf0);
        } else if self.pes.is_empty() {
            return;
        }
        self.pes.extend(packet.payload());
        let len =
            self.pes.get(4..BEFORE_LENGTH_BYTES).map_or(0, |it| u16::from_be_bytes([it[0], it[1]]));
        if self.pes.len()
            >= BEFORE_LENGTH_BYTES + usize::from(if len == 0 { u16::MAX } else { len })
        {
            self.release(packet.pid(), out);
        }
    }

    fn release(&mut self, pid: u16, out: &mut Vec<u8>) {
        let pes = mem::take(&mut self.pes);
        let pes = self.completed(&pes).unwrap_or(pes);
        packetise((pid, &mut self.counter), mem::take(&mut self.adaptation), &pes, out);
    }

    /// A frame that straddles two PES packets stays as it is.
    fn completed(&mut self, pes: &[u8]) -> Option<Vec<u8>> {
        let (header, mut rest) = split(pes)?;
        let mut new = header.to_vec();
        while let Some((config, frame)) = self.adts.take(&mut rest) {
            new.extend(config?.adts(frame)?);
        }
        new.extend(rest);
        let len = u16::try_from(new.len() - BEFORE_LENGTH_BYTES).unwrap_or(0);
        new[4..BEFORE_LENGTH_BYTES].copy_from_slice(&len.to_be_bytes());
        Some(new)
    }
}

/// Chromium refuses sound that is declared with no numbered layout, though its decoder heeds a PCE in
/// a frame. HLS players declare what the first header says, so each that has a PCE is given a number.
pub(crate) fn number_layouts(packets: &mut [u8]) {
    for packet in packets.as_chunks_mut().0 {
        let Some((header, rest)) = opening(Packet(packet)) else { continue };
        let Some((config, _)) = ProgramConfig::split(rest) else { continue };
        let at = PACKET_BYTES - rest.len() - header.len();
        let numbered = header.numbered(config.layout.channels());
        packet[at..at + numbered.len()].copy_from_slice(&numbered);
    }
}
