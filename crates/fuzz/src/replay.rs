//! `/hls/` and `/rewind/` of two matches that are over: one free, and one paid.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use swarmcast_media::ts::samples::{clock_reading, tables};
use swarmcast_node::{Egress, WebRtc};
use swarmcast_proto::{Instant, Rate, SigningKey, StreamUrl, TicketPolicy, TimeDelta};
use swarmcast_server::gateway::{Gateway, Hls, HlsAuthority, Objects, Site};
use swarmcast_store::log::Archive;
use swarmcast_store::rewind::{Rewind, RewindBudget, RewindConfig};
use tempfile::TempDir;
use url::Url;

/// A request for what does not exist yet is held for seconds. The search does not wait for that.
const PATIENCE: Duration = Duration::from_millis(20);
const MAX_REQUESTS: usize = 16;

struct Server {
    _node: WebRtc,
    gateway: Arc<Gateway>,
    address: SocketAddr,
    data: TempDir,
    /// The free match's, and the paid one's.
    rewinds: [Rewind; 2],
}

thread_local! {
    static SERVER: Server = Server::start();
}

fn key_of(is_paid: bool) -> SigningKey {
    if is_paid { SigningKey::from_bytes(&[8; 32]) } else { crate::key() }
}

impl Server {
    fn start() -> Self {
        let (data, key) = (tempfile::tempdir().unwrap(), crate::key());
        let (mut origin, mut now) = (crate::origin(1, 1_000, Instant::ZERO), Instant::ZERO);
        for (nth, rendition) in (0..40).flat_map(|nth| [(nth, 0), (nth, 1)]) {
            now = Instant::ZERO + TimeDelta::millis(150) * nth;
            let packets =
                [tables(&[(0x1b, 0x100), (0x0f, 0x101)]), clock_reading(13_500 * nth as u64)]
                    .concat();
            origin.ingest_frames(now, rendition, now, &packets, nth % 10 == 0, 1);
        }
        origin.finish(now);
        let made = Vec::from_iter(std::iter::from_fn(|| origin.poll_record()));
        crate::log::open(data.path()).record(&made).unwrap();
        let archive =
            Archive::open(data.path(), key.stream(), TimeDelta::secs(3_600), Default::default());
        while !archive.is_loaded() {
            thread::sleep(PATIENCE);
        }
        let rewinds = [false, true].map(|required| {
            Rewind::new(RewindConfig {
                key: key_of(required),
                server_key: key.clone(),
                tickets: TicketPolicy { required, ..TicketPolicy::default() },
                archive: archive.clone(),
                budget: RewindBudget::new(Rate::kbps(10_000_000), None),
                egress: Egress::new(None),
                partner: None,
                is_standby: false,
            })
        });
        let (_node, address, gateway) = crate::http::start_gateway();
        Self { _node, gateway, address, data, rewinds }
    }

    /// Has both matches read their playlists from the log anew.
    fn restart(&self) {
        let (admission, data) = (HlsAuthority::of(&crate::key()), self.data.path());
        for (name, rewind) in ["free", "paid"].into_iter().zip(&self.rewinds) {
            let key = key_of(name == "paid");
            let link = format!("swarmcast://{}@a:1?{name}", hex::encode(key.stream().0));
            let (link, mut site) = (link.parse::<StreamUrl>().unwrap(), Site::default());
            let objects = site.objects.insert(Objects::new("key"));
            objects.hls = Some(Hls::new(&link, &key, admission, data, Default::default()));
            objects.set_rewind(rewind.clone());
            site.status.note_end();
            self.gateway.sites().insert(name, site);
        }
    }

    /// The addresses that the answer to a request for `url` names.
    fn follow(&self, url: &Url) -> Vec<Url> {
        let mut stream = TcpStream::connect(self.address).expect("it still listens");
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let (target, mut reply) = (&url[url::Position::BeforePath..], Vec::new());
        let request = format!("GET {target} HTTP/1.1\r\nConnection: close\r\n\r\n");
        let _ = stream.write_all(request.as_bytes()).and_then(|()| stream.read_to_end(&mut reply));
        let reply = String::from_utf8_lossy(&reply);
        let is_served = reply.starts_with("HTTP/1.1 2") || reply.starts_with("HTTP/1.1 3");
        let is_paid = target.starts_with("/paid/hls/") || target.starts_with("/paid/rewind/");
        assert!(!(is_served && is_paid), "a stranger was served {target}");
        let words = reply.split(['"', ' ', '\r', '\n']).filter(|_| is_served);
        let files =
            words.filter(|it| [".m3u8", ".ts", ".vtt", ".bin"].iter().any(|end| it.ends_with(end)));
        files.filter_map(|it| url.join(it.trim_start_matches("/rewind/")).ok()).collect()
    }
}

/// The input's first line is a path. It is asked of the free match, and so is whatever the answers
/// name. None of it may work at the paid one.
pub fn replay(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let path = text.lines().next().unwrap_or_default();
    SERVER.with(|server| {
        server.restart();
        let mut urls = Vec::from_iter(Url::parse(&format!("http://a/free/{path}")));
        for _ in 0..MAX_REQUESTS {
            let Some(mut url) = urls.pop() else { break };
            urls.extend(server.follow(&url));
            url.set_path(&url.path().replacen("/free/", "/paid/", 1));
            server.follow(&url);
        }
    });
}
