import assert from "node:assert/strict";
import { test } from "node:test";
import { DataChannel } from "../src/data-channel.js";

test("of a neighbour's messages, only those that could be datagrams reach the core", () => {
  const [channel, lengths] = [{}, []];
  new DataChannel(channel, { datagram: ({ length }) => lengths.push(length) });
  for (const data of ["200000000", "12", new ArrayBuffer(1501), new ArrayBuffer(1500)]) {
    channel.onmessage({ data });
  }
  assert.deepEqual(lengths, [1500]);
});
