//! One page of a headless Chromium, driven by the DevTools protocol over a pipe.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{ChildStdin, ChildStdout, Command, Stdio};

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use crate::process::Process;

/// Chromium reads commands from descriptor 3 and answers on 4. It ends when they close.
const LAUNCH: &str = r#"exec "${CHROMIUM:-chromium}" "$@" 3<&0 4>&1 </dev/null >&2"#;
/// Some of these keep it from calling its makers.
const FLAGS: [&str; 13] = [
    "--headless",
    "--remote-debugging-pipe",
    "--no-sandbox",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-extensions",
    "--host-resolver-rules=MAP *.com ~NOTFOUND, MAP *.org ~NOTFOUND",
    "--ignore-certificate-errors",
    "--autoplay-policy=no-user-gesture-required",
];

pub struct Page {
    commands: ChildStdin,
    replies: BufReader<ChildStdout>,
    last_id: u64,
    session: Option<Value>,
    _browser: Process,
}

impl Page {
    pub fn launch(profile: &Path, log: File) -> Result<Self> {
        let mut command = Command::new("sh");
        command.args(["-c", LAUNCH, "sh"]).args(FLAGS);
        command.arg(format!("--user-data-dir={}", profile.display())).arg("about:blank");
        let mut browser =
            Process::start(command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log))?;
        let (commands, replies) =
            browser.0.stdin.take().zip(browser.0.stdout.take()).expect("both are piped");
        let replies = BufReader::new(replies);
        let mut page = Self { commands, replies, last_id: 0, session: None, _browser: browser };
        let target = page.call("Target.createTarget", json!({"url": "about:blank"}))?;
        let attach = json!({"targetId": target["targetId"], "flatten": true});
        page.session = Some(page.call("Target.attachToTarget", attach)?["sessionId"].take());
        Ok(page)
    }

    /// Goes to `url`, where `script` runs before the page's own.
    pub fn open(&mut self, url: &str, script: &str) -> Result<()> {
        self.call("Page.enable", json!({}))?;
        self.call("Page.addScriptToEvaluateOnNewDocument", json!({"source": script}))?;
        self.call("Page.navigate", json!({"url": url})).map(drop)
    }

    pub fn evaluate(&mut self, expression: &str) -> Result<Value> {
        let params = json!({"expression": expression, "returnByValue": true});
        Ok(self.call("Runtime.evaluate", params)?["result"]["value"].take())
    }

    fn call(&mut self, method: &str, params: Value) -> Result<Value> {
        self.last_id += 1;
        let mut command = json!({"id": self.last_id, "method": method, "params": params});
        if let Some(session) = &self.session {
            command["sessionId"] = session.clone();
        }
        self.commands.write_all(format!("{command}\0").as_bytes())?;
        loop {
            let mut bytes = Vec::new();
            self.replies.read_until(0, &mut bytes)?;
            ensure!(bytes.pop() == Some(0), "Chromium has ended; see its log");
            let mut reply: Value = serde_json::from_slice(&bytes)?;
            if reply["id"] == self.last_id {
                ensure!(reply["error"].is_null(), "{method} failed: {}", reply["error"]);
                return Ok(reply["result"].take());
            }
        }
    }
}
