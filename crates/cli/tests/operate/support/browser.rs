//! Headless Chromium, driven over a pipe in its DevTools protocol: JSON messages, each ended by a zero byte.

use super::{eventually, expect};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdout, Command, Stdio};
use tempfile::TempDir;

pub struct Browser {
    process: Child,
    answers: BufReader<ChildStdout>,
    session: Option<Value>,
    calls: u64,
    /// Uncaught exceptions, failed requests and breaches of the page's security policy.
    pub errors: Vec<String>,
    /// The address of everything that the page has asked for.
    pub requests: Vec<String>,
    _profile: TempDir,
}

impl Browser {
    pub fn open(address: &str) -> Browser {
        // Chromium speaks on descriptors 3 and 4. Its sandbox refuses root, which CI may be.
        const LAUNCH: &str = "exec chromium --headless --no-sandbox --disable-gpu --disable-background-networking \
             --window-size=1400,1000 --user-data-dir=\"$TMPDIR\" --remote-debugging-pipe 3<&0 4>&1 </dev/null >&2";
        let profile = tempfile::tempdir().unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", LAUNCH]).env("TMPDIR", profile.path()).process_group(0);
        let mut process =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let answers = BufReader::new(process.stdout.take().unwrap());
        let (errors, requests) = Default::default();
        let mut browser =
            Browser { process, answers, session: None, calls: 0, errors, requests, _profile: profile };

        let tab = browser.call("Target.createTarget", json!({"url": "about:blank"}));
        let attached =
            browser.call("Target.attachToTarget", json!({"targetId": tab["targetId"], "flatten": true}));
        browser.session = Some(attached["sessionId"].clone());
        for events in ["Runtime.enable", "Log.enable", "Network.enable"] {
            browser.call(events, json!({}));
        }
        browser.call("Page.navigate", json!({"url": address}));
        browser
    }

    pub fn evaluate(&mut self, expression: &str) -> Value {
        self.call("Runtime.evaluate", json!({"expression": expression, "returnByValue": true}))["result"]["value"].take()
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: &str) {
        eventually(|| {
            let holds = self.evaluate(condition) == true;
            expect(holds, || {
                format!("not {condition}\n{}\n{:?}", self.evaluate("document.body.innerText"), self.errors)
            })
        });
    }

    #[track_caller]
    pub fn wait_for_text(&mut self, selector: &str, text: &str) {
        self.wait_until(&format!(
            "document.querySelector({}).textContent.includes({})",
            json!(selector),
            json!(text)
        ));
    }

    #[track_caller]
    pub fn wait_for_count(&mut self, selector: &str, count: usize) {
        self.wait_until(&format!("document.querySelectorAll({}).length == {count}", json!(selector)));
    }

    /// Types into a field, and presses Enter.
    pub fn enter(&mut self, selector: &str, text: &str) {
        self.evaluate(&format!(
            "field = document.querySelector({}), field.focus(), field.select()",
            json!(selector)
        ));
        self.call("Input.insertText", json!({"text": text}));
        self.call(
            "Input.dispatchKeyEvent",
            json!({"type": "keyDown", "windowsVirtualKeyCode": 13, "text": "\r"}),
        );
    }

    fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut message = json!({"id": self.calls, "method": method, "params": params});
        if let Some(session) = &self.session {
            message["sessionId"] = session.clone();
        }
        self.process.stdin.as_mut().unwrap().write_all(format!("{message}\0").as_bytes()).unwrap();
        loop {
            let mut bytes = Vec::new();
            self.answers.read_until(0, &mut bytes).unwrap();
            assert_eq!(bytes.pop(), Some(0), "Chromium has gone");
            let mut message: Value = serde_json::from_slice(&bytes).unwrap();
            if message["id"] == self.calls {
                return message["result"].take();
            }
            self.note(message["method"].as_str().unwrap_or_default(), &message["params"]);
        }
    }

    fn note(&mut self, event: &str, details: &Value) {
        match event {
            "Runtime.exceptionThrown" => self.errors.push(details.to_string()),
            "Log.entryAdded" if details["entry"]["level"] == "error" => self.errors.push(details.to_string()),
            "Network.requestWillBeSent" => {
                self.requests.push(details["request"]["url"].as_str().unwrap().to_owned())
            }
            _ => {}
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.process), Signal::KILL);
        let _ = self.process.wait();
    }
}
