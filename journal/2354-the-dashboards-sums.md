# 2354. The dashboard read NaN, and its total was not the sum of its rows

Found by the outside check of 0.5.0, screens 3 and 7.

| Fault | Cause | Fix |
|---|---|---|
| "NaN GB", and an error each second | The panel read two figures by names that they do not have. | The right names. `figures.test.js` now draws every panel, and fails on `NaN`, `undefined` or an error. |
| Money saved was less than the rows' sum | A row cannot fall below zero, but the total subtracted a match's loss. | The total adds the rows. See the test in `origin/summary.rs`. |
| "Pictures on time 100%" under frozen pictures | The figure is of generations delivered, and none were due. | It is called "Delivered on time", as its panel is. |

The total is of the matches that are listed, so removing one lowers it.
