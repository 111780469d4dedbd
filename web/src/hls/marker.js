/**
 * Whether the stream that has these bytes at a keyframe carries a site's own HLS. See `docs/spec/hls.md`.
 * @param {Uint8Array} keyframe
 */
export const isHlsStream = (keyframe) => String.fromCharCode(...keyframe.subarray(4, 8)) === "hlsl";
