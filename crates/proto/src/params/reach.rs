//! Chosen in journals 78, 79 and 520.

use crate::TimeDelta;

params! {
    /// Admitting and matching viewers who can reach only some others.
    pub struct ReachParams {
        /// A class that can reach only a small part of the swarm's upload is admitted until this
        /// share of that part, over the square root of its uplinks, is left: a few may well leave
        /// together, and the class has nowhere else to turn.
        safety_margin: f64 = 2.8,
        /// Whatever their number, it is admitted up to at least this load on them...
        least_load: f64 = 0.65,
        /// ...and at most this.
        most_load: f64 = 0.85,
        /// Those loads must hold though the stream runs over its price by this share, or by as much as
        /// is likely. In a busy scene such a class cannot borrow from the rest of the swarm.
        least_excess: f64 = 0.3,
        /// Beyond that it is admitted on this share of what the origin has for top-ups, which shrinks
        /// in a busy scene.
        direct_share: f64 = 0.5,
        /// The room of one of its viewers is kept for this long after its announcement has run out.
        absence: TimeDelta = TimeDelta::secs(12),
        /// A viewer is named parents that others need more with at least this weight, which keeps
        /// the classes in one mesh.
        least_weight: f32 = 0.03,
        /// The weight is at its least once those others need this share of the parents' upload.
        reserved_load: f32 = 0.8,
        /// A viewer with an untested NAT is named this many open parents, to find out.
        open_probes: usize = 1,
    }
}
