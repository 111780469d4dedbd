//! The AMF0 values that a publisher's commands and our replies need. Objects are searched but never
//! parsed, so nothing that a client sends makes the parser recurse.

use super::chunk::take_uint;

const NUMBER: u8 = 0;
const STRING: u8 = 2;
const OBJECT: u8 = 3;
const OBJECT_END: [u8; 3] = [0, 0, 9];
pub const NULL: &[u8] = &[5];

pub fn take_string<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    *input = input.strip_prefix(&[STRING])?;
    let len = take_uint(input, 2)?;
    input.split_off(..len as usize)
}

pub fn take_number(input: &mut &[u8]) -> Option<f64> {
    let (bytes, rest) = input.strip_prefix(&[NUMBER])?.split_first_chunk()?;
    *input = rest;
    Some(f64::from_be_bytes(*bytes))
}

/// The number that an object in `input` has under `key`.
pub fn find_number(input: &[u8], key: &str) -> Option<f64> {
    take_number(&mut find(input, key)?)
}

/// The same for a string.
pub fn find_string<'a>(input: &'a [u8], key: &str) -> Option<&'a [u8]> {
    take_string(&mut find(input, key)?)
}

fn find<'a>(input: &'a [u8], key: &str) -> Option<&'a [u8]> {
    let key = with_length(key);
    Some(&input[input.windows(key.len()).position(|bytes| bytes == key)? + key.len()..])
}

pub fn number(value: f64) -> Vec<u8> {
    [&[NUMBER][..], &value.to_be_bytes()].concat()
}

pub fn string(text: &str) -> Vec<u8> {
    [vec![STRING], with_length(text)].concat()
}

pub fn object(properties: &[(&str, &str)]) -> Vec<u8> {
    let properties = properties.iter().flat_map(|(key, value)| [with_length(key), string(value)]);
    [OBJECT].into_iter().chain(properties.flatten()).chain(OBJECT_END).collect()
}

fn with_length(text: &str) -> Vec<u8> {
    [&(text.len() as u16).to_be_bytes(), text.as_bytes()].concat()
}
