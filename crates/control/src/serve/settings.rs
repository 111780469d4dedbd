//! What the API may say of a stream.

use serde::{Deserialize, Serialize};
use swarmcast_proto::{MAX_RENDITIONS, Rate, StreamUrl};
use swarmcast_server::Renditions;

use crate::origin::input::parse_rung;
use crate::quantity::parse_rate;

const MAX_TITLE_CHARS: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub title: Option<String>,
    pub bitrate: Vec<String>,
    pub ladder: Vec<String>,
    pub tickets: bool,
    /// The front page lists it.
    pub public: bool,
    pub competition: Option<String>,
}

impl Default for Settings {
    fn default() -> Self {
        let (title, bitrate, ladder, competition) = Default::default();
        Self { title, bitrate, ladder, tickets: false, public: true, competition }
    }
}

impl Settings {
    /// Reads a request's body. Each error names its field.
    pub fn parse(body: &[u8]) -> Result<Self, String> {
        let settings: Self = super::body::parse(body)?;
        settings.check().map(|()| settings)
    }

    fn check(&self) -> Result<(), String> {
        let is_line = |title: &str| {
            !title.trim().is_empty()
                && title.chars().count() <= MAX_TITLE_CHARS
                && !title.contains(char::is_control)
        };
        if !self.title.as_deref().is_none_or(is_line) {
            return Err(format!("title: write one line of 1 to {MAX_TITLE_CHARS} characters"));
        }
        if self.bitrate.len().max(self.ladder.len()) > MAX_RENDITIONS {
            return Err(format!(
                "bitrate, ladder: there can be {MAX_RENDITIONS} renditions at most"
            ));
        }
        if let Some(competition) = &self.competition {
            StreamUrl::parse_name(competition)
                .map_err(|error| format!("competition: it is named as a stream is, and {error}"))?;
            if !self.tickets {
                return Err(
                    "competition: it says which tickets are good, so add \"tickets\": true".into(),
                );
            }
        }
        self.bitrates().and(self.renditions()).map(drop)
    }

    pub fn bitrates(&self) -> Result<Vec<Rate>, String> {
        let parse =
            |text: &String| parse_rate(text).map_err(|error| format!("bitrate {text:?}: {error}"));
        self.bitrate.iter().map(parse).collect()
    }

    pub fn renditions(&self) -> Result<Renditions, String> {
        let parse =
            |text: &String| parse_rung(text).map_err(|error| format!("ladder {text:?}: {error}"));
        let rungs = self.ladder.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
        Ok(if rungs.is_empty() { Renditions::Tracks } else { Renditions::Ladder(rungs) })
    }

    /// A field that differs from `other`'s, and that a running stream cannot follow.
    pub fn fixed_change(&self, other: &Self) -> Option<&'static str> {
        let ladder = (self.renditions() != other.renditions()).then_some("ladder");
        (self.tickets != other.tickets).then_some("tickets").or(ladder)
    }
}
