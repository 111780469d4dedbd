//! `origin --domain`, against a real certificate authority and real firewalls.

use std::fs;
use std::process::{Command, Stdio};

use crate::check::{assert_only, problems};
use crate::homes::assert_all_ends_well;
use crate::rig::internet::{Host, Internet};
use crate::rig::*;

const DAY_S: u32 = 24 * 3_600;

struct World {
    rig: Rig,
    server: Host,
    authority: Host,
    /// Its firewall lets out only TCP port 443.
    office: Host,
    pebble: Process,
}

impl World {
    fn new(internet: &Internet, certificate_life_s: u32) -> Self {
        let (rig, server, authority) =
            (Rig::new(), internet.server("50mbit"), internet.server("50mbit"));
        internet.set_names("11.1.0.2 live.test\n2001:db8:1::2 live.test\n11.2.0.2 ca.test");
        let office = internet.home("20mbit", "masquerade");
        office.router.sh("nft add rule inet filter forward iif lan meta l4proto != tcp drop
            nft add rule inet filter forward iif lan tcp dport != 443 drop");
        for host in [&server, &authority] {
            host.sh("nft add table inet wall
                nft add chain inet wall in '{ type filter hook input priority 0; }'");
        }
        let pebble = pebble::start(&authority, &rig, certificate_life_s);
        Self { rig, server, authority, office: office.computer, pebble }
    }

    /// `swarmcast` on `host`, trusting the authority.
    fn swarmcast(&self, host: &Host, arguments: &str) -> Command {
        let mut command = host.adopt(&self.rig.command(arguments));
        command.env("SSL_CERT_FILE", self.rig.path("ca.crt"));
        command
    }

    /// More flags may follow the `domain`.
    fn origin(&self, domain: &str) -> Process {
        let flags = format!("--domain {domain} --acme-directory https://ca.test/dir");
        let mut origin =
            self.swarmcast(&self.server, &format!("origin --data data --cap 30Mbit {flags}"));
        let origin = Process::spawn(origin.stdin(Stdio::piped()));
        origin.wait_to_say("Watch with");
        origin
    }

    /// The serial number of the certificate that the office is shown. It is empty unless OpenSSL trusts it.
    fn trusted_serial(&self) -> String {
        self.office.sh(&format!(
            "openssl s_client -CAfile {} -verify_return_error -verify_hostname live.test live.test:443 |
            openssl x509 -noout -serial || true",
            self.rig.path("ca.crt").display()
        ))
    }

    /// What the origin has counted against its cap.
    fn counted_bytes(&self) -> u64 {
        let metrics = self.server.sh("python3 -c 'import http.client as h; \
            c = h.HTTPConnection(\"127.0.0.1:7390\"); c.request(\"GET\", \"/metrics\"); \
            print(c.getresponse().read().decode())'");
        let line = metrics.lines().find_map(|it| it.strip_prefix("swarmcast_sent_bytes_total "));
        line.map_or(0.0, |count| count.parse::<f64>().unwrap()) as u64
    }
}

fn close_port_443(host: &Host) {
    host.sh("nft add rule inet wall in tcp dport 443 reject with tcp reset");
}

fn open_ports(host: &Host) {
    host.sh("nft flush chain inet wall in");
}

#[test]
fn a_certificate_is_renewed_on_air_though_the_authority_is_down_at_first() {
    Internet::run(0, |internet| {
        let world = World::new(internet, 60);
        let mut origin = world.origin("live.test");
        let encoder = Encoder::start(&mut origin);
        origin.wait_to_say("is valid until");
        close_port_443(&world.authority);
        let first = world.trusted_serial();
        assert!(first.starts_with("serial="));
        let home = internet.home("20mbit", "masquerade");
        let mut viewers = [&world.office, &home.computer]
            .map(|host| Viewer::recording_with(world.swarmcast(host, ""), &world.rig.link(), ""));
        watch_on(&viewers, 10);

        origin.wait_to_say("Warning (certificate_not_renewed)");
        assert_eq!(world.trusted_serial(), first);
        open_ports(&world.authority);
        origin.wait_to_say("certificate_not_renewed has passed");
        let second = world.trusted_serial();
        assert!(second.starts_with("serial=") && second != first);
        watch_on(&viewers, 10);
        assert_all_ends_well(encoder, &mut viewers);
    });
}

#[test]
fn an_encoder_verifies_the_domains_certificate_over_rtmps() {
    Internet::run(0, |internet| {
        let world = World::new(internet, 90 * DAY_S);
        let origin =
            world.origin("live.test --input rtmps://0.0.0.0:1935 --input-key the-stream-key");
        let (footage, studio) = (Footage::shoot(&world.rig, 1), internet.server("50mbit"));
        origin.wait_to_say("Publish to rtmps://live.test:1935/live/KEY");
        origin.wait_to_say("is valid until");
        // As the guide feeds two origins, with the tags that FLV gives to these codecs.
        const TEE: &str = "-map 0 -c copy -tag:v 7 -tag:a 10 -f tee -use_fifo 1";
        let options = format!("f=flv:tls_verify=1:ca_file={}", world.rig.path("ca.crt").display());
        let publisher = |host: &str| {
            let output = format!("[{options}]rtmps://{host}:1935/live/the-stream-key");
            let tape = footage.path.display();
            studio.adopt(&ffmpeg(&format!("-re -i {tape} {TEE} {output}")))
        };
        internet.set_names("11.1.0.2 live.test other.test");
        let mut misled = Process::spawn(&mut publisher("other.test"));
        misled.exit();
        assert!(misled.said().contains("certificate") && !origin.said().contains("connected"));
        let _encoder = Process::spawn(&mut publisher("live.test"));
        wait_until("its video is signed", || !world.rig.logged().is_empty());
    });
}

#[test]
fn a_restarted_origin_has_its_certificate_before_it_takes_encoders() {
    Internet::run(0, |internet| {
        let world = World::new(internet, 90 * DAY_S);
        let start =
            || world.origin("live.test --input rtmps://0.0.0.0:1935 --input-key the-stream-key");
        start().wait_to_say("is valid until");
        let said = start().said();
        let (before_listening, _) = said.split_once("Publish to").unwrap();
        assert!(before_listening.contains("is valid until"), "{said}");
    });
}

#[test]
fn restarts_place_no_more_failing_orders_than_an_authority_allows() {
    Internet::run(0, |internet| {
        let world = World::new(internet, 90 * DAY_S);
        let asks = || {
            let origin = world.origin(pebble::FORBIDDEN_NAME);
            origin.wait_to_say("Warning (no_certificate)");
            origin.said().contains("Asking ca.test")
        };
        assert_eq!([(); 6].map(|()| asks()), [true, true, true, true, true, false]);
    });
}

#[test]
fn a_refusal_is_explained_and_the_broadcast_goes_on_without_browsers() {
    Internet::run(0, |internet| {
        let world = World::new(internet, 90 * DAY_S);
        world.origin(pebble::FORBIDDEN_NAME).wait_to_say("the authority refused");

        close_port_443(&world.server);
        let mut origin = world.origin("live.test");
        let _encoder = Encoder::start(&mut origin);
        origin.wait_to_say("Warning (no_certificate)");
        let said = origin.said();
        assert!(said.contains("could not verify the name") && said.contains("port 443 is open"));
        open_ports(&world.server);
        origin.wait_to_say("live:");
        let outside = internet.server("50mbit");
        assert_only(
            problems(&outside, &world.rig, "data/link"),
            &[("origin certificate", "there is none"), ("viewer https-only", "gets no video")],
        );
        assert_eq!(origin.said().matches("Asking ca.test").count(), 1, "it must wait to ask again");
    });
}

#[test]
fn asking_counts_against_the_cap_and_a_restart_asks_only_if_the_certificate_is_lost() {
    Internet::run(0, |internet| {
        let world = World::new(internet, 90 * DAY_S);
        let to_authority = internet.count(&world.server, &world.authority);
        let origin = world.origin("live.test");
        origin.wait_to_say("is valid until");
        wait_until("all that it sent is counted", || world.counted_bytes() >= to_authority());
        println!("{} bytes were sent, and {} counted", to_authority(), world.counted_bytes());
        assert!(to_authority() > 10_000);
        let first = world.trusted_serial();
        drop(origin);

        let stored = world.rig.path("data/acme/ca.test/live.test.pem");
        fs::write(&stored, &fs::read(&stored).unwrap()[..500]).unwrap();
        world.origin("live.test").wait_to_say("is valid until");
        world.pebble.signal(rustix::process::Signal::KILL);

        let mut origin = world.origin("live.test");
        let _encoder = Encoder::start(&mut origin);
        origin.wait_to_say("live:");
        let second = world.trusted_serial();
        assert!(second.starts_with("serial=") && second != first);
        assert_only(problems(&internet.server("50mbit"), &world.rig, "data/link"), &[]);
        assert!(!origin.said().contains("Asking"));
    });
}
