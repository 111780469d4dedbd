# 3810. `export --input 128` mixed encoders that were off air at once

**Found by** a second reader of the fix that sorts such encoders into lanes. No release saved them.

**The cause.** Their sessions are saved under the input's number plus 128, and their records alternate. `--raw` and a whole export read them lane by lane. Without `--raw`, that number was read as if it were an ordinary input.

**The fix.** It is refused, with the two commands that give this video. The manual only ever offered it with `--raw`, and a whole export already writes it playable, with a file for each encoder.

**Test.** `a_mistake_in_the_command_gets_one_line_with_the_remedy`.
