//! Keeps an origin that needs no tickets from giving away a stream that the other one sells. See journal 1908.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::{fs, thread};

use anyhow::{Context, Result};
use swarmcast_server::Server;
use swarmcast_server::monitor::Warning;
use swarmcast_store::durable::{self, Readers};
use swarmcast_store::rewind::Rewind;

/// It is in the data folder while the other origin's last word was that it needs tickets.
const FILE: &str = "partner-needs-tickets";

pub struct PaidPartner {
    path: PathBuf,
    is_paid: bool,
    /// It has a copy of the other origin's video.
    rewind: Option<Rewind>,
    to_save: Sender<bool>,
}

impl PaidPartner {
    /// It saves on a thread of its own, because a disk can stall.
    pub fn open(data: &Path, rewind: Option<Rewind>) -> Result<Self> {
        let (path, (to_save, changes)) = (data.join(FILE), mpsc::channel());
        let is_paid =
            path.try_exists().with_context(|| format!("cannot read {}", path.display()))?;
        rewind.iter().for_each(|it| it.require_tickets(is_paid));
        let opened = Self { path: path.clone(), is_paid, rewind, to_save };
        thread::spawn(move || {
            for is_paid in changes {
                let saved = match is_paid {
                    true => durable::replace(&path, &[], Readers::Anyone),
                    false => fs::remove_file(&path),
                };
                if let Err(error) = saved {
                    tracing::warn!("Cannot bring {} up to date: {error}", path.display());
                }
            }
        });
        Ok(opened)
    }

    /// Call it before `server` runs.
    pub fn guard(&self, server: &mut Server) {
        server.defer_to_paid_partner(self.is_paid);
    }

    pub fn update(&mut self, server: &Server) {
        if self.is_paid != server.has_paid_partner() {
            self.is_paid = !self.is_paid;
            self.rewind.iter().for_each(|it| it.require_tickets(self.is_paid));
            let _ = self.to_save.send(self.is_paid);
        }
    }

    pub fn warning(&self) -> Option<Warning> {
        self.is_paid.then(|| Warning {
            code: "partner_needs_tickets",
            text: format!(
                "The other origin needs tickets and this one does not, so this one will not take over. \
                 Give --require-tickets to both or to neither. If the other is lost, delete {} and restart.",
                self.path.display()
            ),
        })
    }
}
