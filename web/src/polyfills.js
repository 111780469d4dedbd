// What the player uses that televisions' engines lack. Each is added only where it is missing.
// Every entry point imports this first. The number is the Chromium that brought it. See journal 4300.

/**
 * @param {any} owner
 * @param {Record<string, any> & ThisType<any>} members
 */
function fill(owner, members) {
  for (const [name, value] of Object.entries(members)) {
    if (owner && !(name in owner))
      Object.defineProperty(owner, name, { value, writable: true, configurable: true });
  }
}

/** @param {any} scope */
function fillLanguage(scope) {
  fill(scope, {
    globalThis: scope, // 71
    queueMicrotask: (/** @type {() => void} */ task) => void Promise.resolve().then(task), // 71
    reportError: (/** @type {unknown} */ error) => console.error(error), // 95
  });
  for (const owner of [Array.prototype, Object.getPrototypeOf(Uint8Array.prototype)]) {
    fill(owner, {
      // 92
      at(/** @type {number} */ nth) {
        return this[nth < 0 ? nth + this.length : nth];
      },
      // 97
      findLastIndex(/** @type {Function} */ test) {
        let nth = this.length;
        while (nth-- > 0 && !test(this[nth], nth, this));
        return nth;
      },
      findLast(/** @type {Function} */ test) {
        return this[this.findLastIndex(test)];
      },
    });
  }
  fill(Object, {
    // 73
    fromEntries: (/** @type {Iterable<[string, unknown]>} */ entries) =>
      Object.assign({}, ...Array.from(entries, ([name, value]) => ({ [name]: value }))),
  });
  fill(Promise, {
    // 85
    any: (/** @type {Iterable<unknown>} */ promises) =>
      new Promise((resolve, reject) => {
        const failures = Array.from(promises, (it) =>
          Promise.resolve(it).then(resolve, (error) => error),
        );
        Promise.all(failures).then((errors) => reject(Object.assign(new Error(), { errors })));
      }),
  });
}

/** @param {any} scope */
function fillSignals(scope) {
  fill(scope, {
    // 66. It cannot stop a fetch, so such a browser gets only as far as the fallback.
    AbortController: class {
      signal = Object.assign(new Comment(), { aborted: false });
      abort() {
        if (this.signal.aborted) return;
        this.signal.aborted = true;
        this.signal.dispatchEvent(new Event("abort"));
      }
    },
  });
  fill(scope.AbortSignal?.prototype, {
    // 100
    throwIfAborted() {
      if (this.aborted) throw new DOMException("aborted", "AbortError");
    },
  });
  fill(scope.AbortSignal, {
    // 103
    timeout(/** @type {number} */ ms) {
      const controller = new AbortController();
      setTimeout(() => controller.abort(), ms);
      return controller.signal;
    },
  });

  // Before 90, a listener's signal is not even read.
  let isSignalRead = false;
  const probe = Object.defineProperty({}, "signal", { get: () => void (isSignalRead = true) });
  scope.addEventListener("", null, probe);
  if (isSignalRead) return;
  const add = EventTarget.prototype.addEventListener;
  EventTarget.prototype.addEventListener = function (/** @type {any[]} */ ...details) {
    const [type, listener, options] = details;
    const [target, signal] = [this ?? scope, options?.signal];
    if (signal?.aborted) return;
    if (signal)
      add.call(signal, "abort", () => target.removeEventListener(type, listener, options));
    add.call(target, type, listener, options);
  };
}

/** @param {any} scope */
function fillPage(scope) {
  fill(Element.prototype, {
    // 86
    replaceChildren(/** @type {Node[]} */ ...children) {
      this.textContent = "";
      this.append(...children);
    },
  });
  // 74
  for (const [name, field] of Object.entries({ address: 4, type: 7 })) {
    const owner = scope.RTCIceCandidate?.prototype;
    if (!owner || name in owner) continue;
    Object.defineProperty(owner, name, {
      get() {
        return this.candidate.split(" ")[field];
      },
    });
  }
}

// A server that imports the library is left alone.
if (typeof addEventListener === "function") {
  // A page's script can overwrite `self`, but not `window`.
  const isPage = typeof window === "object";
  fillLanguage(isPage ? window : self);
  fillSignals(globalThis);
  if (isPage) fillPage(window);
}
