//! `swarmcast verify`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::log::input::{Cover, InputFinding, Session, replay_input, replay_reserves};
use crate::log::{Finding, Flaw, Generations, generation_folders, has_log, replay};
use anyhow::{Result, ensure};
use swarmcast_proto::{GenerationNumber, Lineage, MAX_RENDITIONS, Manifest, Stretch};

use super::check::{jumps_in_input, jumps_in_log};
use super::hls_input;
use super::runs::{Runs, Sessions, deletion, loser, unsaved};
use super::sources::inputs_in;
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
    let [mut input, mut reserves, mut log, mut rewind] =
        ["saved input", "off-air video", "log", "copy of the other origin's log"]
            .map(|name| Tally { name, flaws: 0, is_end_known: true });
    let inputs = inputs_in(std::slice::from_ref(&args.data));
    for (nth, path) in inputs.iter().enumerate() {
        let prefix = if nth == 0 { String::new() } else { format!("{}: ", path.display()) };
        let sentences = verify_input(path, [&mut input, &mut reserves], &mut out)?;
        sentences.iter().try_for_each(|it| writeln!(out, "{prefix}{it}"))?;
    }

    let (mut copies, mut copied_runs) = (Generations::default(), Runs::default());
    let [.., old_copies] = generation_folders(&args.data);
    for finding in copies.add(&old_copies, &stream, 0..u64::MAX)? {
        rewind.report(&finding, &mut out)?;
    }
    copies.manifests().for_each(|it| copied_runs.push(it));
    copied_runs
        .describe()
        .try_for_each(|run| writeln!(out, "Copied from the other origin: {run}"))?;

    let (mut intact, mut misnumbered) = (Vec::new(), Vec::new());
    let visit = |finding| -> Result<()> {
        match finding {
            Finding::Intact(generation) => intact.push(generation.manifest().clone()),
            Finding::Misnumbered(generation) => misnumbered.push(generation.manifest().clone()),
            finding => log.report(&finding, &mut out)?,
        }
        Ok(())
    };
    if has_log(&args.data) {
        replay(&args.data, &stream, visit)?;
    } else {
        ensure!(
            copies.manifests().next().is_some(),
            "{} has no log: its match never began on this server, or the folder `log` was not copied",
            args.data.display()
        );
    }
    intact.sort_by_key(|it| (it.id.epoch.run(), it.term().run(), it.time, it.id));
    for manifest in intact.iter().filter(|_| args.list) {
        writeln!(out, "{} {} {}", manifest.number(), hex::encode(manifest.hash), manifest.len)?;
    }
    let mut runs = Runs::default();
    intact.iter().chain(&misnumbered).for_each(|it| runs.push(it));
    runs.describe().chain(describe_terms(&intact)).try_for_each(|it| writeln!(out, "{it}"))?;
    for (rendition, jump) in jumps_in_log(&args.data, &stream)? {
        writeln!(out, "Rendition {rendition}: {jump}")?;
    }
    let bytes = megabytes(intact.iter().map(|it| u64::from(it.len)).sum());
    writeln!(out, "{} generations ({bytes}) are intact.", intact.len())?;

    for Tally { name, flaws, .. } in [&log, &input, &reserves, &rewind] {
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

/// Reports what is wrong with the input and the reserves in the folder `data`, and returns what they hold.
fn verify_input(
    data: &Path,
    [input, reserves]: [&mut Tally; 2],
    out: &mut impl Write,
) -> Result<Vec<String>> {
    let (mut sessions, mut segments) = (Sessions::default(), hls_input::Index::default());
    let mut on_air = BTreeSet::new();
    replay_input(data, |finding| -> Result<()> {
        match finding {
            InputFinding::Intact(record) => {
                on_air.extend(Some(record.session.input).filter(|&it| it < Session::OFF_AIR));
                sessions.push(&record);
                segments.push(&record);
            }
            InputFinding::SentAs(_) => {}
            InputFinding::Unsaved(time) => writeln!(out, "{}", unsaved(time))?,
            InputFinding::Other(finding) => input.report(&finding, out)?,
        }
        Ok(())
    })?;
    for (file, len) in Cover::damaged_in(data) {
        let flaw = Flaw::Damaged(len as usize);
        input.report(&Finding::Flawed { file, offset: 0, flaw }, out)?;
    }
    // Reserves are the first to give way on a full disk, which loses nothing that was on air.
    replay_reserves(data, |finding| -> Result<()> {
        match finding {
            InputFinding::Intact(record) => sessions.push(&record),
            InputFinding::Other(finding) => reserves.report(&finding, out)?,
            _ => {}
        }
        Ok(())
    })?;
    let mut sentences = Vec::from_iter(sessions.describe());
    for input in on_air {
        sentences
            .extend(jumps_in_input(data, input)?.iter().map(|it| format!("Input {input}: {it}")));
    }
    for (input, timeline) in segments.finish() {
        sentences
            .extend(hls_input::describe_jumps(&timeline).map(|it| format!("Input {input}: {it}")));
    }
    Ok(sentences)
}

/// A sentence for each takeover within an epoch, and for each term that lost.
fn describe_terms(manifests: &[Manifest]) -> Vec<String> {
    let lineage = Lineage::from_iter(manifests);
    let first = |it: &Stretch| GenerationNumber { term: it.term, seq: it.seqs.start };
    let later = lineage.chain(0).into_iter().filter(|it| it.term != it.epoch);
    let losers = (0..MAX_RENDITIONS as u8).flat_map(|it| lineage.losers(it));
    let takeovers = later.map(|it| format!("A new term goes on from {}.", first(&it)));
    takeovers.chain(losers.map(|it| format!("{}.", loser(first(&it), it.seqs.len())))).collect()
}
