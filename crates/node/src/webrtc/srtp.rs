//! Datagrams in SRTP packets, which a browser does not acknowledge. See journal 187.

use dimpl::SrtpProfile;
use rtc_srtp::context::Context;
use rtc_srtp::protection_profile::ProtectionProfile;
use swarmcast_proto::webrtc::Description;

/// Version 2 with no padding, extension or contributing source, and then payload type 0.
const HEADER_START: [u8; 2] = [0x80, 0];
const HEADER_LEN: usize = 12;
const MARKER: u8 = 0x80;
/// Each packet passes for 10 ms of PCMU.
const SAMPLES_PER_PACKET: u32 = 80;

/// One connection's SRTP, in both directions. Replays are left to the connection inside.
pub(super) struct Srtp {
    ours: Context,
    theirs: Context,
    ssrc: u32,
    sent: u32,
    /// The library keeps state for each genuine stream, so their number is bounded here.
    their_ssrcs: Vec<[u8; 4]>,
}

impl Srtp {
    /// For the DTLS server, from the keying material of RFC 5764, section 4.2.
    pub fn new(material: &[u8], profile: SrtpProfile, ssrc: u32) -> Option<Self> {
        let profile = match profile {
            SrtpProfile::AES128_CM_SHA1_80 => ProtectionProfile::Aes128CmHmacSha1_80,
            SrtpProfile::AEAD_AES_128_GCM => ProtectionProfile::AeadAes128Gcm,
            SrtpProfile::AEAD_AES_256_GCM => ProtectionProfile::AeadAes256Gcm,
            _ => return None,
        };
        let (keys, salts) = material.split_at_checked(2 * profile.key_len())?;
        let (client_key, server_key) = keys.split_at(profile.key_len());
        let (client_salt, server_salt) = salts.split_at_checked(profile.salt_len())?;
        let provider = rtc_srtp::crypto::default_provider().ok()?;
        let context = |key, salt| Context::new(key, salt, profile, None, None, provider.crypto());
        Some(Self {
            ours: context(server_key, server_salt).ok()?,
            theirs: context(client_key, client_salt).ok()?,
            ssrc,
            sent: 0,
            their_ssrcs: Vec::new(),
        })
    }

    /// The next packet of our stream, whose payload is `prefix` and then `rest`.
    pub fn seal(&mut self, prefix: &[u8], rest: &[u8]) -> Option<impl AsRef<[u8]> + use<>> {
        self.sent = self.sent.wrapping_add(1);
        let (sequence, timestamp) = (self.sent as u16, self.sent.wrapping_mul(SAMPLES_PER_PACKET));
        let (time, ssrc) = (timestamp.to_be_bytes(), self.ssrc.to_be_bytes());
        let packet = [&HEADER_START[..], &sequence.to_be_bytes(), &time, &ssrc, prefix, rest];
        self.ours.encrypt_rtp(&packet.concat()).ok()
    }

    /// The payload of a genuine packet. RTCP, and any header but the plainest, is dropped unread.
    pub fn open(&mut self, packet: &[u8]) -> Option<Vec<u8>> {
        let header: &[u8; HEADER_LEN] = packet.first_chunk()?;
        let ssrc = *header.last_chunk()?;
        if [header[0], header[1] & !MARKER] != HEADER_START {
            return None;
        }
        let is_new = !self.their_ssrcs.contains(&ssrc);
        if is_new && self.their_ssrcs.len() == Description::MAX_RTP_STREAMS {
            return None;
        }
        let opened = self.theirs.decrypt_rtp(packet).ok()?;
        // Only now, or forged packets could take every stream's place.
        self.their_ssrcs.extend(is_new.then_some(ssrc));
        Some(opened.get(HEADER_LEN..)?.to_vec())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A server, and a client made from the same material with its halves exchanged.
    fn ends() -> (Srtp, Srtp) {
        let end = |a, b| {
            let material = [&[a; 16][..], &[b; 16], &[a; 12], &[b; 12]].concat();
            Srtp::new(&material, SrtpProfile::AEAD_AES_128_GCM, a.into()).unwrap()
        };
        (end(1_u8, 2), end(2, 1))
    }

    #[test]
    fn packets_open_past_the_wrap_of_their_sequence_numbers_and_forgeries_do_not() {
        let (mut server, mut client) = ends();
        for count in 0..70_000_u32 {
            let packet = server.seal(&[], &count.to_be_bytes()).unwrap();
            assert_eq!(client.open(packet.as_ref()).unwrap(), count.to_be_bytes());
        }
        let genuine = server.seal(b"v", b"ideo").unwrap().as_ref().to_vec();
        for at in 0..genuine.len() {
            let mut forged = genuine.clone();
            forged[at] ^= 1;
            assert!(client.open(&forged).is_none() && client.open(&genuine[..at]).is_none());
        }
        assert!(client.open(&genuine).is_some());
    }

    #[test]
    fn forged_packets_of_other_streams_do_not_keep_a_genuine_one_out() {
        let (mut server, mut client) = ends();
        for ssrc in 100..200 {
            assert!(server.open(&[&HEADER_START[..], &[ssrc; 40]].concat()).is_none());
        }
        assert!(server.open(client.seal(b"v", b"ideo").unwrap().as_ref()).is_some());
    }

    #[test]
    fn a_peer_cannot_make_us_keep_state_for_endless_streams() {
        let (mut server, mut client) = ends();
        let mut opens = |ssrc| {
            client.ssrc = ssrc;
            server.open(client.seal(b"v", b"ideo").unwrap().as_ref()).is_some()
        };
        assert_eq!((0..100).filter(|&ssrc| opens(ssrc)).count(), Description::MAX_RTP_STREAMS);
    }
}
