//! The hash by which addresses are given counters. Its key is secret, so that nobody can aim at another's.

use std::cell::Cell;
use std::hash::{BuildHasher, DefaultHasher, RandomState};

thread_local! {
    /// With a secret key, any two prefixes of a test would share a counter in one run of 4,096.
    static HAS_SECRETS: Cell<bool> = const { Cell::new(!cfg!(test)) };
}

#[derive(Clone)]
pub(crate) struct CounterHasher(Option<RandomState>);

impl CounterHasher {
    /// Every hasher that `build` makes is the same on every run.
    pub fn without_secrets<T>(build: impl FnOnce() -> T) -> T {
        let had_secrets = HAS_SECRETS.replace(false);
        let built = build();
        HAS_SECRETS.set(had_secrets);
        built
    }
}

impl Default for CounterHasher {
    fn default() -> Self {
        Self(HAS_SECRETS.get().then(RandomState::new))
    }
}

impl BuildHasher for CounterHasher {
    type Hasher = DefaultHasher;

    fn build_hasher(&self) -> DefaultHasher {
        self.0.as_ref().map_or_else(DefaultHasher::new, RandomState::build_hasher)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_simulator_s_hashers_lack_a_secret() {
        HAS_SECRETS.set(true);
        let hash = || CounterHasher::default().hash_one(1);
        assert_eq!(CounterHasher::without_secrets(hash), CounterHasher::without_secrets(hash));
        assert_ne!(hash(), hash());
    }
}
