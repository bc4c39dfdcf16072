//! CSV files with a header. Columns are found by name, so a file may carry others beside them, and every
//! complaint names the file, the line and the column.

use std::fmt::{self, Display};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::str::FromStr;

use crate::{FileError, US};

/// The latest time that an input may name, about eleven days. Sums of such times cannot overflow.
const MAX_MICROSECONDS: f64 = 1e12;

/// One field of a line.
#[derive(Clone, Copy)]
pub(crate) struct Field<'a> {
    column: &'static str,
    text: &'a str,
}

impl Field<'_> {
    pub fn text(&self) -> &str {
        self.text
    }

    /// Says that the field is not what it should be.
    pub fn complain(self, expected: impl Display) -> String {
        format!("{} is `{}`, but must be {expected}", self.column, self.text)
    }

    pub fn parse<T: FromStr>(self, expected: &str) -> Result<T, String> {
        self.text.parse().map_err(|_| self.complain(expected))
    }

    /// `None` for an empty field, else what `parse` makes of it.
    pub fn optional<T>(self, parse: impl FnOnce(Self) -> Result<T, String>) -> Result<Option<T>, String> {
        (!self.text.is_empty()).then(|| parse(self)).transpose()
    }

    pub fn whole(self) -> Result<u64, String> {
        self.parse("a whole number, 0 or more")
    }

    pub fn between(self, least: u32, most: u32) -> Result<u32, String> {
        let number = self.text.parse().ok().filter(|number| (least..=most).contains(number));
        number.ok_or_else(|| self.complain(format_args!("a whole number from {least} to {most}")))
    }

    /// A time written in microseconds, perhaps with a fraction, as nanoseconds.
    pub fn microseconds(self) -> Result<u64, String> {
        let us = self.text.parse().ok().filter(|us| (0.0..=MAX_MICROSECONDS).contains(us));
        let us: f64 = us.ok_or_else(|| self.complain("microseconds, from 0 to 10^12"))?;
        Ok((us * US as f64).round() as u64)
    }

    /// The one of `choices` that is written this way.
    pub fn one_of<T: Copy>(self, choices: &[T], name: fn(T) -> &'static str) -> Result<T, String> {
        choices.iter().copied().find(|&choice| name(choice) == self.text).ok_or_else(|| {
            let names: Vec<_> = choices.iter().map(|&choice| name(choice)).collect();
            self.complain(format_args!("one of {}", names.join(", ")))
        })
    }
}

/// Reads every line after the header with `parse`, which gets the fields in the order of `columns`.
pub(crate) fn read<T, const N: usize>(
    path: &Path,
    columns: [&'static str; N],
    parse: impl FnMut([Field; N]) -> Result<T, String>,
) -> Result<Vec<T>, FileError> {
    read_some(path, columns, N, parse)
}

/// Like [`read`], but only the first `required` columns have to be there. The fields of a missing one are empty.
pub(crate) fn read_some<T, const N: usize>(
    path: &Path,
    columns: [&'static str; N],
    required: usize,
    mut parse: impl FnMut([Field; N]) -> Result<T, String>,
) -> Result<Vec<T>, FileError> {
    let unreadable = |error| describe(path, &error);
    let mut reader = csv::Reader::from_path(path).map_err(unreadable)?;
    let header = reader.headers().map_err(unreadable)?;
    let places = columns.map(|column| header.iter().position(|name| name.trim() == column));
    if let Some(missing) = places[..required].iter().position(Option::is_none) {
        let (column, all) = (columns[missing], columns[..required].join(","));
        return Err(FileError::at(path, 1, format!("the header lacks `{column}`; write {all}")));
    }

    let mut items = Vec::new();
    let mut record = csv::StringRecord::new();
    while reader.read_record(&mut record).map_err(unreadable)? {
        let text = |i: usize| places[i].map_or("", |place| record[place].trim());
        let fields = std::array::from_fn(|i| Field { column: columns[i], text: text(i) });
        let item = parse(fields).map_err(|problem| complaint(path, record.position(), problem));
        items.push(item?);
    }
    Ok(items)
}

fn describe(path: &Path, error: &csv::Error) -> FileError {
    let problem = match error.kind() {
        csv::ErrorKind::UnequalLengths { expected_len, len, .. } => {
            format!("{len} fields, but the header has {expected_len}")
        }
        _ => error.to_string(),
    };
    complaint(path, error.position(), problem)
}

/// The reader's position is where the previous record ended, which is a line or more too early after a
/// carriage return or blank lines. So the line is counted afresh from the bytes.
fn complaint(path: &Path, position: Option<&csv::Position>, problem: String) -> FileError {
    let line = position.zip(std::fs::read(path).ok()).and_then(|(position, text)| {
        let (before, after) = text.split_at_checked(position.byte() as usize)?;
        let skipped = after.iter().take_while(|byte| b"\r\n".contains(byte));
        Some(1 + before.iter().chain(skipped).filter(|&&byte| byte == b'\n').count() as u64)
    });
    FileError { path: path.to_owned(), line, problem }
}

/// Writes the header, and a line for each item. `line` does not end its line.
pub(crate) fn write<T>(
    path: &Path,
    columns: &[&str],
    items: impl IntoIterator<Item = T>,
    mut line: impl FnMut(&mut BufWriter<File>, T) -> io::Result<()>,
) -> Result<(), FileError> {
    let attempt = || {
        let mut out = BufWriter::with_capacity(1 << 20, File::create(path)?);
        writeln!(out, "{}", columns.join(","))?;
        for item in items {
            line(&mut out, item)?;
            out.write_all(b"\n")?;
        }
        out.flush()
    };
    attempt().map_err(|error| FileError::new(path, error))
}

/// Shows nanoseconds as microseconds, with a fraction only where there is one.
pub(crate) struct Microseconds(pub u64);

impl Display for Microseconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.0 / US, self.0 % US) {
            (whole, 0) => write!(f, "{whole}"),
            (whole, fraction) => write!(f, "{whole}.{fraction:03}"),
        }
    }
}

/// Shows `None` as an empty field.
pub(crate) struct OrEmpty<T>(pub Option<T>);

impl<T: Display> Display for OrEmpty<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.as_ref().map_or(Ok(()), |value| value.fmt(f))
    }
}
