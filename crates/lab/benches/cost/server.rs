//! A `swarmcast` process, and what the kernel says that it has used.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use swarmcast_proto::TrackerKey;
use swarmcast_store::key_file;

use crate::Fallible;

pub fn program() -> PathBuf {
    Path::new(env!("CARGO_BIN_EXE_swarmcast-lab")).with_file_name("swarmcast")
}

/// Dropping it kills the process.
pub struct Server {
    pub process: Child,
    pub address: SocketAddr,
}

impl Server {
    /// Starts it with `arguments`, a cap of 1 Gbit/s and a free port, and logs to `log`.
    pub fn start(arguments: &[&str], log: &Path) -> Fallible<Self> {
        Self::with_cap(arguments, 1, log)
    }

    pub fn with_cap(arguments: &[&str], cap_gbit: u32, log: &Path) -> Fallible<Self> {
        let address = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
        let process = Command::new(program())
            .args(arguments)
            .args(["--cap", &format!("{cap_gbit}Gbit"), "--listen", &address.to_string()])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(fs::File::create(log)?)
            .spawn()
            .map_err(|error| format!("{error}; run `cargo build --release` first"))?;
        Ok(Self { process, address })
    }

    /// An origin with no input and its data in `folder`, and a tracker of its stream with these further `arguments`.
    pub fn origin_and_tracker(folder: &Path, arguments: &[&str]) -> Fallible<[Self; 2]> {
        let path = |name| folder.join(name).to_string_lossy().into_owned();
        let key = key_file::create(&folder.join("key"))?;
        fs::write(path("tracker-key"), TrackerKey::mint(&key, "*", 1, u64::MAX).to_string())?;
        let of_origin = ["origin", "--input", "-", "--data", &path("data"), "--key", &path("key")];
        let origin = Self::start(&of_origin, &folder.join("origin.log"))?;
        let digits = String::from_iter(key.stream().0.map(|byte| format!("{byte:02x}")));
        let link = format!("swarmcast://{digits}@{}", origin.address);
        let of_tracker = ["tracker", &link, "--key", &path("tracker-key")];
        let tracker = Self::start(&[&of_tracker, arguments].concat(), &folder.join("log"))?;
        Ok([origin, tracker])
    }

    /// Over all its threads, in the kernel as well.
    pub fn cpu_s(&self) -> Fallible<f64> {
        let mut nanos = 0.0;
        for thread in fs::read_dir(format!("/proc/{}/task", self.process.id()))? {
            nanos += first_number(&fs::read_to_string(thread?.path().join("schedstat"))?)?;
        }
        Ok(nanos / 1e9)
    }

    pub fn peak_mb(&self) -> Fallible<f64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        Ok(first_number(status.split_once("VmHWM:").ok_or("it has ended")?.1)? * 1024.0 / 1e6)
    }
}

fn first_number(text: &str) -> Fallible<f64> {
    Ok(text.split_whitespace().next().unwrap_or_default().parse()?)
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
