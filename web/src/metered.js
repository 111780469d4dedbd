// Whether data costs the viewer money, as far as the browser says.

export function isMetered() {
  const { saveData, metered, type } = globalThis.navigator?.connection ?? {};
  return Boolean(saveData || metered || type === "cellular");
}
