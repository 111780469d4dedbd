//! `swarmcast verify`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use swarmcast_server::log::input::{Cover, InputFinding, replay_input, replay_reserves};
use swarmcast_server::log::{CopiedRun, Finding, Flaw, has_log, replay};

use super::hls_input;
use super::runs::{Runs, Sessions, deletion, unsaved};
use crate::link_file;
use crate::quantity::megabytes;

#[derive(clap::Args)]
pub struct VerifyArgs {
    /// An origin's data folder. The origin may be running
    #[arg(value_name = "DIR")]
    data: PathBuf,
    /// Print each generation's number, hash and length
    #[arg(long)]
    list: bool,
}

/// What has been found wrong with the log, or with the saved input.
struct Tally {
    name: &'static str,
    flaws: u64,
    is_end_known: bool,
}

impl Tally {
    fn report(&mut self, finding: &Finding, out: &mut impl Write) -> io::Result<()> {
        match finding {
            Finding::Flawed { file, offset, flaw } => {
                self.flaws += 1;
                writeln!(out, "{} at byte {offset}: {flaw}", file.display())?;
            }
            Finding::Unfinished => {
                let name = self.name;
                writeln!(
                    out,
                    "The {name} ends in part of a record, as after a crash or a cut copy."
                )?;
            }
            Finding::EndUnknown => self.is_end_known = false,
            _ => deletion(finding, self.name).iter().try_for_each(|it| writeln!(out, "{it}"))?,
        }
        Ok(())
    }
}

pub fn verify(args: &VerifyArgs) -> Result<()> {
    let (mut out, stream) = (io::stdout().lock(), link_file::read(&args.data)?.stream);
    let [mut input, mut reserves, mut log, mut copies] =
        ["saved input", "off-air video", "log", "copy of the other origin's log"]
            .map(|name| Tally { name, flaws: 0, is_end_known: true });

    let mut sessions = Sessions::default();
    let mut segments = hls_input::Index::default();
    replay_input(&args.data, |finding| -> Result<()> {
        match finding {
            InputFinding::Intact(record) => {
                sessions.push(&record);
                segments.push(&record);
            }
            InputFinding::SentAs(_) => {}
            InputFinding::Unsaved(time) => writeln!(out, "{}", unsaved(time))?,
            InputFinding::Other(finding) => input.report(&finding, &mut out)?,
        }
        Ok(())
    })?;
    for (file, len) in Cover::damaged_in(&args.data) {
        let flaw = Flaw::Damaged(len as usize);
        input.report(&Finding::Flawed { file, offset: 0, flaw }, &mut out)?;
    }
    // Reserves are the first to give way on a full disk, which loses nothing that was on air.
    replay_reserves(&args.data, |finding| -> Result<()> {
        match finding {
            InputFinding::Intact(record) => sessions.push(&record),
            InputFinding::Other(finding) => reserves.report(&finding, &mut out)?,
            _ => {}
        }
        Ok(())
    })?;
    sessions.describe().try_for_each(|session| writeln!(out, "{session}"))?;
    for (input, timeline) in segments.finish() {
        hls_input::describe_jumps(&timeline)
            .try_for_each(|it| writeln!(out, "Input {input}: {it}"))?;
    }

    let (copied, damage) = CopiedRun::all_in(&args.data)?;
    damage.iter().try_for_each(|it| copies.report(it, &mut out))?;
    let mut copied_runs = Runs::default();
    for run in &copied {
        run.replay(&args.data, &stream, |finding| -> Result<()> {
            match finding {
                Finding::Intact(generation) => copied_runs.push(&generation),
                Finding::Flawed { flaw: Flaw::Unsigned, .. } => {
                    copies.report(&finding, &mut out)?
                }
                _ => {}
            }
            Ok(())
        })?;
    }
    copied_runs
        .describe()
        .try_for_each(|run| writeln!(out, "Copied from the other origin: {run}"))?;

    let (mut generations, mut bytes, mut runs) = (0_u64, 0, Runs::default());
    let visit = |finding| -> Result<()> {
        match finding {
            Finding::Intact(generation) => {
                let manifest = generation.manifest();
                runs.push(&generation);
                generations += 1;
                bytes += u64::from(manifest.len);
                if args.list {
                    let hash = hex::encode(manifest.hash);
                    writeln!(out, "{} {hash} {}", manifest.number(), manifest.len)?;
                }
            }
            Finding::Misnumbered(generation) => runs.push(&generation),
            finding => log.report(&finding, &mut out)?,
        }
        Ok(())
    };
    if has_log(&args.data) {
        replay(&args.data, &stream, visit)?;
    } else {
        ensure!(
            !copied.is_empty(),
            "{} has no log: its match never began on this server, or the folder `log` was not copied",
            args.data.display()
        );
    }
    runs.describe().try_for_each(|run| writeln!(out, "{run}"))?;
    writeln!(out, "{generations} generations ({}) are intact.", megabytes(bytes))?;

    for Tally { name, flaws, .. } in [&log, &input, &reserves, &copies] {
        ensure!(
            *flaws == 0,
            "the {name} has flaws ({flaws}); `swarmcast export` saves what is intact"
        );
    }
    ensure!(
        log.is_end_known || runs.reach_the_end(),
        "the end of the log may be missing: it stops before the broadcast does, and there is no \
         log.ends to say how far it went; copy that file too"
    );
    ensure!(
        input.is_end_known,
        "the end of the saved input may be missing: there is no input.ends to say how far it went; \
         copy that file too"
    );
    Ok(())
}
