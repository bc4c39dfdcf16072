//! Members from a file. No call is made here.

use std::time::Duration;
use std::{fs, thread};

use lanebreak::{Service, ServiceError};

use crate::eventually;

const BOTH: [&str; 2] = ["10.0.0.1:7400", "10.0.0.2:7400"];

fn open(contents: impl AsRef<[u8]>) -> Result<Service, ServiceError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, contents).unwrap();
    format!("file:{}", file.path().display()).parse()
}

#[test]
fn a_list_is_read_however_it_was_saved() {
    for text in [
        "10.0.0.1:7400\n10.0.0.2:7400",
        "\u{feff}10.0.0.2:7400\r\n10.0.0.1:7400\r\n",
        "# The servers\r10.0.0.1:7400\r10.0.0.2:7400\r",
        "\n  10.0.0.1:7400\t# rack 1\n#10.0.0.3:7400\n\n10.0.0.2:7400\u{a0}\n10.0.0.1:7400\n",
        "\"10.0.0.1:7400\", \"10.0.0.2:7400\";\n",
    ] {
        assert_eq!(*open(text).unwrap().members(), BOTH, "{text:?}");
    }
}

#[test]
fn a_comment_lists_nobody_and_may_be_in_any_encoding() {
    for comment in [
        &b";10.0.0.3:7400"[..],
        b"  ; 10.0.0.3:7400 is away",
        b"\xef\xbb\xbf;10.0.0.3:7400",
        b"// 10.0.0.3:7400",
        b"# Z\xfcrich, caf\xe9",
    ] {
        let service = open([comment, b"\n10.0.0.1:7400;10.0.0.2:7400\n"].concat());
        assert_eq!(*service.unwrap().members(), BOTH, "{}", comment.escape_ascii());
    }
}

#[test]
fn an_unusable_file_is_refused_with_the_reason() {
    for (result, words) in [
        (open("10.0.0.1:7400\n10.0.0.2\n"), "line 2: \"10.0.0.2\" is not a server's address"),
        (open(b"caf\xe9:7400"), "UTF-8"),
        (Service::file("/no/such/list"), "/no/such/list"),
        (Service::file("/"), "plain file"),
    ] {
        let error = result.unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
    let error = open("# Nobody yet\n").unwrap().any().address().unwrap_err().to_string();
    assert!(error.contains("it lists no members"), "{error}");
}

#[test]
fn changes_are_followed_and_the_last_members_outlive_a_spoiled_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("members");
    fs::write(&path, BOTH[0]).unwrap();
    let service = Service::file(&path).unwrap();
    assert!(matches!(service.set_members(BOTH), Err(ServiceError::HasSource(_))));
    for spoiled in [Some(""), Some("10.0.0.2:7400\nnonsense"), None] {
        spoiled.map_or_else(|| fs::remove_file(&path), |text| fs::write(&path, text)).unwrap();
        thread::sleep(Duration::from_millis(700));
        assert_eq!(*service.members(), BOTH[..1]);
    }
    fs::write(folder.path().join("new"), BOTH.join("\n")).unwrap();
    std::os::unix::fs::symlink("new", &path).unwrap();
    eventually("the new list counts", || *service.members() == BOTH);
}
