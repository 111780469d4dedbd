//! Random linear network coding over GF(256).
//!
//! A generation is up to [`MAX_BLOCKS`] blocks of one length. A packet is a weighted sum of the
//! blocks together with the weights, its coefficients. [`encode`] makes a packet from the blocks.
//! A [`Decoder`] collects packets, mixes new ones from however few it holds, and returns the blocks
//! once it has enough. A [`Digest`] finds the packets to blame when the result is wrong.
//!
//! The caller supplies all randomness, nothing is allocated for a packet, and the processor's best
//! SIMD instructions are picked at run time.
//!
//! ```
//! use swarmcast_codec::{Decoder, Shape, encode};
//!
//! let shape = Shape::new(2, 5).unwrap();
//! let mut decoder = Decoder::new(shape);
//! let mut payload = [0; 5];
//! for coefficients in [[7, 1], [14, 2], [3, 9]] {
//!     encode(shape, b"helloworld", &coefficients, &mut payload);
//!     decoder.absorb(&coefficients, &payload); // The second is twice the first, and is dropped.
//! }
//!
//! let mut data = [0; 10];
//! decoder.decode(&mut data);
//! assert_eq!(&data, b"helloworld");
//! ```

mod combine;
mod decoder;
mod digest;
mod echelon;
mod field;
#[allow(unsafe_code)]
mod kernel;
mod shape;
mod solve;
pub mod subfield;
mod syndrome;

pub use combine::encode;
pub use decoder::Decoder;
pub use digest::Digest;
pub use shape::{MAX_BLOCKS, Shape};
