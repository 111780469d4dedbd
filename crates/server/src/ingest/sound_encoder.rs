//! An ffmpeg for one track of late sound, where the ladder's own cannot be replaced. See journal 821.

use std::io::{self, Write};
use std::mem;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use parking_lot::Mutex;
use swarmcast_media::ts::PACKET_BYTES;
use swarmcast_proto::Instant;

use super::ffmpeg::{Ffmpeg, Process};
use super::operator::Operator;
use super::watchdog::Watchdog;
use super::{IngestError, ladder};

/// It is first given a frame of its sound, so it need not look further than this.
const PROBE: &str = "-analyzeduration 100000";
/// Above those of any ladder.
const FIRST_PID: u16 = 0x200;
/// It owes some output once it has had its sound in this many pieces, or beside this many pictures.
const HANG_PIECES: usize = 16;
/// It has also hung if this many pieces await its pipe.
const QUEUE: usize = 2_048;

/// It is killed when this is dropped.
pub struct SoundEncoder {
    /// That of its output.
    pub pid: u16,
    watchdog: Arc<Mutex<Watchdog>>,
    pub input: SoundInput,
}

/// Its input stays open until all clones of this have gone.
#[derive(Clone)]
pub struct SoundInput {
    process: Process,
    pipe: SyncSender<Vec<u8>>,
}

impl SoundInput {
    pub fn write(&self, bytes: Vec<u8>) {
        if self.pipe.try_send(bytes).is_err() {
            self.process.kill();
        }
    }
}

impl SoundEncoder {
    /// Starts a ladder's `nth`, for the input's track with this `id`, which is 0 in FLV.
    /// It reads with the ladder's `options`, and its whole packets go to `on_packets` until that refuses.
    pub fn start(
        nth: usize,
        id: u32,
        options: &str,
        operator: &Operator,
        on_packets: impl Fn(Vec<u8>) -> bool + Send + 'static,
    ) -> Result<Self, IngestError> {
        let track = if id == 0 { "a:0".into() } else { format!("i:{id}") };
        let (sound, pid) = (ladder::sound_options(), FIRST_PID + nth as u16);
        let options = format!("{PROBE} {options} -map 0:{track} {sound} -mpegts_start_pid {pid}");
        let (mut stdin, ffmpeg) = Ffmpeg::spawn_beside_ladder(&options, operator)?;
        let (process, (pipe, queued)) = (ffmpeg.process.clone(), mpsc::sync_channel(QUEUE));
        thread::spawn(move || -> io::Result<()> {
            queued.into_iter().try_for_each(|bytes: Vec<u8>| stdin.write_all(&bytes))
        });
        let watchdog = Arc::new(Mutex::new(Watchdog::new(HANG_PIECES)));
        let shared = watchdog.clone();
        thread::spawn(move || {
            let mut pending = Vec::new();
            for (_, bytes) in ffmpeg.map_while(Result::ok) {
                shared.lock().on_output();
                pending.extend(bytes);
                let rest = pending.split_off(pending.len() / PACKET_BYTES * PACKET_BYTES);
                if !on_packets(mem::replace(&mut pending, rest)) {
                    return;
                }
            }
        });
        Ok(Self { pid, watchdog, input: SoundInput { process, pipe } })
    }

    /// Notes a piece that has its sound, and so many `pictures`. Kills it if it has hung.
    pub fn expect_output(&self, now: Instant, pictures: usize) {
        if self.watchdog.lock().has_hung(now, pictures.max(1)) {
            self.input.process.kill();
        }
    }

    pub fn has_exited(&self) -> bool {
        self.input.process.has_exited()
    }

    /// Closes its input, and lets it put out what it holds.
    pub fn finish(mut self) {
        self.input.pipe = mpsc::sync_channel(0).0;
        self.input.process.wait();
    }
}

impl Drop for SoundEncoder {
    fn drop(&mut self) {
        self.input.process.kill();
    }
}
