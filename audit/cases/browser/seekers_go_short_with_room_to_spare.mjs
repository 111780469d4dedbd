// A third of the viewers seek at once, with a cap and a budget that have room for all of them.

process.env.CAP = "80000000";
await import("./a_third_rewinds_at_once.mjs");
