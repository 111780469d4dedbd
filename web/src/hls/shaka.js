// Puts the loader into Shaka Player. A filter notes what each request is for, and a plugin for HTTP answers it.

import { Load } from "./load.js";
import { PlayerSwarm } from "./swarm.js";

/** @typedef {{player: any, engine: import("./engine.js").Engine, stream: any, segment: any, connectionTimeout?: number}} Note */

/** @type {WeakMap<object, Note>} By request. Plugins are for the whole page, so ours passes on any that has none. */
const notes = new WeakMap();

/**
 * What the loader needs to know, or nothing if the swarm never has such.
 * @param {string} uri
 * @param {Note} note
 * @returns {import("./load.js").Wanted | undefined}
 */
function describe(uri, { player, stream, segment }) {
  const timeline = segment.discontinuitySequence;
  const isMedia = ["video", "audio"].includes(stream.type) && Number.isInteger(timeline);
  const manifest = player.getManifest();
  // A playlist of the type EVENT is only "in progress".
  const isLive = player.isLive() || player.isInProgress();
  if (!isMedia || !isLive || manifest?.type !== "HLS") return undefined;
  const isMain = stream.type === "video";
  const variants = player.getVariantTracks();
  const bandwidth =
    (isMain && variants.find((/** @type {any} */ it) => it.videoId === stream.id)?.bandwidth) || 0;
  const hasBetter = variants.some((/** @type {any} */ it) => it.bandwidth > bandwidth);
  const [start, end, lastByte] = [
    segment.getStartTime(),
    segment.getEndTime(),
    segment.getEndByte(),
  ];
  let edge = end;
  for (const later of stream.segmentIndex ?? []) edge = Math.max(edge, later?.getEndTime() ?? 0);
  return {
    url: new URL(uri, document.baseURI).href,
    rangeStart: segment.getStartByte(),
    rangeEnd: lastByte === null ? 0 : lastByte + 1,
    isMain,
    track: stream.id,
    timeline,
    durationMs: 1000 * (end - start),
    behindEdgeMs: 1000 * (edge - end),
    targetMs: 1000 * manifest.presentationTimeline.getMaxSegmentDuration(),
    bandwidth,
    couldRise: hasBetter && player.getConfiguration().abr.enabled,
  };
}

/** @param {Note} note */
function untilNeededMs({ player, segment }) {
  const video = player.getMediaElement();
  if (!video || video.seeking) return 0;
  return (1000 * (segment.getStartTime() - video.currentTime)) / Math.max(video.playbackRate, 1);
}

/** @param {any} shaka */
function httpPlugin(shaka) {
  const { HttpFetchPlugin, HttpXHRPlugin } = shaka.net;
  const standard = HttpFetchPlugin.isSupported() ? HttpFetchPlugin.parse : HttpXHRPlugin.parse;
  const { Code, Category, Severity } = shaka.util.Error;

  /** @type {(uri: string, request: any, type: number, ...rest: any[]) => unknown} */
  return (uri, request, type, onProgress, onHeaders, config) => {
    const note = notes.get(request);
    if (!note) return standard(uri, request, type, onProgress, onHeaders, config);
    // Shaka would count the wait for the swarm as the CDN's. It reads its limit after this call.
    const limitMs = (note.connectionTimeout ??= request.retryParameters.connectionTimeout);
    request.retryParameters = { ...request.retryParameters, connectionTimeout: 0 };
    /** @type {(code: number) => unknown} */
    const errorOf = (code) =>
      new shaka.util.Error(Severity.RECOVERABLE, Category.NETWORK, code, uri, type);
    /** @type {any} */
    let download;
    /** @type {(changes: object, progress: Function, headers: Function) => Promise<any>} */
    const fetchFromCdn = async (changes, progress, headers) => {
      const began = performance.now();
      let answered = began;
      const onAnswer = (/** @type {object} */ received) => {
        answered = performance.now();
        headers(received);
      };
      let isOverdue = false;
      const giveUp = () => ((isOverdue = true), download.abort());
      const timer = limitMs ? setTimeout(giveUp, limitMs) : undefined;
      const onBytes = (/** @type {unknown[]} */ ...details) => {
        clearTimeout(timer);
        progress(...details);
      };
      download = standard(uri, { ...request, ...changes }, type, onBytes, onAnswer, config);
      const response = await download.promise
        .catch((/** @type {unknown} */ error) => {
          throw isOverdue ? errorOf(Code.TIMEOUT) : error;
        })
        .finally(() => clearTimeout(timer));
      return {
        response,
        timing: { latencyMs: answered - began, transferMs: performance.now() - answered },
      };
    };
    const ignore = () => {};
    let abort = ignore;
    const answer = new Promise((resolve, reject) => {
      const fail = (/** @type {unknown} */ error) => {
        load.cancel();
        reject(error);
      };
      abort = () => {
        fail(errorOf(Code.OPERATION_ABORTED));
        download?.abort();
      };
      const load = new Load(note.engine, describe(uri, note), {
        untilNeededMs: () => untilNeededMs(note),
        fetchWhole: (isEvidence) =>
          fetchFromCdn({}, onProgress, onHeaders).then(({ response, timing }) => {
            const evidence = isEvidence ? shaka.util.BufferUtils.toUint8(response.data) : undefined;
            const transferMs = load.onWhole(response.data.byteLength, timing, evidence);
            resolve({ ...response, timeMs: timing.latencyMs + transferMs });
          }, fail),
        fetchRange: (start, end) => {
          const headers = { ...request.headers, Range: `bytes=${start}-${end - 1}` };
          fetchFromCdn({ headers, streamDataCallback: null }, ignore, ignore).then(
            ({ response, timing }) =>
              load.onRange(shaka.util.BufferUtils.toUint8(response.data), timing),
            ({ code, data }) =>
              load.onRangeFailed(
                code === Code.TIMEOUT ? undefined : code === Code.BAD_HTTP_STATUS ? data[1] : 0,
              ),
          );
        },
        deliver: ({ buffer }, { latencyMs, transferMs }) => {
          const timeMs = latencyMs + transferMs;
          resolve({
            uri,
            originalUri: uri,
            originalRequest: request,
            data: buffer,
            status: 200,
            headers: {},
            timeMs,
          });
        },
      });
      load.start();
    });
    return new shaka.util.AbortableOperation(answer, async () => abort());
  };
}

/**
 * @param {any} player
 * @param {import("./index.d.ts").SwarmOptions} options
 */
export function attachToShaka(
  player,
  { shaka = /** @type {any} */ (globalThis).shaka, ...options },
) {
  const Networking = /** @type {any} */ (shaka)?.net?.NetworkingEngine;
  if (!Networking)
    throw new TypeError("attachSwarm needs the option `shaka`, which is what you imported");
  const { RequestType, AdvancedRequestType, PluginPriority } = Networking;
  const networking = player.getNetworkingEngine();

  /** @type {(type: number, request: object, context?: any) => void} */
  const onRequest = (type, request, { type: kind, stream, segment } = {}) => {
    if (
      type === RequestType.SEGMENT &&
      kind === AdvancedRequestType.MEDIA_SEGMENT &&
      stream &&
      segment
    )
      notes.set(request, { player, engine: swarm.engine, stream, segment });
  };
  /** @type {(type: number, response: any) => void} */
  const onResponse = (type, { uri, originalUri }) => {
    if (type === RequestType.MANIFEST && originalUri === player.getAssetUri())
      swarm.onSource(originalUri, uri);
  };
  const swarm = new PlayerSwarm(
    {
      video: () => player.getMediaElement(),
      bandwidths: () => player.getVariantTracks().map((/** @type {any} */ it) => it.bandwidth),
      detach() {
        networking.unregisterRequestFilter(onRequest);
        networking.unregisterResponseFilter(onResponse);
        player.removeEventListener("unloading", onUnloading);
        // Any other player on the page may still need the plugin.
      },
    },
    options,
  );
  // A link is for one stream. Shaka also unloads before its first load.
  const onUnloading = () =>
    (player.getManifest() || player.getLoadMode() === shaka.Player.LoadMode.DESTROYED) &&
    swarm.destroy();
  for (const scheme of ["http", "https"])
    Networking.registerScheme(scheme, httpPlugin(shaka), PluginPriority.APPLICATION, true);
  networking.registerRequestFilter(onRequest);
  networking.registerResponseFilter(onResponse);
  player.addEventListener("unloading", onUnloading);
  const source = player.getAssetUri();
  if (source) swarm.onSource(source);
  return swarm;
}
