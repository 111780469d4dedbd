// Gets the keys of an encrypted stream from the site's licence server (Encrypted Media Extensions).

const KEY_ID_BYTES = 16;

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
    this.#request("keyids", initData).catch(this.#onFailure);
  }

  async #request(initDataType, initData) {
    const name = String(new Uint8Array(initData));
    if (this.#asked.has(name)) return;
    this.#asked.add(name);
    this.#mediaKeys ??= this.#video.mediaKeys ?? this.#createMediaKeys(initDataType);
    const session = (await this.#mediaKeys).createSession();
    session.onmessage = ({ message }) =>
      this.#fetchLicence(session, message).catch(this.#onFailure);
    this.#signal.addEventListener("abort", () => session.close().catch(() => {}));
    await session.generateRequest(initDataType, initData);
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

  async #fetchLicence(session, body) {
    const request = { method: "POST", body, signal: this.#signal };
    const response = await fetch(this.#options.licenseUrl, request);
    if (!response.ok) throw new Error(`the licence server said ${response.status}`);
    await session.update(await response.arrayBuffer());
  }
}
