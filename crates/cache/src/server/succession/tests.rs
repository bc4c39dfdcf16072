use super::*;

fn written(folder: &Path, dates: Dates) -> Succession {
    let mut succession = Succession { path: folder.join("file"), uptime: Duration::ZERO, written: None };
    assert!(succession.read().is_none());
    succession.write(&Tenure::default(), Dates::default());
    succession.write(&Tenure::default(), dates);
    succession
}

#[test]
fn a_file_with_any_bit_flipped_counts_as_none() {
    let folder = tempfile::tempdir().unwrap();
    let mut succession = written(folder.path(), Dates { active_at: Stamp(7), ..Dates::default() });
    assert_eq!(succession.read().unwrap().1.active_at, Stamp(7));
    let whole = fs::read(&succession.path).unwrap();
    for bit in 0..8 * whole.len() {
        let mut damaged = whole.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        fs::write(&succession.path, damaged).unwrap();
        assert!(succession.read().is_none(), "bit {bit}");
    }
}

#[test]
fn a_successors_clock_has_run_on_while_no_server_ran() {
    let (folder, began) = (tempfile::tempdir().unwrap(), Stamp(1 << 62));
    let mut succession = written(folder.path(), Dates { began, ..Dates::default() });
    let downtime = Duration::from_millis(10);
    std::thread::sleep(downtime);
    assert!(succession.read().unwrap().1.began >= began.plus(downtime));
}
