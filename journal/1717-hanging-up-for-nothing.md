# 1717. Hanging up lost a backlog for little gain

Found by the outside check of 0.5.0, U8, and shown by the second. A link that carried a third of its rate for 32 s was hung up on, and what the encoder held was never recorded.

**Cause.** The origin hung up without asking whether a new connection would do better.

**Fix.** It hangs up only if a new connection, falling behind as fast, would bring viewers more video than the recording loses. By arithmetic that needs about 60% of the rate. With another encoder in reserve it hangs up as before, since that has the video. Two other rules were weighed, and not built:

- **Never hang up.** An encoder that once stood still, or a link that is 5% short, would leave every viewer dark for the rest of the match.
- **Drain the backlog first.** It has no end while the camera runs.

**Test.** `one_whose_link_is_too_thin_for_a_new_connection_to_help_is_kept_unless_another_has_its_video`, and `late_encoders_backlog_is_not_recorded.py`. A first version counted a silence as thinness, and so kept an encoder that had only stood still.

**Cost.** On such a link viewers get nothing until it recovers, where they got a few seconds at each connection. The backlog of a link that is only a little too thin is still lost, which stays a known issue.
