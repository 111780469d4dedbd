//! Random linear network coding over GF(256).
