//! What a page needs of the core to play old video. It runs in an instance of its own, outside the worker.

use swarmcast_opening::{Display, Screen, keep};
use swarmcast_proto::{Generation, Manifest, StreamUrl, prove_ticket};
use wasm_bindgen::prelude::wasm_bindgen;

/// Verifies old generations, and places them on one timeline.
#[wasm_bindgen]
pub struct Replayer {
    link: StreamUrl,
    screen: Screen,
}

#[wasm_bindgen]
impl Replayer {
    /// There is none for a bad link.
    pub fn of(link: &str) -> Option<Replayer> {
        Some(Self { link: link.parse().ok()?, screen: Screen::default() })
    }

    /// The link's name, edge, origin and standby, with spaces between. Any but the origin may be empty.
    pub fn servers(&self) -> String {
        let StreamUrl { name, edge, origin, standby, .. } = &self.link;
        let [name, edge, standby] = [name, edge, standby].map(|it| it.as_deref().unwrap_or(""));
        format!("{name} {edge} {origin} {standby}")
    }

    /// The ticket in `link`, sealed for one `request` with 32 bytes of fresh `entropy`. It is empty if there is none.
    pub fn prove(&self, link: &str, request: &str, entropy: &[u8]) -> Vec<u8> {
        let (ticket, stream) = (StreamUrl::ticket_of(link), &self.link.stream);
        let prove = |ticket| prove_ticket(ticket, stream, request, entropy.try_into().ok()?);
        ticket.as_ref().and_then(prove).unwrap_or_default()
    }

    /// Has `display` keep the generations in `object`, as far as the first that is not the origin's.
    pub fn verify(&self, mut object: &[u8], display: &Display) {
        while let Some(manifest) = Manifest::of_record(object)
            && let len = manifest.encoded_len() + manifest.layout().map_or(0, |it| it.shape.len())
            && let Some(record) = object.split_off(..len)
            && let Some(generation) = Generation::from_record(record, &self.link.stream)
        {
            keep(&generation, display);
        }
    }

    /// Begins another timeline.
    pub fn restart(&mut self) {
        self.screen = Screen::default();
    }

    /// Appends a generation that was kept, with the sound track of this index and `language`. It is verified once more.
    pub fn show(&mut self, record: &[u8], audio: usize, language: &str, display: &Display) {
        if let Some(generation) = Generation::from_record(record, &self.link.stream) {
            self.screen.choose_audio(audio, language);
            self.screen.present(&generation, 0, display);
        }
    }
}
