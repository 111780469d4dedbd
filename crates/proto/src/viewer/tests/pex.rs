use crate::fixtures::{Notepad, at, rng};
use crate::viewer::discovery::pex_cache::PexCache;
use crate::viewer::parents::Parents;
use crate::wire::{PexAnnounce, Reach};
use crate::{ConnectionId, PeerKey};

/// Each child's room and distance. Its connection and its key are its place among them.
fn pex_cache(children: &[(u8, u8)]) -> PexCache {
    let mut pex_cache = PexCache::default();
    for (place, &(room, distance)) in (0..).zip(children) {
        let announcement =
            PexAnnounce { key: PeerKey([place; 32]), reach: Reach::default(), room, distance };
        pex_cache.insert(at(0), ConnectionId(place.into()), announcement, &Notepad::default());
    }
    pex_cache
}

/// The places of those that are named to `child`, in each of `times` referrals of one.
fn named(pex_cache: &mut PexCache, millis: i64, child: u16, times: usize) -> Vec<u8> {
    let (parents, mut rng, mut net) =
        (Parents::new(&crate::Params::DEFAULT, crate::LinkProfile::UDP), rng(), Notepad::default());
    let request = (ConnectionId(child), Reach::default(), 1);
    let contacts =
        (0..times).flat_map(|_| pex_cache.refer(at(millis), request, &parents, &mut rng, &mut net));
    contacts.map(|contact| contact.key.0[0]).collect()
}

#[test]
fn a_child_is_named_to_others_until_its_room_is_spoken_for() {
    let mut pex_cache = pex_cache(&[(6, 20)]);
    assert_eq!(named(&mut pex_cache, 100, 0, 9), [0; 0]);
    assert_eq!(named(&mut pex_cache, 100, 1, 9), [0; 4]);
}

#[test]
fn an_old_announcement_is_not_passed_on() {
    assert_eq!(named(&mut pex_cache(&[(60, 20)]), 5_000, 1, 1), [0; 0]);
}

#[test]
fn a_near_child_is_named_before_a_far_one_that_boasts() {
    let named = named(&mut pex_cache(&[(60, 20), (u8::MAX, 50)]), 100, 2, 20);
    assert!(named.iter().filter(|&&place| place == 0).count() >= 18, "{named:?}");
}
