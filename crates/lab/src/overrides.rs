//! Changing the protocol's tunables for one run.

use std::str::FromStr;

use serde_json::Value;
use swarmcast_proto::Params;

/// One `section.key=value`, known to name a tunable and to fit its type.
#[derive(Clone, Debug)]
pub struct Override {
    pointer: String,
    value: Value,
}

impl FromStr for Override {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (key, value) = text.split_once('=').ok_or("expected SECTION.KEY=VALUE")?;
        let parsed = Self {
            pointer: format!("/{}", key.replace('.', "/")),
            value: value.parse().unwrap_or_else(|_| value.into()),
        };
        parsed.apply(&Params::DEFAULT).map(|_| parsed)
    }
}

impl Override {
    fn apply(&self, params: &Params) -> Result<Params, String> {
        let mut tree = serde_json::to_value(params).map_err(|error| error.to_string())?;
        let unknown = "there is no such tunable; `swarmcast-lab params` lists them";
        *tree.pointer_mut(&self.pointer).ok_or(unknown)? = self.value.clone();
        serde_json::from_value(tree).map_err(|error| error.to_string())
    }
}

/// The defaults with `overrides` applied. Changed values stay allocated until the process ends.
pub fn params_with(overrides: &[Override]) -> &'static Params {
    if overrides.is_empty() {
        return &Params::DEFAULT;
    }
    let apply = |params, it: &Override| it.apply(&params).expect("it was checked when parsed");
    Box::leak(Box::new(overrides.iter().fold(Params::DEFAULT, apply)))
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::TimeDelta;

    use super::*;

    #[test]
    fn an_override_changes_its_tunable_and_no_other() {
        let mut expected = Params::DEFAULT;
        expected.playout.margin = TimeDelta::millis(275);
        assert_eq!(params_with(&["playout.margin=0.275".parse().unwrap()]), &expected);
    }

    #[test]
    fn an_unknown_key_or_a_value_of_the_wrong_type_is_refused() {
        for bad in ["playout.margn=1", "playout.margin=soon", "playout=1", "playout.margin"] {
            assert!(bad.parse::<Override>().is_err(), "{bad}");
        }
    }
}
