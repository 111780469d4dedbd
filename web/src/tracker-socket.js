// A WebSocket to a tracker. The core decides when one is opened and closed.

export class TrackerSocket {
  #socket;

  constructor(authority) {
    this.authority = authority;
    const scheme = location.protocol === "https:" ? "wss" : "ws";
    try {
      this.#socket = new WebSocket(`${scheme}://${authority}/signal`);
      this.#socket.binaryType = "arraybuffer";
    } catch {
      // The address is bad, or the site's policy forbids it. It is reported as closed.
    }
  }

  /** `listener` has `open()`, `datagram(bytes)` and `closed()`, and hears what it has missed. */
  listen(listener) {
    const socket = this.#socket ?? {};
    socket.onopen = listener.open;
    socket.onclose = listener.closed;
    socket.onmessage = ({ data }) => listener.datagram(new Uint8Array(data));
    if (socket.readyState === WebSocket.OPEN) queueMicrotask(listener.open);
    else if (socket.readyState !== WebSocket.CONNECTING) queueMicrotask(listener.closed);
  }

  send(bytes) {
    if (this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(bytes);
  }

  /** The listener hears nothing more. */
  close() {
    if (!this.#socket) return;
    Object.assign(this.#socket, { onopen: null, onclose: null, onmessage: null }).close();
  }
}
