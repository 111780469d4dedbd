//! A real Chromium on the origin's own page, behind a gateway, and judged by its screen.

use std::fs::File;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use swarmcast_proto::Instant;

use super::Fallible;
use super::gateway::{Gateway, POLL_INTERVAL};
use super::program::{Notifications, Program, WorkerContext};
use super::socket::EmulatedSocket;
use crate::devtools::Page;
use crate::emulation::message::Notification;
use crate::emulation::screen::Screen;
use crate::network::HostId;

/// Defines `screenSoFar`, which returns a [`Screen`].
const WATCH_SCREEN: &str = r#"
    let first, last, longest = 0, still = 0;
    const player = () => document.querySelector("swarmcast-player");
    const wait = () => (last === undefined ? 0 : performance.now() / 1000 - last);
    const ifStill = (seconds) => (seconds > 0.25 ? seconds : 0);
    const finder = setInterval(() => {
        const video = player()?.shadowRoot?.querySelector("video");
        if (!video) return;
        clearInterval(finder);
        const next = () => video.requestVideoFrameCallback(() => {
            [longest, still] = [Math.max(longest, wait()), still + ifStill(wait())];
            last = performance.now() / 1000;
            first ??= last;
            next();
        });
        next();
    }, 10);
    window.screenSoFar = () => ({
        ...player()?.stats,
        open_s: performance.now() / 1000,
        first_picture_s: first,
        longest_still_s: Math.max(longest, wait()),
        still_s: still + ifStill(wait()),
    });
"#;
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub struct BrowserProgram<'w> {
    gateway: Gateway<'w>,
    screens: Receiver<Screen>,
    /// It ends only if it fails. Chromium ends with this process.
    watcher: Option<JoinHandle<Result<()>>>,
}

impl<'w> BrowserProgram<'w> {
    /// This process must have one thread, and can run nothing else afterwards.
    pub fn start(context: &WorkerContext, socket: EmulatedSocket<'w>) -> Result<Self> {
        let (world, host) = (context.world, socket.host());
        let gateway = Gateway::enter(socket, world.public_address(host))?;
        let url = format!("http://{}/", world.server_address(HostId::ORIGIN));
        let scratch = context.setup.servers.join(format!("browser-{}", host.0));
        let (post, screens) = mpsc::channel();
        // So that a browser whose page never loads is in the report too.
        post.send(Screen::default())?;
        let watcher = Some(thread::spawn(move || watch(&url, &scratch, &post)));
        Ok(Self { gateway, screens, watcher })
    }
}

fn watch(url: &str, scratch: &Path, post: &Sender<Screen>) -> Result<()> {
    std::fs::create_dir(scratch)?;
    let log = File::create(scratch.join("error.log"))?;
    let mut page = Page::launch(&scratch.join("profile"), log).context("cannot start Chromium")?;
    page.open(url, &format!("{{{WATCH_SCREEN}}}"))?;
    loop {
        thread::sleep(LOOK_EVERY);
        post.send(serde_json::from_value(page.evaluate("window.screenSoFar?.() ?? {}")?)?)?;
    }
}

impl<'w> Program<'w> for BrowserProgram<'w> {
    fn poll(&mut self, _: &mut Notifications) -> Fallible<Instant> {
        if let Some(watcher) = self.watcher.take_if(|it| it.is_finished()) {
            watcher.join().expect("it does not panic").map_err(|error| format!("{error:#}"))?;
        }
        self.gateway.carry_in();
        let burst = self.gateway.carry_out(|_| {});
        Ok(if burst.is_cut_short { burst.at } else { burst.at + POLL_INTERVAL })
    }

    fn socket(&mut self) -> &mut EmulatedSocket<'w> {
        &mut self.gateway.socket
    }

    fn sample(&mut self, notifications: &mut Notifications) {
        let host = self.gateway.socket.host().0;
        for screen in self.screens.try_iter() {
            notifications.add(&Notification::Screen { host, screen });
        }
        notifications.add(&Notification::Reading(self.socket().take_reading()));
    }
}
