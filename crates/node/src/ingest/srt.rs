//! SRT, by ffmpeg. Its libsrt checks the passphrase, and the bytes pass through untouched.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use super::ffmpeg::{self, Ffmpeg};
use super::pieces::Pieces;
use super::{Door, IngestError, SILENCE};

/// Keeps an ffmpeg that fails at once from being started in a tight loop.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

pub fn listen(
    address: SocketAddr,
    passphrase: String,
    door: Door,
) -> Result<SocketAddr, IngestError> {
    ffmpeg::require("srt")?;
    // ffmpeg would say neither which port it took, nor clearly why it could not.
    let bound = UdpSocket::bind(address).and_then(|trial| trial.local_addr());
    let bound = bound.map_err(|error| IngestError::Listen(address, error))?;
    thread::spawn(move || {
        loop {
            let (_alive, dropped) = mpsc::channel();
            match accept(bound, &passphrase, door.clone()) {
                Ok(stream) => {
                    if !door.admit(Watched { stream, _alive }, "over SRT".into()) {
                        return;
                    }
                    // The port is free again only when that ffmpeg has ended.
                    let _ = dropped.recv();
                }
                Err(error) => {
                    door.notify(format!("Listening for SRT again: {error}"));
                    thread::sleep(PAUSE_AFTER_FAILURE);
                }
            }
        }
    });
    Ok(bound)
}

/// Waits for an encoder that knows the passphrase.
fn accept(address: SocketAddr, passphrase: &str, door: Door) -> io::Result<impl Pieces + use<>> {
    let unwrap = format!(
        "-mode listener -timeout {} -probesize 32 -f data -i srt://{address} \
         -map 0 -c copy -flush_packets 1 -f data pipe:1",
        SILENCE.as_micros()
    );
    let arguments = ["-passphrase", passphrase].into_iter().chain(unwrap.split_whitespace());
    let hear = move |complaint: &str| {
        if ["BADSECRET", "UNSECURE"].iter().any(|reason| complaint.contains(reason)) {
            door.notify("Refused an encoder over SRT: its passphrase is wrong.".into());
        }
    };
    Ffmpeg::source(arguments, hear)?.started()
}

/// A stream whose channel disconnects once it has been dropped.
struct Watched<R> {
    stream: R,
    _alive: Sender<()>,
}

impl<R: Iterator> Iterator for Watched<R> {
    type Item = R::Item;

    fn next(&mut self) -> Option<R::Item> {
        self.stream.next()
    }
}
