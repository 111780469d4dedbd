//! What a real nginx sends to the origin, on the file that the origin has written.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::mpsc::{self, Receiver};
use std::thread;

use crate::rig::*;

const FLAGS: &str = "--listen 127.0.0.1:0 --cap 12Mbit --edge http://edge.test --edge-budget 1Gbit";
/// nginx passes this on without a lease, and the origin has no such object.
const OBJECT: &str = "/edge/0-0000000000000000/0/0-0000000000000000.bin";

fn address(rig: &Rig) -> String {
    rig.address().split('?').next().unwrap().to_owned()
}

/// Passes one connection on to `server`, and reports what the caller sent on it.
fn wiretap(server: String) -> (SocketAddr, Receiver<Vec<u8>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (report, heard)) = (listener.local_addr().unwrap(), mpsc::channel());
    thread::spawn(move || {
        let (mut caller, mut server) = (listener.accept()?.0, TcpStream::connect(server)?);
        let (mut from, mut to) = (server.try_clone()?, caller.try_clone()?);
        thread::spawn(move || std::io::copy(&mut from, &mut to));
        let mut buffer = [0; 4_096];
        while let len @ 1.. = caller.read(&mut buffer)? {
            let _ = report.send(buffer[..len].to_vec());
            server.write_all(&buffer[..len])?;
        }
        std::io::Result::Ok(())
    });
    (address, heard)
}

/// Has the edge of `rig`'s origin fetch from `server`. Returns its answer, and what crossed the network.
fn fetch_from(rig: &Rig, server: String) -> (String, String) {
    let (edge, (tap, heard)) = (Rig::new(), wiretap(server));
    let folder = edge.path("").display().to_string();
    let site = fs::read_to_string(rig.path("data/edge-nginx.conf"))
        .unwrap()
        .replace(&address(rig), &tap.to_string())
        .replace("listen 80;", &format!("listen unix:{folder}/edge;"))
        .replace("127.0.0.1:7359", &format!("unix:{folder}/lender"))
        .replace("/var/lib/nginx", &folder)
        .replace("/var/log/nginx", &folder);
    let kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let paths = kinds.map(|kind| format!("{kind}_temp_path {kind};")).concat();
    let config = format!(
        "daemon off; master_process off; pid pid; events {{}} http {{ {paths} access_log off;\n{site}}}"
    );
    fs::write(edge.path("conf"), config).unwrap();
    let arguments = ["-e", "stderr", "-p", &folder, "-c", "conf"];
    let _nginx = Process::spawn(Command::new("nginx").args(arguments));
    wait_until("nginx listens", || UnixStream::connect(edge.path("edge")).is_ok());

    let (mut viewer, mut answer) = (UnixStream::connect(edge.path("edge")).unwrap(), String::new());
    write!(viewer, "GET {OBJECT} HTTP/1.0\r\n\r\n").unwrap();
    viewer.read_to_string(&mut answer).unwrap();
    let heard: Vec<_> = heard.try_iter().flatten().collect();
    (answer, String::from_utf8_lossy(&heard).into_owned())
}

#[test]
fn an_edge_tells_its_key_to_the_origin_and_to_nobody_on_the_way_or_in_its_place() {
    let (rig, impostor) = (Rig::new(), Rig::new());
    let _origins = [&rig, &impostor].map(|rig| {
        let origin = rig.origin(FLAGS);
        wait_until("it takes HTTP", || TcpStream::connect(address(rig)).is_ok());
        origin
    });
    let key = fs::read_to_string(rig.path("data/edge-key")).unwrap();

    let (answer, heard) = fetch_from(&rig, address(&rig));
    // Only an origin forbids keeping an error.
    assert!(answer.contains("no-store"), "{answer}");
    assert!(!heard.is_empty() && !heard.contains(key.trim()) && !heard.contains(OBJECT), "{heard}");

    let (answer, _) = fetch_from(&rig, address(&impostor));
    assert!(answer.starts_with("HTTP/1.1 502"), "{answer}");
}
