//! How long an origin that has restarted in a broadcast waits for its encoder, under `--end-after`. See journal 5751.

use std::path::Path;
use std::time::Duration;

use swarmcast_node::clock;
use swarmcast_proto::StreamKey;

/// An encoder that we have dropped by stopping tries again within this long, and as long again as we were away.
const RECONNECTION: Duration = Duration::from_secs(10);
/// A start that comes this much later than the broadcast would have ended is for another broadcast.
const LONGEST_RESTART: Duration = Duration::from_secs(300);

/// `None` if the log in the folder `data` shows no broadcast under way, so that there is nothing to end.
pub fn patience(data: &Path, stream: &StreamKey, end_after: Duration) -> Option<Duration> {
    let recent = swarmcast_store::log::recent(data, stream);
    let tail = recent.last().map(|it| it.manifest()).filter(|it| !it.last)?;
    let zero_s = recent.iter().find_map(|it| it.manifest().clock_zero_s());
    let zero_s = zero_s.unwrap_or(tail.id.epoch.count);
    let logged_s = zero_s.saturating_add_signed(tail.time.as_millis() / 1_000);
    after_silence(Duration::from_secs(clock::calendar_s().saturating_sub(logged_s)), end_after)
}

/// An end cannot be undone, and the encoder had nowhere to connect to, so the wait begins again.
fn after_silence(silence: Duration, end_after: Duration) -> Option<Duration> {
    (silence < end_after + LONGEST_RESTART).then(|| end_after + silence + RECONNECTION)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broadcast_that_was_stopped_long_ago_does_not_end_the_next_before_it_begins() {
        let after =
            |silence_s| after_silence(Duration::from_secs(silence_s), Duration::from_secs(600));
        assert_eq!(after(20), Some(Duration::from_secs(630)));
        assert_eq!(after(3_600), None);
    }
}
