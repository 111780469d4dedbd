//! What can go wrong with an input, in words for the operator.

use std::io;
use std::net::SocketAddr;

use swarmcast_media::InputError;

/// Why the input yields no more.
#[derive(Debug, thiserror::Error)]
pub enum IngestError {
    /// It is not a usable stream.
    #[error(transparent)]
    Format(#[from] InputError),
    /// It cannot be read.
    #[error("cannot read the input: {0}; check --input")]
    Read(#[from] io::Error),
    /// It needs ffmpeg, which is missing or cannot do the work.
    #[error("this input needs ffmpeg, {0}; install a full build of it, or pipe MPEG-TS in")]
    NoFfmpeg(String),
    /// ffmpeg has crashed, or exited with an error.
    #[error("ffmpeg {0}")]
    Ffmpeg(String),
    /// ffmpeg was stopped for being too slow.
    #[error("ffmpeg cannot keep up; give the origin more processor, or make --ladder smaller")]
    Backlog,
    /// The ffmpeg that reads a file put out nothing, and was killed.
    #[error("ffmpeg hung")]
    FfmpegHung,
    /// This track cannot be broadcast without being encoded again.
    #[error(
        "the input's {0} cannot be carried; encode H.264 and AAC, or add --ladder to have that done"
    )]
    Uncarriable(String),
    /// Only encoding it again would show its picture as its container says.
    #[error(
        "the file's picture is stored {0}, which a broadcast cannot say; add --ladder, or encode \
         it again first with: ffmpeg -i FILE -c:a copy -g 50 NEW.mp4"
    )]
    ShownOtherwise(&'static str),
    /// Only a decoder could tell in which order its pictures are shown.
    #[error(
        "the input does not say when each picture is shown, as in AVI or bare H.264; add --ladder, or \
         encode it again first with: ffmpeg -i FILE -g 50 NEW.mp4"
    )]
    Untimed,
    /// The ffmpeg that is installed is too old to read it.
    #[error(
        "{codec} by Enhanced RTMP needs ffmpeg {release} or later; install that, or encode H.264 and AAC"
    )]
    EnhancedRtmp {
        /// What the encoder sends.
        codec: String,
        /// The first ffmpeg that reads it.
        release: &'static str,
    },
    /// Its address is another machine's.
    #[error(
        "{0} is not an address of this machine, and the origin cannot call an encoder; listen on \
         0.0.0.0 with --input, or pipe the feed in with: ffmpeg -i URL -map 0 -c copy -f mpegts -"
    )]
    NotLocal(SocketAddr),
    /// When a file began cannot be kept on disk.
    #[error("cannot keep the file's schedule: {0}; check the space and permissions of --data")]
    Schedule(io::Error),
    /// Its address cannot be listened on.
    #[error("cannot listen for an encoder on {0}: {1}; choose another address with --input")]
    Listen(SocketAddr, io::Error),
}
