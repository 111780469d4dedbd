#!/bin/sh
# One simulated test fails when only the nodes' random draws are changed. It is run with eight other draws.
missed=0
for draw in 1 2 3 4 5 6 7 8; do
    said=$(NUDGE=$draw cargo test --workspace --locked --test simulated softening_trades 2>&1) && continue
    # A limit that is missed names its figure. Anything else gives no verdict.
    echo "$said" | grep -m1 'groups\.[a-z_.]* is ' && missed=$((missed + 1)) && continue
    echo "$said"
    exit 2
done
echo "$missed of 8 draws missed."
[ $missed = 0 ]
