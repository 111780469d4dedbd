// A verified generation, as the core hands it over to be kept. All times are seconds since 1970, by the origin's clock.

/**
 * @typedef {object} Generation
 * @property {Uint8Array} record Its manifest and its bytes.
 * @property {string} epoch Its run, a slash and its rendition.
 * @property {number} seq
 * @property {number} date It is NaN until a keyframe of its run has given the `clockZero`.
 * @property {number} clockZero
 * @property {boolean} isKeyframe
 */

/** @param {{epoch: string}} generation */
export const runOf = ({ epoch }) => epoch.split("/")[0];

/** @param {{epoch: string}} generation */
export const renditionOf = ({ epoch }) => Number(epoch.split("/")[1]);

/**
 * @param {any[]} details Those of the core's call of `keep`.
 * @param {Generation | undefined} last One that came before.
 * @returns {Generation}
 */
export function generationOf([record, epoch, seq, time, stated], last) {
  const clockZero = stated ?? (last && runOf(last) === runOf({ epoch }) ? last.clockZero : NaN);
  return {
    record,
    epoch,
    seq,
    date: clockZero + time,
    clockZero,
    isKeyframe: stated !== undefined,
  };
}

/**
 * @param {Generation} next
 * @param {Generation} last
 */
export const follows = (next, last) => next.epoch === last.epoch && next.seq === last.seq + 1;
