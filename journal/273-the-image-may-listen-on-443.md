# 273. The origin's image may listen on port 443

**How it showed.** The image runs as user 65532 on the host's network. Run as that user, with no container, `origin --domain` could not listen on port 443.

**The cause.** Docker gives its capabilities only to root, and on the host's network it does not open the low ports.

**The fix.** In the image with ffmpeg, the program has the capability `cap_net_bind_service`. With that, the same command listened. We did not build the image.

**What it cost.** With `--cap-drop ALL`, that image starts only if the capability is added back. The slim image, which the manifests for Kubernetes use, is unchanged.

**Tests.** `the_origins_image_lets_its_user_listen_on_port_443`, which only reads the Dockerfile.
