//! The broadcaster's choice of which browsers carry datagrams in RTP.

use crate::wire::SignedExtensions;
use crate::wire::manifest_fields::RTP_POLICY;

/// Which browsers may use RTP. The others use data channels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RtpPolicy {
    /// None.
    Off,
    /// Those that the player has been tested in.
    #[default]
    Tested,
    /// All that have the interface.
    All,
}

impl RtpPolicy {
    /// The policy that the origin signed. A value from a later version counts as [`Self::Off`].
    pub fn read(fields: &SignedExtensions) -> Self {
        match fields.value(RTP_POLICY) {
            None => Self::Tested,
            Some(1) => Self::All,
            Some(_) => Self::Off,
        }
    }

    /// `fields` with this policy added. The default takes no bytes.
    pub fn add_to(self, mut fields: SignedExtensions) -> SignedExtensions {
        if self != Self::Tested {
            fields.set(RTP_POLICY, &u8::from(self == Self::All));
        }
        fields
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_policy_is_read_as_it_was_signed_and_the_default_is_free() {
        for policy in [RtpPolicy::Off, RtpPolicy::Tested, RtpPolicy::All] {
            let fields = policy.add_to(SignedExtensions::default());
            assert_eq!(RtpPolicy::read(&fields), policy);
            assert_eq!(fields.as_bytes().is_empty(), policy == RtpPolicy::default());
        }
    }
}
