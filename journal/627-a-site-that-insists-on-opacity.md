# 627. A site's own style kept an old picture on the screen

**How it showed.** On a site with `video { opacity: 1 !important }`, the picture was still on a real screen 11 s into a hold of the page's thread. So it was during a slow transition of the video's opacity.

**The cause.** Both overrule any animation, and so [the one that hides an old picture](383-an-animation-that-never-ran.md).

**The fix.** Before each such animation the player tries whether it can change the opacity. If not, it shrinks the element to nothing instead.

**The cost.** The element's style is computed each time that the animation is replaced. A site that forces `scale` as well as `opacity` is not overruled.

**The test.** "an old picture is shrunk to nothing where a site's style forces its opacity" in `web/test/screen.test.js`.
A first version read the compositor's frames. It failed without the fix and passed 5 times of 6 with it, on a very busy machine. The sixth run was stopped after 80 s, and was not traced.
The same test with no such style had also failed once there, with the picture left on the screen. Replacing the animation just before the hold did not bring that about.
