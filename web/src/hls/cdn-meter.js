// How fast the CDN is for this viewer. It sets how long the swarm can be waited for, and it is what
// hls.js is told a hit took, so that the player chooses the quality that it would have anyway.
// See journal 205.

/** A download of this many seconds of video outweighs all before it by two to one. */
const MEMORY_S = 4;

export class CdnMeter {
  /** In bit/s. */
  rate;
  /** The time to the first byte. */
  latencyMs;
  measuredAt = -Infinity;

  /** Until we have seen a download, the player's own estimates stand in. */
  assume({ bandwidthEstimate, ttfbEstimate }) {
    if (this.measuredAt > -Infinity) return;
    [this.rate, this.latencyMs] = [bandwidthEstimate, ttfbEstimate || 0];
  }

  /**
   * Takes a download of `bytes`, which are `seconds` of video, during which the swarm brought
   * `swarmBytes`. Returns the rate that the download would have had without the swarm.
   */
  sample({ start, first, end }, bytes, seconds, swarmBytes) {
    const rateOf = (count) => (8000 * count) / Math.max(end - first, 1);
    // The swarm may have taken its share from this download, or the limit may lie elsewhere.
    // Either is possible, so the estimate moves only as far as it must.
    const rate = Math.min(Math.max(this.rate, rateOf(bytes)), rateOf(bytes + swarmBytes));
    const weight = this.measuredAt > -Infinity ? 1 - 3 ** (-seconds / MEMORY_S) : 1;
    this.rate = 1 / (weight / rate + (1 - weight) / this.rate);
    this.latencyMs += weight * (first - start - this.latencyMs);
    this.measuredAt = end;
    return rate;
  }

  /** How long `bytes` take from the first byte to the last. */
  transferMs(bytes, rate = this.rate) {
    return (8000 * bytes) / rate;
  }
}
