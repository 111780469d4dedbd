//! What the page does for a [`Screen`](crate::Screen) and an [`Opener`](crate::Opener).

use wasm_bindgen::prelude::wasm_bindgen;

#[wasm_bindgen]
extern "C" {
    /// The page's side. No method may call back before it returns, and each slice is a view of our
    /// memory that is good only until then.
    pub type Display;

    /// Fetches the opening's next object. See [`PageFetch`](swarmcast_proto::edge::head_start::PageFetch).
    #[wasm_bindgen(method, js_name = fetchNext)]
    pub fn fetch_next(
        this: &Display,
        server: &str,
        path: &str,
        offset: u32,
        most_bytes: usize,
        timeout_ms: u32,
    );

    /// Sends a datagram on the socket that the page opened first.
    #[wasm_bindgen(method, js_name = sendEarly)]
    pub fn send_early(this: &Display, datagram: &[u8]);

    /// The stream is MPEG-TS, though none of it may have come yet.
    #[wasm_bindgen(method, js_name = expectTs)]
    pub fn expect_ts(this: &Display);

    /// A verified generation is played, `delay` seconds behind the origin at most. Its video has
    /// just been appended, as far as it is complete. No frame may be shown beyond `max_delay`.
    #[wasm_bindgen(method)]
    pub fn play(this: &Display, delay: f64, max_delay: f64);

    /// The `record` of a verified generation that may be played again, and where it is in its `epoch`.
    /// Only a keyframe has a `clock_zero`. The origin's oldest video is of the Unix second `from`.
    #[wasm_bindgen(method)]
    pub fn keep(
        this: &Display,
        record: &[u8],
        epoch: &str,
        seq: u32,
        time: f64,
        clock_zero: Option<f64>,
        from: u32,
    );

    /// Appends whole packets of MPEG-TS.
    #[wasm_bindgen(method, js_name = appendTs)]
    pub fn append_ts(this: &Display, bytes: &[u8], keyframe: bool);

    /// Appends an initialisation segment that differs from the last. `key_ids` has 16 bytes for each
    /// key that the browser will not ask for by itself.
    #[wasm_bindgen(method, js_name = appendInit)]
    pub fn append_init(this: &Display, bytes: &[u8], media_type: &str, key_ids: &[u8]);

    /// Appends a CMAF chunk, which follows on from the last once `offset` seconds are added.
    /// Its frames are then shown from `first_frame` to `last_frame`.
    #[wasm_bindgen(method, js_name = appendChunk)]
    pub fn append_chunk(
        this: &Display,
        bytes: &[u8],
        keyframe: bool,
        offset: f64,
        is_seamless: bool,
        first_frame: Option<f64>,
        last_frame: Option<f64>,
    );

    /// Gives the language of each sound track, with spaces between.
    #[wasm_bindgen(method, js_name = setLanguages)]
    pub fn set_languages(this: &Display, languages: &str);

    /// Two bytes of CEA-608 captions, for the picture at `time` on the video's timeline.
    #[wasm_bindgen(method, js_name = addCaptionPair)]
    pub fn add_caption_pair(this: &Display, time: f64, field: u8, first: u8, second: u8);

    /// All captions up to `time` have been given.
    #[wasm_bindgen(method, js_name = flushCaptions)]
    pub fn flush_captions(this: &Display, time: f64);

    /// A subtitle, an advertising cue or a site's own event, for `time` on the video's timeline.
    #[wasm_bindgen(method, js_name = addEvent)]
    pub fn add_event(
        this: &Display,
        scheme: &str,
        value: &str,
        id: u32,
        time: f64,
        duration: Option<f64>,
        data: &[u8],
    );

    /// What is played next will not follow on from what was played last.
    #[wasm_bindgen(method)]
    pub fn skip(this: &Display, generations: u32);

    /// Shows a new state. `seconds` is the expected wait in a queue.
    #[wasm_bindgen(method, js_name = setState)]
    pub fn set_state(this: &Display, state: &str, seconds: Option<f64>);
}
