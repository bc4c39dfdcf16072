use super::*;

#[test]
fn trust_is_earned_under_light_loss_outlasts_a_run_of_losses_and_is_forfeited_under_heavy_loss() {
    let mut baseline = Baseline::default();
    let mut is_trusted_after = |answers: u32, one_lost_in: u32| {
        (0..answers).for_each(|number| baseline.on_answer(number % one_lost_in == 0));
        baseline.is_trusted()
    };
    assert!(!is_trusted_after(5_000, 4));
    assert!(is_trusted_after(100, 10));
    assert!(is_trusted_after(100_000, 10));
    assert!(is_trusted_after(100, 1));
    assert!(!is_trusted_after(500, 2));
}
