//! One generation being received: its packets, who sent each, and mending it if they do not verify.

use swarmcast_codec::{Decoder, Digest, MAX_BLOCKS, encode, subfield};

use crate::sender::PartialGeneration;
use crate::stream::generation::Layout;
use crate::viewer::parents::{ParentId, ParentSet};
use crate::wire::CodedPacket;
use crate::{Generation, Manifest};

/// After this many failures nothing held is worth keeping.
const MAX_FAILURES: u8 = 4;

/// A packet that a digest called bad, kept until the true generation can prove it.
struct Evidence {
    sender: ParentId,
    coefficients: Vec<u8>,
    payload: Vec<u8>,
}

pub(crate) struct GenerationDecoder {
    layout: Layout,
    decoder: Decoder,
    /// Who sent each row, if one present parent answers for it.
    senders: [Option<ParentId>; MAX_BLOCKS],
    /// Rows whose senders said that they had verified the generation.
    claimed_verified: u32,
    /// Rows that may be passed on.
    mixable: u32,
    /// How often it has failed its hash.
    failures: u8,
    evidence: Vec<Evidence>,
}

/// What a digest showed.
pub(crate) struct Finding {
    /// The parents that marked a bad packet as verified, if the digest is honest.
    pub accused: ParentSet,
    /// Bad data came by way of a trusted parent's recoding, so it is spreading through the mesh.
    pub spreading: bool,
}

/// The rows whose bits are set.
fn each_row(rows: u32) -> impl Iterator<Item = usize> {
    (0..MAX_BLOCKS).filter(move |row| rows >> row & 1 == 1)
}

impl GenerationDecoder {
    /// An empty decoder, in the memory of a `spare` one if there is one.
    pub fn new(layout: Layout, spare: Option<Self>) -> Self {
        let decoder = spare.map_or_else(
            || Decoder::new(layout.shape),
            |Self { mut decoder, .. }| {
                decoder.reset(layout.shape);
                decoder
            },
        );
        Self {
            layout,
            decoder,
            senders: [None; MAX_BLOCKS],
            claimed_verified: 0,
            mixable: 0,
            failures: 0,
            evidence: Vec::new(),
        }
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    pub fn rank(&self) -> u8 {
        self.decoder.rank() as u8
    }

    /// How many more packets it takes.
    #[inline]
    pub fn missing(&self) -> usize {
        self.layout.shape.blocks() - self.decoder.rank()
    }

    /// The payload bytes that it holds.
    pub fn held(&self) -> u64 {
        (self.decoder.rank() * self.layout.block_len()) as u64
    }

    pub fn has_failed(&self) -> bool {
        self.failures > 0
    }

    /// What may be passed on: nothing, once it is known to be polluted.
    #[inline]
    pub fn mix(&self) -> PartialGeneration<'_> {
        PartialGeneration {
            layout: self.layout,
            decoder: &self.decoder,
            rows: if self.has_failed() { 0 } else { self.mixable },
        }
    }

    /// Returns whether the packet raised the rank.
    #[inline]
    pub fn absorb(
        &mut self,
        coded: &CodedPacket,
        sender: ParentId,
        has_verified_data: bool,
    ) -> bool {
        let row = self.decoder.rank();
        let raised = if self.layout.small_mtu {
            let coefficients = subfield::unpack(coded.coefficients);
            self.decoder.absorb(&coefficients[..self.layout.shape.blocks()], coded.payload)
        } else {
            self.decoder.absorb(coded.coefficients, coded.payload)
        };
        if raised {
            self.senders[row] = Some(sender);
            self.claimed_verified |= u32::from(coded.header.verified) << row;
            self.mixable |= u32::from(has_verified_data) << row;
        }
        raised
    }

    /// The parents of these rows.
    fn senders_of(&self, rows: u32) -> ParentSet {
        each_row(rows).filter_map(|row| self.senders[row]).collect()
    }

    fn rows(&self) -> u32 {
        ((1u64 << self.decoder.rank()) - 1) as u32
    }

    pub fn senders(&self) -> ParentSet {
        self.senders_of(self.rows())
    }

    /// A parent has gone, and another may take its slot.
    pub fn forget(&mut self, slot: ParentId) {
        self.senders.iter_mut().filter(|sender| **sender == Some(slot)).for_each(|it| *it = None);
        self.evidence.retain(|item| item.sender != slot);
    }

    /// Decodes a complete generation and checks it.
    pub fn verify(&mut self, manifest: &Manifest) -> Option<Generation> {
        let mut blocks = vec![0; self.layout.shape.len()];
        self.decoder.decode(&mut blocks);
        let generation = Generation::check(manifest, blocks);
        if generation.is_none() {
            self.count_failure();
        }
        generation
    }

    pub fn count_failure(&mut self) {
        self.failures = self.failures % MAX_FAILURES + 1;
    }

    /// The parent that marked every row of a failed generation as verified, which proves it a polluter.
    pub fn sole_culprit(&self) -> Option<ParentId> {
        let sender = self.senders[0];
        let alone = each_row(self.rows()).all(|row| self.senders[row] == sender);
        sender.filter(|_| alone && self.claimed_verified == self.rows())
    }

    /// Whether digests have failed to mend it so often that it is best to start again.
    pub fn is_hopeless(&self) -> bool {
        self.failures == MAX_FAILURES
    }

    /// Drops every row.
    pub fn wipe(&mut self) {
        self.decoder.retain(0);
        (self.claimed_verified, self.mixable) = (0, 0);
    }

    /// Removes the errors that a digest shows. A lying digest costs packets, and convicts nobody.
    pub fn cleanse(&mut self, seed: &[u8; 16], digest: &Digest) -> Finding {
        let bad = self.decoder.failing(seed, digest);
        let finding = Finding {
            accused: self.senders_of(bad & self.claimed_verified),
            spreading: bad & !self.claimed_verified & self.mixable != 0,
        };
        for row in each_row(bad & self.claimed_verified) {
            let Some(sender) = self.senders[row] else { continue };
            let (coefficients, payload) = self.decoder.row(row);
            if self.evidence.len() < MAX_BLOCKS
                && self.evidence.iter().all(|item| item.sender != sender)
            {
                self.evidence.push(Evidence {
                    sender,
                    coefficients: coefficients.to_vec(),
                    payload: payload.to_vec(),
                });
            }
        }

        let (senders, claimed_verified, good) =
            (self.senders, self.claimed_verified, self.rows() & !bad);
        self.decoder.cleanse(seed, digest);
        (self.senders, self.claimed_verified, self.mixable) = ([None; MAX_BLOCKS], 0, 0);
        for (new, old) in each_row(good).enumerate() {
            self.senders[new] = senders[old];
            self.claimed_verified |= (claimed_verified >> old & 1) << new;
        }
        finding
    }

    /// The parents that marked as verified a packet which the true generation contradicts.
    pub fn convict(&self, truth: &Generation) -> ParentSet {
        let Some((layout, blocks)) = truth.blocks() else { return ParentSet::EMPTY };
        let lied = |item: &&Evidence| {
            let mut payload = vec![0; layout.shape.block_len()];
            encode(layout.shape, blocks, &item.coefficients, &mut payload);
            payload != item.payload
        };
        self.evidence.iter().filter(lied).map(|item| item.sender).collect()
    }
}
