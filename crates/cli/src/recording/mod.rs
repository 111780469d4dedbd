//! `swarmcast verify` and `swarmcast export`. Both need only the public key, in `DIR/link`.

mod destination;
mod runs;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use swarmcast_media::Exporter;
use swarmcast_proto::{Generation, GenerationId};
use swarmcast_server::log::{Finding, replay};

use self::destination::Destination;
use self::runs::Runs;
use crate::quantity::megabytes;
use crate::{link_file, output};

const BEGINNING_GONE: &str =
    "The beginning of the log has gone, as happens once it reaches --retain.";
const TRIMMED: &str = "Part of the log was deleted because the disk was full.";
const OVERTAKEN: &str = "Part of the log was deleted for --retain before it could be read.";

#[derive(clap::Args)]
pub struct VerifyArgs {
    /// An origin's data folder. The origin may be running
    #[arg(value_name = "DIR")]
    data: PathBuf,
    /// Print each generation's number, hash and length
    #[arg(long)]
    list: bool,
}

#[derive(clap::Args)]
pub struct ExportArgs {
    /// An origin's data folder. The origin may be running
    #[arg(value_name = "DIR")]
    data: PathBuf,
    /// Where to write; - is standard output
    #[arg(long, value_name = "FILE", default_value = "-")]
    output: PathBuf,
    /// What to write of a stream that is carried as CMAF. An encrypted one is always MP4, and MPEG-TS
    /// is never changed [default: ts, or mp4 for a FILE.mp4]
    #[arg(long)]
    format: Option<output::FormatChoice>,
    /// Which rendition to write, counting from 0 in the order in which they came in
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    rendition: u8,
}

pub fn verify(args: &VerifyArgs) -> Result<()> {
    let mut out = io::stdout().lock();
    let (mut generations, mut bytes, mut flaws) = (0_u64, 0, 0_u64);
    let (mut runs, mut is_end_known) = (Runs::default(), true);
    replay(&args.data, &link_file::read(&args.data)?.stream, |finding| -> Result<()> {
        match finding {
            Finding::Intact(generation) => {
                let manifest = generation.manifest();
                runs.push(&generation);
                generations += 1;
                bytes += u64::from(manifest.len);
                if args.list {
                    writeln!(
                        out,
                        "{} {} {}",
                        manifest.id,
                        hex::encode(manifest.hash),
                        manifest.len
                    )?;
                }
            }
            Finding::Flawed { file, offset, flaw } => {
                flaws += 1;
                writeln!(out, "{} at byte {offset}: {flaw}", file.display())?;
            }
            Finding::Unfinished => {
                writeln!(out, "The log ends in part of a record, as after a crash or a cut copy.")?
            }
            Finding::BeginningGone => writeln!(out, "{BEGINNING_GONE}")?,
            Finding::Overtaken => writeln!(out, "{OVERTAKEN}")?,
            Finding::Misnumbered(generation) => runs.push(&generation),
            Finding::Trimmed => writeln!(out, "{TRIMMED}")?,
            Finding::EndUnknown => is_end_known = false,
        }
        Ok(())
    })?;
    runs.describe().try_for_each(|run| writeln!(out, "{run}"))?;
    writeln!(out, "{generations} generations ({}) are intact.", megabytes(bytes))?;
    ensure!(flaws == 0, "the log has flaws ({flaws}); `swarmcast export` saves what is intact");
    ensure!(
        is_end_known || runs.reach_the_end(),
        "the end of the log may be missing: it stops before the broadcast does, and there is no \
         log.ends to say how far it went; copy that file too, unless release 0.3 wrote the log"
    );
    Ok(())
}

pub fn export(args: &ExportArgs) -> Result<()> {
    match write_recording(args).map_err(anyhow::Error::downcast::<io::Error>) {
        Ok(()) => Ok(()),
        Err(Ok(error)) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        Err(Ok(error)) => Err(anyhow!("cannot write the recording: {error}; check --output")),
        Err(Err(error)) => Err(error),
    }
}

fn write_recording(args: &ExportArgs) -> Result<()> {
    let stream = link_file::read(&args.data)?.stream;
    let mut destination = Destination::open(&args.output, &args.data)?;
    let mut exporter = Exporter::new(output::format(args.format, &args.output));
    let (mut last, mut runs, mut is_empty) = (None, Runs::default(), true);
    let (mut is_flawed, mut losses) = (false, BTreeSet::new());
    replay(&args.data, &stream, |finding| -> Result<()> {
        match finding {
            Finding::Intact(generation) | Finding::Misnumbered(generation) => {
                runs.push(&generation);
                if generation.id().epoch.rendition == args.rendition
                    && is_playable_after(last, &generation)
                {
                    last = Some(generation.id());
                    for exported in exporter.push(&generation) {
                        destination.write(&exported)?;
                        is_empty = false;
                    }
                }
            }
            Finding::Flawed { .. } => is_flawed = true,
            Finding::BeginningGone => _ = losses.insert(BEGINNING_GONE),
            Finding::Overtaken => _ = losses.insert(OVERTAKEN),
            Finding::Trimmed => _ = losses.insert(TRIMMED),
            Finding::Unfinished | Finding::EndUnknown => {}
        }
        Ok(())
    })?;
    ensure!(
        !is_empty,
        "{} holds no playable recording; check the folder and --rendition",
        args.data.display()
    );
    exporter.finish().iter().try_for_each(|exported| destination.write(exported))?;
    let mut said = io::stderr().lock();
    for path in destination.finish()? {
        writeln!(said, "The encoder's settings changed, so it goes on in {}.", path.display())?;
    }
    losses.iter().try_for_each(|loss| writeln!(said, "{loss}"))?;
    if !runs.is_one_whole() {
        runs.describe().try_for_each(|run| writeln!(said, "{run}"))?;
    }
    if is_flawed {
        writeln!(said, "Damaged or missing parts were left out; `swarmcast verify` lists them.")?;
    }
    Ok(())
}

/// After a gap, and where retention has cut the beginning off, a player needs a keyframe.
fn is_playable_after(last: Option<GenerationId>, generation: &Generation) -> bool {
    generation.manifest().keyframe || last.map(GenerationId::next) == Some(generation.id())
}
