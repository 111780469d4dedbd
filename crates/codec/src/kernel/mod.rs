//! Field arithmetic in each instruction set, and the choice between them.
//!
//! The algorithms are safe code, written once as a [`Task`] that is generic over [`Simd`]. Each
//! instruction set is a type whose values exist only on a processor that has it, which is what
//! makes its methods safe. A task is compiled whole for each set, so a call dispatches once.
//! Everything generic over these traits must be `#[inline(always)]`, and keep their methods out of
//! closures, or it is compiled without the instructions and calls a function for each one.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod gfni256;
#[cfg(target_arch = "x86_64")]
mod gfni512;
#[cfg(all(target_arch = "aarch64", target_feature = "neon"))]
mod neon;
#[cfg(any(target_arch = "x86_64", target_feature = "neon", target_feature = "simd128"))]
mod nibbles;
mod portable;
#[cfg(all(target_arch = "wasm32", target_feature = "simd128"))]
mod simd128;
#[cfg(target_arch = "x86_64")]
mod ssse3;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use bytemuck::Pod;

/// Eight field elements, the first in the lowest byte.
pub type Word = u64;
/// The bytes in a [`Word`], and the words in a tile.
pub const WORD: usize = 8;
/// The bytes in a tile: one cache line.
pub const TILE: usize = WORD * WORD;

/// A register of elements that are all multiplied by one factor: the arithmetic of long rows.
pub trait Lanes: Copy {
    /// The bytes in a vector: a power of two, at most [`TILE`].
    const WIDTH: usize;
    type Vector: Copy;
    /// An element, prepared for multiplying many vectors.
    type Factor: Copy;

    fn zero(self) -> Self::Vector;
    /// Reads the first `WIDTH` bytes. Panics if there are fewer.
    fn load(self, bytes: &[u8]) -> Self::Vector;
    /// Writes the first `WIDTH` bytes. Panics if there are fewer.
    fn store(self, vector: Self::Vector, bytes: &mut [u8]);
    fn factor(self, element: u8) -> Self::Factor;
    /// `sum + vector * factor`.
    fn mul_add(self, sum: Self::Vector, vector: Self::Vector, factor: Self::Factor)
    -> Self::Vector;
}

/// An 8 × 8 matrix, a [`Word`] to a row: the arithmetic of elimination and of short rows.
pub trait Tiles: Copy {
    type Tile: Pod;
    /// An element for each row, prepared for multiplying.
    type Factors: Copy;

    fn add(self, a: Self::Tile, b: Self::Tile) -> Self::Tile;
    /// Every row is `word`.
    fn repeat(self, word: Word) -> Self::Tile;
    /// The sum of the rows.
    fn fold(self, tile: Self::Tile) -> Word;
    /// Multiplies each row by its factor.
    fn scale(self, tile: Self::Tile, factors: Self::Factors) -> Self::Tile;
    /// Row `i` gets element `i` of `word`.
    fn factors(self, word: Word) -> Self::Factors;
    /// Row `i` gets its own element in `column`, which is below eight, plus element `i` of `word`.
    fn column_plus(self, bytes: &[u8; TILE], column: usize, word: Word) -> Self::Factors;

    #[inline(always)]
    fn read(self, bytes: &[u8; TILE]) -> Self::Tile {
        bytemuck::cast(*bytes)
    }

    #[inline(always)]
    fn write(self, tile: Self::Tile) -> [u8; TILE] {
        bytemuck::cast(tile)
    }

    /// Every row gets `element`.
    #[inline(always)]
    fn uniform(self, element: u8) -> Self::Factors {
        self.factors(Word::from_le_bytes([element; WORD]))
    }

    /// `bytes`, at most a tile of them, followed by zeros.
    #[inline(always)]
    fn pad(self, bytes: &[u8]) -> [u8; TILE] {
        let mut padded = [0; TILE];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    }
}

/// The arithmetic that one instruction set offers.
pub trait Simd: Copy {
    /// The widest registers, for payloads.
    fn wide(self) -> impl Lanes;
    /// Registers no wider than a coefficient vector.
    #[inline(always)]
    fn narrow(self) -> impl Lanes {
        self.wide()
    }
    /// Tiles are the smaller part of a real packet's cost, so a kernel may leave them to plain Rust.
    #[inline(always)]
    fn tiles(self) -> impl Tiles {
        portable::Portable
    }
}

/// Work to be compiled once for each instruction set.
pub trait Task {
    type Output;
    fn run(self, simd: impl Simd) -> Self::Output;
}

/// An instruction set that this processor has.
#[derive(Clone, Copy, Debug)]
pub enum Kernel {
    #[cfg(target_arch = "x86_64")]
    Gfni512(gfni512::Gfni512),
    #[cfg(target_arch = "x86_64")]
    Gfni256(gfni256::Gfni256),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2),
    #[cfg(target_arch = "x86_64")]
    Ssse3(ssse3::Ssse3),
    #[cfg(all(target_arch = "aarch64", target_feature = "neon"))]
    Neon,
    #[cfg(all(target_arch = "wasm32", target_feature = "simd128"))]
    Simd128,
    Portable,
}

impl Kernel {
    /// Every kernel that runs here, fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        [
            #[cfg(target_arch = "x86_64")]
            gfni512::Gfni512::detect().map(Self::Gfni512),
            #[cfg(target_arch = "x86_64")]
            gfni256::Gfni256::detect().map(Self::Gfni256),
            #[cfg(target_arch = "x86_64")]
            avx2::Avx2::detect().map(Self::Avx2),
            #[cfg(target_arch = "x86_64")]
            ssse3::Ssse3::detect().map(Self::Ssse3),
            #[cfg(all(target_arch = "aarch64", target_feature = "neon"))]
            Some(Self::Neon),
            #[cfg(all(target_arch = "wasm32", target_feature = "simd128"))]
            Some(Self::Simd128),
            Some(Self::Portable),
        ]
        .into_iter()
        .flatten()
    }

    #[inline]
    pub fn best() -> Self {
        let first = || Kernel::available().next().unwrap_or(Kernel::Portable);
        static BEST: OnceLock<Kernel> = OnceLock::new();
        // A module's choice is fixed when it is built, which keeps the other out of the download.
        if cfg!(target_family = "wasm") { first() } else { *BEST.get_or_init(first) }
    }

    #[inline(always)]
    pub fn run<T: Task>(self, task: T) -> T::Output {
        // SAFETY (each arm): the value passed exists only if `detect` found the features.
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Gfni512(simd) => unsafe { simd.enter(task) },
            #[cfg(target_arch = "x86_64")]
            Self::Gfni256(simd) => unsafe { simd.enter(task) },
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(simd) => unsafe { simd.enter(task) },
            #[cfg(target_arch = "x86_64")]
            Self::Ssse3(simd) => unsafe { simd.enter(task) },
            #[cfg(all(target_arch = "aarch64", target_feature = "neon"))]
            Self::Neon => task.run(neon::Neon),
            #[cfg(all(target_arch = "wasm32", target_feature = "simd128"))]
            Self::Simd128 => task.run(simd128::Simd128),
            Self::Portable => portable::Portable.enter(task),
        }
    }
}
