//! The `--when-full` option.

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum WhenFull {
    Queue,
    Soften,
}

impl WhenFull {
    pub fn effect(self) -> &'static str {
        match self {
            Self::Queue => "newcomers now queue, and those watching keep their quality",
            Self::Soften => "those watching now get a lower quality before anyone queues",
        }
    }
}

impl From<WhenFull> for swarmcast_proto::WhenFull {
    fn from(choice: WhenFull) -> Self {
        match choice {
            WhenFull::Queue => Self::Queue,
            WhenFull::Soften => Self::Soften,
        }
    }
}
