//! Small scenarios whose audience, network and faults are all drawn from one seed.

use std::fmt::Write;
use std::ops::Range;

use crate::network::{Rng, RngStream};

/// Every fault begins within these seconds.
const FAULTS_S: Range<u32> = 12..45;
/// Every fault that ends lasts at most this long.
const LONGEST_FAULT_S: u32 = 12;
/// By now the swarm has had ten seconds of peace, and must have recovered.
pub const RECOVERED_S: Range<usize> = 67..76;
const DURATION_S: usize = RECOVERED_S.end + 8;
/// Seeds from this one on also draw bursty streams, competing TCP, hiccups and pauses of the origin.
const FIRST_ROUGH_SEED: u64 = 1_000_000;
/// From this one on they also draw renditions, an edge, a standby, browsers, every kind of NAT and liars.
const FIRST_FULL_SEED: u64 = 2_000_000;
const REGIONS: [&str; 3] = ["north", "south", "east"];

/// The scenario of `seed`, as the text of a file.
///
/// Every third one keeps within what viewers are promised, and expects that promise. The rest may
/// do anything at all, and expect only that those who come afterwards are served.
pub fn scenario(seed: u64) -> String {
    let (rng, is_rough) = (Rng::new(seed, RngStream::Mix, 0), seed >= FIRST_ROUGH_SEED);
    let mut mix = Mix {
        rng,
        is_rough,
        is_full: seed >= FIRST_FULL_SEED,
        has_standby: false,
        has_edge: false,
        text: String::new(),
    };
    let is_ordinary = seed.is_multiple_of(3);
    mix.line("# expect: groups.latecomers.served >= 0.8");
    if is_ordinary {
        mix.line("# expect: on_time >= 0.99");
    }
    mix.line(format!("\nseed = {seed}\nduration_s = {DURATION_S}"));
    let trackers = mix.surroundings(is_ordinary);
    mix.audience(is_ordinary);
    if is_ordinary {
        mix.churn();
    } else {
        for _ in 0..mix.among(3..8) {
            mix.any_fault(trackers);
        }
        if is_rough {
            mix.standstills();
        }
        mix.server_faults();
    }
    mix.text
}

struct Mix {
    rng: Rng,
    is_rough: bool,
    is_full: bool,
    has_standby: bool,
    has_edge: bool,
    text: String,
}

impl Mix {
    fn line(&mut self, line: impl AsRef<str>) {
        writeln!(self.text, "{}", line.as_ref()).expect("a string takes any text");
    }

    fn among(&mut self, range: Range<u32>) -> u32 {
        range.start + self.rng.below(range.len()) as u32
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.below(choices.len())]
    }

    /// Writes the stream, origin and network, and returns the number of separate trackers.
    fn surroundings(&mut self, is_ordinary: bool) -> u32 {
        let bitrate = self.one_of(&[300, 1000, 2000, 2000]);
        let (cap, trackers) = (bitrate * self.among(6..13), self.among(0..3));
        let burst = if is_ordinary { 1 } else { self.one_of(&[1, 1, 4]) };
        let jitter = self.one_of(&[0, 10, 20]);
        self.line(format!("\n[stream]\nbitrate_kbps = {bitrate}"));
        if self.is_rough {
            let swing = self.one_of(&[0.1, 0.21, 0.3]);
            self.line(format!("swing = {swing}"));
        }
        let mut cap = cap;
        if self.is_full {
            if bitrate >= 1000 && self.rng.chance(0.5) {
                self.line(format!("renditions_kbps = {:?}", [bitrate, bitrate / 2, bitrate / 4]));
                cap += cap / 2;
            }
            (self.has_standby, self.has_edge) = (self.rng.chance(0.5), self.rng.chance(0.4));
        }
        if self.has_edge {
            let budget = bitrate * self.one_of(&[3, 15, 60]);
            self.line(format!("\n[edge]\nbudget_kbps = {budget}"));
        }
        let standby = if self.has_standby { "standby = true\n" } else { "" };
        self.line(format!(
            "\n[origin]\ncap_kbps = {cap}\nregion = \"north\"\ntrackers = {trackers}\n{standby}\
             \n[network]\nloss = 0.05\nloss_burst = {burst}\njitter_ms = {jitter}\n\
             regions = {REGIONS:?}\nrtt_ms = [[30, 110, 200], [110, 50, 170], [200, 170, 70]]"
        ));
        trackers
    }

    /// Upload is ample, so that a failure means a fault in the protocol and not a poor draw.
    fn audience(&mut self, is_ordinary: bool) {
        let count = self.among(40..80);
        self.group("open", count, 0..25, "");
        self.group("latecomers", 8, 62..66, "");
        if is_ordinary {
            return;
        }
        let extras = [
            ("routers", 30, "nat = \"cone\"\nclock_error_s = [-120, 120]"),
            ("carrier_nat", 8, "nat = \"symmetric\"\nextra_loss = 0.01"),
            ("metered", 6, "behaviour = \"freeload\""),
            ("pollute", 2, "behaviour = \"pollute\""),
            ("pollute_sly", 2, "behaviour = \"pollute_sly\""),
            ("blackhole", 2, "behaviour = \"blackhole\""),
            ("hog", 2, "behaviour = \"hog\""),
        ];
        let more_extras = [
            ("tabs", 20, "transport = \"webrtc\"\nnat = \"cone\"\nipv6 = 0.4"),
            ("phones", 8, "nat = \"symmetric\"\nipv6 = 0.5\nper_address = 2\nper_prefix = 8"),
            ("full_cones", 8, "nat = \"full_cone\""),
            ("offices", 3, "transport = \"webrtc\"\nnat = \"no_udp\""),
            ("lie_feedback", 2, "behaviour = \"lie_feedback\""),
            ("lie_capacity", 1, "behaviour = \"lie_capacity\""),
            ("squat", 2, "behaviour = \"squat\""),
            ("lie_random", 2, "behaviour = \"lie_random\""),
        ];
        let more_extras = &more_extras[..if self.is_full { more_extras.len() } else { 0 }];
        for &(name, most, keys) in extras.iter().chain(more_extras) {
            if self.rng.chance(0.35) {
                let count = self.among(1..most + 1);
                self.group(name, count, 0..35, keys);
            }
        }
    }

    fn group(&mut self, name: &str, count: u32, join_s: Range<u32>, keys: &str) {
        let Range { start, end } = join_s;
        let upload = if self.is_rough {
            "{ p0 = 500, p15 = 2000, p100 = 20_000 }"
        } else {
            "[1500, 20_000]"
        };
        self.line(format!(
            "\n[[viewers]]\nname = \"{name}\"\ncount = {count}\njoin_s = [{start}, {end}]\n\
             upload_kbps = {upload}\ncross_traffic = 0.5\n{keys}"
        ));
        if self.is_rough {
            let [up, down] = [(); 2].map(|()| self.one_of(&[0.0, 0.15, 0.3]));
            self.line(format!(
                "download_kbps = {{ p0 = 6000, p15 = 20_000, p100 = 100_000 }}\n\
                 tcp_up = {up}\ntcp_down = {down}"
            ));
        }
    }

    /// Splits 30% a minute among crashes, pauses and cuts.
    fn churn(&mut self) {
        let crashes = self.among(0..31);
        let pauses = self.among(0..31 - crashes);
        for (kind, percent) in
            [("crash", crashes), ("pause", pauses), ("cut", 30 - crashes - pauses)]
        {
            self.fault(kind, FAULTS_S, &format!("rate_per_min = 0.{percent:02}"), true);
        }
    }

    fn any_fault(&mut self, trackers: u32) {
        let opens = self.among(FAULTS_S);
        match self.among(0..10) {
            0 | 1 => {
                let disk = self.one_of(&["kept", "old", "empty"]);
                self.fault("origin_crash", opens..opens, &format!("disk = \"{disk}\""), true);
            }
            2 => {
                let region = self.one_of(&REGIONS);
                self.fault("partition", opens..opens, &format!("region = \"{region}\""), true);
            }
            3 if trackers > 0 => {
                let (share, ends) = (self.one_of(&[0.5, 1.0]), self.rng.chance(0.5));
                self.fault("tracker_crash", opens..opens, &format!("share = {share}"), ends);
            }
            _ => self.viewer_fault(opens),
        }
    }

    /// Faults of the standby's origin and of the edge, where there are such.
    fn server_faults(&mut self) {
        if self.has_standby && self.rng.chance(0.6) {
            let opens = self.among(FAULTS_S);
            self.fault("origin_lost", opens..opens, "", false);
        }
        if self.has_edge && self.rng.chance(0.6) {
            let opens = self.among(FAULTS_S);
            self.fault("edge_outage", opens..opens, "", true);
        }
    }

    /// One or two faults that hold the stream up without losing it.
    fn standstills(&mut self) {
        for _ in 0..self.among(1..3) {
            let (opens, kind) = (self.among(FAULTS_S), self.one_of(&["hiccup", "origin_pause"]));
            let is_regional = kind == "hiccup" && self.rng.chance(0.5);
            let region = format!("region = \"{}\"\n", self.one_of(&REGIONS));
            let seconds = self.one_of(&[0.3, 1.5, 3.0, 6.0, 10.0]);
            let keys = format!(
                "{}back_after_s = [{seconds}, {seconds}]",
                if is_regional { &region } else { "" }
            );
            self.fault(kind, opens..opens, &keys, false);
        }
    }

    fn viewer_fault(&mut self, opens: u32) {
        let kind = self.one_of(&["leave", "crash", "pause", "cut", "throttle"]);
        let closes = if self.rng.chance(0.5) { opens } else { self.among(opens..FAULTS_S.end + 1) };
        let share = self.one_of(&[0.1, 0.3, 0.6, 1.0]);
        let mut keys = match self.one_of(&["", "random", "top_uploaders", "origin_neighbours"]) {
            "" if closes > opens => format!("rate_per_min = {share}"),
            "" => format!("share = {share}\nregion = \"{}\"", self.one_of(&REGIONS)),
            pick => format!("share = {share}\npick = \"{pick}\""),
        };
        if kind == "throttle" {
            keys += &format!("\nfactor = {}", self.one_of(&[0.05, 0.2, 0.5]));
        }
        // Only a small fault may be for good, or too little upload would be left to recover with.
        let ends = share > 0.1 || self.rng.chance(0.5);
        self.fault(kind, opens..closes, &keys, ends);
    }

    fn fault(&mut self, kind: &str, during_s: Range<u32>, keys: &str, ends: bool) {
        let Range { start, end } = during_s;
        self.line(format!("\n[[faults]]\nkind = \"{kind}\"\nduring_s = [{start}, {end}]\n{keys}"));
        if ends {
            let longest = self.among(1..LONGEST_FAULT_S + 1);
            let shortest = self.among(1..longest + 1);
            self.line(format!("back_after_s = [{shortest}, {longest}]"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn every_mix_is_a_valid_scenario() {
        for seed in
            [0, FIRST_ROUGH_SEED, FIRST_FULL_SEED].into_iter().flat_map(|first| first..first + 1000)
        {
            let text = scenario(seed);
            text.parse::<Scenario>().unwrap_or_else(|error| panic!("{error}\n{text}"));
        }
    }
}
