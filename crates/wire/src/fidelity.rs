//! The one place where a simulator may put something cheaper in place of real work.
//!
//! Signatures and payload bytes are most of a node's processor time, and none of its decisions. A
//! simulator replaces them for a whole thread with `Fidelity::enter`, which exists only with the
//! `simulation` feature. Without that feature, which no product turns on, [`Fidelity::current`] is
//! a constant and the stand-ins compile to nothing.

use std::fmt;

/// A stand-in for Ed25519. It sees only public keys, so it stops no attacker who knows how it works.
pub trait Signatures: Sync + fmt::Debug {
    /// Signs `message` as the owner of `key`, or leaves that to Ed25519.
    fn sign(&self, key: &[u8; 32], message: &[u8]) -> Option<[u8; 64]>;

    /// Whether the owner of `key` signed `message`.
    fn verify(&self, key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
        self.sign(key, message) == Some(*signature)
    }
}

/// How much of the costly work is really done.
#[derive(Clone, Copy, Debug)]
pub struct Fidelity {
    /// What makes and checks every signature in place of Ed25519.
    pub signatures: Option<&'static dyn Signatures>,
    /// Only this many leading bytes of each block are coded, hashed, carried and played. The network
    /// is still charged for the rest.
    pub block_limit: usize,
}

impl Fidelity {
    /// Real signatures and whole payloads.
    pub const REAL: Self = Self { signatures: None, block_limit: usize::MAX };

    /// The fidelity at which this thread works.
    #[inline]
    pub fn current() -> Self {
        #[cfg(feature = "simulation")]
        return scope::CURRENT.get();
        #[cfg(not(feature = "simulation"))]
        Self::REAL
    }
}

/// How many bytes of a payload of `len` are really carried: all of them, outside a simulator.
#[inline]
pub fn carried_len(len: usize) -> usize {
    len.min(Fidelity::current().block_limit)
}

#[cfg(feature = "simulation")]
mod scope {
    use std::cell::Cell;
    use std::marker::PhantomData;

    use super::Fidelity;

    thread_local! {
        pub(super) static CURRENT: Cell<Fidelity> = const { Cell::new(Fidelity::REAL) };
    }

    impl Fidelity {
        /// Makes this thread work at this fidelity until the result is dropped. Nodes understand
        /// each other only if every thread that runs them has entered the same.
        #[must_use = "the fidelity lasts only as long as this is kept"]
        pub fn enter(self) -> impl Drop {
            Entered { previous: CURRENT.replace(self), not_send: PhantomData }
        }
    }

    struct Entered {
        previous: Fidelity,
        not_send: PhantomData<*const ()>,
    }

    impl Drop for Entered {
        fn drop(&mut self) {
            CURRENT.set(self.previous);
        }
    }
}
