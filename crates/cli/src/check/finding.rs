//! The result of one check.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Ok,
    /// It does not apply, or could not be tried from here.
    Skipped,
    /// Some people will be worse off.
    Warning,
    Failed,
}

#[derive(Clone, serde::Serialize)]
pub struct Finding {
    /// `origin`, `standby`, `tracker`, `edge`, `edge2` or `viewer`.
    subject: &'static str,
    check: &'static str,
    pub outcome: Outcome,
    detail: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    remedy: Option<String>,
}

impl Finding {
    /// A finding about an edge, as it reads if that is the link's second.
    pub fn of_second_edge(self) -> Self {
        let remedy = self.remedy.map(|it| it.replace("--edge", "--second-edge"));
        Self { subject: "edge2", remedy, ..self }
    }
}

/// A check that has yet to be made: its subject, and its name.
#[derive(Clone, Copy)]
pub struct Check(pub &'static str, pub &'static str);

impl Check {
    fn end(self, outcome: Outcome, detail: String, remedy: Option<String>) -> Finding {
        Finding { subject: self.0, check: self.1, outcome, detail, remedy }
    }

    pub fn ok(self, detail: impl Into<String>) -> Finding {
        self.end(Outcome::Ok, detail.into(), None)
    }

    pub fn skip(self, detail: impl Into<String>) -> Finding {
        self.end(Outcome::Skipped, detail.into(), None)
    }

    pub fn warn(self, detail: impl Into<String>, remedy: impl Into<String>) -> Finding {
        self.end(Outcome::Warning, detail.into(), Some(remedy.into()))
    }

    pub fn fail(self, detail: impl Into<String>, remedy: impl Into<String>) -> Finding {
        self.end(Outcome::Failed, detail.into(), Some(remedy.into()))
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mark = match self.outcome {
            Outcome::Ok => "ok",
            Outcome::Skipped => "-",
            Outcome::Warning => "WARN",
            Outcome::Failed => "FAIL",
        };
        // Part of it may be a stranger's words, which must not reach the terminal as commands.
        let detail = self.detail.replace(char::is_control, " ");
        write!(f, "{mark:4}  {:7} {:11}  {detail}", self.subject, self.check)?;
        self.remedy.iter().try_for_each(|remedy| write!(f, "\n{:27}{remedy}", ""))
    }
}
