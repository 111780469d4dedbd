//! `swarmcast verify` and `swarmcast export`. Both need only the public key, in `DIR/link`.

use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use swarmcast_media::Remuxer;
use swarmcast_proto::{Generation, GenerationId};
use swarmcast_server::log::{Finding, replay};

use crate::quantity::megabytes;
use crate::{link_file, output};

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
    replay(&args.data, &link_file::read(&args.data)?.stream, |finding| -> Result<()> {
        match finding {
            Finding::Intact(generation) => {
                let manifest = generation.manifest();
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
                writeln!(out, "The last write is unfinished, and was not sent.")?
            }
        }
        Ok(())
    })?;
    writeln!(out, "{generations} generations ({}) are intact.", megabytes(bytes))?;
    ensure!(flaws == 0, "the log has flaws ({flaws}); `swarmcast export` saves what is intact");
    Ok(())
}

pub fn export(args: &ExportArgs) -> Result<()> {
    let stream = link_file::read(&args.data)?.stream;
    let mut output = output::open(&args.output)?;
    let mut remuxer = Remuxer::new(output::format(args.format, &args.output));
    let (mut last, mut flaws) = (None, 0_u64);
    let outcome = replay(&args.data, &stream, |finding| -> Result<()> {
        match finding {
            Finding::Intact(other) if other.id().epoch.rendition != args.rendition => {}
            Finding::Intact(generation) if is_playable_after(last, &generation) => {
                output.write_all(&remuxer.push(&generation).bytes)?;
                last = Some(generation.id());
            }
            Finding::Flawed { .. } => flaws += 1,
            _ => {}
        }
        Ok(())
    });
    match outcome.map_err(anyhow::Error::downcast::<io::Error>) {
        Ok(()) => {}
        Err(Ok(error)) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
        Err(Ok(error)) => {
            return Err(anyhow!("cannot write the recording: {error}; check --output"));
        }
        Err(Err(error)) => return Err(error),
    }
    ensure!(
        last.is_some(),
        "{} holds no playable recording; check the folder and --rendition",
        args.data.display()
    );
    if flaws > 0 {
        writeln!(io::stderr(), "Damaged parts were left out; `swarmcast verify` lists them.")?;
    }
    Ok(())
}

/// After a gap, and where retention has cut the beginning off, a player needs a keyframe.
fn is_playable_after(last: Option<GenerationId>, generation: &Generation) -> bool {
    generation.manifest().keyframe || last.map(GenerationId::next) == Some(generation.id())
}
