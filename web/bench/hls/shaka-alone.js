import { playShaka } from "./shaka.js";

playShaka();
