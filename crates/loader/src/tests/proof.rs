//! When the loader trusts the swarm, over a run of segments. The player is on match B.

use super::*;
use crate::names::hash_of;

const LEN: usize = 20_000;

struct Player {
    rig: Rig,
    root: &'static str,
}

impl Player {
    /// The swarm's origin follows the folder `origins_root`. One of release 0.6 does not say which.
    fn new(origins_root: Option<&str>) -> Self {
        let mut player = Self { rig: Rig::new(Options::default()), root: "" };
        player.move_to("/b/");
        let root = origins_root.map(|it| boxed(b"hlsr", &[&hash_of(it)])).unwrap_or_default();
        player.rig.loader.on_generation(player.rig.now, &root, true);
        player
    }

    fn move_to(&mut self, root: &'static str) {
        self.root = root;
        self.rig.loader.set_root(&format!("{CDN}{root}"));
    }

    fn bring(&mut self, path: &str, bytes: &[u8]) {
        self.rig.bring(&name_of(path.strip_prefix(self.root).unwrap_or(path)), bytes, 0..LEN);
    }

    fn load(&mut self, path: &str, timeline: u32, cdn: &[u8]) -> Vec<u8> {
        self.rig.load(Wanted { timeline, ..wanted(&format!("{CDN}{path}")) }, cdn)
    }

    /// Loads a segment that the swarm has too, and returns whether it was taken from there.
    fn saves_on(&mut self, path: &str, timeline: u32) -> bool {
        let (bytes, before) = (noise(LEN), self.rig.loader.totals().from_swarm);
        self.bring(path, &bytes);
        assert!(self.load(path, timeline, &bytes) == bytes);
        self.rig.loader.totals().from_swarm > before
    }

    /// Whether it gets its own segment and notices, when the swarm has match A's of that name.
    fn keeps_to_its_match(&mut self, path: &str, timeline: u32) -> bool {
        let own = noise(LEN);
        self.bring(path, &noise(LEN));
        self.load(path, timeline, &own) == own && self.rig.loader.has_mismatched()
    }
}

#[test]
fn a_slate_that_two_matches_share_does_not_vouch_for_what_follows_it() {
    for (folder, timeline) in [("/slate", 1), ("/slate", 0), ("/b/slate", 1)] {
        let mut player = Player::new(None);
        assert!(!player.saves_on(&format!("{folder}/1.ts"), 0));
        assert!(player.saves_on(&format!("{folder}/2.ts"), 0));
        assert!(player.keeps_to_its_match("/b/1.ts", timeline), "after {folder}");
    }
}

#[test]
fn nor_does_one_folder_for_another_to_which_the_playlist_has_been_redirected() {
    let mut player = Player::new(None);
    player.saves_on("/b/1.ts", 0);
    player.move_to("/c/");
    assert!(player.keeps_to_its_match("/c/2.ts", 0));
}

#[test]
fn a_slate_in_the_matchs_own_folder_with_no_discontinuity_after_it_does_not_vouch_for_the_match() {
    let mut player = Player::new(Some("/a/"));
    player.saves_on("/b/1.ts", 0);
    assert!(player.keeps_to_its_match("/b/2.ts", 0));
}

#[test]
fn only_a_viewer_whose_folder_is_not_the_origins_checks_each_segment() {
    for (root, ranges) in [(Some("/b/"), 0), (None, 0), (Some("/origins-token/b/"), 2)] {
        let mut player = Player::new(root);
        let saved = [0, 1, 2].map(|nth| player.saves_on(&format!("/b/{nth}.ts"), 0));
        assert_eq!(
            (saved, player.rig.asked.iter().flatten().count()),
            ([false, true, true], ranges)
        );
    }
}

#[test]
fn a_discontinuity_costs_the_right_link_one_segment() {
    let mut player = Player::new(None);
    let saved = [0, 1, 2, 3].map(|nth| player.saves_on(&format!("/b/{nth}.ts"), nth / 2));
    assert_eq!(saved, [false, true, false, true]);
}

#[test]
fn a_swarm_that_is_not_yet_trusted_is_not_waited_for_and_is_compared_when_it_has_come() {
    let (mut player, bytes) = (Player::new(None), noise(LEN));
    player.load("/b/0.ts", 0, &noise(LEN));
    assert!(player.rig.review());
    let id = player.rig.loader.begin(player.rig.now, wanted(&format!("{CDN}/b/1.ts"))).unwrap();
    let step = player.rig.loader.poll(player.rig.now, id, TimeDelta::secs(8));
    player.rig.follow(id, step, &bytes);
    player.bring("/b/1.ts", &bytes);
    assert!(player.saves_on("/b/2.ts", 0));
}

#[test]
fn a_loader_that_missed_its_playlists_redirection_finds_the_root_and_still_proves_it() {
    for guess in ["/go/b/master.m3u8", "/master.m3u8"] {
        let mut player = Player::new(Some("/b/"));
        player.root = "/token/b/";
        player.rig.loader.guess_root(&format!("{CDN}{guess}"));
        assert!(!player.saves_on("/token/b/video/1.ts", 0));
        assert!(player.saves_on("/token/b/video/2.ts", 0));
        assert!(player.keeps_to_its_match("/token/b/video/3.ts", 0));
    }
}
