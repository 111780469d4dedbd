//! What `make dist` made, each part unpacked in an empty folder. `make dist-test` runs these.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use crate::android::{ExoPlayer, assert_plays_from_peers_and_returns_from_the_background};
use crate::kotlin::{assert_the_example_plays, sh};
use crate::rig::*;

/// Wine 8 lacks the library from which Rust takes its randomness. Windows 10 and later have it.
const PROCESS_PRNG: &str = "#include <windows.h>
#include <ntsecapi.h>
__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE to, SIZE_T n) { return RtlGenRandom(to, n); }";

/// The origin cannot send the stream twice, so the foreigner must forward as well as play.
fn assert_plays_and_forwards(rig: &Rig, foreign: Command) {
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 4200kbit");
    let encoder = Encoder::start(&mut origin);
    let mut viewers = vec![Viewer::recording_with(foreign, &rig.link(), "")];
    watch_on(&viewers, 10);
    viewers.push(Viewer::recording(&rig.link(), "--no-upload"));
    watch_on(&viewers, 60);
    let screen = Screen::playing(&viewers[0].url());
    wait_until("its HTTP has pictures", || screen.pictures().len() > 50);
    let tape = encoder.finish();
    for viewer in &mut viewers {
        viewer.process.succeeds();
        viewer.assert_kept_its_promises(&viewer.output(), &tape);
    }
    let said = viewers[0].process.said();
    let sent = said.rsplit_once("sent ").unwrap().1.split(' ').next().unwrap();
    assert!(sent.parse::<f64>().unwrap() > 1.0, "it forwarded next to nothing: {said}");
}

#[test]
#[ignore = "it needs `make dist`"]
fn every_file_has_its_checksum_and_every_archive_its_licences() {
    sh(
        &Rig::new(),
        "cd $ROOT/dist; sha256sum --check --quiet SHA256SUMS
        test $(ls | wc -l) = $(($(wc -l < SHA256SUMS) + 1))
        for it in swarmcast-*-*-*.tar.gz; do tar tf $it | grep -c 'THIRD\\|MIT\\|\\.1$' | grep -x 3; done",
    );
}

#[test]
#[ignore = "it needs `make dist`"]
fn the_lab_in_the_archive_accepts_every_scenario_beside_it() {
    sh(
        &Rig::new(),
        "tar xf $ROOT/dist/*-linux-x86_64.tar.gz --strip-components 1
        for it in scenarios/*.toml; do ./swarmcast-lab check $it; done",
    );
}

#[test]
#[ignore = "it needs `make dist`"]
fn the_packages_hold_the_deploy_files_the_apis_description_and_the_whole_player() {
    sh(
        &Rig::new(),
        "tar xf $ROOT/dist/*-linux-x86_64.tar.gz; dpkg-deb --extract $ROOT/dist/*_amd64.deb deb
        for it in swarmcast-* deb/usr/share/swarmcast; do
            cmp $it/openapi.json $ROOT/crates/control/src/serve/openapi.json
            for part in kubernetes monitoring nginx systemd; do diff -r {$it,$ROOT}/deploy/$part; done
            test -x $it/deploy/swarmcast-limit-replies
        done
        test -f deb/lib/systemd/system/swarmcast-serve.service
        tar xf $ROOT/dist/*.tgz; diff -r package/dist $ROOT/web/dist; diff -r package/lib $ROOT/web/lib",
    );
}

#[test]
#[ignore = "it needs `make dist`"]
fn the_windows_viewer_plays_and_forwards_under_wine() {
    let rig = Rig::new();
    fs::write(rig.path("prng.c"), PROCESS_PRNG).unwrap();
    sh(
        &rig,
        "unzip -qj $ROOT/dist/*-windows-x86_64.zip '*.exe'
        x86_64-w64-mingw32-gcc -shared prng.c -o bcryptprimitives.dll
        WINEPREFIX=$PWD/wine wineboot --init >/dev/null 2>&1",
    );
    let mut wine = Command::new("wine");
    wine.arg(rig.path("swarmcast.exe"))
        .env("WINEPREFIX", rig.path("wine"))
        .env("WINEDEBUG", "-all");
    assert_plays_and_forwards(&rig, wine);
    sh(&rig, "WINEPREFIX=$PWD/wine wineserver --kill || true");
}

#[test]
#[ignore = "it needs `make dist`"]
fn the_arm64_viewer_plays_and_forwards_under_qemu() {
    let rig = Rig::new();
    sh(&rig, "tar xf $ROOT/dist/*-linux-arm64.tar.gz --strip-components 1");
    let mut qemu = Command::new("qemu-aarch64");
    qemu.args(["-L", "/usr/aarch64-linux-gnu"]).arg(rig.path("swarmcast"));
    assert_plays_and_forwards(&rig, qemu);
}

#[test]
#[ignore = "it needs `make dist`"]
fn the_32_bit_arm_viewer_plays_and_forwards_under_qemu() {
    let rig = Rig::new();
    sh(&rig, "tar xf $ROOT/dist/*-linux-armv7.tar.gz --strip-components 1");
    let mut qemu = Command::new("qemu-arm");
    qemu.args(["-L", "/usr/arm-linux-gnueabihf"]).arg(rig.path("swarmcast"));
    assert_plays_and_forwards(&rig, qemu);
}

#[test]
#[ignore = "it needs `make dist`"]
fn the_aar_has_a_library_for_each_processor_and_its_classes_play_in_exoplayer() {
    let rig = Rig::new();
    sh(
        &rig,
        "unzip -q $ROOT/dist/*.aar; test -s AndroidManifest.xml -a -s META-INF/THIRD-PARTY-NOTICES.txt
        for it in armeabi-v7a:ARM arm64-v8a:AArch64 x86_64:X86-64; do
            readelf --wide --file-header --segments --dyn-syms jni/${it%:*}/libswarmcast_ffi.so > elf
            grep -q \"Machine:.*${it#*:}\" elf; grep -q uniffi_swarmcast_ffi_fn_constructor_viewer_new elf
            test $(grep -w LOAD elf | grep -vc 0x4000$) = 0
        done",
    );
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 30Mbit");
    let (_encoder, _others) = (Encoder::start(&mut origin), rig.viewers(3));
    let app =
        ExoPlayer::run(ExoPlayer::command(&rig.link()).env("CLASSES", rig.path("classes.jar")));
    assert_plays_from_peers_and_returns_from_the_background(app);
}

#[test]
#[ignore = "it needs `make dist`, and root"]
fn the_deb_installs_on_a_bare_debian_broadcasts_to_browsers_plays_and_leaves_nothing_behind() {
    let rig = Rig::new();
    // Its packages come from wherever this machine's do.
    sh(
        &rig,
        r#"source=$(apt-get indextargets --format '$(REPO_URI)' 'Origin: Debian' 'Codename: bookworm' | head -1)
        mmdebstrap --quiet --variant=essential --aptopt='Acquire::Check-Valid-Until "false"' \
            --aptopt='Acquire::Check-Date "false"' bookworm root "$source"
        chroot root sh -c '! command -v cc'
        find root/{etc,lib/,usr} | sort > before
        cp $ROOT/dist/swarmcast_*_amd64.deb root/tmp/it.deb; chroot root dpkg --install /tmp/it.deb"#,
    );
    let installed = || {
        let mut chroot = Command::new("chroot");
        chroot.arg(rig.path("root")).arg("swarmcast");
        chroot
    };
    let mut origin = installed();
    origin.args("origin --data /tmp/data --listen 127.0.0.1:0 --cap 12Mbit --input -".split(' '));
    let mut origin = Process::spawn(origin.stdin(Stdio::piped()));
    origin.wait_to_say("Watch with");
    let link = fs::read_to_string(rig.path("root/tmp/data/link")).unwrap();
    let encoder = Encoder::start(&mut origin);
    let mut viewer = installed();
    viewer.args(["watch", link.trim(), "--output", "/tmp/out.ts"]);
    let mut viewer = Process::spawn(&mut viewer);
    let output = || fs::read(rig.path("root/tmp/out.ts")).unwrap_or_default();
    wait_until("it plays", || output().len() > 1_000_000);

    let mut browser = TcpStream::connect(link.trim().split('@').nth(1).unwrap()).unwrap();
    browser.write_all(b"GET /swarmcast.wasm HTTP/1.0\r\n\r\n").unwrap();
    let mut response = Vec::new();
    let _ = browser.read_to_end(&mut response);
    assert!(response.len() > 100_000 && response[9..].starts_with(b"200"), "no page is built in");

    let tape = encoder.finish();
    viewer.succeeds();
    origin.succeeds();
    assert!(tape.bytes.ends_with(&output()));
    sh(&rig, "chroot root swarmcast-lab sim /usr/share/swarmcast/scenarios/club.toml");
    sh(&rig, "chroot root dpkg --purge swarmcast; find root/{etc,lib/,usr} | sort | diff before -");
}

#[test]
#[ignore = "it needs `make dist`"]
fn a_program_from_the_kotlin_archives_readme_plays() {
    let rig = Rig::new();
    sh(&rig, "unzip -q $ROOT/dist/*-kotlin.zip; mv swarmcast-*-kotlin app");
    assert_the_example_plays(&rig, &rig.path("app"));
}

#[test]
#[ignore = "it needs `make dist`"]
fn a_program_from_the_rust_archives_readme_plays() {
    let rig = Rig::new();
    sh(
        &rig,
        "tar xf $ROOT/dist/*-rust.tar.gz; mv swarmcast-*-rust swarmcast; cargo new -q --vcs none app",
    );
    let readme = fs::read_to_string(rig.path("swarmcast/README.md")).unwrap();
    let last_block =
        |start: &str| readme.rsplit_once(start).unwrap().1.split("```").next().unwrap();
    let dependency = last_block("[dependencies]\n").replace("path/to", "..");
    let mut manifest = File::options().append(true).open(rig.path("app/Cargo.toml")).unwrap();
    manifest.write_all(dependency.as_bytes()).unwrap();
    fs::write(rig.path("app/src/main.rs"), last_block("```rust,no_run\n")).unwrap();
    sh(&rig, "cd app; cargo build --quiet --config profile.dev.opt-level=1");

    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    let encoder = Encoder::start(&mut origin);
    let mut app = Command::new(rig.path("app/target/debug/app"));
    let mut app =
        Process::spawn(app.arg(rig.link()).stdout(File::create(rig.path("out.ts")).unwrap()));
    let output = || fs::read(rig.path("out.ts")).unwrap();
    wait_until("it plays", || output().len() > 1_000_000);
    let tape = encoder.finish();
    app.succeeds();
    assert!(tape.bytes.ends_with(&output()));
}
