//! Rewrites a piece's timestamps, in whichever container, so that a decoder sees no jump.

use std::collections::BTreeMap;

use super::{NEAR_WRAP_TICKS, State, TsTracks, Unchecked};
use crate::jumps::JumpCloser;
use crate::ts::{self, Packet};
use crate::{flv, mp4};

/// The track and the new time of each frame of sound.
pub(super) type Sounds = Vec<(u32, i64)>;

pub(super) fn close_jumps(jumps: &mut JumpCloser, state: &State, piece: &mut Unchecked) -> Sounds {
    let would_wrap = piece.times.iter().any(|&(dts, _)| dts + jumps.offset() >= NEAR_WRAP_TICKS);
    piece.has_new_tracks |= would_wrap && piece.start.is_some() && matches!(state, State::Flv(_));
    if piece.has_new_tracks {
        *jumps = JumpCloser::with_leaps();
    }
    let sounds = match state {
        State::Ts(ts) => ts.tracks.as_ref().map(|tracks| in_packets(jumps, tracks, piece)),
        State::Flv(_) => in_tag(jumps, piece),
        State::Mp4(mp4) => mp4.framer.init.as_ref().and_then(|init| in_chunk(jumps, init, piece)),
        State::Unknown(_) => None,
    };
    sounds.unwrap_or_default()
}

fn in_packets(jumps: &mut JumpCloser, tracks: &TsTracks, piece: &mut Unchecked) -> Sounds {
    let mut pictures = piece.times.iter_mut();
    let mut sounds =
        piece.sounds.iter_mut().filter_map(|(pid, due)| Some((*pid, due.as_mut()?))).peekable();
    for packet in piece.bytes.as_chunks_mut().0 {
        let (pid, Some((dts, pts))) = (Packet(packet).pid(), Packet(packet).dts_and_pts()) else {
            continue;
        };
        let sound = sounds.next_if(|(own, _)| *own == pid);
        let offset = if pid == tracks.leading.1 {
            let offset = jumps.on_picture(piece.came, dts);
            pictures.next().into_iter().for_each(|it| *it = (dts + offset, pts + offset));
            offset
        } else if sound.is_some() {
            jumps.on_sound(pid.into(), piece.came, dts)
        } else {
            continue;
        };
        sound.into_iter().for_each(|(_, due)| *due += offset);
        ts::shift_timestamps(packet, offset);
    }
    sounds_of(piece)
}

/// A piece of FLV has one frame at most.
fn in_tag(jumps: &mut JumpCloser, piece: &mut Unchecked) -> Option<Sounds> {
    let offset = match piece.times.first() {
        Some(&(dts, _)) => jumps.on_picture(piece.came, dts),
        None => jumps.on_sound(0, piece.came, piece.sounds.first()?.1?),
    };
    piece.times.iter_mut().for_each(|it| *it = (it.0 + offset, it.1 + offset));
    piece.sounds.iter_mut().flat_map(|(_, due)| due).for_each(|due| *due += offset);
    flv::shift_timestamps(&mut piece.bytes, offset);
    Some(sounds_of(piece))
}

/// Within a chunk each sample follows the one before, so a track can jump only at its first.
fn in_chunk(jumps: &mut JumpCloser, init: &mp4::Init, piece: &mut Unchecked) -> Option<Sounds> {
    let chunk = mp4::Chunk::parse(piece.bytes.clone(), init)?;
    let leading = init.track(init.leading_kind())?.id;
    let (mut offsets, mut sounds) = (BTreeMap::new(), Vec::new());
    for &(dts, _) in &piece.times {
        offsets.entry(leading).or_insert(jumps.on_picture(piece.came, dts));
    }
    for mp4::Sample { track_id, dts, .. } in chunk.samples_of(&init.audio) {
        if track_id != leading {
            let offset =
                offsets.entry(track_id).or_insert(jumps.on_sound(track_id, piece.came, dts));
            sounds.push((track_id, dts + *offset));
        }
    }
    let offset_of = |id| offsets.get(&id).copied().unwrap_or(0);
    piece.bytes = mp4::shifted_by_track(&piece.bytes, init, |id| offset_of(id.unwrap_or(leading)))?;
    piece
        .times
        .iter_mut()
        .for_each(|it| *it = (it.0 + offset_of(leading), it.1 + offset_of(leading)));
    Some(sounds)
}

fn sounds_of(piece: &Unchecked) -> Sounds {
    piece.sounds.iter().filter_map(|&(track, due)| Some((track.into(), due?))).collect()
}
