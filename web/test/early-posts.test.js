// Which of two origins a page's first POSTs go to.

import assert from "node:assert/strict";
import { test } from "node:test";
import { EarlyPosts } from "../src/early-posts.js";
import { framed } from "../src/post.js";

globalThis.location = { protocol: "http:", href: "http://site.example/" };
const REPLIES = { leads: '{"isTs":true}', "stands by": '{"standsBy":true}' };

test("a page's first POSTs go to whichever origin broadcasts", async () => {
  for (const [first, second, expected] of [
    ["leads", "stands by", "first first"],
    ["stands by", "leads", "first second second"],
    ["is dead", "leads", "first second second"],
    ["stands by", "is dead", "first second first"],
  ]) {
    const asked = [];
    globalThis.fetch = async (url) => {
      asked.push(new URL(url).host);
      const reply = REPLIES[{ first, second }[asked.at(-1)]];
      if (!reply) throw new TypeError();
      return new Response(Uint8Array.from(framed(reply)));
    };
    const posts = new EarlyPosts("first", new Uint8Array(16), { text() {} }, "second");
    await posts.send("start");
    await posts.send("time");
    assert.deepEqual([asked.join(" "), posts.handOver()], [expected, asked.at(-1)]);
  }
});
