//! Headers as C has them: a line "name:value\n" for each.

use http::{HeaderMap, HeaderName, HeaderValue};

use crate::error::{Result, invalid};

pub fn length(headers: &HeaderMap) -> usize {
    headers.iter().map(|(name, value)| name.as_str().len() + value.len() + ":\n".len()).sum()
}

pub fn write(headers: &HeaderMap, out: &mut Vec<u8>) {
    for (name, value) in headers {
        [name.as_ref(), &b":"[..], value.as_bytes(), b"\n"]
            .into_iter()
            .for_each(|part| out.extend_from_slice(part));
    }
}

pub fn parse(lines: &[u8]) -> Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    for line in lines.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()) {
        let mut parts = line.splitn(2, |&byte| byte == b':');
        let name = HeaderName::from_bytes(parts.next().unwrap_or_default()).map_err(invalid)?;
        let value = parts.next().and_then(|value| HeaderValue::from_bytes(value).ok());
        let value = value.ok_or_else(|| invalid(format!("the header {name} has no usable value")))?;
        headers.try_append(name, value).map_err(invalid)?;
    }
    // The library adds a timeout, a role or an identity, and a hedge's id, and a full map would panic.
    headers.try_reserve(3).map_err(invalid)?;
    Ok(headers)
}
