// What is on the screen, as the broadcaster's dashboard is told it.

/** The core's names for it. */
export const Picture = {
  Moving: "moving",
  Still: "still",
  NeedsTap: "needs-tap",
  Paused: "paused",
  Undecodable: "undecodable",
};

/** Looks at a video element, and says whether its picture has changed since the last look. */
export class PictureWatch {
  #video;
  #last = {};

  constructor(video) {
    this.#video = video;
  }

  look() {
    const video = this.#video;
    const { totalVideoFrames = 0, droppedVideoFrames = 0 } =
      video.getVideoPlaybackQuality?.() ?? {};
    const now = { frames: totalVideoFrames - droppedVideoFrames, time: video.currentTime };
    const [last] = [this.#last, (this.#last = now)];
    if (video.readyState < video.HAVE_CURRENT_DATA || video.paused) return Picture.Still;
    // The clock runs on with the sound when frames stop, but a hidden page decodes no frames.
    // A browser may withhold its counts: it has a picture, and yet has counted no frame.
    const showsFrames = !document.hidden && video.videoWidth > 0 && totalVideoFrames > 0;
    const hasMoved = now.time !== last.time && (now.frames !== last.frames || !showsFrames);
    return hasMoved ? Picture.Moving : Picture.Still;
  }
}
