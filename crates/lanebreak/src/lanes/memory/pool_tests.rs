use super::*;

#[test]
fn a_buffer_is_used_again_only_after_it_has_been_dropped_and_few_are_kept() {
    let pool = BufferPool::new(16 << 17);
    let filled = |byte| {
        let Ok(mut buffer) = pool.take(100_000, |bytes| Ok::<Block, Infallible>(Box::new(vec![0; bytes])));
        buffer.as_mut().fill(byte);
        buffer
    };
    let buffers: Vec<_> = (0..32).map(filled).collect();
    assert!(buffers.iter().zip(0..).all(|(buffer, byte)| buffer.as_ref() == vec![byte; 100_000]));
    let last_kept = buffers[15].as_ref().as_ptr();
    drop(buffers);
    assert_eq!(pool.0.lock().by_size.iter().flatten().count(), 16);
    assert_eq!(filled(0).as_ref().as_ptr(), last_kept);
}

#[test]
fn an_unused_block_is_freed_and_then_nothing_waits_for_the_pool() {
    let pool = BufferPool::new(1 << 20);
    drop(pool.take(1_000, |bytes| Ok::<Block, Infallible>(Box::new(vec![0; bytes]))));
    let began = Instant::now();
    while pool.0.lock().trimmer.is_some() {
        assert!(began.elapsed() < 3 * KEEP_FOR);
        thread::sleep(KEEP_FOR / 100);
    }
    assert!(pool.0.lock().bytes == 0 && began.elapsed() > KEEP_FOR / 2);
}

#[test]
fn small_blocks_go_back_to_the_system_though_the_program_has_allocated_between_them() {
    lanebreak_test_support::in_own_process(|| {
        let resident_mb = || {
            let status = std::fs::read_to_string("/proc/self/status").unwrap();
            let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
            line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() / 1_000
        };
        let before = resident_mb();
        let filled = |nth: usize| {
            let Ok(mut block) = crate::lanes::memory::new_block(16_384 << (nth % 3));
            block.fill(1);
            (block, vec![1_u8; 2_000])
        };
        let (blocks, programs): (Vec<_>, Vec<_>) = (0..3_000).map(filled).unzip();
        assert!(resident_mb() > before + 100);
        drop(blocks);
        assert!(resident_mb() < before + 30, "from {before} MB to {}", resident_mb());
        std::hint::black_box(programs);
    });
}

#[test]
fn many_small_blocks_with_holes_between_them_leave_the_process_most_of_its_mappings() {
    lanebreak_test_support::in_own_process(|| {
        let blocks = Vec::from_iter((0..80_000).map(|_| crate::lanes::memory::new_block(4_096)));
        let _kept = Vec::from_iter(blocks.into_iter().step_by(2));
        let mappings = std::fs::read_to_string("/proc/self/maps").unwrap().lines().count();
        assert!(mappings < 20_000, "{mappings} mappings");
    });
}
