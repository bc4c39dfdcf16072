use std::collections::BTreeMap;

use super::*;

/// A path that ends in `/` is a folder.
type Files = Vec<(String, Vec<u8>)>;

fn with_header(header: &str, data_bytes: usize) -> Vec<u8> {
    [&(header.len() as u64).to_le_bytes(), header.as_bytes(), &vec![7; data_bytes]].concat()
}

fn safetensors() -> Vec<u8> {
    let header = r#"{"__metadata__":{"data_offsets":"text"},"b":{"dtype":"F2","shape":[8],"data_offsets":[32,64]},
        "a":{"dtype":"F32","shape":[8],"data_offsets":[0,32]}}  "#;
    with_header(header, 64)
}

fn zip(first_entry: &str) -> Vec<u8> {
    [b"PK\x03\x04", &[0; 26][..], first_entry.as_bytes(), &[7; 600], b"PK\x05\x06", &[0; 18]].concat()
}

fn index(shards: &[&str]) -> Vec<u8> {
    let map = BTreeMap::from_iter(shards.iter().enumerate());
    serde_json::json!({"metadata": {"total_size": 1}, "weight_map": map}).to_string().into()
}

fn named(paths: &[&str]) -> Files {
    paths.iter().map(|&path| (path.into(), safetensors())).collect()
}

fn and(mut files: Files, path: &str, contents: Vec<u8>) -> Files {
    files.push((path.into(), contents));
    files
}

fn verdict(files: &Files) -> Option<String> {
    let listing = Listing::from_iter(files.iter().map(|(path, contents)| match path.strip_suffix('/') {
        Some(folder) => (folder, None),
        None => (&**path, Some(contents.len() as u64)),
    }));
    let open = |path: &str| {
        let contents = &files.iter().find(|(it, _)| it == path).unwrap().1;
        Ok(move |offset: u64, into: &mut [u8]| {
            into.copy_from_slice(&contents[offset as usize..][..into.len()]);
            Ok(())
        })
    };
    let result = check_folder(&listing, open);
    assert!(result.is_err() || check_names(&listing).is_ok(), "the names alone refuse more");
    result.err().map(|error| match error {
        TransferError::Incomplete { file, flaw } => format!("{file} {flaw}"),
        other => panic!("{other}"),
    })
}

fn verdict_on(path: &str, contents: &[u8]) -> Option<String> {
    verdict(&vec![(path.into(), contents.into())])
}

#[test]
fn a_safetensors_file_is_refused_wherever_it_is_cut() {
    let whole = safetensors();
    assert_eq!(verdict_on("a/model.safetensors", &whole), None);
    for length in [0].into_iter().chain(8..whole.len()) {
        let verdict = verdict_on("a/model.safetensors", &whole[..length]);
        assert!(verdict.is_some_and(|it| it.starts_with("a/model.safetensors is ")), "{length}");
    }
}

#[test]
fn a_zip_of_torch_is_refused_wherever_it_is_cut() {
    let whole = zip("archive/data.pkl");
    for (name, shortest) in
        [("rank0.pt", 4), ("last.ckpt", 4), ("pytorch_model.bin", 46), ("best.pth.tar", 46)]
    {
        assert_eq!(verdict_on(name, &whole), None);
        assert_eq!(verdict_on(name, &[&whole[..], &[b' '; 65_535]].concat()), None);
        assert!((shortest..whole.len()).all(|length| verdict_on(name, &whole[..length]).is_some()), "{name}");
    }
}

#[test]
fn files_that_merely_have_such_names_pass() {
    for (path, contents) in [
        ("model.safetensors", &b"version https://git-lfs.github.com/spec/v1\n"[..]),
        ("model.safetensors", b"dummy"),
        ("model.safetensors", &[0; 100]),
        ("model.safetensors", &[safetensors(), vec![0; 9]].concat()),
        ("model.safetensors.part0", &safetensors()[..20]),
        ("m/.no_exist/abc/model.safetensors", b""),
        ("m/.no_exist/abc/model.safetensors.index.json", b""),
        ("easy-install.pth", b""),
        ("corpus.pt", "olá".as_bytes()),
        ("old.pt", b"\x80\x02\x8a\x0a"),
        ("firmware.bin", &zip("boot.img")[..100]),
        ("download.zip", &zip("a/data.pkl")[..100]),
        ("search.bin.index.json", b"[1, 2"),
        ("search.bin.index.json", br#"{"weight_map": {"a": 0.5}}"#),
        ("hadoop.distcp", b"log"),
        ("about.orbax-checkpoint-tmp", b"a file"),
        ("about.orbax-checkpoint-tmp-folders/", b""),
    ] {
        assert_eq!(verdict_on(path, contents), None, "{path}");
    }
}

#[test]
fn odd_headers_are_judged_without_a_crash() {
    let nested = format!(r#"{{"__metadata__":{}"#, "[".repeat(1_000_000));
    for header in
        [&*nested, "{", r#"{"a":{"data_offsets":[0,-1]}}"#, r#"{"a":{"data_offsets":[0,1e99]}}"#, "{}"]
    {
        assert_eq!(verdict_on("a.safetensors", &with_header(header, 0)), None);
    }
    let endless = with_header(&format!(r#"{{"a":{{"data_offsets":[0,{}]}}}}"#, u64::MAX), 0);
    assert!(verdict_on("a.safetensors", &endless).is_some());
    let claiming = |bytes: u64| verdict_on("a.safetensors", &[&bytes.to_le_bytes()[..], b"{"].concat());
    assert!(claiming(100_000_000).is_some());
    assert_eq!((claiming(100_000_001), claiming(u64::MAX)), (None, None));
    assert!(verdict(&named(&[&format!("model-1-of-{}.safetensors", u64::MAX)])).is_some());
}

#[test]
fn a_missing_shard_is_named_by_its_number() {
    for (paths, missing) in [
        (&["a/model-00001-of-00003.safetensors", "a/model-00003-of-00003.safetensors"][..], 2),
        (&["pytorch_model-00002-of-00002.bin"], 1),
        (&["q4-00000-of-00002.gguf"], 1),
        (&["a/model-1-of-2.safetensors", "b/model-2-of-2.safetensors"], 2),
    ] {
        let verdict = verdict(&named(paths)).unwrap();
        assert!(
            verdict.starts_with(paths[0]) && verdict.ends_with(&format!(" {missing} is missing")),
            "{verdict}"
        );
    }
}

#[test]
fn whole_series_and_numbered_files_that_are_no_weights_pass() {
    for paths in [
        &["model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"][..],
        &["model-00000-of-00002.safetensors", "model-00001-of-00002.safetensors"],
        &["model-00001-of-00001.safetensors", "model-00003-of-00003.safetensors"],
        &["shard-00001-model-00001-of-00002.safetensors", "shard-00002-model-00002-of-00002.safetensors"],
        &["._model-00001-of-00002.safetensors"],
        &[
            "train-00000-of-00010.parquet",
            "tokens-00001-of-00004.bin",
            "model-1-of-3.jpg",
            "best-of-5.safetensors",
        ],
    ] {
        assert_eq!(verdict(&named(paths)), None, "{paths:?}");
    }
}

#[test]
fn an_index_needs_its_shards() {
    let name = "m/model.safetensors.index.json";
    let of_two =
        |present| verdict(&and(named(present), name, index(&["./one.safetensors", "two.safetensors"])));
    assert_eq!(of_two(&["m/one.safetensors", "m/two.safetensors"]), None);
    assert!(of_two(&["m/one.safetensors", "two.safetensors"]).unwrap().contains("\"two.safetensors\""));
    assert!(of_two(&["m/config.json"]).unwrap().starts_with(name));
    assert!(
        of_two(&["m/training_args.bin", "m/optimizer.pt", "m/rng_state_0.pth"]).unwrap().starts_with(name)
    );
    let whole = index(&[]);
    assert!((0..whole.len()).all(|length| verdict_on(name, &whole[..length]).is_some()));
}

#[test]
fn an_index_of_another_format_or_of_files_elsewhere_passes() {
    let (name, weights) = ("pytorch_model.bin.index.json", named(&["model.safetensors"]));
    assert_eq!(verdict(&and(weights, name, index(&["pytorch_model-00001-of-00001.bin"]))), None);
    assert_eq!(verdict_on(name, &index(&["../base/a.bin", "/models/b.bin"])), None);
}

#[test]
fn an_index_overrules_the_count_in_its_shards_names() {
    let shard = "model-00001-of-00009.safetensors";
    assert_eq!(verdict(&and(named(&[shard]), "model.safetensors.index.json", index(&[shard]))), None);
    assert!(verdict(&and(named(&[shard]), "model.safetensors.index.json", index(&["other"]))).is_some());
}

#[test]
fn a_save_that_is_not_committed_is_refused() {
    for paths in [
        &["a/__0_0.distcp", "a/.metadata.tmp", ".metadata"][..],
        &["100.orbax-checkpoint-tmp/"],
        &["100/state.orbax-checkpoint-tmp-17/"],
    ] {
        assert!(verdict(&named(paths)).unwrap().starts_with(paths[0].trim_end_matches('/')));
    }
    assert_eq!(verdict(&named(&["a/__0_0.distcp", "a/.metadata", "b/__1_0.distcp", "b/__1.metadata"])), None);
}
