import React, { StrictMode, useEffect, useRef, useState } from "react";
import { createRoot } from "react-dom/client";
import { Swarmcast } from "swarmcast";

function Broadcast({ link }) {
  const video = useRef(null);
  const [status, setStatus] = useState({});

  useEffect(() => {
    const player = new Swarmcast();
    player.on("statechange", setStatus);
    player.attachMedia(video.current);
    player.loadSource(link);
    return () => player.destroy();
  }, [link]);

  return (
    <figure>
      <video ref={video} controls autoPlay playsInline style={{ width: "100%" }} />
      <figcaption role="status">
        {status.heading} {status.explanation}
      </figcaption>
    </figure>
  );
}

createRoot(document.querySelector("main")).render(
  <StrictMode>
    <Broadcast link={location.hash.slice(1)} />
  </StrictMode>,
);
