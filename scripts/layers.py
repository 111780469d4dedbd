#!/usr/bin/env python3
"""Checks the layering that the compiler cannot.

Between crates, Cargo refuses a cycle. Within every crate, this checks that no files import each other in a circle, but
for those in TANGLED. In a crate that has LAYERS, a top-level module may import only from the layers below its own.
An import counts against the file that defines the name, however it is re-exported. Tests are exempt.
"""

import re
import sys
from pathlib import Path

CRATES = Path(__file__).resolve().parent.parent / "crates"

# Each crate's top-level modules, lowest first. Modules that share a layer may not import each other.
LAYERS = {
    "wire": ["units fidelity", "format", "stream peer", "messages fixtures"],
    "transport": ["cookies join_state prefix profile token_bucket", "diagnostics link", "role", "connection inbound", "webrtc"],
    "proto": [
        "sorting as_wire",
        "params tuning slot_holder place_keys fair_share",
        "stream mesh_timers time_batcher",
        "auth congestion fixtures",
        "sender tracker edge",
        "origin viewer simulation",
    ],
    "node": [
        "clock socket socket_options stream_tag samples text_file",
        "bpf egress throttle",
        "admission udp",
        "driver tcp port_map hls",
        "simulated upstream webrtc",
        "bootstrap player",
        "http_client",
    ],
    "terminal": ["address api link_file log output quantity signals", "status"],
    "store": ["durable key_file samples seal vital", "on_demand", "log", "recording rewind"],
    "server": ["monitor recorder samples edge_proof validity", "tls", "acme certificate_files gateway ingest", "server"],
    "control": [
        "audience directory origin_names own_name reporter samples survivor ticket",
        "bill browsers follower tracker_key",
        "origin relay",
        "serve tracker",
        "report",
    ],
}

# The top-level modules whose files still import each other in a circle. "*" is a whole crate. Add none.
TANGLED = {
    "client": "builder client off_air session stats worker",
    "codec": "kernel",
    "fuzz": "neighbour",
    "lab": "emulation report rig scenario sim source",
    "media": "*",
    "store": "recording",
}

TOKEN = re.compile(r"\w+|[{},*]")


def expand(tree):
    """The paths in a `use` tree, each with the name that it binds: `a::{b, c as d}` has two."""
    prefixes, path, name = [[]], [], None
    tokens = iter(TOKEN.findall(tree) + [","])
    for token in tokens:
        if token == "{":
            prefixes.append(prefixes[-1] + path)
            path = []
        elif token == "as":
            name = next(tokens)
        elif token in ",}":
            if path:
                whole = prefixes[-1] + (path if path != ["self"] else [])
                yield name or whole[-1], whole
            path, name = [], None
            if token == "}":
                prefixes.pop()
        else:
            path.append(token)


class Crate:
    """A crate's files by module path, and the paths that each mentions."""

    def __init__(self, name):
        self.files, self.bound, self.used = {}, {}, {}
        source = CRATES / name / "src"
        for file in sorted(source.rglob("*.rs")):
            module = file.relative_to(source).with_suffix("").parts
            module = module[:-1] if module[-1] in ("mod", "lib") else module
            if "tests" in module:
                continue
            code = re.sub(r"//.*|pub\(in [^)]*\)", "", file.read_text().split("#[cfg(test)]\nmod tests {")[0])
            # What an inline module imports is relative to itself.
            code = re.sub(r"(?m)^ +use super::[^;]*;", "", code)
            use = r"(?m)^ *(pub(?:\(\w+\))? )?use ([\w\s:{},*#]*);"
            trees = [(is_public, list(expand(tree))) for is_public, tree in re.findall(use, code)]
            code = re.sub(use, "", code)
            words = set(re.findall(r"(?<![:\w])\w+", code))
            self.files[module] = file.relative_to(CRATES.parent)
            self.bound[module] = {name: path for _, paths in trees for name, path in paths}
            # A re-export is a dependency only if the file uses the name as well.
            self.used[module] = [
                path for is_public, paths in trees for name, path in paths if not is_public or name in words
            ] + [path.split("::") for path in re.findall(r"(?<![:\w$])\w+(?:::\w+)+", code)]

    def definer(self, module, path):
        """The module that defines `path` as written in `module`, or None if another crate does."""
        for index, name in enumerate(path):
            if name in ("crate", "self", "super"):
                module = {"crate": (), "self": module, "super": module[:-1]}[name]
            elif (*module, name) in self.files:
                module = (*module, name)
            elif self.bound[module].get(name, [name])[0] != name:
                return self.definer(module, self.bound[module][name] + path[index + 1 :])
            else:
                return module if index > 0 and module else None
        return module

    def imports(self):
        """For each module, the others that it imports from."""
        return {
            module: {self.definer(module, path) for path in paths} - {None, module}
            for module, paths in self.used.items()
        }


def circles(imports):
    """The largest groups of modules in which each imports every other, directly or not."""
    reach = {}
    for start in imports:
        reach[start], todo = set(), [start]
        while todo:
            new = imports[todo.pop()] - reach[start]
            reach[start] |= new
            todo += new
    groups = {tuple(sorted(other for other in reach[one] if one in reach[other])) for one in imports}
    return sorted(groups - {()})


def layer_faults(name, crate, imports, layers):
    height = {top: index for index, layer in enumerate(layers) for top in layer.split()}
    for top in sorted({module[0] for module in imports if module} - height.keys()):
        yield f"crates/{name}/src/{top} is in no layer; give it one in scripts/layers.py"
    for module, others in sorted(imports.items()):
        for other in sorted(others):
            if module and module[0] != other[0] and height.get(other[0], -1) >= height.get(module[0], len(layers)):
                yield f"{crate.files[module]} imports {'::'.join(other)}, which is not in a layer below it"


def faults(name):
    crate = Crate(name)
    imports = crate.imports()
    if name in LAYERS:
        yield from layer_faults(name, crate, imports, LAYERS[name])
    tangled = TANGLED.get(name, "").split()
    for group in circles(imports):
        if "*" in tangled or all(module[0] in tangled for module in group):
            continue
        lines = [
            f"  {crate.files[one]} imports " + ", ".join("::".join(other) for other in group if other in imports[one])
            for one in group
        ]
        yield "\n".join(["these files import each other in a circle:", *lines])


found = [fault for manifest in sorted(CRATES.glob("*/Cargo.toml")) for fault in faults(manifest.parent.name)]
print(*found, sep="\n", end="\n" * bool(found))
sys.exit(bool(found))
