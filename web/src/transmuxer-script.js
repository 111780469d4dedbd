// The file in which a script tag's player finds mpegts.js.

export { default } from "mpegts.js";
