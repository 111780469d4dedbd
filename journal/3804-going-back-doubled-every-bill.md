# 3804. Going back to 0.5 doubled every bill

**Found by** the tenth outside check. It was never released. A lone server ran 0.5.0 for 2 s, and was upgraded again. Each match that 0.6 had played then had twice its bill.

**Cause.** 0.5 copies the sum of the parts into its list. [3663](3663-going-back-to-0-5-doubled-a-bill.md) took a part to be in that sum only if 0.5 had been on air later than it.

**Fix.** The same moment counts too. On the real programs, the bill was then unchanged to the byte.

**Test.** `a_bill_that_release_0_5_has_only_copied_counts_once`.
