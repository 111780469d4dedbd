//! Measuring the wait for a first picture, freezes and the picture's age.
//!
//! A driver that can see the screen says what is on it. Otherwise a generation counts as shown when
//! it is handed to the player.

use crate::params::SurveyParams;
use crate::viewer::State;
use crate::wire::{ScreenReport, Viewing};
use crate::{Instant, Refusal, TimeDelta};

/// A wait for video that cost none of it is remembered for this long, if it was no longer than this.
const WAIT_MEMORY: TimeDelta = TimeDelta::secs(8);

/// What a driver has found on the screen since it last looked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Picture {
    /// A new frame, this far behind the origin.
    Moving(TimeDelta),
    /// The same frame, or none.
    Still,
    /// The browser will not play until the page is tapped.
    NeedsTap,
    /// The viewer has paused it, or has yet to press play.
    Paused,
    /// The player has given up on the stream.
    Undecodable,
}

pub(super) struct ScreenMeter {
    params: &'static SurveyParams,
    began: Instant,
    /// What the driver last found. `None` if it does not look.
    picture: Option<Picture>,
    first_picture: Option<TimeDelta>,
    /// When the picture last moved, and its age then.
    moved: Option<(Instant, TimeDelta)>,
    /// Frozen time, counted up to this moment.
    frozen: (TimeDelta, Instant),
    /// The last such wait, and when it ended. The player has since had that much more video in hand.
    last_wait: (TimeDelta, Instant),
}

impl ScreenMeter {
    pub fn new(params: &'static SurveyParams, began: Instant) -> Self {
        let frozen = (TimeDelta::ZERO, began);
        let last_wait = (TimeDelta::ZERO, began);
        Self { params, began, picture: None, first_picture: None, moved: None, frozen, last_wait }
    }

    /// Returns whether that differs from what was found before.
    pub fn on_picture(&mut self, now: Instant, picture: Picture) -> bool {
        match picture {
            Picture::Moving(age) => self.on_moved(now, age),
            Picture::Still => self.on_still(now, self.params.screen_freeze),
            Picture::NeedsTap | Picture::Undecodable => self.frozen.1 = now,
            // A pause adds nothing to the picture's age, or to a freeze that follows it.
            Picture::Paused => {
                (self.moved, self.frozen.1) = (self.moved.map(|(_, age)| (now, age)), now);
            }
        }
        self.picture.replace(picture) != Some(picture)
    }

    pub fn backdate(&mut self, began: Instant) {
        self.began = began;
    }

    fn on_moved(&mut self, now: Instant, age: TimeDelta) {
        self.first_picture.get_or_insert(now - self.began);
        (self.moved, self.frozen.1) = (Some((now, age)), now);
    }

    /// A pause counts from its start, once it has lasted longer than `limit`.
    fn on_still(&mut self, now: Instant, limit: TimeDelta) {
        if self.moved.is_some_and(|(at, _)| now - at > limit) {
            self.frozen = (self.frozen.0 + (now - self.frozen.1), now);
        }
    }

    /// Follows what the player is given: when its last generation was, and how far behind.
    pub fn on_feed(
        &mut self,
        now: Instant,
        last_play: Option<(Instant, TimeDelta)>,
        last_skip: Option<Instant>,
    ) {
        if self.picture.is_some() {
            return;
        }
        if let Some((at, delay)) = last_play.filter(|_| last_play != self.moved) {
            self.on_still(at, self.feed_limit(last_skip));
            let wait = self.moved.map_or(TimeDelta::ZERO, |(before, _)| at - before);
            if wait > self.params.feed_freeze && wait <= WAIT_MEMORY {
                self.last_wait = (wait, at);
            }
            self.on_moved(at, delay);
        }
        self.on_still(now, self.feed_limit(last_skip));
    }

    /// For how long a player that we cannot see goes on with nothing. An encoder may send in fragments.
    fn feed_limit(&self, last_skip: Option<Instant>) -> TimeDelta {
        let (wait, ended) = self.last_wait;
        let is_in_hand = self.moved.is_some_and(|(at, _)| at - ended < WAIT_MEMORY)
            && last_skip.is_none_or(|it| it < ended - wait);
        self.params.feed_freeze + if is_in_hand { wait } else { TimeDelta::ZERO }
    }

    /// The part of a report that it knows. Our clock errs late by `clock_error`.
    pub fn report(
        &self,
        now: Instant,
        (state, last_play): (State, Option<Instant>),
        clock_error: TimeDelta,
    ) -> ScreenReport {
        let is_moving = self.moved.is_some_and(|(at, _)| at == self.frozen.1);
        let is_fed = last_play.is_some_and(|at| now - at <= self.params.feed_freeze);
        let viewing = match (self.picture, state) {
            (Some(Picture::NeedsTap), _) => Viewing::NeedsTap,
            (Some(Picture::Paused), _) => Viewing::Paused,
            (Some(Picture::Undecodable), _) => Viewing::Undecodable,
            _ if is_moving => Viewing::Playing,
            (
                _,
                State::Queued { .. }
                | State::Refused(Refusal::Full | Refusal::Shed | Refusal::Underfed),
            ) => Viewing::Queued,
            (_, State::Refused(Refusal::NoPath)) => Viewing::NoPath,
            (_, State::Refused(Refusal::DownlinkTooSlow | Refusal::NoRoomForPeers)) => {
                Viewing::SlowLine
            }
            (_, State::Refused(Refusal::Ticket(_))) => Viewing::Ticket,
            (_, State::Refused(Refusal::Version(_)) | State::Ended) => Viewing::Other,
            _ if is_fed => Viewing::PlayerStalled,
            _ if last_play.is_some() => Viewing::NoData,
            _ => Viewing::Connecting,
        };
        let unit = ScreenReport::UNIT.as_micros();
        let units = |time: TimeDelta| (time.as_micros() + unit / 2) / unit;
        let at_most = |most: u16, time| units(time).clamp(0, most.into()) as u16;
        let age = self.moved.map_or(TimeDelta::ZERO, |(at, age)| match is_moving {
            true => age - clock_error,
            false => age - clock_error + (now - at),
        });
        ScreenReport {
            viewing,
            session: at_most(u16::MAX, now - self.began),
            first_picture: self.first_picture.map(|time| at_most(u16::MAX, time)),
            frozen: units(self.frozen.0) as u16,
            picture_age: at_most(u8::MAX.into(), age) as u8,
            ..ScreenReport::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    const AGE: TimeDelta = TimeDelta::secs(2);

    /// The last report of a viewer that is given video all along. In each tenth of a second its screen
    /// moves (`>`), is still (`.`), is paused (`p`), or waits for a tap (`t`).
    fn on_screen(script: &str) -> ScreenReport {
        let (mut meter, mut now) = (ScreenMeter::new(&SurveyParams::DEFAULT, at(0)), at(0));
        for step in script.chars() {
            now += ScreenReport::UNIT;
            let picture = match step {
                '>' => Picture::Moving(AGE),
                't' => Picture::NeedsTap,
                'p' => Picture::Paused,
                _ => Picture::Still,
            };
            meter.on_picture(now, picture);
            meter.on_feed(now, Some((now, AGE)), None);
        }
        meter.report(now, (State::Live, Some(now)), TimeDelta::ZERO)
    }

    #[test]
    fn a_screen_that_stands_still_is_frozen_though_video_arrives() {
        let report = on_screen("....>>>..........");
        assert_eq!(report.viewing, Viewing::PlayerStalled);
        assert_eq!((report.first_picture, report.frozen, report.picture_age), (Some(5), 10, 30));
    }

    #[test]
    fn a_player_that_is_fed_in_fragments_is_not_frozen() {
        let frozen = |skips: bool| {
            let mut meter = ScreenMeter::new(&SurveyParams::DEFAULT, at(0));
            for ms in (0..20_000).step_by(100) {
                let played = at(ms - ms % 2_000);
                meter.on_feed(at(ms), Some((played, AGE)), skips.then_some(played));
            }
            meter.frozen.0
        };
        assert!(frozen(false) < TimeDelta::secs(5), "it counts each wait");
        assert!(frozen(true) > TimeDelta::secs(19), "it hides video that was lost");
    }

    #[test]
    fn hiccups_the_first_wait_and_the_wait_for_a_tap_are_not_freezes() {
        let report = on_screen("..........>...>tttttttttt>....");
        assert_eq!((report.viewing, report.frozen, report.picture_age), (Viewing::Playing, 0, 20));
    }

    #[test]
    fn a_pause_is_reported_as_one_and_neither_freezes_nor_ages_the_picture() {
        let paused = format!(">>{}", "p".repeat(200));
        assert_eq!(on_screen(&paused).viewing, Viewing::Paused);
        let resuming = on_screen(&format!("{paused}.."));
        assert_eq!((resuming.frozen, resuming.picture_age), (0, 20));
    }

    #[test]
    fn a_player_that_we_cannot_see_is_judged_by_what_it_is_given() {
        let mut meter = ScreenMeter::new(&SurveyParams::DEFAULT, at(0));
        let mut report_at = |now, played| {
            meter.on_feed(at(now), Some((at(played), AGE)), None);
            let report = meter.report(at(now), (State::Live, Some(at(played))), TimeDelta::ZERO);
            (report.viewing, report.frozen)
        };
        assert_eq!(report_at(1_500, 1_000), (Viewing::Playing, 0));
        assert_eq!(report_at(3_000, 1_000), (Viewing::NoData, 20));
        assert_eq!(report_at(4_100, 4_000), (Viewing::Playing, 30));
    }
}
