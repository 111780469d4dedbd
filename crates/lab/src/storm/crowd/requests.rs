//! One browser's POSTs to trackers, each on a task of its own. It follows `web/src/post.js`.

use hyper::Method;
use swarmcast_proto::TimeDelta;
use swarmcast_proto::webrtc::{Post, TabSecret};
use tokio::task::AbortHandle;

use super::https::Connections;
use super::services::{News, Services};
use crate::storm::record::Count;

pub struct Requests {
    browser: u32,
    secret: TabSecret,
    pub connections: Connections,
    /// By id.
    unanswered: Vec<(u32, AbortHandle)>,
}

impl Requests {
    pub fn new(browser: u32, secret: TabSecret, connections: Connections) -> Self {
        Self { browser, secret, connections, unanswered: Vec::new() }
    }

    /// Sends these `parts` to the server with this index. A [`News::Reply`] with the `id` follows.
    pub fn post(
        &mut self,
        id: u32,
        server: usize,
        (hold, parts): (TimeDelta, &[u8]),
        services: &mut Services,
    ) {
        let head = Post { secret: self.secret, hold, parts: Vec::new() }.write();
        let (body, route) =
            ([&head, parts].concat(), self.connections.to(services.servers[server]));
        let (news, browser) = (services.news.clone(), self.browser);
        let task = tokio::spawn(async move {
            let reply = route.fetch(Method::POST, "/signal", body).await.ok();
            let body = reply.filter(|it| it.status().is_success()).map(|it| it.into_body());
            _ = news.send((browser, News::Reply { id, body }));
        });
        self.unanswered.push((id, task.abort_handle()));
        services.record.count(Count::Posts, 1);
    }

    /// Ends one, and its connection too if it is still unanswered.
    pub fn end(&mut self, id: u32) {
        self.unanswered.extract_if(.., |it| it.0 == id).for_each(|(_, task)| task.abort());
    }

    pub fn has_connection(&self) -> bool {
        !self.unanswered.is_empty() || self.connections.has_idle()
    }

    /// The page has been closed.
    pub fn close(&mut self) {
        self.unanswered.drain(..).for_each(|(_, task)| task.abort());
        self.connections.close_idle();
    }
}
