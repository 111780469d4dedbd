//! `swarmcast export --raw`.

use std::collections::BTreeSet;
use std::path::Path;

use crate::log::copies_in;
use crate::log::input::{Content, InputFinding, Session, replay_input};
use anyhow::Result;
use swarmcast_media::{Container, Exported, ts};

use super::destination::Destination;
use super::folder_reader;
use super::lanes::{Lane, lanes, replay_off_air};

/// MPEG-TS has its tables within this much.
const OPENING_BYTES: usize = 1 << 20;

pub struct RawWriter<'a> {
    destination: &'a mut Destination,
    session: Option<u64>,
    /// The start of that session, until it is written.
    opening: Vec<u8>,
    /// The type and the PID of the picture in the file that is being written.
    leading: Option<(u8, u16)>,
    pub is_empty: bool,
}

impl<'a> RawWriter<'a> {
    pub fn new(destination: &'a mut Destination) -> Self {
        Self { destination, session: None, opening: Vec::new(), leading: None, is_empty: true }
    }

    /// Returns what the user should know.
    pub fn write(&mut self, data: &Path, input: u8) -> Result<Vec<String>> {
        let mut losses = BTreeSet::new();
        if input < Session::OFF_AIR {
            self.write_lane(data, input, None, &mut losses)?;
            if !lanes(data, input | Session::OFF_AIR)?.is_empty() {
                losses.insert(
                    "An encoder that was not on air was saved too: add --off-air for that.".into(),
                );
            }
            losses.extend(copies_in(data).iter().map(|it| {
                format!("Input that was copied from the other origin is in {}: name that folder for it.", it.display())
            }));
        } else {
            for lane in lanes(data, input)? {
                self.write_lane(data, input, Some(&lane), &mut losses)?;
            }
        }
        Ok(Vec::from_iter(losses))
    }

    fn write_lane(
        &mut self,
        data: &Path,
        input: u8,
        lane: Option<&Lane>,
        losses: &mut BTreeSet<String>,
    ) -> Result<()> {
        let visit = |finding| {
            losses.extend(folder_reader::losses_in(&finding));
            let InputFinding::Intact(record) = finding else { return Ok(()) };
            match record.content {
                _ if lane.is_some_and(|it| !it.contains(&record.session.id)) => Ok(()),
                _ if record.session.input != input => Ok(()),
                Content::Bytes { headers: Some(headers), bytes }
                    if self.session != Some(record.session.id) =>
                {
                    self.write_opening()?;
                    (self.session, self.opening) =
                        (Some(record.session.id), [headers, bytes].concat());
                    Ok(())
                }
                Content::Bytes { bytes, .. } if self.session.is_some() => self.push(bytes),
                _ => Ok(()),
            }
        };
        match lane {
            Some(_) => replay_off_air(data, input, visit)?,
            None => replay_input(data, visit)?,
        }
        self.write_opening()
    }

    fn push(&mut self, bytes: Vec<u8>) -> Result<()> {
        if (1..OPENING_BYTES).contains(&self.opening.len()) {
            self.opening.extend(bytes);
            return Ok(());
        }
        self.write_opening()?;
        self.destination.write(&Exported { bytes, begins_file: None })
    }

    /// A player would not follow the picture to another PID, so that begins another file if it can.
    fn write_opening(&mut self) -> Result<()> {
        let bytes = std::mem::take(&mut self.opening);
        if bytes.is_empty() {
            return Ok(());
        }
        let has_moved = ts::leading_stream(&bytes)
            .is_some_and(|new| self.leading.replace(new).is_some_and(|old| old != new));
        let is_new = std::mem::take(&mut self.is_empty)
            || (has_moved && matches!(self.destination, Destination::Files(_)));
        self.destination.write(&Exported { bytes, begins_file: is_new.then_some(Container::Ts) })
    }
}
