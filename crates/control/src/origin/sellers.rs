//! Which sellers a pair of origins accepts. Adding or dropping one on either origin holds on both. See journal 7500.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmcast_proto::IssuerKey;

/// A seller's public key, in hexadecimal.
type Seller = String;

/// Tells the two origins apart: the other's address, and whether this one is the standby.
pub type Seat = (String, bool);

/// What one origin knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Sellers {
    /// Those in its own `ticket-issuer`.
    listed: BTreeSet<Seller>,
    /// Whose list that is, since a folder may be copied to the other origin.
    seat: Option<Seat>,
    /// The other origin's list, when they last met.
    partners: Option<BTreeSet<Seller>>,
    /// How often each has been added or dropped, so an odd count means that it is accepted. Counts only
    /// rise, so an old disk or an old config file cannot undo a drop.
    edits: BTreeMap<Seller, u32>,
    /// Until it has had the other origin's edits, it accepts any that it lists and that none has dropped.
    has_met: bool,
}

fn names_of(keys: &[IssuerKey]) -> BTreeSet<Seller> {
    keys.iter().map(|it| hex::encode(it.0)).collect()
}

impl Sellers {
    /// Like [`Self::start`], where `saved` may be the other origin's. See journal 7560.
    pub fn start_in(seat: Seat, mut saved: Option<Self>, listed: &[IssuerKey]) -> Self {
        if let Some(saved) = saved.as_mut().filter(|it| it.seat.as_ref() != Some(&seat)) {
            // Ours was one of the two lists. So this one brings nobody back, and drops only whom both had.
            let has_same_role = saved.seat.as_ref().is_none_or(|it| it.1 == seat.1);
            let partners = saved.partners.as_ref();
            saved.listed.retain(|it| partners.map_or(has_same_role, |list| list.contains(it)));
            saved.listed.extend(names_of(listed));
        }
        let sellers = Self::start(saved, listed, seat.1);
        Self { seat: Some(seat), ..sellers }
    }

    /// For an origin that starts with this list. The list that a standby first has adds nobody, since it may
    /// have been copied before a seller was dropped.
    pub fn start(saved: Option<Self>, listed: &[IssuerKey], is_standby: bool) -> Self {
        let mut sellers = saved.unwrap_or(Self { listed: names_of(listed), ..Self::default() });
        sellers.list(listed);
        for seller in sellers.listed.iter().filter(|_| !is_standby) {
            sellers.edits.entry(seller.clone()).or_insert(1);
        }
        sellers
    }

    /// Its own list is now this.
    pub fn list(&mut self, listed: &[IssuerKey]) {
        let before = std::mem::replace(&mut self.listed, names_of(listed));
        for added in self.listed.difference(&before) {
            *self.edits.entry(added.clone()).or_default() |= 1;
        }
        for dropped in before.difference(&self.listed) {
            let edits = self.edits.entry(dropped.clone()).or_insert(1);
            *edits = edits.saturating_add(*edits % 2);
        }
    }

    /// Takes in the other origin's edits, however old that copy is.
    pub fn merge(&mut self, other: &Self) {
        for (seller, &theirs) in &other.edits {
            let ours = self.edits.entry(seller.clone()).or_default();
            *ours = theirs.max(*ours);
        }
    }

    /// The same for what the other origin knows now. A seller that neither lists is dropped.
    pub fn meet(&mut self, other: &Self) {
        self.merge(other);
        self.has_met = true;
        self.partners = Some(other.listed.clone());
        for (seller, edits) in &mut self.edits {
            let is_listed = self.listed.contains(seller) || other.listed.contains(seller);
            if !is_listed && other.edits.get(seller) == Some(edits) {
                *edits = edits.saturating_add(*edits % 2);
            }
        }
    }

    fn accepted_names(&self) -> BTreeSet<&Seller> {
        let added = self.edits.iter().filter(|(_, edits)| *edits % 2 == 1).map(|(it, _)| it);
        let unjudged =
            self.listed.iter().filter(|&it| !self.has_met && !self.edits.contains_key(it));
        added.chain(unjudged).collect()
    }

    pub fn accepted(&self) -> Vec<IssuerKey> {
        let key = |name: &Seller| Some(IssuerKey(hex::decode(name).ok()?.try_into().ok()?));
        self.accepted_names().into_iter().filter_map(key).collect()
    }

    /// Whether no seller has ever been heard of.
    pub fn is_empty(&self) -> bool {
        self.listed.is_empty() && self.edits.is_empty()
    }

    /// How those that it accepts differ from those that it lists, in sentences.
    pub fn differences(&self) -> Vec<String> {
        let (accepted, listed) = (self.accepted_names(), BTreeSet::from_iter(&self.listed));
        let short = |seller: &Seller| String::from_iter(seller.chars().take(8));
        let unlisted = accepted.difference(&listed).map(|it| {
            format!(
                "The seller whose key begins {} is accepted, since the other origin lists it. \
                 Add it to ticket-issuer here. Taking it out of either list drops it on both.",
                short(it)
            )
        });
        let refused = listed.difference(&accepted).map(|it| {
            format!(
                "The seller whose key begins {} is refused, since the other origin does not list it \
                 or has dropped it. Take it out of ticket-issuer here. Putting it back adds it on both.",
                short(it)
            )
        });
        unlisted.chain(refused).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHOP: IssuerKey = IssuerKey([1; 32]);
    const STOLEN: IssuerKey = IssuerKey([2; 32]);

    /// Returns what both then accept.
    fn meet(first: &mut Sellers, standby: &mut Sellers) -> Vec<IssuerKey> {
        for _ in 0..2 {
            first.meet(standby);
            standby.meet(first);
        }
        assert_eq!(first.accepted(), standby.accepted());
        first.accepted()
    }

    fn pair(first: &[IssuerKey], standby: &[IssuerKey]) -> (Sellers, Sellers) {
        (Sellers::start(None, first, false), Sellers::start(None, standby, true))
    }

    #[test]
    fn a_new_standby_takes_the_first_origins_list_and_says_so() {
        for listed in [&[][..], &[SHOP, STOLEN]] {
            let (mut first, mut standby) = pair(&[SHOP], listed);
            assert_eq!(standby.accepted(), listed);
            assert_eq!(meet(&mut first, &mut standby), [SHOP]);
            assert_eq!([first.differences().len(), standby.differences().len()], [0, 1]);
        }
    }

    #[test]
    fn a_drop_on_either_origin_outlasts_the_others_restart_and_an_empty_disk() {
        for dropper in 0..2 {
            let mut both: [_; 2] = pair(&[SHOP, STOLEN], &[SHOP, STOLEN]).into();
            both[dropper].list(&[SHOP]);
            let [first, standby] = &mut both;
            assert_eq!(meet(first, standby), [SHOP]);
            let start = |saved| Sellers::start(saved, &[SHOP, STOLEN], dropper == 0);
            assert_eq!(start(Some(both[1 - dropper].clone())).accepted(), [SHOP]);
            assert_eq!(meet(&mut start(None), &mut both[dropper]), [SHOP]);
        }
    }

    #[test]
    fn edits_made_apart_both_hold_and_a_dropped_seller_can_be_added_again() {
        let (mut first, mut standby) = pair(&[STOLEN], &[STOLEN]);
        meet(&mut first, &mut standby);
        first = Sellers::start(Some(first), &[], false);
        standby.list(&[SHOP, STOLEN]);
        assert_eq!(meet(&mut first, &mut standby), [SHOP]);
        first.list(&[STOLEN]);
        assert_eq!(meet(&mut first, &mut standby), [SHOP, STOLEN]);
    }

    fn seat(other: &str, is_standby: bool) -> Seat {
        (other.into(), is_standby)
    }

    fn seated_pair(listed: &[IssuerKey]) -> (Sellers, Sellers) {
        let mut first = Sellers::start_in(seat("b", false), None, listed);
        let mut standby = Sellers::start_in(seat("a", true), None, listed);
        meet(&mut first, &mut standby);
        (first, standby)
    }

    #[test]
    fn an_unedited_list_on_a_copy_of_the_others_folder_changes_nothing() {
        for is_standby in [false, true] {
            let (_, mut survivor) = seated_pair(&[STOLEN]);
            survivor.list(&[SHOP]);
            let copy = Some(survivor.clone());
            let mut back = Sellers::start_in(seat("b", is_standby), copy, &[STOLEN]);
            assert_eq!(back.accepted(), [SHOP]);
            assert_eq!(meet(&mut back, &mut survivor), [SHOP]);
        }
    }

    #[test]
    fn a_drop_between_runs_counts_even_with_a_new_role_or_partner() {
        for seat in [seat("a", true), seat("a", false), seat("c", true), seat("c", false)] {
            let (_, standby) = seated_pair(&[SHOP, STOLEN]);
            assert_eq!(Sellers::start_in(seat, Some(standby), &[SHOP]).accepted(), [SHOP]);
        }
    }

    #[test]
    fn a_seller_that_neither_lists_is_dropped() {
        let (mut first, mut standby) = pair(&[SHOP, STOLEN], &[SHOP]);
        meet(&mut first, &mut standby);
        assert_eq!(meet(&mut Sellers::start(None, &[SHOP], false), &mut standby), [SHOP]);
    }
}
