//! Rates and sizes as people write them.

use swarmcast_node::LEAST_UPLOAD_LIMIT;
use swarmcast_proto::Rate;

/// Reads a rate such as `12Mbit`.
pub fn parse_rate(text: &str) -> Result<Rate, String> {
    let bits = parse(text, &[("kbit", 1e3), ("mbit", 1e6), ("gbit", 1e9)])
        .ok_or("write a number and kbit, Mbit or Gbit, such as 12Mbit")?;
    // An edge's budget must fit millions of viewers. From 36 Tbit/s it would count as unlimited.
    if !(1e3..=3e13).contains(&bits) {
        return Err("choose a rate from 1kbit to 30000Gbit".into());
    }
    Ok(Rate::bytes_per_sec(bits.round() as u64 / 8))
}

/// Reads a viewer's limit on upload, which must leave it room to ask for the stream.
pub fn parse_upload_limit(text: &str) -> Result<Rate, String> {
    let least = LEAST_UPLOAD_LIMIT.as_kbps();
    Some(parse_rate(text)?)
        .filter(|&rate| rate >= LEAST_UPLOAD_LIMIT)
        .ok_or_else(|| format!("allow at least {least}kbit, or use --no-upload"))
}

/// Reads a size for the log, such as `2GB`, of at least `least_bytes`.
pub fn parse_retention(text: &str, least_bytes: u64) -> Result<u64, String> {
    let bytes = parse(text, &[("mb", 1e6), ("gb", 1e9), ("tb", 1e12)])
        .ok_or("write a number and MB, GB or TB, such as 2GB")?;
    if bytes < least_bytes as f64 {
        return Err(format!("keep at least {}", megabytes(least_bytes)));
    }
    Ok(bytes.round() as u64)
}

/// Reads a length of time, such as `90min`.
pub fn parse_length(text: &str) -> Result<std::time::Duration, humantime::DurationError> {
    // The library panics if the parts come to exactly 2^64 s, which takes a number of 12 digits.
    let digits = |number: &str| number.bytes().filter(u8::is_ascii_digit).count();
    let longest = text.split(|it: char| it.is_alphabetic() || it == '.').map(digits).max();
    if text.len() > 100 || longest > Some(10) {
        return Err(humantime::DurationError::NumberOverflow);
    }
    humantime::parse_duration(text)
}

fn parse(text: &str, units: &[(&str, f64)]) -> Option<f64> {
    let text = text.to_ascii_lowercase();
    let (number, scale) =
        units.iter().find_map(|(unit, scale)| Some((text.strip_suffix(unit)?, scale)))?;
    Some(number.trim().parse::<f64>().ok()? * scale).filter(|value| value.is_finite())
}

/// A rate, for reading.
pub fn megabits(rate: Rate) -> String {
    format!("{:.1} Mbit/s", rate.as_kbps() as f64 / 1e3)
}

/// A size, for reading.
pub fn megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_are_decimal_bits_and_need_their_unit() {
        for text in ["12000kbit", "12Mbit", "0.012Gbit", "12 mbit"] {
            assert_eq!(parse_rate(text), Ok(Rate::kbps(12_000)));
        }
        for text in ["12", "12MB", "Mbit", "0kbit", "-1Mbit", "NaNMbit", "infGbit", "1e30Gbit"] {
            assert!(parse_rate(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_budget_can_carry_two_million_viewers_at_eight_megabits_and_still_be_a_bound() {
        assert_eq!(parse_rate("18000Gbit"), Ok(Rate::kbps(18_000_000_000)));
        assert!(!swarmcast_proto::edge::is_unlimited(parse_rate("30000Gbit").unwrap()));
        assert!(parse_rate("30001Gbit").is_err());
    }

    #[test]
    fn a_length_of_time_too_long_to_count_is_refused() {
        assert_eq!(parse_length("1h 30min").unwrap().as_secs(), 5_400);
        assert!(parse_length("18446744073709551615s 1000ms").is_err());
    }

    #[test]
    fn retention_is_decimal_bytes_and_not_too_few() {
        let parse_retention = |text| parse_retention(text, 1_000_000);
        assert_eq!(parse_retention("1.5GB"), Ok(1_500_000_000));
        assert!(parse_retention("0.5MB").is_err() && parse_retention("500").is_err());
    }
}
