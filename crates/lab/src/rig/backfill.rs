//! Writes in seconds the log of a broadcast that has been on for hours, for tests of rewinding.

use std::error::Error;
use std::io::Read;
use std::path::PathBuf;

use swarmcast_media::{InputReader, TsHandling};
use swarmcast_node::{clock, fresh_seed};
use swarmcast_proto::{Instant, Origin, OriginConfig, Params, Rate, TimeDelta};
use swarmcast_store::key_file;
use swarmcast_store::log::{DEFAULT_RETENTION_BYTES, DataFolder, Log};

/// The log is synced once for so many bytes.
const BATCH_BYTES: usize = 8 << 20;

/// What to write.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// A new data folder, for an origin to go on with
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The broadcast began this long ago
    #[arg(long, value_name = "SECONDS")]
    ago: u32,
}

/// Signs the stream on standard input, as if it had come at its own pace.
pub fn run(options: &Options) -> Result<(), Box<dyn Error>> {
    let folder = DataFolder::lock(&options.data)?;
    let key = key_file::create(&options.data.join("key"))?;
    let mut log = Log::open(folder, &key.stream(), DEFAULT_RETENTION_BYTES)?;
    let config = OriginConfig {
        partner: None,
        key,
        cap: Rate::kbps(100_000),
        max_delay: TimeDelta::secs(8),
        last_epoch: None,
        wall_clock: clock::calendar_s().saturating_sub(options.ago.into()),
        tickets: Default::default(),
        seed: fresh_seed()?,
        params: &Params::DEFAULT,
    };
    let (mut origin, mut reader) =
        (Origin::new(config, Instant::ZERO), InputReader::new(TsHandling::Package));
    let (mut input, mut buffer, mut batch) = (std::io::stdin().lock(), [0; 1 << 16], Vec::new());
    let mut unsynced = 0;
    while let len @ 1.. = input.read(&mut buffer)? {
        for part in reader.push(Instant::ZERO, &buffer[..len])? {
            let now = Instant::ZERO + TimeDelta::from_secs_f64(part.start.as_secs_f64());
            origin.ingest_frames(now, part.rendition, now, &part.bytes, part.keyframe, part.frames);
            batch.extend(std::iter::from_fn(|| origin.poll_record()).collect::<Vec<_>>());
            // This origin sends nothing, so it need not wait for the disk.
            batch.last().into_iter().for_each(|it| origin.recorded(it.id()));
        }
        unsynced += len;
        if unsynced > BATCH_BYTES {
            log.record(&std::mem::take(&mut batch))?;
            unsynced = 0;
        }
    }
    Ok(log.record(&batch)?)
}
