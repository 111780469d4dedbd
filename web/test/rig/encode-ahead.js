// Makes the clips that the timed tests use, so that no encoder runs beside one.

import { clipPath, ladderPath } from "./clip.js";

clipPath(120, 2, 150);
ladderPath();
