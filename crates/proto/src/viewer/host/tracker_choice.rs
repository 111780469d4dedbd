//! Which one tracker a viewer calls, and when it moves to another. See journal 1151.
//!
//! It tries the separate trackers in the directory's order, then the origin's own, and begins again.

use std::net::SocketAddr;

use super::tracker_directory::TrackerDirectory;
use crate::{Instant, TimeDelta};

/// A tracker is left once it has answered none of this many datagrams, in this long.
const UDP_SILENCE: (u8, TimeDelta) = (5, TimeDelta::millis(1_200));
/// The same over TCP, which mends its own losses but may take seconds to.
const TCP_SILENCE: (u8, TimeDelta) = (3, TimeDelta::secs(3));
/// One that answers is left all the same if it has not given us our first time in this long.
const TIME_PATIENCE: TimeDelta = TimeDelta::secs(5);
/// So many refused sockets in a row mean that all trackers are busy, or that the page may call none. A
/// viewer with no picture then tries the origin, and from there moves only on silence. See journal 1520.
const MOST_REFUSALS: u8 = 3;
/// If it knows that they are busy, it stays at each this many times as long, while its socket backs off.
const BUSY_PATIENCE: i64 = 4;
/// A viewer that has been turned away for this long tries another tracker, whose swarm may have room.
const QUEUE_PATIENCE: TimeDelta = TimeDelta::secs(8);
/// One that has had to make do with a spare or the origin tries its first choice again after this long.
const FIRST_RETURN: TimeDelta = TimeDelta::secs(10);
/// Each of those two waits doubles, up to this.
const LONGEST_WAIT: TimeDelta = TimeDelta::secs(300);

pub(in crate::viewer) struct TrackerChoice {
    pub directory: TrackerDirectory,
    /// `None` stands for the origin's own.
    chosen: Option<SocketAddr>,
    /// The origin's list had it, when we last looked.
    is_listed: bool,
    /// The directory's first choice, when we last looked.
    first: Option<SocketAddr>,
    /// That has changed since we chose, so it has not been tried.
    is_first_new: bool,
    /// How many requests it has not answered, and when we noticed the first.
    unanswered: (u8, Instant),
    has_refused_socket: bool,
    /// How many sockets any trackers have refused, since the last reply.
    refusals: u8,
    /// At the last of those, the viewer had had some other sign of a server.
    are_servers_there: bool,
    pub has_time: bool,
    lacks_time_since: Instant,
    /// A server has just sent the list, and so has not served us.
    pub is_referred: bool,
    turned_away_since: Instant,
    queue_patience: TimeDelta,
    /// Since when we have been at a tracker where the origin wants no viewers.
    displaced_since: Instant,
    return_after: TimeDelta,
    /// From 1 to 1.5. Every wait is this much longer, so that a dead tracker's viewers do not move at once.
    jitter: f64,
}

/// What a viewer has at its tracker.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::viewer) enum Standing {
    /// Nothing yet.
    Newcomer,
    /// It has asked for a place, and has none.
    TurnedAway,
    /// A place in the swarm, which any other tracker will take its word for.
    Member,
    /// A lease that it lives on, and might not get again elsewhere.
    Leaseholder,
}

impl TrackerChoice {
    pub fn new(directory: TrackerDirectory, jitter: f64) -> Self {
        let first = directory.next_after(None);
        Self {
            directory,
            chosen: first,
            is_listed: false,
            first,
            is_first_new: false,
            unanswered: (0, Instant::NEVER),
            has_refused_socket: false,
            refusals: 0,
            are_servers_there: false,
            has_time: false,
            lacks_time_since: Instant::NEVER,
            is_referred: false,
            turned_away_since: Instant::NEVER,
            queue_patience: QUEUE_PATIENCE,
            displaced_since: Instant::NEVER,
            return_after: FIRST_RETURN,
            jitter,
        }
    }

    pub fn chosen(&self) -> Option<SocketAddr> {
        self.chosen
    }

    pub fn on_request(&mut self) {
        self.unanswered.0 = self.unanswered.0.saturating_add(1);
    }

    pub fn on_reply(&mut self) {
        (self.unanswered, self.refusals) = ((0, Instant::NEVER), 0);
        self.has_refused_socket = false;
        if self.is_open(self.chosen) {
            self.return_after = FIRST_RETURN;
        }
    }

    /// A socket to it has failed to open.
    pub fn on_refused_socket(&mut self, may_be_absent: bool) {
        self.are_servers_there = !may_be_absent;
        (self.has_refused_socket, self.refusals) = (true, self.refusals.saturating_add(1));
    }

    /// The directory has changed. A newcomer has nothing to lose by following it at once.
    pub fn on_directory_changed(&mut self, standing: Standing) {
        let first = self.directory.next_after(None);
        let is_referred = std::mem::take(&mut self.is_referred);
        self.is_first_new |= self.first != first;
        if std::mem::replace(&mut self.first, first) != first || is_referred {
            self.return_after = FIRST_RETURN;
            if standing == Standing::Newcomer && self.chosen != first {
                self.move_to(first);
            }
        }
        // A settled browser asks nothing, so only this tells it that its STUN server has gone.
        let is_listed = self.chosen.is_some_and(|it| self.directory.name_of(it).is_some());
        if std::mem::replace(&mut self.is_listed, is_listed) && !is_listed {
            self.move_to(first);
        }
    }

    fn is_open(&self, tracker: Option<SocketAddr>) -> bool {
        tracker.is_some_and(|it| self.directory.is_open(it))
    }

    pub fn move_to(&mut self, tracker: Option<SocketAddr>) {
        (self.chosen, self.unanswered) = (tracker, (0, Instant::NEVER));
        (self.turned_away_since, self.displaced_since) = (Instant::NEVER, Instant::NEVER);
        self.is_listed = tracker.is_some_and(|it| self.directory.name_of(it).is_some());
        (self.has_refused_socket, self.lacks_time_since) = (false, Instant::NEVER);
        self.is_first_new = false;
    }

    /// Moves to another tracker, if it is time to. The chosen one is at `address`.
    pub fn tick(&mut self, now: Instant, address: SocketAddr, standing: Standing, is_tcp: bool) {
        let since = |start: &mut Instant, holds: bool| {
            *start = if holds { now.min(*start) } else { Instant::NEVER };
            if holds { (now - *start).scaled(1.0 / self.jitter) } else { TimeDelta::ZERO }
        };
        // A leaseholder stays where it is, unless it came to the origin before it knew of its first choice.
        let has_news = self.chosen.is_none() && self.is_first_new && self.is_open(self.first);
        let is_displaced = self.chosen != self.first
            && (standing != Standing::Leaseholder || has_news)
            && !self.chosen.is_some_and(|it| self.directory.is_open(it));
        let silent = since(&mut self.unanswered.1, self.unanswered.0 > 0);
        let turned_away = since(&mut self.turned_away_since, standing == Standing::TurnedAway);
        let displaced = since(&mut self.displaced_since, is_displaced);

        let (most_unanswered, longest_silence) = if is_tcp { TCP_SILENCE } else { UDP_SILENCE };
        let is_watching = matches!(standing, Standing::Member | Standing::Leaseholder);
        let refusals = if is_watching { 0 } else { self.refusals };
        let are_all_busy = refusals >= MOST_REFUSALS && self.are_servers_there;
        let patience = if are_all_busy { BUSY_PATIENCE } else { 1 };
        if self.has_refused_socket && refusals == MOST_REFUSALS {
            self.move_to(None);
        } else if (self.has_refused_socket && refusals < MOST_REFUSALS)
            || since(&mut self.lacks_time_since, !self.has_time) >= TIME_PATIENCE * patience
            || (self.unanswered.0 >= most_unanswered && silent >= longest_silence * patience)
        {
            self.directory.on_silent(address);
            // The origin is the last resort, so a first choice that has come meanwhile goes before it.
            let untried = self.first.filter(|_| self.is_first_new && self.first != self.chosen);
            self.move_to(self.directory.next_after(self.chosen).or(untried));
        } else if displaced >= self.return_after {
            self.return_after = (self.return_after * 2).min(LONGEST_WAIT);
            self.move_to(self.first);
        } else if turned_away >= self.queue_patience && self.is_open(self.chosen) {
            self.queue_patience = (self.queue_patience * 2).min(LONGEST_WAIT);
            let next = self.directory.next_after(self.chosen);
            self.move_to(if self.is_open(next) { next } else { self.first });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{address, at, key};
    use crate::wire::{ListVersion, ListedTracker, ServerName, TrackerList};

    /// Whom a viewer turns to in 30 s, and at which millisecond, while 30 trackers refuse its sockets.
    fn moves(standing: Standing, may_be_absent: bool) -> Vec<(i64, Option<SocketAddr>)> {
        let directory = TrackerDirectory::new((1..=30).map(address).collect(), true, 0);
        let (mut choice, mut moves) = (TrackerChoice::new(directory, 1.0), Vec::new());
        for ms in (0..30_000).step_by(100) {
            let before = choice.chosen();
            choice.on_request();
            if before.is_some() {
                choice.on_refused_socket(may_be_absent);
            }
            choice.tick(at(ms), before.unwrap_or(address(0)), standing, true);
            moves.extend((choice.chosen() != before).then_some((ms, choice.chosen())));
        }
        moves
    }

    #[test]
    fn a_newcomer_whom_busy_trackers_refuse_soon_tries_the_origin_and_then_seldom_moves() {
        let moves = moves(Standing::Newcomer, false);
        assert_eq!((moves[2], moves.len()), ((200, None), 5));
    }

    #[test]
    fn it_stays_with_the_tracker_that_at_last_answers() {
        let directory = TrackerDirectory::new((1..=30).map(address).collect(), true, 0);
        let mut choice = TrackerChoice::new(directory, 1.0);
        let tracker = choice.chosen().unwrap();
        (0..=MOST_REFUSALS).for_each(|_| choice.on_refused_socket(false));
        choice.tick(at(0), tracker, Standing::Newcomer, true);
        assert_eq!(choice.chosen(), Some(tracker));
        choice.on_reply();
        choice.tick(at(100), tracker, Standing::Newcomer, true);
        assert_eq!(choice.chosen(), Some(tracker), "it left once it was answered");
    }

    #[test]
    fn one_that_has_had_no_sign_of_a_server_goes_on_looking_for_one() {
        assert_eq!(moves(Standing::Newcomer, true).len(), 12);
    }

    #[test]
    fn a_viewer_that_lives_on_a_lease_tries_every_tracker_at_once() {
        assert_eq!(moves(Standing::Leaseholder, false)[29], (2_900, None));
    }

    fn list_of(numbers: &[u16]) -> TrackerList {
        let listed = |&number| ListedTracker {
            weight: 1,
            name: ServerName::new(&address(number).to_string()).unwrap(),
        };
        let version = ListVersion { serial: 1, ..Default::default() };
        TrackerList::sign(version, &Vec::from_iter(numbers.iter().map(listed)), &key())
    }

    #[test]
    fn a_leaseholder_leaves_the_origin_only_for_a_tracker_that_it_has_since_learnt_of() {
        let directory = TrackerDirectory::new(vec![address(1)], false, 0);
        let mut choice = TrackerChoice::new(directory, 1.0);
        choice.has_time = true;
        choice.move_to(None);
        let chosen_after = |choice: &mut TrackerChoice, times: [i64; 2]| {
            for ms in times {
                choice.tick(at(ms), address(0), Standing::Leaseholder, false);
            }
            choice.chosen()
        };
        assert_eq!(chosen_after(&mut choice, [0, 60_000]), None);
        choice.directory.on_list(at(60_000), &list_of(&[2]));
        choice.on_directory_changed(Standing::Leaseholder);
        assert_eq!(chosen_after(&mut choice, [60_000, 70_000]), Some(address(2)));
    }

    #[test]
    fn a_tracker_that_was_added_later_is_tried_before_the_origin_whatever_its_rank() {
        let list = list_of(&[1, 2]);
        for seed in 0..20 {
            let directory = TrackerDirectory::new(vec![address(1)], false, seed);
            let mut choice = TrackerChoice::new(directory, 1.0);
            choice.directory.on_list(at(0), &list);
            choice.on_directory_changed(Standing::Leaseholder);
            let moves = [0, 2_000].map(|ms| {
                let silent = choice.chosen().unwrap();
                (0..UDP_SILENCE.0).for_each(|_| choice.on_request());
                choice.tick(at(ms), silent, Standing::Leaseholder, false);
                choice.tick(at(ms + 1_500), silent, Standing::Leaseholder, false);
                choice.chosen()
            });
            assert_eq!(moves[0], Some(address(2)));
            assert_ne!(moves[1], Some(address(2)));
        }
    }
}
