// Gets the keys of an encrypted stream from the site's licence server (Encrypted Media Extensions).

import { sleep } from "./player-files.js";

const KEY_ID_BYTES = 16;
/** A licence that has brought no key by then is asked for again. */
const PATIENCE_MS = 10_000;
/** The pauses before further tries. A whole audience asks at once, so each is spread. */
const PAUSES_MS = [1000, 3000, 9000];

/** To ask again would not help. */
class Refusal extends Error {}

const base64url = (bytes) =>
  btoa(String.fromCharCode(...bytes)).replace(/[+/=]/g, (it) => ({ "+": "-", "/": "_" })[it] ?? "");

export class Keys {
  #video;
  #options;
  #onFailure;
  #signal;
  #type;
  #mediaKeys;
  /** Each new decoder, and each rendition, announces its keys again. */
  #asked = new Set();

  /** `options` has `keySystem` and `licenseUrl`. `onFailure()` means that there will be no key. */
  constructor(video, options, onFailure, signal) {
    [this.#video, this.#options] = [video, options];
    [this.#onFailure, this.#signal] = [onFailure, signal];
    const request = (event) => this.#request(event.initDataType, event.initData).catch(onFailure);
    video.addEventListener("encrypted", request, { signal });
  }

  /** A stream of this `type` is coming. The browser itself will announce any keys but these. */
  expect(type, keyIds) {
    this.#type = type;
    const kids = [];
    for (let at = 0; at < keyIds.length; at += KEY_ID_BYTES) {
      kids.push(base64url(keyIds.subarray(at, at + KEY_ID_BYTES)));
    }
    if (kids.length === 0) return;
    const initData = new TextEncoder().encode(JSON.stringify({ kids: [...new Set(kids)] }));
    this.#request("keyids", initData, kids).catch(this.#onFailure);
  }

  async #request(initDataType, initData, kids) {
    const name = String(new Uint8Array(initData));
    if (this.#asked.has(name)) return;
    this.#asked.add(name);
    this.#mediaKeys ??= this.#video.mediaKeys ?? this.#createMediaKeys(initDataType);
    const mediaKeys = await this.#mediaKeys;
    for (let nth = 0; !this.#signal.aborted; nth++) {
      try {
        return await this.#license(mediaKeys.createSession(), initDataType, initData, kids);
      } catch (error) {
        if (error instanceof Refusal || !PAUSES_MS[nth]) throw error;
        await sleep(PAUSES_MS[nth] * (0.5 + Math.random()));
      }
    }
  }

  async #createMediaKeys(initDataType) {
    const { keySystem, licenseUrl } = this.#options;
    if (!licenseUrl) throw new Error("no licence server is named");
    const codecs = /"(.*)"/.exec(this.#type)[1].split(",");
    const picture = this.#type.startsWith("video") ? codecs.splice(0, 1) : [];
    const capability = (kind) => (codec) => ({ contentType: `${kind}/mp4; codecs="${codec}"` });
    const access = await navigator.requestMediaKeySystemAccess(keySystem ?? "org.w3.clearkey", [
      {
        initDataTypes: [initDataType],
        videoCapabilities: picture.map(capability("video")),
        audioCapabilities: codecs.map(capability("audio")),
      },
    ]);
    const mediaKeys = await access.createMediaKeys();
    await this.#video.setMediaKeys(mediaKeys);
    return mediaKeys;
  }

  /** Resolves once a new session has a key that was asked for. Some systems send several messages for that. */
  #license(session, initDataType, initData, kids) {
    const request = new AbortController();
    const close = () => (request.abort(), session.close().catch(() => {}));
    this.#signal.addEventListener("abort", close);
    const isWanted = (kid) => !kids || kids.includes(base64url(new Uint8Array(kid)));
    let isLicensed = false;
    const licensing = new Promise((resolve, reject) => {
      session.onkeystatuseschange = () =>
        session.keyStatuses.forEach((_, kid) => isWanted(kid) && resolve((isLicensed = true)));
      session.onmessage = ({ message }) =>
        this.#fetchLicence(session, message, request.signal).catch((error) =>
          isLicensed ? this.#onFailure() : reject(error),
        );
      session.generateRequest(initDataType, initData).catch((error) => reject(new Refusal(error)));
      sleep(PATIENCE_MS).then(reject);
    });
    licensing.catch(close);
    return licensing;
  }

  async #fetchLicence(session, body, signal) {
    const response = await fetch(this.#options.licenseUrl, { method: "POST", body, signal });
    const { ok, status } = response;
    if (!ok) throw new (status >= 500 || status === 429 ? Error : Refusal)(status);
    await session.update(await response.arrayBuffer());
  }
}
