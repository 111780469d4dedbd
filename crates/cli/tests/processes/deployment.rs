//! The commands in `deploy/` start a swarm, and stop it cleanly on SIGTERM.

use std::fs;

use rustix::process::Signal;

use crate::rig::*;

/// The arguments on the line of a file in `deploy/` that has them after `marker`.
fn arguments_in(file: &str, marker: &str) -> String {
    let text = fs::read_to_string(format!("{}/../../deploy/{file}", env!("CARGO_MANIFEST_DIR")));
    let line = text.unwrap().split_once(marker).unwrap().1.lines().next().unwrap().to_owned();
    line.replace(['[', ']', ',', '"'], " ")
}

fn unit(rig: &Rig, role: &str) -> Process {
    let line = arguments_in(&format!("systemd/swarmcast-{role}.service"), "/bin/swarmcast ");
    rig.spawn(&line.replace("%d/", "").replace("%S/swarmcast", "data"))
}

/// Its fixed ports are changed for free ones.
fn pod(rig: &Rig, role: &str, link: &str) -> Process {
    let line = arguments_in(&format!("kubernetes/{role}.yaml"), "args:");
    let (before, port_and_after) = line.split_once("$(POD_IP):").unwrap();
    let after = port_and_after.trim_start_matches(char::is_numeric);
    rig.spawn(
        &format!("{before}127.0.0.1:0{after} --listen 127.0.0.1:0").replace("/secret/link", link),
    )
}

/// The shipped config file, edited as an operator would.
fn configure(rig: &Rig) {
    let mut config = String::from_utf8(rig.output_of("config")).unwrap();
    for (shipped, edited) in [
        ("\n#cap =", "\ncap ="),
        ("\n#link = \"/etc/swarmcast/link", "\nlink = \"data/link"),
        ("\n#link = \"/etc/swarmcast/relay-link", "\nlink = \"relay-link"),
        ("\n#listen = \"0.0.0.0:7350", "\nlisten = \"0.0.0.0:7350"),
        ("\nlisten = ", "\nlisten = '127.0.0.1:0' # "),
    ] {
        config = config.replace(shipped, edited);
    }
    fs::create_dir(rig.path("data")).unwrap();
    for path in ["config", "data/swarmcast.toml"] {
        fs::write(rig.path(path), &config).unwrap();
    }
}

#[test]
fn the_origins_image_lets_its_user_listen_on_port_443() {
    let granted = arguments_in("Dockerfile", "RUN setcap ");
    assert_eq!(granted, "cap_net_bind_service=ep /usr/local/bin/swarmcast");
}

/// Any user of a machine can read its command lines.
#[test]
fn compose_hands_over_the_stream_key_in_the_environment() {
    let file = include_str!("../../../../deploy/compose.yaml");
    assert!(!file.contains("--input-key") && file.contains("SWARMCAST_INPUT_KEY: "));
    let rig = Rig::new();
    let mut command = rig
        .command("origin --data data --listen 127.0.0.1:0 --cap 12Mbit --input rtmp://127.0.0.1:0");
    let origin = Process::spawn(command.env("SWARMCAST_INPUT_KEY", "the-stream-key"));
    origin.wait_to_say("KEY is in $SWARMCAST_INPUT_KEY");
    let said = origin.said();
    let url = said.split("Publish to ").nth(1).unwrap().split(' ').next().unwrap();
    let footage = Footage::shoot(&rig, 1);
    crate::ingest::go_live(&origin, || footage.publisher(&url.replace("KEY", "the-stream-key")));
}

/// A unit fails to start if the file that a credential names is not there.
#[test]
fn a_unit_loads_a_credential_only_if_it_reads_it() {
    let read = |name: &str| {
        fs::read_to_string(format!("{}/../../deploy/systemd/{name}", env!("CARGO_MANIFEST_DIR")))
    };
    for role in ["origin", "relay", "serve", "tracker"] {
        let parts = [&format!("swarmcast-{role}.service"), "swarmcast-.service.d/shared.conf"];
        let unit = parts.map(|name| read(name).unwrap()).concat();
        assert_eq!(unit.contains("LoadCredential=config:"), unit.contains("%d/config"), "{role}");
    }
}

#[test]
fn the_units_and_manifests_start_their_servers_which_leave_cleanly_on_sigterm() {
    let (_turn, rig) = (take_turn(), Rig::new());
    configure(&rig);
    let mut origin = unit(&rig, "origin");
    origin.wait_to_say("Watch with");
    let _encoder = Encoder::start(&mut origin);
    fs::write(rig.path("relay-link"), rig.output_of("ticket --data data --relay")).unwrap();
    let relays = [unit(&rig, "relay"), pod(&rig, "relay", "relay-link")];
    let trackers = [unit(&rig, "tracker"), pod(&rig, "tracker", "data/link")];
    relays.iter().for_each(|relay| relay.wait_to_say("relaying"));
    trackers.iter().for_each(|tracker| tracker.wait_to_say("Tracking"));
    watch_on(&[Viewer::recording(&rig.link(), "")], 10);

    for mut server in relays.into_iter().chain(trackers).chain([origin]) {
        server.signal(Signal::TERM);
        server.succeeds();
    }
    assert!(!rig.logged().is_empty());
}

#[test]
fn the_manifests_start_a_pair_of_servers_whose_tracker_and_relay_carry_a_match() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let [.., high, low] = std::process::id().to_be_bytes();
    let address = |nth: usize| format!("127.{high}.{low}.{}:7350", 110 + nth);
    let servers = [(0, "standby"), (1, "standby-for")].map(|(nth, role)| {
        let (own, other, token) = (address(nth), address(1 - nth), "0123456789abcdef".repeat(2));
        let config = format!(
            "[serve]\ncap = '40Mbit'\nlisten = '{own}'\n{role} = '{other}'\napi-token = '{token}'\n\
             input = 'rtmp://127.0.0.1:0'\ndashboard = '127.0.0.1:0'"
        );
        fs::write(rig.path(format!("config-{nth}")), config).unwrap();
        let line = arguments_in("kubernetes/matches/serve.yaml", "args:");
        let line = line.replace("/secret/$(POD_NAME)", &format!("config-{nth}"));
        rig.spawn(&line.replace("/data", &format!("data-{nth}")))
    });
    servers.iter().for_each(|server| server.wait_to_say("Ready"));
    fs::write(rig.path("relay-link"), rig.output_of("ticket --data data-0 --relay")).unwrap();
    fs::write(rig.path("key"), rig.output_of("tracker-key --data data-0")).unwrap();
    let (relay, tracker) =
        (pod(&rig, "relay", "relay-link"), pod(&rig, "tracker", "data-0/link --key=key"));
    let added = rig.output_of("stream add derby --data data-0 --json");
    let added: serde_json::Value = serde_json::from_slice(&added).unwrap();
    let (footage, url) = (Footage::shoot(&rig, 1), crate::serve::text(&added["publish"]["main"]));
    let _encoder = crate::ingest::go_live(&servers[0], || footage.publisher(url));
    relay.wait_to_say("relaying");
    servers[0].wait_to_say("The tracker ");
    for mut process in [relay, tracker].into_iter().chain(servers) {
        process.signal(Signal::TERM);
        process.succeeds();
    }
}

/// With a limit for 12 kbit/s, the kernel would drop nearly every handshake and acknowledgement.
#[test]
fn the_kernels_limit_is_given_only_caps_that_the_origin_has_accepted() {
    let rig = Rig::new();
    fs::create_dir(rig.path("data")).unwrap();
    let configure = |cap: &str| {
        let settings = "listen = '127.0.0.1:0'\ninput = '-'\nbitrate = '2Mbit'";
        let config = format!("[origin]\n{settings}\ncap = \"{cap}\"\n");
        fs::write(rig.path("data/swarmcast.toml"), config).unwrap();
    };
    let followed = arguments_in("systemd/swarmcast-origin.service", "$MAINPID %S/swarmcast/");
    let followed = rig.path("data").join(followed.split(' ').next().unwrap());
    let is_given = |cap| fs::read_to_string(&followed).unwrap().contains(&format!("\"{cap}\""));
    configure("9000kbit");
    let origin = unit(&rig, "origin");
    origin.wait_to_say("Watch with");
    configure("12kbit");
    origin.wait_to_say("this stream needs a cap of");
    assert!(is_given("9000kbit"));
    configure("12000kbit");
    wait_until("the new cap is passed on", || is_given("12000kbit"));
}
