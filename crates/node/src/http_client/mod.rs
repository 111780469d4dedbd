//! A viewer's ways round the swarm: fetching objects, and reaching the origin where UDP is blocked.
//!
//! Both run on one thread, which is started only when either is first needed.

mod connect;
mod fetcher;
pub mod metered;
mod narrow_path;
mod pinned;
mod poller;
pub mod probe;
mod tunnel;
mod udp_silence;

use std::io;
use std::sync::{Arc, OnceLock};

use hyper::http::request;
use hyper::{Request, Uri, header};
use tokio::runtime::{Builder, Runtime};

pub use self::connect::tls_config;
pub use self::fetcher::Fetcher;
pub use self::pinned::{PINNED_NAME, pin_of_pem};
pub use self::poller::{Poller, Pool};
pub use self::tunnel::Tunnelled;

/// Some CDNs and firewalls refuse a request that has none.
const USER_AGENT: &str = concat!("swarmcast/", env!("CARGO_PKG_VERSION"));

/// A GET of `url`, for a connection that is open to its server.
fn get_request(url: &Uri) -> request::Builder {
    Request::get(url.path_and_query().map_or("/", |it| it.as_str()))
        .header(header::HOST, url.authority().map_or("", |it| it.as_str()))
        .header(header::USER_AGENT, USER_AGENT)
}

/// Clones share the thread, which ends with the last of them.
#[derive(Clone, Default)]
pub struct HttpThread(Arc<OnceLock<io::Result<Detached>>>);

/// A runtime that is not waited for when it is dropped, since it may be looking up a name.
#[derive(Default)]
struct Detached(Option<Runtime>);

impl Drop for Detached {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl HttpThread {
    /// If the thread cannot be started, `task` is dropped.
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let start = || {
            let mut builder = Builder::new_multi_thread();
            builder
                .worker_threads(1)
                .thread_name("http")
                .enable_all()
                .build()
                .map(Some)
                .map(Detached)
        };
        if let Ok(Detached(Some(runtime))) = self.0.get_or_init(start) {
            runtime.spawn(task);
        }
    }
}
