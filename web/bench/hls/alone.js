import Hls from "hls.js";
import { play } from "./play.js";

play(new Hls());
