// The page's address, whose scheme says whether servers are reached securely.

/** A frame made from `srcdoc` or a blob has no address of its own, and goes by its maker's. */
export const pageAddress = () =>
  (location.protocol === "about:" ? document.baseURI : location.href).replace(/^blob:/, "");

export const isHttps = () => pageAddress().startsWith("https:");
