// Options for esbuild, with which one script serves current browsers and televisions. See journal 4300.

import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { transform } from "esbuild";

/** That of televisions from 2019. They cannot run the core, but must get as far as the fallback. */
export const OLDEST = "chrome63";

/** A private member, where it is used and where it is declared. */
const PRIVATE = /(?<=\.|^ *(?:(?:static|async|get|set) )*\*?)#\w+/gm;

/**
 * esbuild would make a `WeakMap` of each private member, which costs 8 kB. This makes them plain
 * properties, whose short names begin again in each file and so compress well.
 * @type {import("esbuild").Plugin}
 */
export const plainMembers = {
  name: "plain-members",
  setup({ onLoad }) {
    onLoad({ filter: /\.js$/ }, ({ path }) => {
      if (!path.startsWith(resolve("src"))) return undefined;
      const source = readFileSync(path, "utf8");
      const names = [...new Set(source.match(PRIVATE))];
      return { contents: source.replace(PRIVATE, (it) => `_$${names.indexOf(it).toString(36)}`) };
    });
  },
};

/**
 * The element's styles and markup go into the script as text.
 * @type {import("esbuild").Plugin}
 */
export const asText = {
  name: "as-text",
  setup({ onLoad }) {
    onLoad({ filter: /\.css$/ }, async ({ path }) => {
      const css = await transform(readFileSync(path), {
        loader: "css",
        minify: true,
        target: OLDEST,
      });
      return { contents: css.code, loader: "text" };
    });
    onLoad({ filter: /\.html$/ }, ({ path }) => ({
      contents: readFileSync(path, "utf8").replace(/\s+/g, " "),
      loader: "text",
    }));
  },
};
