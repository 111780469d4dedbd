//! The few threads on which old video waits for the disk, and its tickets are checked.

use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use swarmcast_store::rewind::Refusal;

/// For the log to be indexed, and then for a thread.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// However many ask, old video takes only so many threads, and has only so many reads before the disk.
/// Strangers can have a ticket checked, so that is apart from reading.
pub static CHECKERS: Semaphore = Semaphore::const_new(1);
/// See [`CHECKERS`].
pub static READERS: Semaphore = Semaphore::const_new(2);

/// Runs `work` on one of these `threads`, unless none is free soon enough.
pub async fn apart<T: Send + 'static>(
    threads: &'static Semaphore,
    work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
) -> Result<T, Refusal> {
    let permit = timeout(LONGEST_WAIT, threads.acquire()).await.map_err(|_| Refusal::Busy)?;
    spawn_blocking(move || (work(), permit).0).await.unwrap_or(Err(Refusal::Busy))
}

/// Waits a short while for `is_ready` to hold.
pub async fn once(is_ready: impl Fn() -> bool) -> Result<(), Refusal> {
    let wait = async {
        while !is_ready() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(LONGEST_WAIT, wait).await.map_err(|_| Refusal::Busy)
}

/// Repeats an `attempt` while its ticket is `uncounted`, for longer than a keeper is waited for.
pub async fn once_counted<T, E: PartialEq, F: Future<Output = Result<T, E>>>(
    uncounted: E,
    attempt: impl Fn() -> F,
) -> Result<T, E> {
    for pause_ms in [20, 40, 80, 160, 320, 640] {
        match attempt().await {
            Err(why) if why == uncounted => sleep(Duration::from_millis(pause_ms)).await,
            answer => return answer,
        }
    }
    attempt().await
}
