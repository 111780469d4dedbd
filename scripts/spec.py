#!/usr/bin/env python3
"""Writes docs/spec/messages.md from the declarations of the messages. With --check, only compares."""
import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PAGE = ROOT / "docs/spec/messages.md"
HEAD = """# Messages

The layout of every message. [Encoding](encoding.md) explains the types and how a message is framed.
Fields travel in the order listed, but one with a tag is in the extension area.

<!-- `make spec` writes this page from the declarations in crates/wire. -->
"""
FAMILIES = ["DownstreamBody", "Upstream", "TrackerMessage"]
DOCS = r"((?:^ *///.*\n)*)"
DECLARATION = re.compile(
    r"^wire_(struct|enum|code)! \{\n" + DOCS + r"(?: *#.*\n)* *pub \w+ (\w+)(.*)\n((?s:.*?))^    \}\n\}", re.M
)
BY_HAND = re.compile(DOCS + r"^impl(?:<'\w+>)? Field<'\w+> for (\w+)", re.M)
NEWTYPE = re.compile(r"^wire_newtype! \{\n" + DOCS + r" *(\w+)", re.M)
CODE = re.compile(DOCS + r"(?: *#.*\n)* *(\w+) = (\d+),$", re.M)
FIELD = re.compile(DOCS + r"^ *(?:pub )?(\w+): (.+?)(?: = (\d+))?,$", re.M)
VARIANT = re.compile(DOCS + r"^ {8}(\w+)(?:\(([^;=]*?(?:= \d+[^;=]*?)*|.*)\)| \{((?s:.*?))\})? = (\d+),$", re.M)
ITEM = re.compile(r"(\w+): (.+?)(?: = (\d+))?(?:,\s*(?=\w+: )|,?\s*$)")
TABLE = re.compile(DOCS + r"    pub mod (\w+) \{\n((?s:.*?))^    \}", re.M)
SIGNED_FIELD = re.compile(DOCS + r"^ *(\w+): (.+?) = (\d+), at most .*;$", re.M)
CONSTANT = re.compile(r"pub const (\w+): \w+ = (\d+);")


def declarations():
    """The text of each declared type and hand-written encoding, and the values of limits."""
    types, constants = {}, {}
    for path in sorted((ROOT / "crates/wire/src").rglob("*.rs")):
        if path.parent.name == "format" or "tests" in path.name:
            continue
        source = path.read_text()
        for docs, name in BY_HAND.findall(source) + NEWTYPE.findall(source):
            if not docs:
                sys.exit(f"{path}: say in a doc comment on its `impl Field` how {name} is encoded")
            types[name] = ("by hand", docs, "")
        for form, docs, name, head, body in DECLARATION.findall(source):
            types[name] = (form, docs + encoding(head) if form == "code" else docs, body)
        for owner, body in re.findall(r"^impl(?:<'\w+>)? (\w+).* \{\n((?s:.*?))^\}", source, re.M):
            constants |= {f"{owner}::{name}": value for name, value in CONSTANT.findall(body)}
    return types, constants


def encoding(head):
    """Describes the `: u8 as Bits<4>, else Other {` that follows the name of a code."""
    form, unknown = re.match(r": (.+?)(?:, else (\w+))? \{", head).groups()
    return f"It travels as `{form}`. Any other number is " + (f"read as `{unknown}`." if unknown else "malformed.")


def prose(docs):
    text = " ".join(line.strip().removeprefix("///").strip() for line in docs.splitlines())
    link = lambda found: CONSTANTS.get(found[1], f"`{found[1].removeprefix('Self::')}`")
    return re.sub(r"\[`([^`]+)`\](?:\([^)]*\))?", link, text).replace("|", "\\|")


def type_of(text):
    text = re.sub(r"Box<(.+?)>", r"\1", re.sub(r"<'\w+>", "", text))
    linked = [name for name in re.findall(r"\w+", text) if name in TYPES]
    return f"[`{text}`](#{linked[0].lower()})" if linked else f"`{text}`"


def fields(body, pattern=FIELD):
    yield "| Field | Type | Tag | Meaning |\n|---|---|---|---|"
    for docs, name, kind, tag in pattern.findall(body):
        yield f"| `{name}` | {type_of(kind)} | {tag} | {prose(docs)} |"


def kinds(body):
    yield "| Kind | Name | Fields | Meaning |\n|---|---|---|---|"
    for docs, name, items, block, kind in sorted(VARIANT.findall(body), key=lambda it: int(it[-1])):
        listed = FIELD.findall(block) or [("", *item) for item in ITEM.findall(" ".join(items.split()))]
        cells = (
            f"`{field}`: {type_of(form)}{tag and f', tag {tag}'}{about and '. ' + prose(about)}"
            for about, field, form, tag in listed
        )
        yield f"| {kind} | `{name}` | {'<br>'.join(cells)} | {prose(docs)} |"


def codes(body):
    yield "| Number | Name | Meaning |\n|---|---|---|"
    for docs, name, code in CODE.findall(body):
        yield f"| {code} | `{name}` | {prose(docs)} |"


def page():
    yield HEAD
    for name in FAMILIES + sorted(TYPES.keys() - FAMILIES):
        form, docs, body = TYPES[name]
        yield f"{'##' if name in FAMILIES else '###'} {name}\n\n{prose(docs)}\n"
        if body:
            yield "\n".join({"enum": kinds, "code": codes, "struct": fields}[form](body)) + "\n"
        if name == FAMILIES[-1]:
            yield "## Their parts\n"
    yield "## Signed fields\n"
    for docs, name, body in TABLE.findall((ROOT / "crates/wire/src/stream/signed_fields.rs").read_text()):
        yield f"### {name}\n\n{prose(docs)}\n"
        yield "\n".join(fields(body, SIGNED_FIELD)) + "\n"


TYPES, CONSTANTS = declarations()
if "--check" not in sys.argv:
    PAGE.write_text("\n".join(page()))
elif PAGE.read_text() != "\n".join(page()):
    sys.exit("docs/spec/messages.md no longer matches the code; run `make spec`")
