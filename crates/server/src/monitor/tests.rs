use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use swarmcast_proto::TimeDelta;

use super::*;

fn serve(access: Access) -> (Monitor, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (Monitor::start(listener, Egress::new(None), access, true).unwrap(), address)
}

fn get(address: SocketAddr, path: &str, header: &str) -> (u16, String) {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.0\r\n{header}\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), body.to_owned())
}

fn reading(viewers: f64) -> Reading {
    Reading {
        streams: None,
        screens: None,
        renditions: Vec::new(),
        drops: Default::default(),
        state: "live",
        ready: true,
        is_standing_by: false,
        warnings: vec![Warning { code: "supply_short", text: "Add relays.".into() }],
        figures: vec![
            Figure::new("viewers", "Watching", viewers),
            Figure::new("sent_bytes_total", "Sent", 7.0),
            Figure::new("on_time_ratio", "Not known yet", None),
        ],
    }
}

const LOCAL: &str = "Host: localhost:7390";

#[test]
fn metrics_show_the_latest_reading_and_leave_out_what_is_not_known() {
    let (monitor, address) = serve(Access::Local);
    [1.0, 2.0].into_iter().for_each(|viewers| monitor.record(reading(viewers)));
    let (_, text) = get(address, "/metrics", LOCAL);
    for line in [
        "# TYPE swarmcast_viewers gauge",
        "swarmcast_viewers 2.0",
        "# TYPE swarmcast_sent_bytes counter",
        "swarmcast_sent_bytes_total 7.0",
        "swarmcast_warning{code=\"supply_short\"} 1.0",
        "swarmcast_ready 1",
    ] {
        assert!(text.lines().any(|it| it == line), "no {line:?} in {text}");
    }
    assert!(!text.contains("on_time"));
}

#[test]
fn a_page_is_sent_only_the_readings_that_it_lacks() {
    let (monitor, address) = serve(Access::Local);
    monitor.record(reading(1.0));
    let after = |time_ms: u64| -> Vec<serde_json::Value> {
        serde_json::from_str(&get(address, &format!("/readings?after_ms={time_ms}"), LOCAL).1)
            .unwrap()
    };
    let all = after(0);
    assert_eq!((all.len(), &all[0]["viewers"]), (1, &1.into()));
    assert!(all[0]["on_time_ratio"].is_null());
    assert!(after(all[0]["time_ms"].as_u64().unwrap()).is_empty());
}

#[test]
fn a_server_that_waits_for_input_is_healthy_but_not_ready() {
    let (monitor, address) = serve(Access::Token("secret".into()));
    let statuses = || ["/healthz", "/readyz"].map(|path| get(address, path, LOCAL).0);
    assert_eq!(statuses(), [503, 503]);
    monitor.record(Reading { state: "waiting for input", ..Reading::default() });
    assert_eq!(statuses(), [200, 503]);
    monitor.record(reading(1.0));
    assert_eq!(statuses(), [200, 200]);
}

#[test]
fn a_server_whose_readings_stop_is_unhealthy() {
    let history = History::new(false);
    history.add(reading(1.0));
    let taken = history.latest().unwrap().taken;
    let is_healthy = |secs| routes::current(&history, taken + TimeDelta::secs(secs)).is_ok();
    assert_eq!([9, 11].map(is_healthy), [true, false]);
}

#[test]
fn figures_need_the_token_if_there_is_one_and_else_an_address_that_no_website_can_own() {
    let token = || Access::Token("secret".into());
    for (access, header, status) in [
        (token(), "Authorization: Bearer secret", 200),
        (token(), "Authorization: Bearer secre", 401),
        (token(), LOCAL, 401),
        (Access::Local, "Host: [::1]:7390", 200),
        (Access::Local, "Host: localhost.example.org", 403),
        (Access::Open, "Host: relay.example.org", 200),
    ] {
        let (monitor, address) = serve(access);
        monitor.record(reading(1.0));
        for path in ["/metrics", "/readings"] {
            assert_eq!(get(address, path, header).0, status, "{path} with {header}");
        }
    }
}

#[test]
fn callers_who_say_nothing_are_limited_in_number_and_then_dropped() {
    let (monitor, address) = serve(Access::Open);
    monitor.record(reading(1.0));
    let connect = |_| TcpStream::connect(address).unwrap();
    let mut idle: Vec<_> = (0..MAX_CONNECTIONS).map(connect).collect();
    get(address, "/readings", LOCAL);
    // It was answered only because an idle caller had been sent away.
    let is_closed = |stream: &mut TcpStream| {
        stream.set_nonblocking(true).unwrap();
        stream.read(&mut [0]).is_ok()
    };
    assert!(idle.iter_mut().any(is_closed));
}
