//! The player's files, for a broadcaster with no web site of their own.

use std::path::Path;
use std::{fs, io};

use hyper::body::Bytes;

/// The bundle, and what each file is.
const FILES: [(&str, &str); 7] = [
    ("index.html", "text/html; charset=utf-8"),
    ("swarmcast.js", "text/javascript"),
    ("swarmcast.wasm", "application/wasm"),
    ("swarmcast-portable.wasm", "application/wasm"),
    ("swarmcast-opening.wasm", "application/wasm"),
    ("swarmcast-ts.js", "text/javascript"),
    (ON_DEMAND, "text/javascript"),
];
/// Every visit needs the first so many files. A bundle may leave the others out.
const NEEDED_FILES: usize = 3;
/// Only a stream that can be rewound needs this, and only once it is playing.
const ON_DEMAND: &str = "swarmcast-rewind.js";
/// Where `index.html` has room for the watch link.
const LINK_SLOT: &str = "link=\"\"";

/// The bundle in memory. Every browser takes gzip, and the cap is too dear for anything else.
#[derive(Clone)]
pub struct Page(Vec<File>);

#[derive(Clone)]
pub(super) struct File {
    name: &'static str,
    pub media_type: &'static str,
    pub gzipped: Bytes,
    /// As `Cache-Control` says it.
    pub lifetime: &'static str,
    /// Whoever fetches it will fetch the player next.
    pub begins_visit: bool,
}

impl File {
    fn new(name: &'static str, media_type: &'static str, bytes: &[u8]) -> io::Result<Self> {
        let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
        io::Write::write_all(&mut gzip, bytes)?;
        let (gzipped, begins_visit) = (gzip.finish()?.into(), name == FILES[0].0);
        Ok(Self { name, media_type, gzipped, lifetime: "max-age=600", begins_visit })
    }
}

impl Page {
    /// Reads the bundle in `folder`, and sets it to play `link`.
    pub fn load(folder: &Path, link: &str) -> io::Result<Self> {
        Self::read(|name| fs::read(folder.join(name)), link)
    }

    /// The same, for a bundle whose files `read` gives by name.
    pub fn read(read: impl Fn(&str) -> io::Result<Vec<u8>>, link: &str) -> io::Result<Self> {
        let load = |(name, media_type): (&'static str, &'static str)| {
            let mut bytes = read(name)?;
            if name == FILES[0].0 {
                let page = String::from_utf8_lossy(&bytes);
                bytes = page.replace(LINK_SLOT, &format!("link=\"{link}\"")).into_bytes();
            }
            File::new(name, media_type, &bytes)
        };
        let is_there = |file: &(_, _)| FILES[..NEEDED_FILES].contains(file) || read(file.0).is_ok();
        FILES.into_iter().filter(is_there).map(load).collect::<io::Result<_>>().map(Self)
    }

    /// The same bundle, set to offer the origin's HLS as its fallback and for casting.
    pub fn using_hls(mut self) -> io::Result<Self> {
        let html = self.html()?.replacen(
            "></swarmcast-player>",
            " fallback=\"ask\" cast></swarmcast-player>",
            1,
        );
        self.0[0] = File::new(FILES[0].0, FILES[0].1, html.as_bytes())?;
        Ok(self)
    }

    /// The text of `index.html`.
    pub fn html(&self) -> io::Result<String> {
        io::read_to_string(flate2::read::GzDecoder::new(&self.0[0].gzipped[..]))
    }

    /// The same bundle with other `html`, which may change at any time, and which `plays` or not.
    pub fn with_html(&self, html: &str, plays: bool) -> io::Result<Self> {
        let (mut page, (name, media_type)) = (self.clone(), FILES[0]);
        let file = File::new(name, media_type, html.as_bytes())?;
        page.0[0] = File { lifetime: "no-cache", begins_visit: plays, ..file };
        Ok(page)
    }

    /// If `file` is the one that begins a visit, the bytes of all that the visit may download.
    pub(super) fn visit_bytes(&self, file: &File) -> Option<usize> {
        // No browser fetches both cores.
        let fetched = self.0.iter().filter(|it| it.name != FILES[3].0 && it.name != ON_DEMAND);
        file.begins_visit.then(|| fetched.map(|it| it.gzipped.len()).sum())
    }

    pub(super) fn file(&self, path: &str) -> Option<&File> {
        let name = if path == "/" { FILES[0].0 } else { path.strip_prefix('/')? };
        self.0.iter().find(|file| file.name == name)
    }
}
