//! Keeps two servers that are in touch from both adding a stream of one name. See journal 6900.
//!
//! A server announces the name, and then asks the other. If both have announced it, the first
//! server waits, and the standby withdraws until the first has finished.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_server::gateway::ApiCaller;

/// How often a server asks whether the other is still adding a stream.
const PAUSE: Duration = Duration::from_millis(50);

/// What one call to the other server shows of a name.
pub struct Standing {
    /// The other server has announced it.
    pub is_contested: bool,
    /// A stream has it already.
    pub is_listed: bool,
}

/// What a request may do under a name.
pub enum Reservation {
    /// While this is held, the other server adds no stream of the name.
    Held(#[expect(dead_code, reason = "it is announced until it is dropped")] Arc<str>),
    /// The other server does not answer, so a stream that is added must not count on its name.
    Alone,
    /// The request may change a stream that is listed, but may add none.
    Contested,
}

/// The names that this server has announced.
#[derive(Default)]
pub struct Reservations(Mutex<Vec<(Weak<str>, ApiCaller)>>);

impl Reservations {
    /// Waits until the `name` is held or listed, or the other server or the `caller` has gone.
    pub fn reserve(
        &self,
        name: &str,
        caller: &ApiCaller,
        gives_way: bool,
        mut ask: impl FnMut() -> Option<Standing>,
    ) -> Reservation {
        let mut announced = Some(self.announce(name, caller));
        loop {
            let Some(Standing { is_contested, is_listed }) = ask() else {
                return Reservation::Alone;
            };
            announced = match announced {
                Some(held) if !is_contested => return Reservation::Held(held),
                _ if is_listed || !caller.is_waiting() => return Reservation::Contested,
                None if !is_contested => Some(self.announce(name, caller)),
                held => {
                    let held = held.filter(|_| !gives_way);
                    thread::sleep(PAUSE);
                    held
                }
            };
        }
    }

    fn announce(&self, name: &str, caller: &ApiCaller) -> Arc<str> {
        let name = Arc::from(name);
        self.0.lock().push((Arc::downgrade(&name), caller.clone()));
        name
    }

    pub fn names(&self) -> Vec<String> {
        let mut names = self.0.lock();
        names.retain(|(name, caller)| name.strong_count() > 0 && caller.is_waiting());
        names.iter().filter_map(|(name, _)| Some(name.upgrade()?.to_string())).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Each call crosses one of the other's, as it does on a line whose round trip is long.
    /// Returns how each request ended, and how many calls it took.
    fn race(first_adds_it: bool) -> [(Reservation, usize); 2] {
        let connection = Arc::new(());
        let caller = &ApiCaller::on(&connection);
        let [(to_first, from_standby), (to_standby, from_first)] = [(); 2].map(|_| mpsc::channel());
        thread::scope(|scope| {
            let sides = [(false, to_standby, from_standby), (true, to_first, from_first)];
            let requests = sides.map(|(gives_way, to_other, from_other)| {
                scope.spawn(move || {
                    let (ours, mut calls) = (Reservations::default(), 0);
                    let reservation = ours.reserve("derby", caller, gives_way, || {
                        calls += 1;
                        let _ = to_other.send(ours.names());
                        let theirs = from_other.recv();
                        Some(Standing {
                            is_listed: theirs.is_err() && first_adds_it,
                            is_contested: theirs.is_ok_and(|names| !names.is_empty()),
                        })
                    });
                    (reservation, calls)
                })
            });
            requests.map(|it| it.join().unwrap())
        })
    }

    #[test]
    fn servers_whose_calls_always_cross_settle_a_name_in_three_calls() {
        assert!(matches!(race(true), [(Reservation::Held(_), 2), (Reservation::Contested, 3)]));
    }

    #[test]
    fn a_standby_that_gave_way_announces_a_name_again_before_it_takes_it() {
        assert!(matches!(race(false), [(Reservation::Held(_), 2), (Reservation::Held(_), 4)]));
    }
}
