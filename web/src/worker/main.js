// The worker in which the protocol core runs, so that no datagram waits for the page.

import "../polyfills.js";
import init, { Opener } from "../../core/core.js";
import { Port } from "../port.js";
import { Member } from "./member.js";
import { Mirror } from "./mirror.js";
import { Opening } from "./opening.js";

let member;
let mirror;
let opening;
/** The calls for the member that have come before it, from the page's early cards. */
const held = [];
const tellMember = (...call) => (member ? member.take(...call) : held.push(call));

const port = new Port(self, (method, ...details) =>
  method in lifecycle ? lifecycle[method](...details) : tellMember(method, ...details),
);

const lifecycle = {
  async load(module) {
    try {
      await init({ module_or_path: module });
      port.call("loaded");
    } catch (error) {
      port.call("failed", String(error));
    }
  },

  open: (...details) => (opening = new Opening(port, ...details)),
  tellOpening: (...event) => opening.take(...event),
  loadOpening: (module) => opening.load(module).catch(() => {}),

  /** Another worker of the same source serves picture-in-picture, and has no core. */
  mirror: (writable) => (mirror = new Mirror(writable, port)),
  show: (...details) => mirror.show(...details),

  join(options) {
    try {
      member = new Member(options, port, (tab) => opening.use({ Opener, tab }));
      held.splice(0).forEach((call) => member.take(...call));
    } catch (problem) {
      // The core throws a string. Anything else is the browser's doing.
      port.call(typeof problem === "string" ? "badLink" : "failed", String(problem));
    }
  },
};

self.onmessageerror = () => port.call("failed", "the worker cannot take the core");

self.onrtctransform = ({ transformer }) =>
  tellMember("tellLink", transformer.options.id, "takeTransformer", transformer);
