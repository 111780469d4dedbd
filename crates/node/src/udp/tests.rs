use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

fn bound() -> Udp {
    Udp::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap()
}

fn read(receiver: &mut Udp, count: usize) -> Vec<Vec<u8>> {
    let (mut got, began) = (Vec::new(), std::time::Instant::now());
    while got.len() < count {
        receiver.wait(PATIENCE).unwrap();
        assert!(began.elapsed() < PATIENCE, "only {} came, or woke it", got.len());
        receiver.receive(|_, datagram| got.push(datagram.to_vec())).unwrap();
    }
    got
}

/// Sends runs and single datagrams, more than one batch holds, and is gone before any is read.
fn assert_carries_faithfully(mut sender: Udp) {
    let mut receivers = [bound(), bound(), bound()];
    let addresses = receivers.each_ref().map(|receiver| receiver.local_addr().unwrap());
    let lengths = [1252; 115].into_iter().chain([40, 40, 1252, 7, 1252, 1252, 1]).chain(1..40);
    let sent: Vec<_> = lengths.enumerate().map(|(i, len)| (i / 55, vec![i as u8; len])).collect();
    sender.send(sent.iter().map(|(to, datagram)| Transmit::new(addresses[*to], datagram)));
    drop(sender);

    for (index, receiver) in receivers.iter_mut().enumerate() {
        let expected: Vec<_> = sent.iter().filter(|s| s.0 == index).map(|s| &s.1[..]).collect();
        assert_eq!(read(receiver, expected.len()), expected);
    }
}

#[test]
fn batched_datagrams_keep_their_boundaries_order_and_addresses() {
    assert_carries_faithfully(bound());
}

#[test]
fn a_second_thread_sends_the_same_and_what_it_may_hold_comes_off_the_cap() {
    let mut sender = bound();
    assert!(sender.prepare_for(TWO_THREADS).unwrap() < TWO_THREADS);
    assert_carries_faithfully(sender);
}

#[test]
fn an_address_that_cannot_be_sent_to_costs_the_others_nothing() {
    let (mut sender, mut receiver) = (bound(), bound());
    let (good, bad) = (receiver.local_addr().unwrap(), (Ipv4Addr::LOCALHOST, 0).into());
    let sent = [(bad, [0]), (good, [1]), (bad, [2]), (good, [3])];
    sender.send(sent.iter().map(|(to, datagram)| Transmit::new(*to, datagram)));
    assert_eq!(read(&mut receiver, 2), [[1], [3]]);
}

#[test]
fn a_wake_up_sent_before_the_wait_is_not_lost_and_is_heard_once() {
    let (mut socket, began) = (bound(), std::time::Instant::now());
    socket.waker().wake();
    socket.wait(PATIENCE).unwrap();
    assert!(began.elapsed() < PATIENCE);

    let (nap, began) = (Duration::from_millis(20), std::time::Instant::now());
    socket.wait(nap).unwrap();
    assert!(began.elapsed() >= nap);
}

#[cfg(target_os = "linux")]
#[test]
fn requests_for_an_address_have_a_socket_apart_on_the_same_port_which_stays_taken() {
    let mut first = Udp::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (mut second, address) =
        (first.split_off_stun(1).unwrap().remove(0), first.local_addr().unwrap());
    let (chromium, firefox, check) = ([0, 1, 0, 0], [0, 1, 0, 8], [0, 1, 0, 76]);
    let caller = UdpSocket::bind("127.0.0.1:0").unwrap();
    for datagram in [&chromium[..], &check, &[4], &firefox] {
        caller.send_to(datagram, address).unwrap();
    }
    let mut received = [Vec::new(), Vec::new()];
    while received.iter().map(Vec::len).sum::<usize>() < 4 {
        for (socket, received) in [&mut first, &mut second].into_iter().zip(&mut received) {
            socket.receive(|_, datagram| received.push(datagram.to_vec())).unwrap();
            received.sort();
        }
    }
    assert_eq!(received, [[&check[..], &[4]], [&chromium, &firefox]]);
    assert!(Udp::bind(address).is_err());
}

#[cfg(target_os = "linux")]
#[test]
fn requests_for_an_address_are_spread_over_the_sockets_and_one_hosts_all_go_to_the_same() {
    let first = Udp::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut sockets = first.split_off_stun(4).unwrap();
    for host in (1..=40).chain(1..=40) {
        let caller = UdpSocket::bind(SocketAddr::from(([127, 0, 0, host], 0))).unwrap();
        caller.send_to(&[0, 1, 0, 0], first.local_addr().unwrap()).unwrap();
    }
    let mut hosts = [(); 4].map(|()| Vec::new());
    while hosts.concat().len() < 80 {
        for (socket, hosts) in sockets.iter_mut().zip(&mut hosts) {
            socket.receive(|from, _| hosts.push(from.ip())).unwrap();
        }
    }
    for hosts in hosts {
        assert!(hosts.len() >= 10, "{hosts:?}");
        assert!(hosts.iter().all(|one| hosts.iter().filter(|&other| other == one).count() == 2));
    }
}
