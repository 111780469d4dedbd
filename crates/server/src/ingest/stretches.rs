//! Divides a UDP sender's stream at its silences, so that the packager and ffmpeg put out what they
//! hold. It may never send again. See journal 1800.

use std::iter::{self, Peekable};
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_media::HeaderKeeper;

use super::source::Source;

/// What lies between the empty reads of `input`, each with the headers that a reader needs first.
pub fn stretches(input: impl Source) -> impl Iterator<Item = impl Source> {
    let shared = Arc::new(Mutex::new((input.fuse().peekable(), HeaderKeeper::default())));
    iter::from_fn(move || {
        let mut headers = {
            let (input, keeper) = &mut *shared.lock();
            await_bytes(input).then(|| keeper.headers())?
        };
        let shared = shared.clone();
        let reads = iter::from_fn(move || {
            let (input, keeper) = &mut *shared.lock();
            let (came, bytes) = match input.next()? {
                Ok(read) => Some(read).filter(|(_, bytes)| !bytes.is_empty())?,
                error => return Some(error),
            };
            keeper.push(&bytes);
            Some(Ok((came, [std::mem::take(&mut headers), bytes].concat())))
        });
        Some(reads.fuse())
    })
}

/// Returns `false` if the input has ended.
fn await_bytes(input: &mut Peekable<impl Source>) -> bool {
    while input.next_if(|read| read.as_ref().is_ok_and(|(_, bytes)| bytes.is_empty())).is_some() {}
    input.peek().is_some()
}
