//! Collects one generation's packets.

use std::fmt;

use bytemuck::{Pod, Zeroable};

use crate::combine::{combine, combine_long};
use crate::echelon::{self, Triangle};
use crate::kernel::{Kernel, Simd, TILE, Task, Tiles, WORD};
use crate::solve::Solve;
use crate::{MAX_BLOCKS, Shape};

/// The independent packets of one generation, called rows, in order of arrival.
///
/// Rows are kept exactly as they came, so that a bad one can later be traced to its sender. Only
/// coefficients are eliminated on arrival; payloads wait for [`decode`](Self::decode).
///
/// Methods panic on a slice whose length does not fit the shape.
#[derive(Clone)]
pub struct Decoder {
    /// The echelon form, then each row's coefficients padded with zeros, then each row's payload.
    memory: Box<[CacheLine]>,
    shape: Shape,
    pivots: u32,
    rank: u8,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; TILE]);

const COEFFICIENTS_AT: usize = size_of::<Triangle>();
const PAYLOADS_AT: usize = COEFFICIENTS_AT + MAX_BLOCKS * MAX_BLOCKS;

impl Decoder {
    /// An empty decoder, with all the memory that it will need.
    pub fn new(shape: Shape) -> Self {
        let memory = vec![CacheLine::zeroed(); cache_lines(shape)].into();
        Self { memory, shape, pivots: 0, rank: 0 }
    }

    /// Empties the decoder for another generation. Allocates only if that is its largest yet.
    pub fn reset(&mut self, shape: Shape) {
        if cache_lines(shape) > self.memory.len() {
            *self = Self::new(shape);
        } else {
            self.parts_mut().0.as_flattened_mut().fill(0);
            (self.shape, self.pivots, self.rank) = (shape, 0, 0);
        }
    }

    /// The generation's shape.
    #[inline]
    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// The number of rows held.
    #[inline]
    pub fn rank(&self) -> usize {
        self.rank.into()
    }

    /// Whether there are enough rows to decode.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.rank() == self.shape.blocks()
    }

    /// Keeps a packet as the next row and returns true, unless it is a combination of those held.
    pub fn absorb(&mut self, coefficients: &[u8], payload: &[u8]) -> bool {
        self.check_packet(coefficients, payload);
        !self.is_full() && self.store(coefficients, payload)
    }

    /// The coefficients and payload of a row. Panics unless `index` is below the rank.
    #[inline]
    pub fn row(&self, index: usize) -> (&[u8], &[u8]) {
        let (coefficients, payloads) = self.rows();
        let len = self.shape.block_len();
        (&coefficients[index][..self.shape.blocks()], &payloads[index * len..][..len])
    }

    /// Writes a new packet: the sum of each row times its weight. Takes one weight for each row.
    pub fn recode(&self, weights: &[u8], coefficients: &mut [u8], payload: &mut [u8]) {
        assert!(weights.len() == self.rank(), "one weight for each row");
        self.check_packet(coefficients, payload);
        Kernel::best().run(Recode { decoder: self, weights, coefficients, payload });
    }

    /// Writes the generation's blocks to `data`. Panics unless the decoder is full.
    pub fn decode(&self, data: &mut [u8]) {
        assert!(self.is_full(), "too few rows to decode");
        assert!(data.len() == self.shape.len(), "data must fill the shape");
        let (coefficients, payloads) = self.rows();
        Kernel::best().run(Solve { shape: self.shape, coefficients, payloads, data });
    }

    /// Keeps, in order, the rows whose bits are set in `rows`. Bit 0 is the first row.
    pub fn retain(&mut self, rows: u32) {
        let (rank, len) = (self.rank(), self.shape.block_len());
        let (_, coefficients, payloads) = self.parts_mut();
        let mut kept = 0;
        for row in (0..rank).filter(|row| rows >> row & 1 == 1) {
            coefficients[kept] = coefficients[row];
            payloads.copy_within(row * len..(row + 1) * len, kept * len);
            kept += 1;
        }
        if kept == rank {
            return;
        }
        self.reset(self.shape);
        for row in 0..kept {
            // Its payload is in place already. A task of its own would add kilobytes to the player's download.
            let vector = self.parts_mut().1[row];
            let innovative = self.store(&vector, &[]);
            assert!(innovative, "a subset of independent rows is independent");
        }
    }

    fn store(&mut self, coefficients: &[u8], payload: &[u8]) -> bool {
        Kernel::best().run(Absorb { decoder: self, coefficients, payload })
    }

    /// The coefficients and the payloads of the rows held.
    #[inline(always)]
    pub(crate) fn rows(&self) -> (&[[u8; MAX_BLOCKS]], &[u8]) {
        let (head, payloads) = bytemuck::cast_slice(&self.memory).split_at(PAYLOADS_AT);
        let coefficients = head[COEFFICIENTS_AT..].as_chunks().0;
        (&coefficients[..self.rank()], &payloads[..self.rank() * self.shape.block_len()])
    }

    #[inline(always)]
    fn parts_mut(&mut self) -> (&mut Triangle, &mut [[u8; MAX_BLOCKS]], &mut [u8]) {
        let (head, payloads) = bytemuck::cast_slice_mut(&mut self.memory).split_at_mut(PAYLOADS_AT);
        let (triangle, coefficients) = head.split_at_mut(COEFFICIENTS_AT);
        (bytemuck::from_bytes_mut(triangle), coefficients.as_chunks_mut().0, payloads)
    }

    #[inline(always)]
    fn check_packet(&self, coefficients: &[u8], payload: &[u8]) {
        assert!(coefficients.len() == self.shape.blocks(), "one coefficient for each block");
        assert!(payload.len() == self.shape.block_len(), "a payload is as long as a block");
    }

    /// Counts the coefficients stored after the last row as a row, if they are independent.
    #[inline(always)]
    fn admit(&mut self, tiles: impl Tiles, vector: &[u8; MAX_BLOCKS]) -> bool {
        let mut pivots = self.pivots;
        let innovative = echelon::insert(tiles, self.parts_mut().0, &mut pivots, vector);
        self.pivots = pivots;
        self.rank += u8::from(innovative);
        innovative
    }
}

impl fmt::Debug for Decoder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Decoder").field("shape", &self.shape).field("rank", &self.rank).finish()
    }
}

fn cache_lines(shape: Shape) -> usize {
    PAYLOADS_AT / TILE + shape.len().div_ceil(TILE)
}

/// Copies, without the cost of a call when the length is the usual `N`.
#[inline(always)]
fn copy_usually<const N: usize>(from: &[u8], to: &mut [u8]) {
    match (<&[u8; N]>::try_from(from), <&mut [u8; N]>::try_from(&mut *to)) {
        (Ok(from), Ok(to)) => *to = *from,
        _ => to.copy_from_slice(from),
    }
}

struct Absorb<'a> {
    decoder: &'a mut Decoder,
    coefficients: &'a [u8],
    payload: &'a [u8],
}

impl Task for Absorb<'_> {
    type Output = bool;

    #[inline(always)]
    fn run(self, simd: impl Simd) -> bool {
        let mut vector = [0; MAX_BLOCKS];
        copy_usually::<MAX_BLOCKS>(self.coefficients, &mut vector[..self.coefficients.len()]);

        // Most packets are kept, and storing first lets its cache misses overlap the elimination's.
        let (row, len) = (self.decoder.rank(), self.payload.len());
        let (_, coefficients, payloads) = self.decoder.parts_mut();
        coefficients[row] = vector;
        copy_usually::<WORD>(self.payload, &mut payloads[row * len..][..len]);
        self.decoder.admit(simd.tiles(), &vector)
    }
}

struct Recode<'a> {
    decoder: &'a Decoder,
    weights: &'a [u8],
    coefficients: &'a mut [u8],
    payload: &'a mut [u8],
}

impl Task for Recode<'_> {
    type Output = ();

    #[inline(always)]
    fn run(self, simd: impl Simd) {
        let (coefficients, payloads) = self.decoder.rows();
        combine(simd, self.weights, payloads, self.payload);
        let mut vector = [0; MAX_BLOCKS];
        combine_long(simd.narrow(), self.weights, coefficients.as_flattened(), &mut vector);
        copy_usually::<MAX_BLOCKS>(&vector[..self.coefficients.len()], self.coefficients);
    }
}
