//! Writes a playlist's tags as the standard has them. Players forgive stray spaces, commas, quotes and
//! decimals, so packagers write them, and our parser forgives none. See journal 4101.

/// The attributes that we read, by how their values are written. The others are left out.
const QUOTED: [&str; 8] =
    ["URI", "GROUP-ID", "AUDIO", "NAME", "BYTERANGE", "VALUE", "IMPORT", "QUERYPARAM"];
const WHOLE: [&str; 2] = ["BANDWIDTH", "AVERAGE-BANDWIDTH"];
const BARE: [&str; 7] =
    ["TYPE", "DEFAULT", "METHOD", "DURATION", "GAP", "PART-TARGET", "CAN-BLOCK-RELOAD"];

/// The name of the tag on this `line`, and that line in the standard's form. `None` for any other line,
/// and for a tag that says nothing of where media is.
pub fn strict_tag(line: &str) -> Option<(&str, String)> {
    let (name, value) = line.split_once(':').unwrap_or((line, ""));
    let (name, value) = (name.trim(), value.trim());
    let value = match name.strip_prefix("#EXT")?.trim_start_matches("-X-") {
        "DISCONTINUITY" | "ENDLIST" | "GAP" => return Some((name, name.into())),
        "INF" => format!("{},", value.split([',', ' ', '\t']).next().unwrap_or_default()),
        "TARGETDURATION" | "MEDIA-SEQUENCE" => whole(value),
        "BYTERANGE" => value.replace([' ', '"'], ""),
        // The standard wants a name for people, which we do not use.
        "MEDIA" => attributes(&format!("NAME=-,{value}"), false),
        "STREAM-INF" | "PART" | "PART-INF" | "SERVER-CONTROL" | "MAP" | "KEY" | "DEFINE" => {
            attributes(value, name.ends_with("MAP"))
        }
        _ => return None,
    };
    Some((name, format!("{name}:{value}")))
}

/// A map's range must say where it begins.
fn attributes(list: &str, is_map: bool) -> String {
    let mut is_quoted = false;
    let pairs = list.split(|it| {
        is_quoted ^= it == '"';
        it == ',' && !is_quoted
    });
    let strict = pairs.filter_map(|pair| {
        let (name, value) = pair.split_once('=')?;
        match (name.trim(), value.trim().trim_matches('"')) {
            ("BYTERANGE", len) if is_map && !len.contains('@') => {
                Some(format!("BYTERANGE=\"{len}@0\""))
            }
            (name, value) if QUOTED.contains(&name) => Some(format!("{name}=\"{value}\"")),
            (name, value) if WHOLE.contains(&name) => Some(format!("{name}={}", whole(value))),
            (name, value) => BARE.contains(&name).then(|| format!("{name}={value}")),
        }
    });
    Vec::from_iter(strict).join(",")
}

/// Rounds a decimal up. Anything else stays as it is.
fn whole(number: &str) -> String {
    let decimal = number.parse::<f64>().ok().filter(|_| number.parse::<u64>().is_err());
    decimal.map_or(number.into(), |it| it.ceil().to_string())
}
