# 627. A site's own style kept an old picture on the screen

**How it showed.** On a site with `video { opacity: 1 !important }`, the picture was still on a real screen 11 s into a hold of the page's thread. So it was during a slow transition of the video's opacity.

**The cause.** Both overrule any animation, and so [the one that hides an old picture](383-an-animation-that-never-ran.md).

**The fix.** Before each such animation the player tries whether it can change the opacity. If not, it shrinks the element to nothing instead.

**The cost.** The element's style is computed each time that the animation is replaced. A site that forces `scale` as well as `opacity` is not overruled.

**The test.** "so it does on a site whose style insists that the video is opaque" in `web/test/screen.test.js`.
