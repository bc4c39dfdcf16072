//! The contents of PEM files. Each error says what is wrong, and none quotes the file.

use rustls::pki_types::pem::{PemObject, SectionKind};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::der::Item;

pub fn certificates(file: &[u8]) -> Result<Vec<CertificateDer<'static>>, String> {
    sections(file, "CERTIFICATE")
}

/// The CRLs in a file, and the certificates beside them. A CA often publishes its CRL as DER, so any of them may be that.
pub fn crls(mut file: &[u8]) -> Result<(Vec<Vec<u8>>, Vec<CertificateDer<'static>>), String> {
    let (mut crls, mut certificates) = (Vec::new(), Vec::new());
    while !file.is_empty() {
        // No UTF-8 has these two bytes, with which a long sequence begins.
        let text_bytes =
            file.windows(2).position(|it| matches!(it, [0x30, 0x81..=0x84])).unwrap_or(file.len());
        let text;
        (text, file) = file.split_at(text_bytes);
        for (kind, der) in any_sections(text)? {
            match kind {
                SectionKind::Crl => crls.push(der),
                SectionKind::Certificate => certificates.push(der.into()),
                _ => {}
            }
        }
        if !file.is_empty() {
            crls.push(Item::take(&mut file).ok_or("a CRL in it is cut short or damaged")?.whole.to_vec());
        }
    }
    if crls.is_empty() { Err(lacks("X509 CRL")) } else { Ok((crls, certificates)) }
}

/// PKCS #8, PKCS #1 or SEC 1.
pub fn private_key(file: &[u8]) -> Result<PrivateKeyDer<'static>, String> {
    if ["BEGIN ENCRYPTED", "4,ENCRYPTED"].iter().any(|sign| String::from_utf8_lossy(file).contains(sign)) {
        return Err("the key is encrypted; `openssl pkey -in FILE` prints it without its password".into());
    }
    Ok(sections(file, "PRIVATE KEY")?.swap_remove(0))
}

/// Every section of one kind, of which there must be one.
fn sections<T: PemObject>(file: &[u8], label: &str) -> Result<Vec<T>, String> {
    Some(any_sections(file)?).filter(|all| !all.is_empty()).ok_or_else(|| lacks(label))
}

fn lacks(label: &str) -> String {
    format!("it has no `-----BEGIN {label}-----`")
}

/// Other kinds of section, and any text between sections, are skipped.
fn any_sections<T: PemObject>(file: &[u8]) -> Result<Vec<T>, String> {
    // An editor may add a byte-order mark, and a text that was pasted from YAML is indented.
    let text = String::from_utf8_lossy(file);
    let lines = text.split(['\n', '\r']).map(|line| line.trim_start_matches('\u{feff}').trim());
    // `cat` joins two sections on one line if the first file has no newline at its end.
    let text = Vec::from_iter(lines).join("\n").replace("----------", "-----\n-----");
    let sections = T::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>();
    sections.map_err(|_| "a section of its PEM is cut short or damaged".into())
}
