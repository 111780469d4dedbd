// Reads as much of a WebAssembly module as the build needs.

const [CUSTOM_SECTION, CODE_SECTION, FUNCTION_NAMES] = [0, 10, 1];

class Reader {
  #at = 0;
  #bytes;

  /** @param {Buffer} bytes */
  constructor(bytes) {
    this.#bytes = bytes;
  }

  number() {
    let value = 0;
    for (let scale = 1; ; scale *= 128) {
      value += scale * (this.#bytes[this.#at] & 127);
      if (this.#bytes[this.#at++] < 128) return value;
    }
  }

  /** Bytes that follow their count. They are no copy. */
  sized() {
    const length = this.number();
    return this.#bytes.subarray(this.#at, (this.#at += length));
  }

  /**
   * A reader for each of the sections that follow and have this `id`.
   * @param {number} id
   */
  *sections(id) {
    while (this.#at < this.#bytes.length) {
      const [own, contents] = [this.number(), this.sized()];
      if (own === id) yield new Reader(contents);
    }
  }
}

/** @type {(module: Buffer, id: number) => Reader[]} */
const sectionsOf = (module, id) => [...new Reader(module.subarray(8)).sections(id)];

/**
 * Each function's code.
 * @param {Buffer} module
 */
export function bodiesOf(module) {
  const [code] = sectionsOf(module, CODE_SECTION);
  return Array.from({ length: code.number() }, () => code.sized());
}

/**
 * How many functions are numbered before those.
 * @param {Buffer<ArrayBuffer>} module
 */
export const importCount = (module) =>
  WebAssembly.Module.imports(new WebAssembly.Module(module)).filter((it) => it.kind === "function")
    .length;

/**
 * The functions that have names.
 * @param {Buffer} module
 */
export function namesOf(module) {
  const custom = sectionsOf(module, CUSTOM_SECTION).filter((it) => String(it.sized()) === "name");
  const [names] = custom[0].sections(FUNCTION_NAMES);
  const next = () => ({ number: names.number(), name: String(names.sized()) });
  return Array.from({ length: names.number() }, next);
}
