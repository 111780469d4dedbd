//! What the page does for a [`Tab`](crate::Tab).

use wasm_bindgen::prelude::wasm_bindgen;

#[wasm_bindgen]
extern "C" {
    /// The page's side. No method may call back into the tab before it returns, and each slice is
    /// a view of our memory that is good only until then.
    pub type Host;

    /// Makes a peer connection: an answer if there is an `offer`. A tab that `gathers` waits to
    /// learn its public address before it describes itself.
    #[wasm_bindgen(method)]
    pub fn connect(this: &Host, channel: u32, offer: Option<String>, gathers: bool);

    /// Completes a connection that we offered.
    #[wasm_bindgen(method)]
    pub fn accept(this: &Host, channel: u32, answer: &str);

    /// Closes a connection, without reporting it.
    #[wasm_bindgen(method, js_name = hangUp)]
    pub fn hang_up(this: &Host, channel: u32);

    /// Sends on an open channel.
    #[wasm_bindgen(method)]
    pub fn send(this: &Host, channel: u32, datagram: &[u8]);

    /// Makes an HTTP request to the tracker at `authority`, and reports its end however it goes.
    #[wasm_bindgen(method)]
    pub fn post(this: &Host, request: u32, authority: &str, body: &[u8]);

    /// Plays a verified generation, which is `delay` seconds behind the origin at most.
    #[wasm_bindgen(method)]
    pub fn play(this: &Host, bytes: &[u8], keyframe: bool, delay: f64);

    /// What is played next will not follow on from what was played last.
    #[wasm_bindgen(method)]
    pub fn skip(this: &Host, generations: u32);

    /// Shows a new state. `seconds` is the expected wait in a queue.
    #[wasm_bindgen(method, js_name = setState)]
    pub fn set_state(this: &Host, state: &str, seconds: Option<f64>);
}
