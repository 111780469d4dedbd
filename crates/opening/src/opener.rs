//! An [`Opening`], joined to the page.

use std::cell::RefCell;
use std::rc::Rc;

use swarmcast_proto::edge::FETCH_TIMEOUT;
use swarmcast_proto::edge::head_start::PageFetch;
use swarmcast_proto::wire::TimeNonce;
use swarmcast_proto::{Instant, Opening, StreamUrl, WallClock};
use wasm_bindgen::prelude::wasm_bindgen;

use crate::{Display, Screen};

/// Shows what the page fetches by itself. Times are milliseconds on the worker's monotonic clock.
#[wasm_bindgen]
pub struct Opener {
    opening: Rc<RefCell<Opening>>,
    screen: Rc<RefCell<Screen>>,
    display: Display,
}

/// The time that the worker gives in milliseconds.
pub fn instant(millis: f64) -> Instant {
    Instant::from_micros((millis * 1e3) as i64)
}

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = Date, js_name = now)]
    fn unix_millis() -> f64;
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn workers_millis() -> f64;
}

/// The browser's wall clock.
pub fn wall_clock() -> WallClock {
    WallClock { unix_s: (unix_millis() / 1e3) as u64, at: instant(workers_millis()) }
}

#[wasm_bindgen]
impl Opener {
    /// See [`Opening::new`] and [`Opening::use_ticket`]. There is none for a bad link.
    pub fn begin(
        link: &str,
        asked: f64,
        began: f64,
        nonce: &[u8],
        secret: &[u8],
        is_separate: bool,
        display: Display,
    ) -> Option<Opener> {
        let (stream, nonce) = (StreamUrl::key_of(link)?, TimeNonce(nonce.try_into().ok()?));
        let mut opening = Opening::new(stream, instant(asked), instant(began), nonce)
            .with_wall_clock(wall_clock());
        if let Some(ticket) = StreamUrl::ticket_of(link) {
            opening.use_ticket(ticket, secret.try_into().ok()?, is_separate);
        }
        Some(Self { opening: Rc::new(opening.into()), screen: Rc::default(), display })
    }

    /// A datagram has come on the page's socket.
    #[wasm_bindgen(js_name = onDatagram)]
    pub fn on_datagram(&self, now: f64, datagram: &[u8]) {
        self.opening.borrow_mut().on_datagram(instant(now), datagram);
        if self.opening.borrow().expects_ts() {
            self.display.expect_ts();
        }
        self.on_timer(now);
    }

    /// More has come of the `nth` object.
    #[wasm_bindgen(js_name = onBytes)]
    pub fn on_bytes(&self, now: f64, nth: usize, bytes: &[u8]) {
        self.opening.borrow_mut().on_bytes(instant(now), nth, bytes);
        self.on_timer(now);
    }

    /// Its fetch has ended, with status 0 if it failed.
    #[wasm_bindgen(js_name = onFetched)]
    pub fn on_fetched(&self, now: f64, nth: usize, status: u16) {
        self.opening.borrow_mut().on_fetched(instant(now), nth, status);
        self.on_timer(now);
    }

    /// Plays the sound track with this index and `language`.
    #[wasm_bindgen(js_name = chooseAudio)]
    pub fn choose_audio(&self, _now: f64, index: usize, language: &str) {
        self.screen.borrow_mut().choose_audio(index, language);
    }

    /// Shows and fetches whatever is due. Call it ten times a second.
    #[wasm_bindgen(js_name = onTimer)]
    pub fn on_timer(&self, now: f64) {
        let (now, mut opening) = (instant(now), self.opening.borrow_mut());
        while let Some(event) = opening.poll_event(now) {
            self.screen.borrow_mut().show(now, event, opening.max_delay(), &self.display);
        }
        while let Some(PageFetch { server, name, offset, most_bytes, permit }) =
            opening.poll_fetch(now)
        {
            let timeout_ms = FETCH_TIMEOUT.as_millis() as u32;
            let path = swarmcast_proto::edge::Permit::append_to(permit, &name);
            self.display.fetch_next(server, &path, offset, most_bytes, timeout_ms);
        }
        opening.poll_transmit(now).inspect(|it| self.display.send_early(it));
    }

    /// Begins no more fetches, since the core has come.
    pub fn stop(&self) {
        self.opening.borrow_mut().stop();
    }
}

impl Opener {
    /// Shows its video on a viewer's `screen`, which passes over what either has shown already.
    pub fn share(&mut self, screen: &Rc<RefCell<Screen>>) -> Rc<RefCell<Opening>> {
        self.screen = Rc::clone(screen);
        Rc::clone(&self.opening)
    }
}
