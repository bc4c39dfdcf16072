//! The contents of PEM files. Each error says what is wrong, and none quotes the file.

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};

pub fn certificates(file: &[u8]) -> Result<Vec<CertificateDer<'static>>, String> {
    sections(file, "CERTIFICATE")
}

/// A CA often publishes its CRL as DER, so that will do too.
pub fn crls(file: &[u8]) -> Result<Vec<CertificateRevocationListDer<'static>>, String> {
    match file {
        [0x30, 0x81..=0x84, ..] => Ok(vec![file.to_vec().into()]),
        _ => sections(file, "X509 CRL"),
    }
}

/// PKCS #8, PKCS #1 or SEC 1.
pub fn private_key(file: &[u8]) -> Result<PrivateKeyDer<'static>, String> {
    if ["BEGIN ENCRYPTED", "4,ENCRYPTED"].iter().any(|sign| String::from_utf8_lossy(file).contains(sign)) {
        return Err("the key is encrypted; `openssl pkey -in FILE` prints it without its password".into());
    }
    Ok(sections(file, "PRIVATE KEY")?.swap_remove(0))
}

/// Every section of one kind, of which there must be one. Other kinds, and any text between sections, are skipped.
fn sections<T: PemObject>(file: &[u8], label: &str) -> Result<Vec<T>, String> {
    // An editor may add a byte-order mark, and a text that was pasted from YAML is indented.
    let text = String::from_utf8_lossy(file);
    let lines = text.split(['\n', '\r']).map(|line| line.trim_start_matches('\u{feff}').trim());
    // `cat` joins two sections on one line if the first file has no newline at its end.
    let text = Vec::from_iter(lines).join("\n").replace("----------", "-----\n-----");
    match T::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>() {
        Ok(sections) if sections.is_empty() => Err(format!("it has no `-----BEGIN {label}-----`")),
        Ok(sections) => Ok(sections),
        Err(_) => Err("a section of its PEM is cut short or damaged".into()),
    }
}
