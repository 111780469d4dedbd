import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  // Tests run in Node, and hand functions to pages.
  { languageOptions: { globals: { ...globals.browser, ...globals.worker, ...globals.node } } },
];
