#!/usr/bin/env python3
"""Builds what a release publishes, in dist/. Name platforms, such as linux-x86_64, to build only those."""
import gzip
import hashlib
import json
import os
import platform
import re
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
DIST, STAGE = ROOT / "dist", ROOT / "target/stage"
VERSION = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]

# Each platform's Rust target, JNA's folder for it, and its Debian architecture.
PLATFORMS = {
    "linux-x86_64": ("x86_64-unknown-linux-gnu", "linux-x86-64", "amd64"),
    "linux-arm64": ("aarch64-unknown-linux-gnu", "linux-aarch64", "arm64"),
    "linux-armv7": ("armv7-unknown-linux-gnueabihf", "linux-arm", None),
    "windows-x86_64": ("x86_64-pc-windows-gnu", "win32-x86-64", None),
    "macos-arm64": ("aarch64-apple-darwin", "darwin-aarch64", None),
    "macos-x86_64": ("x86_64-apple-darwin", "darwin-x86-64", None),
}
HOST = "linux-arm64" if platform.machine() == "aarch64" else "linux-x86_64"
FILE_NAMES = {
    "linux": ("swarmcast", "libswarmcast_ffi.so"),
    "windows": ("swarmcast.exe", "swarmcast_ffi.dll"),
    "macos": ("swarmcast", "libswarmcast_ffi.dylib"),
}
ANDROID = {"armeabi-v7a": "armv7-linux-androideabi", "arm64-v8a": "aarch64-linux-android", "x86_64": "x86_64-linux-android"}
COMPLETIONS = {"bash": "swarmcast", "zsh": "_swarmcast", "fish": "swarmcast.fish", "powershell": "swarmcast.ps1"}
DEBIAN_COMPLETIONS = {
    "bash": "bash-completion/completions",
    "zsh": "zsh/vendor-completions",
    "fish": "fish/vendor_completions.d",
}


# The lab needs Unix and 64 bits. These are the scenarios that a broadcaster might start from.
LAB = "swarmcast-lab"
WITHOUT_LAB = ("windows-x86_64", "linux-armv7")
SCENARIOS = sorted((ROOT / "scenarios").glob("*.toml"))
# The rest of deploy/ builds from the source.
DEPLOY = ("kubernetes", "monitoring", "nginx", "swarmcast-limit-replies", "swarmcast.toml", "systemd")


def run(*command, cwd=ROOT, **variables):
    environment = os.environ | {name: str(value) for name, value in variables.items()}
    return subprocess.run(command, cwd=cwd, env=environment, check=True, stdout=subprocess.PIPE).stdout


def put(path, content, mode=0o644):
    """Writes bytes, text or a copy of a file."""
    path.parent.mkdir(parents=True, exist_ok=True)
    content = content.read_bytes() if isinstance(content, Path) else content
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    path.chmod(mode)


def crate_notices(packages, targets):
    """Each licence's text once, under the crates that it covers and that `packages` link."""
    flags = [f"--target={target}" for target in targets] + [f"--package={package}" for package in packages]
    tree = run("cargo", "tree", "-q", "--locked", *flags, "-e", "normal,no-proc-macro", "--prefix=none")
    linked = {tuple(line.split()[:2]) for line in tree.decode().splitlines()}
    covered = {}
    for crate in json.loads(run("cargo", "metadata", "-q", "--locked", "--format-version=1"))["packages"]:
        if crate["source"] and (crate["name"], "v" + crate["version"]) in linked:
            files = sorted(Path(crate["manifest_path"]).parent.iterdir())
            files = [it for it in files if it.is_file() and re.match("licen[cs]e|notice|copying", it.name, re.I)]
            texts = [it.read_text(errors="replace").strip() for it in files]
            for text in texts or [f"Licensed under {crate['license']}. Its source is at {crate['repository']}."]:
                covered.setdefault(text, []).append(f"{crate['name']} {crate['version']}")
    return "".join(f"==== {', '.join(names)} ====\n\n{text}\n\n" for text, names in covered.items())


def put_licences(folder, notices=None):
    for name in ("LICENSE-MIT", "LICENSE-APACHE", "CHANGELOG.md"):
        put(folder / name, ROOT / name)
    if notices:
        put(folder / "THIRD-PARTY-NOTICES.txt", notices)


def pack(folder, as_zip=False):
    if as_zip:
        shutil.make_archive(DIST / folder.name, "zip", folder.parent, folder.name)
    else:
        run("tar", "--sort=name", "--owner=0", "--group=0", "-czf", DIST / f"{folder.name}.tar.gz", folder.name, cwd=STAGE)


def put_lab(lab, programs, documents):
    put(programs / LAB, lab, 0o755)
    put(documents / "scenarios/README.md", ROOT / "docs/contributor/scenarios.md")
    for scenario in SCENARIOS:
        put(documents / "scenarios" / scenario.name, scenario)


def put_deploy_files(documents):
    put(documents / "openapi.json", ROOT / "crates/control/src/serve/openapi.json")
    for file in filter(Path.is_file, (ROOT / "deploy").rglob("*")):
        if file.relative_to(ROOT / "deploy").parts[0] in DEPLOY:
            put(documents / file.relative_to(ROOT), file, 0o755 if os.access(file, os.X_OK) else 0o644)


def program_archive(name, program, lab, texts, notices):
    folder, is_windows = STAGE / f"swarmcast-{VERSION}-{name}", name.startswith("windows")
    if lab:
        put_lab(lab, folder, folder)
        put_deploy_files(folder)
    put(folder / program.name, program, 0o755)
    put(folder / "README.md", ROOT / "README.md")
    put(folder / "swarmcast.1", texts["manual"])
    for shell, file in COMPLETIONS.items():
        put(folder / "completions" / file, texts[shell])
    put_licences(folder, notices)
    pack(folder, as_zip=is_windows)


def debian_package(architecture, program, lab, texts, notices):
    root = STAGE / f"deb-{architecture}"
    put_lab(lab, root / "usr/bin", root / "usr/share/swarmcast")
    put_deploy_files(root / "usr/share/swarmcast")
    put(root / "usr/bin/swarmcast", program, 0o755)
    put(root / "usr/bin/swarmcast-limit-replies", ROOT / "deploy/swarmcast-limit-replies", 0o755)
    put(root / "etc/swarmcast/swarmcast.toml", ROOT / "deploy/swarmcast.toml", 0o600)
    put(root / "usr/share/man/man1/swarmcast.1.gz", gzip.compress(texts["manual"], mtime=0))
    for shell, folder in DEBIAN_COMPLETIONS.items():
        put(root / "usr/share" / folder / COMPLETIONS[shell], texts[shell])
    units = ROOT / "deploy/systemd"
    for unit in filter(Path.is_file, units.rglob("*")):
        put(root / "lib/systemd/system" / unit.relative_to(units), unit.read_text().replace("/usr/local/bin", "/usr/bin"))
    ours = "".join((ROOT / name).read_text() + "\n" for name in ("LICENSE-MIT", "LICENSE-APACHE"))
    put(root / "usr/share/doc/swarmcast/copyright", ours + notices)
    put(root / "usr/share/doc/swarmcast/changelog.gz", gzip.compress((ROOT / "CHANGELOG.md").read_bytes(), mtime=0))
    size_kib = sum(file.stat().st_size for file in root.rglob("*")) // 1024
    control = (ROOT / "deploy/debian/control").read_text()
    put(root / "DEBIAN/control", control.format(version=VERSION, architecture=architecture, size_kib=size_kib))
    put(root / "DEBIAN/conffiles", "/etc/swarmcast/swarmcast.toml\n")
    put(root / "DEBIAN/prerm", ROOT / "deploy/debian/prerm", 0o755)
    run("dpkg-deb", "--root-owner-group", "-Zxz", "--build", root, DIST / f"swarmcast_{VERSION}_{architecture}.deb")


def android_library(folder):
    """Writes the AAR, and leaves its guide and example in `folder`."""
    run("scripts/android.sh")
    built, aar = ROOT / "target/android", STAGE / "aar"
    put(aar / "classes.jar", built / "classes.jar")
    put(aar / "R.txt", "")
    for name in ("AndroidManifest.xml", "proguard.txt"):
        put(aar / name, ROOT / "bindings/android" / name)
    for abi in ANDROID:
        put(aar / "jni" / abi / "libswarmcast_ffi.so", built / "jni" / abi / "libswarmcast_ffi.so")
    unwinder = next((ROOT / "target/tools").glob("lib/*/site-packages/ziglang/lib/libunwind/LICENSE.TXT"))
    notices = crate_notices(["swarmcast-ffi"], ANDROID.values()) + f"==== LLVM libunwind ====\n\n{unwinder.read_text()}"
    put_licences(aar / "META-INF", notices)
    Path(shutil.make_archive(aar, "zip", aar)).rename(DIST / f"swarmcast-{VERSION}.aar")
    shutil.copytree(aar / "jni", folder / "jniLibs")
    put(folder / "android/README.md", ROOT / "bindings/android/README.md")
    shutil.copytree(ROOT / "bindings/android/example", folder / "android/example")


def kotlin_archive(targets, has_android):
    run("scripts/bindings.sh", NATIVES=STAGE / "natives")
    folder = STAGE / f"swarmcast-{VERSION}-kotlin"
    shutil.copytree(ROOT / "bindings/kotlin", folder, ignore=shutil.ignore_patterns("target"))
    (folder / "pom.xml").unlink()
    shutil.copytree(ROOT / "target/bindings/kotlin", folder / "src/kotlin")
    put(folder / "swarmcast.jar", ROOT / "target/bindings/jar/swarmcast.jar")
    if has_android:
        android_library(folder)
    put_licences(folder, crate_notices(["swarmcast-ffi"], targets))
    pack(folder, as_zip=True)


def rust_archive():
    """The client library's source, with those of our crates that it needs."""
    folder = STAGE / f"swarmcast-{VERSION}-rust"
    tree = run("cargo", "tree", "-q", "--locked", "-p", "swarmcast-client", "--target=all", "--prefix=none").decode()
    for crate in {Path(path) for path in re.findall(rf"\(({re.escape(str(ROOT))}/[^)]+)\)", tree)}:
        shutil.copytree(crate, folder / crate.relative_to(ROOT))
    put(folder / "Cargo.toml", ROOT / "Cargo.toml")
    put(folder / "README.md", ROOT / "crates/client/README.md")
    put_licences(folder)
    pack(folder)


def build(name):
    """Returns the folder with one platform's programs. Cargo locks its target folder, so each platform has its own."""
    target, folder = PLATFORMS[name][0], ROOT / ("target" if name == HOST else f"target/{name}")
    print(f"Building for {name}.\n", end="", flush=True)
    cross = ("scripts/cross.sh", target, "--quiet", "--profile=dist", f"--target-dir={folder}")
    run(*cross, "-p", "swarmcast", "-p", "swarmcast-ffi", SWARMCAST_PAGE=ROOT / "web/dist")
    if name not in WITHOUT_LAB:
        # On its own, or the simulator's features would be compiled into the program too.
        run(*cross, "-p", LAB)
    return folder / target / "dist"


def main(names):
    if unknown := set(names) - {*PLATFORMS, "android"}:
        sys.exit(f"error: there is no platform {min(unknown)}; choose among {', '.join(PLATFORMS)}, android")
    os.umask(0o022)
    for folder in (DIST, STAGE):
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
    # This machine's program goes first, because it writes the manual and the completions for all.
    abis = ANDROID if "android" in names or not names else {}
    names, texts = [it for it in dict.fromkeys([HOST, *(names or PLATFORMS)]) if it != "android"], {}
    # Most of a build's time goes to optimising at link time, on one core.
    with ThreadPoolExecutor(max(1, os.cpu_count() // 4)) as pool:
        natives = pool.map(lambda abi: run("scripts/android-native.sh", abi), abis)
        folders = list(pool.map(build, names))
        list(natives)
    for name, built in zip(names, folders):
        target, jna_folder, architecture = PLATFORMS[name]
        program, library = (built / file for file in FILE_NAMES[name.split("-")[0]])
        lab = None if name in WITHOUT_LAB else built / LAB
        texts = texts or {"manual": run(program, "manual")} | {it: run(program, "completions", it) for it in COMPLETIONS}
        notices = crate_notices(["swarmcast", LAB] if lab else ["swarmcast"], [target]) + (ROOT / "web/dist/notices.txt").read_text()
        program_archive(name, program, lab, texts, notices)
        if architecture:
            debian_package(architecture, program, lab, texts, notices)
        put(STAGE / "natives" / jna_folder / library.name, library)
    kotlin_archive([PLATFORMS[name][0] for name in names], has_android=bool(abis))
    rust_archive()
    run("npm", "pack", "--silent", "--pack-destination", DIST, cwd=ROOT / "web")
    sums = [f"{hashlib.sha256(file.read_bytes()).hexdigest()}  {file.name}\n" for file in sorted(DIST.iterdir())]
    put(DIST / "SHA256SUMS", "".join(sums))
    for file in sorted(DIST.iterdir()):
        print(f"{file.stat().st_size / 1e6:5.1f} MB  dist/{file.name}")


main(sys.argv[1:])
