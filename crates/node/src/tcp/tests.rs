//! On loopback. `make audit` has the attacks that need a network, and counts on the wire.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};
use swarmcast_proto::{Instant, Rate, TimeDelta};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::runtime::Builder;

use super::meter::Metered;
use super::shared::{Shared, WINDOW};
use super::units::{HEADER_BYTES, TICK};
use super::*;
use crate::egress::{Account, Class};
use crate::{Egress, clock};

const FILE_BYTES: usize = 100_000;

fn file_server(egress: &Egress) -> SocketAddr {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let send =
        async |connection: Arc<Connection>| connection.stream().write_all(&[7; FILE_BYTES]).await;
    serve("test", listener, egress.clone(), 64, send).unwrap();
    address
}

fn connect(address: SocketAddr, configure: impl Fn(&Socket) -> io::Result<()>) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    configure(&socket).unwrap();
    socket.connect(&address.into()).unwrap();
    socket.into()
}

#[cfg(target_os = "linux")]
#[test]
fn a_file_arrives_whole_and_the_headers_of_small_segments_are_paid_for() {
    let egress = Egress::new(Some(Rate::kbps(20_000)));
    let (mut client, mut file) = (connect(file_server(&egress), |it| it.set_tcp_mss(88)), vec![]);
    client.read_to_end(&mut file).unwrap();
    assert_eq!(file, [7; FILE_BYTES]);
    assert!(egress.sent() as usize > FILE_BYTES + FILE_BYTES / 88 * HEADER_BYTES);
}

#[cfg(target_os = "linux")]
#[test]
fn the_kernel_is_given_no_backlog_for_a_client_that_does_not_read() {
    let egress = Egress::new(None);
    let _client = connect(file_server(&egress), |it| it.set_recv_buffer_size(1_024));
    thread::sleep(Duration::from_millis(300));
    assert!(egress.sent() < 5_000, "{}", egress.sent());
}

#[cfg(target_os = "linux")]
#[test]
fn stalled_downloads_that_do_not_fit_a_lowered_cap_are_reset() {
    let egress = Egress::new(Some(Rate::kbps(100_000)));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (report, accepted)) =
        (listener.local_addr().unwrap(), std::sync::mpsc::channel());
    let send = move |connection: Arc<Connection>| {
        // The kernel would otherwise end it by itself, a few seconds later.
        connection.never_time_out();
        report.send(Arc::downgrade(&connection)).unwrap();
        async move { connection.stream().write_all(&[7; FILE_BYTES]).await }
    };
    serve("test", listener, egress.clone(), 64, send).unwrap();
    let _clients = [(); 40].map(|()| connect(address, |it| it.set_recv_buffer_size(1_024)));
    let connections = Vec::from_iter(accepted.iter().take(40));
    let held =
        |since| connections.iter().filter_map(Weak::upgrade).map(move |it| it.unacked_since(since));
    let comes_true = |condition: &dyn Fn() -> bool| {
        (0..3_000).inspect(|_| thread::sleep(TICK)).any(|_| condition())
    };
    let cap = Rate::kbps(100);
    let window = cap.bytes_in(WINDOW) as usize;
    assert!(comes_true(&|| held(clock::now() - WINDOW * 2).all(|bytes| bytes > 0)));
    assert!(held(Instant::NEVER).sum::<usize>() > window);

    egress.set_cap(cap);
    assert!(comes_true(&|| held(Instant::NEVER).sum::<usize>() <= window));
}

#[cfg(target_os = "linux")]
#[test]
fn the_filter_keeps_out_a_blocked_prefix_and_no_other() {
    for (ip, near, far) in [("127.0.0.1", "127.0.0.99", "127.0.1.1"), ("::1", "::99", "0:0:1::1")] {
        let Ok(listener) = std::net::TcpListener::bind((ip, 0)) else { continue };
        let gets_through = |(suspects, sampled), blocked: &str, patience_ms| {
            let sampling = flood::Sampling { suspects, sampled, pass_share: 1.0 };
            let blocked = vec![blocked.parse().unwrap(); 24];
            let rules =
                rules::ListenerRules { sampling, blocked, only_handshakes: true, shedding: None };
            os::set_filter((&listener).into(), &rules);
            let patience = Duration::from_millis(patience_ms);
            TcpStream::connect_timeout(&listener.local_addr().unwrap(), patience).is_ok()
        };
        assert!(!gets_through((0, 0), near, 100) && !gets_through((!0, 0), far, 100));
        assert!(gets_through((0, 0), far, 30_000) && gets_through((!0, !0), far, 30_000));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_filter_that_sheds_syns_spares_those_who_fetch_video() {
    for (ip, other) in [("127.0.0.1", "127.0.0.2"), ("::1", "0:0:0:1::1")] {
        let Ok(listener) = std::net::TcpListener::bind((ip, 0)) else { continue };
        let gets_through = |pass_share, fetcher: &str, patience_ms| {
            let mut spared = crate::admission::AddressBits::EMPTY;
            spared.insert(fetcher.parse().unwrap());
            let rules =
                rules::ListenerRules { shedding: Some((pass_share, spared)), ..Default::default() };
            os::set_filter((&listener).into(), &rules);
            let patience = Duration::from_millis(patience_ms);
            TcpStream::connect_timeout(&listener.local_addr().unwrap(), patience).is_ok()
        };
        assert!(!gets_through(0.0, other, 100));
        assert!(gets_through(0.0, ip, 30_000) && gets_through(1.0, other, 30_000));
    }
}

/// It greets each caller, and keeps the connection. Loopback has no prefixes, so 127.0.0.N stands
/// for the public 64.0.N.0/24.
#[cfg(target_os = "linux")]
fn greeter(max_connections: usize, on_served: fn(&Connection)) -> SocketAddr {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let caller_of = |peer| {
        let IpAddr::V4(peer) = peer else { unreachable!() };
        [64, 0, peer.octets()[3], 1].into()
    };
    let greet = move |connection: Arc<Connection>| async move {
        on_served(&connection);
        connection.stream().write_all(&[7]).await.unwrap();
        std::future::pending::<()>().await
    };
    serve_callers("test", listener, Egress::new(None), max_connections, caller_of, greet).unwrap();
    address
}

#[cfg(target_os = "linux")]
fn call(greeter: SocketAddr, host: u8) -> io::Result<TcpStream> {
    let mut stream = dial(greeter, host)?;
    stream.read_exact(&mut [0]).map(|()| stream)
}

#[cfg(target_os = "linux")]
fn dial(greeter: SocketAddr, host: u8) -> io::Result<TcpStream> {
    let source = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    source.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
    source.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    source.connect(&greeter.into()).map(|()| source.into())
}

#[cfg(target_os = "linux")]
#[test]
fn newcomers_leave_the_last_connections_to_those_who_have_been_served() {
    let address = greeter(64, |it| it.admission().remember([64, 0, 2, 1].into()));
    let crowd = Vec::from_iter((2..100).map_while(|host| call(address, host).ok()));
    assert_eq!(crowd.len(), 62);
    assert!(call(address, 2).is_ok());
}

#[cfg(target_os = "linux")]
#[test]
fn a_listener_whose_threads_are_behind_resets_the_heaviest_caller_and_keeps_a_light_one() {
    static BUSY: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    if !is_sealed(
        "a_listener_whose_threads_are_behind_resets_the_heaviest_caller_and_keeps_a_light_one",
    ) {
        return;
    }
    let (busy, most) = (BUSY.lock(), affordable_connections(16_000) / 2);
    let address = greeter(2 * most, |_| drop(BUSY.lock()));
    let is_reset = |it: &io::Result<TcpStream>| !it.as_ref().is_ok_and(|it| it.peer_addr().is_ok());
    let mut calls = Vec::new();
    while !calls.iter().any(is_reset) {
        assert!(calls.len() + 200 < most, "nobody was refused");
        calls.extend((0..200).map(|_| dial(address, 2)));
        thread::sleep(20 * TICK);
    }
    let mut light = dial(address, 3).unwrap();
    drop(busy);
    light.read_exact(&mut [0]).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn one_prefix_may_fill_a_listener_and_then_loses_its_newest_connection_to_another() {
    const LIMIT: usize = 16;
    let address = greeter(LIMIT, |_| {});
    let call = |host| call(address, host);
    let mut crowd: Vec<_> = (0..LIMIT).map(|_| call(2).unwrap()).collect();
    assert_eq!(call(2).unwrap_err().kind(), io::ErrorKind::ConnectionReset);

    let _newcomer = call(3).unwrap();
    let displaced = crowd.pop().unwrap().read(&mut [0]);
    assert_eq!(displaced.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    assert!(crowd.iter().all(|stream| stream.peer_addr().is_ok()));
}

#[cfg(target_os = "linux")]
#[test]
fn a_listener_that_takes_only_handshakes_gets_an_early_request_when_it_is_sent_again() {
    use std::io::Write;

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let rules = rules::ListenerRules { only_handshakes: true, ..Default::default() };
    os::set_filter((&listener).into(), &rules);
    let mut client = connect(listener.local_addr().unwrap(), |_| Ok(()));
    client.write_all(&[7]).unwrap();
    let (mut accepted, _) = listener.accept().unwrap();
    accepted.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
    assert!(accepted.read(&mut [0]).is_err());

    os::clear_filter((&accepted).into());
    accepted.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    assert_eq!(accepted.read(&mut [0]).unwrap(), 1);
}

#[cfg(target_os = "linux")]
#[test]
fn a_connection_that_we_close_first_is_not_left_in_time_wait() {
    const TIME_WAIT: &str = "06";
    let address = file_server(&Egress::new(Some(Rate::kbps(20_000))));
    connect(address, |_| Ok(())).read_to_end(&mut vec![]).unwrap();
    let our_end = format!(":{:04X}", address.port());
    let states = || -> Vec<String> {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let rows = table.lines().map(|row| row.split_whitespace().collect::<Vec<_>>());
        rows.filter(|row| row[1].ends_with(&our_end)).map(|row| row[3].to_owned()).collect()
    };
    // The listener's own row stays.
    while let open @ [_, _, ..] = &states()[..] {
        assert!(!open.iter().any(|state| state == TIME_WAIT));
        thread::sleep(TICK);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn what_an_idle_connection_acknowledges_is_paid_for_once_the_host_has_sent_enough() {
    use std::io::Write;

    const UNMEASURED: usize = 20;
    const CAP: Rate = Rate::kbps(12_000);
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let socket = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let mut client = connect(socket.local_addr().unwrap(), |_| Ok(()));
    let (stream, peer) = runtime.block_on(socket.accept()).unwrap();
    let egress = Egress::new(Some(CAP));
    let worker = worker::Worker::new(Arc::new(Shared::new(egress.clone(), 1)), egress.clone());
    let _connection = Connection::new(stream, peer, worker.clone());
    let mut unexplained = unexplained::Unexplained::default();
    let mut pays = |host_segments| {
        let before = egress.sent();
        unexplained.steer(host_segments, CAP, 0.0, [&worker.meter].into_iter());
        worker.meter.tick(clock::now(), &egress);
        egress.sent() > before
    };
    let mut provoke = || {
        client.write_all(&[7]).unwrap();
        // Longer than the kernel may delay its acknowledgement.
        thread::sleep(Duration::from_millis(300));
    };

    pays(Some(100));
    provoke();
    assert!(!pays(Some(100 + UNMEASURED - 1)) && pays(Some(100 + UNMEASURED)));
    provoke();
    assert!(pays(None), "with no count for the host, it is always measured");
}

#[cfg(target_os = "linux")]
#[test]
fn a_prefix_that_draws_too_many_replies_has_its_unused_connections_muted_too() {
    use std::io::Write;

    use tokio::io::AsyncReadExt;

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let echo = async |connection: Arc<Connection>| {
        // A caller says which prefix it stands for.
        let mut stream = connection.stream();
        connection.set_caller([64, 0, stream.read_u8().await?, 1].into());
        stream.write_u8(0).await?;
        let byte = stream.read_u8().await?;
        stream.write_u8(byte).await
    };
    let egress = Egress::new(Some(Rate::kbps(20_000)));
    serve("test", listener, egress.clone(), 64, echo).unwrap();
    let is_answered = |mut stream: &TcpStream, byte, patience_s| {
        stream.set_read_timeout(Some(Duration::from_secs(patience_s))).unwrap();
        stream.write_all(&[byte]).and_then(|()| stream.read_exact(&mut [0])).is_ok()
    };
    let [guilty, innocent] = [1, 2].map(|prefix| {
        let stream = connect(address, |_| Ok(()));
        assert!(is_answered(&stream, prefix, 60));
        stream
    });
    // Stray segments need a raw socket, so here they are only reported.
    let account = Account::new(Class::Signalling, ([64, 0, 1, 1], 1).into());
    egress.note_replies(clock::now(), account, 10_000_000);
    // These are served by the thread that ticks, so it has run by the time that they are.
    for _ in 0..3 {
        thread::sleep(10 * TICK);
        assert!(is_answered(&connect(address, |_| Ok(())), 2, 60));
    }
    assert!(is_answered(&innocent, 7, 60) && !is_answered(&guilty, 7, 1));
}

/// A flood would mislead other tests' listeners, so it needs a network of its own. If this process
/// has none, it runs the `test` in one that has, checks that it passed, and returns false.
#[cfg(target_os = "linux")]
fn is_sealed(test: &str) -> bool {
    is_sealed_under(&[], test)
}

#[cfg(target_os = "linux")]
fn is_sealed_under(wrapper: &[&str], test: &str) -> bool {
    if std::env::var_os("SEALED").is_some() {
        return true;
    }
    let script = r#"PATH="$PATH:/usr/sbin:/sbin" ip link set lo up && SEALED=1 exec "$@""#;
    let mut sealed = std::process::Command::new("unshare");
    sealed.args(["--map-root-user", "--net", "sh", "-c", script, "sh"]).args(wrapper);
    sealed.arg(std::env::current_exe().unwrap()).args(["--exact", &format!("tcp::tests::{test}")]);
    let output = sealed.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"), "{output:?}");
    false
}

#[cfg(target_os = "linux")]
#[test]
fn handshakes_from_many_prefixes_are_held_to_the_strangers_budget() {
    const CAP: Rate = Rate::kbps(200);
    if !is_sealed("handshakes_from_many_prefixes_are_held_to_the_strangers_budget") {
        return;
    }
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, egress) = (listener.local_addr().unwrap(), Egress::new(Some(CAP)));
    egress.set_stranger_budget(Rate::ZERO);
    // Loopback has no prefixes, so like many light ones it is never blocked.
    serve("test", listener, egress.clone(), 4_096, async |_| std::future::pending::<()>().await)
        .unwrap();
    let (began, mut held) = (clock::now(), Vec::new());
    for _ in 0..900 {
        let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
        let _ = socket.connect(&address.into());
        // One that was not answered is dropped, so that it sends no second SYN.
        held.extend(socket.peer_addr().is_ok().then_some(socket));
        thread::sleep(Duration::from_millis(4));
    }
    let affordable = CAP.scaled(crate::egress::MIN_BUDGET_SHARE).bytes_in(clock::now() - began);
    assert!((1..affordable as usize / HEADER_BYTES).contains(&held.len()), "{}", held.len());
}

#[cfg(target_os = "linux")]
#[test]
fn callers_get_in_while_another_port_of_the_host_is_flooded() {
    use std::sync::atomic::{AtomicBool, Ordering};

    if !is_sealed("callers_get_in_while_another_port_of_the_host_is_flooded") {
        return;
    }
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let greet = async |connection: Arc<Connection>| connection.stream().write_all(&[7]).await;
    serve("test", listener, Egress::new(Some(Rate::kbps(1_000))), 64, greet).unwrap();
    let (is_over, deadline) = (AtomicBool::new(false), clock::now() + TimeDelta::secs(60));
    let goes_on = || !is_over.load(Ordering::Relaxed) && clock::now() < deadline;
    let is_served = || {
        let stream = TcpStream::connect_timeout(&address, Duration::from_millis(100));
        stream.and_then(|mut it| it.read_exact(&mut [0])).is_ok()
    };
    thread::scope(|threads| {
        for _ in 0..2 {
            threads.spawn(|| {
                while goes_on() {
                    let _ = TcpStream::connect("127.0.0.1:81");
                }
            });
        }
        thread::sleep(Duration::from_secs(1));
        let mut in_a_row = 0;
        while in_a_row < 20 && goes_on() {
            in_a_row = if is_served() { in_a_row + 1 } else { 0 };
            thread::sleep(5 * TICK);
        }
        is_over.store(true, Ordering::Relaxed);
        assert_eq!(in_a_row, 20);
    });
}

#[cfg(target_os = "linux")]
#[test]
fn a_gauge_counts_what_passes_and_leaves_the_port_as_it_was() {
    const CALLS: usize = 2_000;
    if !is_sealed("a_gauge_counts_what_passes_and_leaves_the_port_as_it_was") {
        return;
    }
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    listener.set_nonblocking(true).unwrap();
    let accepted = || {
        let call = |_| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
            let _ = socket.connect(&address.into());
            listener.accept().is_ok().then_some(())
        };
        (0..CALLS).filter_map(call).count()
    };
    for (suspects, expected) in [(0, 1_800..CALLS), (!0, 800..1_200)] {
        let sampling = flood::Sampling { suspects, sampled: suspects, pass_share: 1.0 };
        let mut gauge = gauge::Gauge::open(&(&listener).into()).unwrap();
        os::steer(&(&listener).into(), None, Some(&sampling)).unwrap();
        let (passed, gauged) = (accepted(), gauge.take_passed(sampling) as usize);
        assert!(expected.contains(&passed), "{passed}");
        assert!((passed / 3..passed * 2).contains(&gauged), "{gauged} for {passed}");
    }
    assert!(accepted() >= CALLS - 10);
}

#[cfg(target_os = "linux")]
#[test]
fn room_is_kept_for_one_reply_on_every_open_connection() {
    const CAP: Rate = Rate::kbps(4_000);
    const OPEN: usize = 400;
    if !is_sealed("room_is_kept_for_one_reply_on_every_open_connection") {
        return;
    }
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, egress) = (listener.local_addr().unwrap(), Egress::new(Some(CAP)));
    let greet = async |connection: Arc<Connection>| {
        connection.stream().write_all(&[7]).await.unwrap();
        std::future::pending::<()>().await
    };
    serve("test", listener, egress.clone(), OPEN, greet).unwrap();
    let open = |_| {
        let mut stream = connect(address, |_| Ok(()));
        stream.read_exact(&mut [0]).map(|()| stream).unwrap()
    };
    let _held = Vec::from_iter((0..OPEN).map(open));
    thread::sleep(50 * TICK);
    let began = clock::now();
    let sent_in =
        |ms| (0..).take_while(|_| egress.take(began + TimeDelta::millis(ms), 100)).count();
    let fullest = 100 * (0..1_000).map(sent_in).sum::<usize>();
    assert!(fullest + OPEN * 52 <= CAP.as_bytes_per_sec() as usize, "{fullest}");
}

#[cfg(target_os = "linux")]
fn limit_replies(arguments: &[&str]) {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/swarmcast-limit-replies");
    assert!(std::process::Command::new(script).args(arguments).status().unwrap().success());
}

#[cfg(target_os = "linux")]
#[test]
fn the_units_limit_holds_a_pulse_of_syns_that_nothing_else_has_noticed() {
    const SYNS: usize = 500;
    if !is_sealed("the_units_limit_holds_a_pulse_of_syns_that_nothing_else_has_noticed") {
        return;
    }
    let listener = std::net::TcpListener::bind("0.0.0.0:0").unwrap();
    SockRef::from(&listener).listen(2 * SYNS as i32).unwrap();
    let address = SocketAddr::from(([127, 0, 0, 1], listener.local_addr().unwrap().port()));
    let config = std::env::temp_dir().join(format!("swarmcast-limit-{}", address.port()));
    std::fs::write(&config, "[relay]\ncap = '1Gbit'\n[origin]\n#cap = '1Gbit'\ncap = \"0.12Mbit\"")
        .unwrap();
    let answered = || {
        let call = |_: &usize| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
            socket.set_linger(Some(Duration::ZERO)).unwrap();
            let _ = socket.connect(&address.into());
            socket.peer_addr().is_ok()
        };
        (0..SYNS).filter(call).count()
    };
    limit_replies(&["origin", &std::process::id().to_string(), config.to_str().unwrap()]);
    std::fs::remove_file(config).unwrap();
    let (began, count) = (clock::now(), answered());
    let allowed = 12.0 + 101.0 * (clock::now() - began).as_secs_f64();
    assert!((1..=allowed as usize).contains(&count), "{count} of {allowed}");
    limit_replies(&["origin"]);
    assert!(answered() > SYNS / 2);
}

#[cfg(target_os = "linux")]
#[test]
fn the_units_limit_follows_the_cap_and_takes_nothing_from_the_servers_name() {
    if !is_sealed("the_units_limit_follows_the_cap_and_takes_nothing_from_the_servers_name") {
        return;
    }
    let listener = std::net::TcpListener::bind("0.0.0.0:0").unwrap();
    let (pid, port) = (std::process::id().to_string(), listener.local_addr().unwrap().port());
    // A list of sockets with their owners would then have a line with this word where the address should be.
    std::fs::write("/proc/self/comm", "\n1 2 3 ssh ").unwrap();
    let config = std::env::temp_dir().join(format!("swarmcast-follow-{pid}-{port}"));
    let set_cap = |cap| std::fs::write(&config, format!("[origin]\ncap = '{cap}'")).unwrap();
    let comes_to_have = |per_sec: u32| {
        let rule = format!("tcp sport {port} meta length <= 80 limit rate over {per_sec}/second");
        (0..600).any(|_| {
            thread::sleep(10 * TICK);
            let mut list = std::process::Command::new("sh");
            list.args(["-c", r#"PATH="$PATH:/usr/sbin:/sbin" nft list ruleset"#]);
            String::from_utf8_lossy(&list.output().unwrap().stdout).contains(&rule)
        })
    };
    set_cap("12Mbit");
    limit_replies(&["origin", &pid, config.to_str().unwrap(), "follow"]);
    assert!(comes_to_have(10_001));
    for (cap, per_sec) in [("120Mbit", 100_001), ("6Mbit", 5_001)] {
        set_cap(cap);
        assert!(comes_to_have(per_sec), "{cap}");
    }
    std::fs::remove_file(config).unwrap();
}

/// A kernel that refuses filters does so here. On any other, these pass as they do above.
#[cfg(target_os = "linux")]
#[test]
fn a_process_with_no_privilege_has_the_same_defences() {
    for test in [
        "handshakes_from_many_prefixes_are_held_to_the_strangers_budget",
        "callers_get_in_while_another_port_of_the_host_is_flooded",
        "a_prefix_that_draws_too_many_replies_has_its_unused_connections_muted_too",
        "a_connection_that_we_close_first_is_not_left_in_time_wait",
        "a_file_arrives_whole_and_the_headers_of_small_segments_are_paid_for",
    ] {
        is_sealed_under(&["setpriv", "--bounding-set=-all", "--inh-caps=-all"], test);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_diversion_keeps_out_those_whom_a_filter_would() {
    for (bound, ip) in
        [("127.0.0.1", "127.0.0.1"), ("::ffff:127.0.0.1", "127.0.0.1"), ("::1", "::1")]
    {
        let Ok(listener) = std::net::TcpListener::bind((bound, 0)) else { continue };
        let address = SocketAddr::new(ip.parse().unwrap(), listener.local_addr().unwrap().port());
        let socket = SockRef::from(&listener);
        let mut diversion = diversion::Diversion::open(&socket).unwrap();
        let gets_through = |suspects, blocked: &str, patience_ms| {
            let sampling = flood::Sampling { suspects, sampled: 0, pass_share: 1.0 };
            let blocked = vec![blocked.parse().unwrap()];
            let rules = rules::ListenerRules { sampling, blocked, ..Default::default() };
            os::steer(&socket, Some(&rules), None).unwrap();
            TcpStream::connect_timeout(&address, Duration::from_millis(patience_ms)).is_ok()
        };
        assert!(!gets_through(0, ip, 100) && !gets_through(!0, "127.0.1.1", 100));
        assert!(diversion.take_drops() >= 2);
        diversion.set_shut(&socket, true);
        // A kernel may be built without signatures.
        assert!(!diversion.is_shut() || !gets_through(0, "127.0.1.1", 100));
        diversion.set_shut(&socket, false);
        assert!((0..20).all(|_| gets_through(0, "127.0.1.1", 30_000)));
    }
}
