//! The real program, run as people run it: processes, pipes, sockets on loopback, and ffmpeg.
//!
//! These tests wait for conditions, never for a length of time, unless the time is the fault.

mod android;
#[cfg(target_os = "linux")]
mod backfill;
mod backup_encoder;
mod bad_input;
mod broadcast;
mod cdn;
mod certificates;
#[cfg(target_os = "linux")]
mod check;
mod consent;
mod containers;
mod cuts;
mod deployment;
#[cfg(target_os = "linux")]
mod disk_space;
#[cfg(target_os = "linux")]
mod domain;
#[cfg(target_os = "linux")]
mod drawn_exports;
#[cfg(target_os = "linux")]
mod edge;
#[cfg(target_os = "linux")]
mod exports;
mod hls;
mod homes;
mod ingest;
mod kernel_limit;
mod kotlin;
mod library;
#[cfg(target_os = "linux")]
mod lines;
mod match_day;
mod messages;
mod namesakes;
#[cfg(target_os = "linux")]
mod on_air;
mod origin_faults;
#[cfg(target_os = "linux")]
mod packages;
mod paired_folders;
mod playback;
mod reach;
#[cfg(target_os = "linux")]
mod readiness;
mod recording;
mod rig;
#[cfg(target_os = "linux")]
mod rtmps;
mod saved_input;
mod screens;
mod send;
mod serve;
#[cfg(target_os = "linux")]
mod serve_faults;
mod serve_upgraded;
#[cfg(target_os = "linux")]
mod takeovers;
#[cfg(target_os = "linux")]
mod trackers;
#[cfg(target_os = "linux")]
mod transcoding;
mod two_muxers;
mod viewer_faults;
