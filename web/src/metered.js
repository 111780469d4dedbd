// Whether data may cost the viewer money. See journal 7404.

export function isMetered() {
  const { connection, userAgent = "" } = globalThis.navigator ?? {};
  const { saveData, metered, type } = connection ?? {};
  // Safari and Firefox do not say what network a phone is on.
  const mayBeCellular = connection ? type === "cellular" : /\bMobile\b/.test(userAgent);
  return Boolean(saveData || metered || mayBeCellular);
}
