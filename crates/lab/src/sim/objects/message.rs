//! A request and its response, with their headers charged but not carried.

use std::ops::Range;

use swarmcast_proto::Instant;
use swarmcast_proto::edge::{ObjectName, Response};
use swarmcast_proto::simulation::object_len;

use crate::sim::https::{Https, Socket};

/// A cache's response has more headers than a terse server's.
const RESPONSE_HEADER_BYTES: usize = 350;
/// What TLS adds to each record of a body, and how long one is.
const RECORD_BYTES: (usize, usize) = (22, 16 << 10);

pub struct Request {
    pub name: ObjectName,
    pub range: Option<Range<usize>>,
}

impl Request {
    pub fn write(&self) -> String {
        let range = self.range.as_ref().map(|it| format!(" {} {}", it.start, it.end));
        format!("{}{}", self.name, range.unwrap_or_default())
    }

    pub fn parse(message: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(message).ok()?.split(' ');
        let name = words.next()?.parse().ok()?;
        let mut number = || words.next()?.parse().ok();
        Some(Self { name, range: number().zip(number()).map(|(start, end)| start..end) })
    }

    /// Sends the part of `object` that was asked for, or else a status and its body.
    pub fn answer(
        &self,
        now: Instant,
        socket: Socket,
        object: Result<&[u8], (u16, &[u8])>,
        https: &mut Https,
    ) {
        let (status, object) = match object {
            Ok(object) => (if self.range.is_some() { 206 } else { 200 }, object),
            Err((status, body)) => {
                let message = [&status.to_be_bytes(), body].concat();
                return https.send(now, socket, &message, RESPONSE_HEADER_BYTES);
            }
        };
        let Range { start, end } = self.range.clone().unwrap_or(0..usize::MAX);
        let range = start.min(object.len())..end.min(object.len());
        let len = object_len(object, range.clone());
        let extra =
            RESPONSE_HEADER_BYTES + len - range.len() + len / RECORD_BYTES.1 * RECORD_BYTES.0;
        https.send(now, socket, &[&u16::to_be_bytes(status), &object[range]].concat(), extra);
    }
}

pub fn parse_response(message: &[u8]) -> Response {
    let response = |(status, body): (&[u8; 2], &[u8])| Response {
        status: u16::from_be_bytes(*status),
        body: body.to_vec(),
    };
    message.split_first_chunk().map(response).unwrap_or_default()
}
