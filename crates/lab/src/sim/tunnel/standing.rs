//! Native nodes' standing cards, and a tab's first check of one.

use std::net::SocketAddr;

use swarmcast_proto::wire::StandingCard;

use super::stand_in;
use crate::network::HostId;

pub fn standing_card(id: HostId) -> StandingCard {
    StandingCard { fingerprint: [0; 32], secret: u128::from(id.0).to_be_bytes() }
}

/// What a real node learns of a caller from its user name and its DTLS.
#[derive(Clone, Copy)]
pub struct Call {
    pub tab: SocketAddr,
    pub card: u16,
    /// See [`Ice::local_id`](super::ice::Ice::local_id).
    pub ice_id: u32,
    pub has_rtp: bool,
}

impl Call {
    pub fn write(&self) -> Vec<u8> {
        let Self { tab, card, ice_id, has_rtp } = *self;
        let (tab, has_rtp) = (stand_in::to_bytes(tab), [has_rtp.into()]);
        [&tab[..], &card.to_be_bytes(), &ice_id.to_be_bytes(), &has_rtp].concat()
    }

    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (&tab, rest) = bytes.split_first_chunk()?;
        let (&card, rest) = rest.split_first_chunk()?;
        let (&ice_id, rest) = rest.split_first_chunk()?;
        let (card, ice_id) = (u16::from_be_bytes(card), u32::from_be_bytes(ice_id));
        Some(Self { tab: stand_in::from_bytes(tab), card, ice_id, has_rtp: rest == [1] })
    }
}
