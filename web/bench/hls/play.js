// What the three pages share. The settings follow the #.

export const settings = JSON.parse(decodeURI(location.hash.slice(1)));

export function play(hls) {
  const video = Object.assign(document.createElement("video"), { muted: true, autoplay: true });
  video.style.width = "100%";
  document.body.append(video);
  window.loadedBytes = 0;
  hls.on(
    "hlsFragLoaded",
    (_, { frag, part }) => (window.loadedBytes += (part ?? frag).stats.loaded),
  );
  hls.attachMedia(video);
  hls.loadSource(settings.url);
}
