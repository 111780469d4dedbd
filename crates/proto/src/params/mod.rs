//! The protocol's tunables. Each stands beside its default and its reason, in the section of the
//! subsystem that reads it. Bounds and wire sizes are not tunables, and stay with their code.

use crate::wire::Versions;

/// Defines a struct of tunables and its `DEFAULT`, from fields of the form `name: Type = default`.
macro_rules! params {
    (
        $(#[$doc:meta])* pub struct $name:ident {
            $($(#[$field_doc:meta])* $field:ident: $type:ty = $default:expr,)*
        }
    ) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
        #[non_exhaustive]
        pub struct $name {
            $($(#[$field_doc])* pub $field: $type,)*
        }

        impl $name {
            /// The values that ship.
            pub const DEFAULT: Self = Self { $($field: $default,)* };
        }
    };
}

mod admission;
mod congestion;
mod discovery;
mod edge;
mod failover;
mod ledger;
mod parents;
mod playout;
mod reach;
mod renditions;
mod repair;
mod seeding;
mod sender;
mod shedder;
mod survey;

pub use self::admission::{AdmissionParams, OriginSlotParams};
pub use self::congestion::{CongestionParams, DownlinkParams, ProcessorParams, UplinkParams};
pub use self::discovery::DiscoveryParams;
pub use self::edge::EdgeParams;
pub use self::failover::FailoverParams;
pub use self::ledger::LedgerParams;
pub use self::parents::ParentParams;
pub use self::playout::PlayoutParams;
pub use self::reach::ReachParams;
pub use self::renditions::RenditionParams;
pub use self::repair::RepairParams;
pub use self::seeding::SeedingParams;
pub use self::sender::{MixingParams, SenderParams};
pub use self::shedder::ShedderParams;
pub use self::survey::SurveyParams;

params! {
    /// Every tunable. Products run with [`Self::DEFAULT`]; the lab overrides values to compare them.
    ///
    /// When serialised, times are in seconds and rates in kbit/s.
    pub struct Params {
        /// The protocol versions to claim. Tests change it to stand for another release.
        versions: Versions = Versions::SUPPORTED,
        /// Measuring a line in both directions, and staying within it.
        congestion: CongestionParams = CongestionParams::DEFAULT,
        /// Viewers who can reach only some others.
        reach: ReachParams = ReachParams::DEFAULT,
        /// When to start playing, and how far behind the origin.
        playout: PlayoutParams = PlayoutParams::DEFAULT,
        /// How viewers find parents.
        discovery: DiscoveryParams = DiscoveryParams::DEFAULT,
        /// When viewers fetch over HTTP, and what the origin lets them.
        edge: EdgeParams = EdgeParams::DEFAULT,
        /// When a packet counts as lost, and how much is pulled to replace it.
        repair: RepairParams = RepairParams::DEFAULT,
        /// Which parents a viewer keeps, and how it spreads its lanes over them.
        parents: ParentParams = ParentParams::DEFAULT,
        /// How a parent shares its uplink among its children.
        sender: SenderParams = SenderParams::DEFAULT,
        /// How the origin gets each generation into the swarm.
        seeding: SeedingParams = SeedingParams::DEFAULT,
        /// How the origin's cap is divided.
        ledger: LedgerParams = LedgerParams::DEFAULT,
        /// When a standby takes over.
        failover: FailoverParams = FailoverParams::DEFAULT,
        /// How viewers choose among renditions, and share their upload between them.
        renditions: RenditionParams = RenditionParams::DEFAULT,
        /// Who may join, and who must leave when upload runs short.
        admission: AdmissionParams = AdmissionParams::DEFAULT,
        /// How a tracker saves when it is overloaded.
        shedder: ShedderParams = ShedderParams::DEFAULT,
        /// Measuring what people see.
        survey: SurveyParams = SurveyParams::DEFAULT,
        /// Which viewers the origin sends to.
        origin_slots: OriginSlotParams = OriginSlotParams::DEFAULT,
    }
}
